# N53: a restored authority gave a home's number away, and revived withdrawn invitations

Status: fixed

**How it showed.** With a backup from before the change, and no leader having passed that change on yet:
- A home joined as `host-2`. The restored service enrolled another as `host-2`.
- `revoke host-1` reached the auditor. After `recover`, `renew host-1` certified its key again.

And whatever the nodes held, an invitation that had been withdrawn enrolled a home.

**Cause.** The auditor keeps the authority's newest directory aside until the leader brings it, and told the authority only of the one in use. The service answered a home up to an interval before it told any node.
Withdrawals were in a file that no node had.

**Fix.** Asked by the authority, the auditor also gives the directory that waits, and it lets no older one replace that. The service answers a home only once an auditor has been given the directory that lists it.
`withdraw` revokes the invitation's number in the directory.

**Test.** `tests/findings/test_n52_n53_the_boards_answers_stand.py`.

**Not chosen.** `recover` could end every unused invitation. That would cost a letter to each household after every restore, and does nothing if `recover` is forgotten.

**Cost.** The authority's enquiry has one more frame each way, so `enroll` takes a node of an earlier release for silent. Each batch of joins sends the auditor the whole directory, which it opens, perhaps in mid-clearing; that has not been timed at 400,000 homes.
A withdrawn number stays in every directory and in the brokers' list. `recover` now keeps changes that only the auditor had been given.

An independent review, by reading, tried backups that went on to the same or a later version, and found nothing. One replica of the auditor is enough both to tell and to ask, so `recover` should reach them all.

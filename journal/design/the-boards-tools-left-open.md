# Fixes to the board's tools that were not built

Each of these known issues had a fix written beside it. Apart from the runs of etcd, the verdicts are argued, and none of the fixes was built.

## Other builds of etcd (KN67)

| build | what ran | result |
|---|---|---|
| 3.5.16, from Debian 13 | All of `tests/etcd` and `tests/ledger`, once, on three busy cores | 303 passed, and 3 failed as expected. One more failed that starts no etcd, and was mended elsewhere |
| 3.6 | Nothing. Neither Debian nor conda-forge had a build | It is now refused |
| 3.4.16, linked statically, from conda-forge | A member restarts while the first of two name servers is dead, once | It was not back after 150 s. With `options timeout:1` in `resolv.conf`, as the manual asks, it was back in 27 s |

A static etcd reads only that file, and gives a dial 1 s more than the election's timeout. To mend that, the supervisor would have to give etcd a `resolv.conf` of its own, which the unit's limits forbid,
or give it addresses in place of names, which would change the members whenever a name moves. It is now a known issue.

## The others

| issue | the proposed fix | why it was left |
|---|---|---|
| KN55: a revoked server still has a shared key to etcd | Members refuse the shared key | That shuts out the honest servers that share it, and the backups. So a revocation would stop the market |
| KN56: a revocation is late | `revoke` fails until the auditor has it | It already names each replica that it missed. A failure would bring the revocation no sooner, and every offline board's command would fail |
| KN59: a web server hides a newer plan | `release plan` fails until the board has signed its number | The number exists only once `plan` has run, so it would always fail first. One command would need the release keys and the authority's key on one machine |
| KN40: the leader waits for hosts that its directory lacks | The service hands over unasked | A change is held back because nodes can't take it yet, and the service can't see that a leader waits. It would have to believe the operator about that |
| KN41: a writer deletes a record from etcd | Put it back from the auditor's copy | A member has no key to the auditor, so a coordinator would have to write over a damaged head. There was no time to build and test that |
| KN63: the only auditor is down | `init` needs replicas outside a trial | That refuses every small deployment that follows the manual, and mends no running one |
| KN66: a deadline under 30 s is missed | Refuse one under 60 s outside a trial | The default is 240 s. A board that chooses less would lose a documented option, and gain nothing that the default does not give |
| KN87: a member's CPU grows with the ledger | Pace the scrub by the day | Each scrub also notes the newest record that a member holds, which is how it later refuses a shorter ledger. That note would be a day old, to save at most 128 reads a second |
| KN89: a lone broker whose second port is taken must restart to gain a partner | Refuse to start | The market would then be down at once, and not for one planned restart |

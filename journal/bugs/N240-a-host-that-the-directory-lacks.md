# N240: a leader that had lost everything wrote over the records of hosts that its directory lacked

Status: fixed by [the auditor's commit](../design/commit.md), but for what no design can tell. The rest is what came before.

**How it showed.** An independent tester, on real processes, at the limit of [N140](N140-old-directory-has-no-witnesses.md). The given directory listed only the generator's host, and eight homes joined by invitation.
That host, the coordinator and the auditor lost their `data_dir`. The leader wrote stale records over all five, while every home was up and held them. With the host's disk spared, it restored them.

**Cause.** The ledger was empty, so nothing showed that the directory was old. Its only host had an empty journal, as at a first start. The homes were turned away as unknown.

**Fix.** A call from a host that the directory lacks shows that it is old. Unless the auditor has a claim, a new leader then waits for the newest. If its next record is overdue, it gives such hosts a second to call.
Through a broker, a host used to stay silent until a coordinator knocked. It now answers a new leader's first beacon with an empty frame.

**Test.** `tests/services/test_coordinator_on_an_old_directory.py`, and `n240` in `tests/protocol/simulated/test_old_directory.py`. The tester's case now keeps every record.

**Failed attempt.** To listen for calls was not enough. Homes on a broker made none, and the tester's case still lost its records in one run of three.

**Cost.** One empty frame from each host to a new leader. A late first start takes up to a second more.
A coordinator that an unlisted host has called does not begin to lead without the auditor's claim, until it has the newer directory or is restarted. So a first start waits if a host runs before its directory was copied.

**A second round** narrowed it twice.
- A coordinator now keeps a spare copy of the directory beside its keys whenever that has gained hosts, as a host does for [its brokers](N143-host-forgets-its-brokers.md). So the loss of a `data_dir`, as in the tester's case, no longer leaves it on an old directory.
- One second was too short for a host that is up: it takes up to 10 s to notice a dead link, and 5 s to dial again. Hosts now get 15 s, or a quarter of the deadline if that is less, and at least a second.
  That holds if the auditor's log is empty, or the market has never cleared. To wait whenever the auditor showed no claim was tried. It held up a plain failover while the auditor was away (`a_moment_later`).

The tests are `still_knows_every_host`, and the call after 6 s. Both failed before. Each directory with new hosts costs a coordinator a second synced write, and a late first start takes up to 15 s more.

**What is left, and why no rule can end it.** The coordinator's whole folder is an old copy, the auditor's log is empty, and no host that the directory lacks calls in time.
Then every disk and every message in reach is as it would be if the deployment had been made from that directory and started late. That start must write its stale records unaided, so the leader writes them here too.
Only an order from the operator at every late first start could tell the two apart. A case of the simulated test shows it, and is expected to fail.
An auditor whose log was put back has a claim, and that is [F2](F2-silence-taken-for-proof.md).

An independent attack ran the first case again on real processes, which kept every record. It read the code for a way to pass for an unlisted host without a genuine certificate or token, and found none.

Another ran the second round on real processes. The coordinator, the auditor and the first host lost their `data_dir`, while later hosts with most of the agents were paused. The ledger forked at fd8d51c, and now keeps every record.
When the first host had most of the agents itself, it still forked, which is [F2](F2-silence-taken-for-proof.md).

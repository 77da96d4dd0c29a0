# Confirmed means that a second machine has it

**The problem.** A review of 0.3.1 found several known issues with one cause: an answer said "done" while one disk held the change.
Each had a warning or a guess of its own. Now one rule covers them: a change is *pending* until a second machine has it.

| change | pending until | while it is pending |
|---|---|---|
| A posted price | the auditor holds it | The answer is 202, and the API and the page mark it. It is used |
| A control | a record lists it, as before | The answer is 202 |
| A change to an account | a node holds a directory that notes it | `invite` and `member` say so, and `settle` offers it to the auditor or refuses |
| A join | the home has had a record | The home keeps its invitation, and shows it again after waits that double |

## The console's time

A console dated posts by its own clock until it had seen two records. An hour ahead, it took a generator out at interval 13, not 1.
The auditor's answer to a deposit now tells the time, which costs no further call.

We meant to delete the clock that is taken from records, and kept it. The gates close by the leader's time, and a single auditor whose
clock is wrong would otherwise mistime every console. So the auditor counts only until the records or the console's own leader tell the time.
In that window, a standby with a right clock follows an auditor with a wrong one. Intervals are then stale anyway.

## Old copies of the register

| option | verdict |
|---|---|
| Notice a copy by the ctime of `authority.key`, as 0.3.1 did | An image of a disk keeps that, and a `chmod` changes it. Deleted |
| Refuse a change to accounts while no node answers | A board enters its members before the market starts |
| `settle` needs a node's answer, or `--offline` | Chosen. It holds for images too. It holds for `--so-far` as well, which writes the same file |

The ctime also kept a plain copy from signing so many versions that nodes could no longer see the fork. Now any register that has heard from
a node signs at most 32 versions past the last that one confirmed. A copy from before its first answer has no limit, which the ctime gave it.
To limit those too would stop every board that keeps its authority off the network, after each 32 changes.

## A forgotten home

The authority and a lone auditor may share a machine, and coordinators hear of joins only once an interval.

| option | verdict |
|---|---|
| Answer a join only after the hand-over | A join would take up to five minutes, and none could be made before the market starts |
| Draw the home's number from its invitation | Hosts are numbered densely, in every roll and graph |
| Let the home show its certificate, and keep its number | Another home may have that by then, and the home's directory is a fork in any case |
| Let the home show its invitation again | Chosen. The service needs no change. `recover` voids the old certificate by its date |

Two first guesses were wrong. We compared the certificates' dates to see whether the board had forgotten, but each answer has a new date.
And a broker's guard refused the new token, since it had shut out the old one's user for good. A revocation by date now spares later tokens.

## A record that the ledger lacks: not changed

If the ledger fails just after the auditor has signed, and is away until the period's end, nobody follows that fresh record.
[This patch](../../benchmarks/alternatives/deliver_before_the_append.patch) sends it out once the append has waited for a second.
Every home then follows it. But of 299 tests of leadership and the commit, three in `test_cut_from_the_ledger.py` fail, as they did
[the first time](../bugs/K20-a-fresh-record-is-not-followed.md). The simulator, the campaign and the outside check all hold that a record
is in the ledger before a device acts on it. Consoles read only the ledger, so they would call the interval stale while devices moved.

Without the patch, devices and the API agree at the time, and the next `not_acted` corrects the history. So the patch would only trade one
wrong answer for another, until every reader of the ledger also reads the auditor's log.

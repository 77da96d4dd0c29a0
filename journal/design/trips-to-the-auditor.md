# Fewer trips between the last total and the record

## The problem

After the last cell's total, the leader asked the auditor about nine things in turn, saved the sealed totals and appended the record.
[At three sites](three-real-sites.md) a request took 0.16 s: a trip to a replica, a read of its log and a write. Each renewal of the term
put one more read in the same queue. A request was also slower than the first resend, which sends it to every replica.

## How it was measured

**etcd.** Three real members on one machine, with 15 ms each way between them, and the product's log with a page of 400,000 homes. Medians of 15:

| the replica's member | read and append | append alone |
|---|---|---|
| leads etcd | 73 ms | **37 ms** |
| follows | 140 ms | **70 ms** |

**The stretch.** A throwaway script ran the real `Clearing` and `AuditorMachine` for 20 calm intervals of 400,000 homes in 160 cells, with 60 generators and a look.
Cells' totals were made up. Its time is their CPU time plus fixed delays, so it is a model, with no resends, campaigns or links. It has not run at three real sites.

## What each change gains

Mean ms from the last total to the end of the ledger's append. The first column is where a leader could end up before.

| | far replica, 60 ms a write | near replica, 60 ms | near replica, 30 ms |
|---|---|---|---|
| before | 1,553 | 1,327 | 690 |
| no read before an append, for the cells' sums, or for a renewal meanwhile | 970 | 695 | 402 |
| and both ends of the window in one request | 871 | **631** | **367** |

- **No read.** The append already compared the head, its revision and the count of breaks, on a connection that can't outlive its member. So the read proved
  nothing more. A refusal or a repeat still waits for a read, and so does any request after a second without one, or after a failure.
  The virtual log did not compare breaks, and a test of a restored log found that at once.
- **Both ends at once,** only for a window that a look or a missed pass has moved. In four markets the number of openings was the same in the mean to three places,
  over 59 intervals each at 400,000 homes and 287 at 10,000. A first guess often misses, and would waste the second opening.
- **The quickest replica** moves a leader from the first column to the second or third, which gains 240 ms or more. The leader counts who answers its renewals first.
  It changes only if its own has won none of the last 16, and never to one that has lost sight of the log, since that would cost a takeover.
- **The ledger's own member.** A changed notice needs two members' word, and the coordinator then stayed with the second. From a far member the save and
  the append each cost 30 ms more. That is worked out, and the table assumes the near one.

What is left is nine writes in turn: the save, the window's ends, four exact openings, the generators, the signature and the append.

## Several blurred prices in a request

On one site a request takes 36 ms, of which the testbed's delay is 30. A run of 10,000 homes had 6 requests between its passes and up to 12 after them. So blurred prices now go together:

- **Both ends of every window.**
- **Two at a time after a miss.** Three saved a quarter of a request in the mean and none in the worst interval, and used more openings.
- **Up to five inside a moved window, with its ends.** The exact search then starts near the price, and keeps to the part that they leave in doubt. So its openings are also nearer the price, where they tell least.

These are the mean and the worst of 288 intervals with jumps, a look's requests included (`benchmarks.clearing.ladder 10000 50000 --intervals 97 --draws 3 --seed 23`):

| | requests: before | after | blurred openings: before | after |
|---|---|---|---|---|
| 10,000 homes | 9.4 / 17 | 7.5 / 12 | 6.3 | 8.0 |
| the same, inelastic | 14.1 / 23 | 9.1 / 17 | 10.0 | 9.0 |
| 50,000 homes | 7.8 / 15 | 6.9 / 10 | 2.0 | 7.0 |

A missed pass has more blurred openings than before, so a fleet under 50,000 homes whose price keeps jumping spends [its budget](budgets.md) sooner. The inelastic market's ladders at 10,000 homes grew by 3%.

**What failed.** The first version used all 13 blurred openings on a flat curve. That left 11 exact ones, which forced a bisection far from the price. A wide window now keeps some back.

## The cell's seals, and a replica that lags

**A cell asks for its seals as soon as it has all bids,** beside the last round of keys. The set seldom changes after that, and it asks again if it does. The wait after the last key went from 40 to 50 ms to under 15 ms.

**One unproved cell ran the fleet again.** A cell goes on once any replica has its proofs, but the leader asks one. At 400,000 homes that one's worker was behind in one interval of seven.
The leader then asked all 160 cells again, and 32 whose missing homes were back ran a new plan, which cost 6.6 s. Now the replica has a second to catch up, and after that only the cells that it lacks are asked.

## Real processes at three sites

[At 400,000 homes](first-runs-of-400000.md#three-sites) the leader's calls still took 1.4 s. The model above had no links, so it missed most of that.
`benchmarks.field --sites 3 --sites-apart-ms 30` now puts relays between the sites on one machine. A log of each call to etcd then showed these:

| found | its cost by itself | the cure |
|---|---|---|
| The pass waited for the controls: a read of the ledger, and a new TLS call to every replica | 0.19 to 0.45 s | They are also read 2 s before the gate, and the pass begins with those. No pass is saved or opened until the read after the gate is in |
| Every coordinator had wandered to another site's member of etcd, and stayed. One timeout does that, or a value that changes while two members are compared | A read took 127 ms for 34. Two of them in every 300 ms kept the save and the append waiting, so an append took up to 0.3 s for 0.04 | Between gates, the leader and the replica beside it go back to their own members |
| etcd's lead was at any site | 30 ms for each of about ten writes, in two deployments of three | Between gates, those two draw the lead there. It needs several sites in the directory, so no test at one site meets a transfer |
| The first opening waited for the save | One request, of 40 to 70 ms | A blurred opening goes beside the save. An exact one still waits for it |
| A replica that was a moment short of the gate, or of a proof, was asked again after 150 ms | Not measured. The wait for the controls had hidden the first | It is asked again after as long as the request has taken so far |

These are means of nine intervals, from three runs of each commit in turn on 32 AMD EPYC cores. Six of the nine had two passes. The runs were
`benchmarks.field --swarm --homes 3000 --cell-hosts 1000 --sites 3 --sites-apart-ms 30 --intervals 4 --period-s 14 --idle-s 0 --slow-hosts 0 --seed 31`, less the first interval. `check` was clean.

| seconds | controls | consulting | checking | saving and opening | signing | append | all, by run | the interval of one pass, by run |
|---|---|---|---|---|---|---|---|---|
| 6c6ff046 | 0.29 | 0.15 | 0.07 | 0.88 | 0.21 | 0.15 | 1.36, 2.04, 1.86 | 1.09, 1.71, 1.50 |
| ac3e1959 | 0 | 0.12 | 0.07 | 0.59 | 0.19 | 0.06 | **1.01, 1.04, 1.06** | **0.81, 1.01, 0.97** |

The spread before is probably the luck of where the leads and members were. **The aim was 0.5 s, and it is missed in this set-up.**

**The testbed counts the distance twice.** A scenario's `delay_ms` is added to all that a coordinator sends, even to the replica at its own site. So a request takes 70 ms, of which etcd has 37.
`--spare-servers` leaves that out. It is a change of set-up, and no gain. In one run each way with seed 11, an interval of one pass and three requests for openings had 0.55 s of these calls as usual, and 0.35 s with it.

**What the cures cost.**

- A generator that is taken out or brought back in the last 2 s costs that interval the start of a second pass. Any other late post costs nothing, since the pass does not depend on it.
- A lost leader's site now always takes both etcds' leaders with it. That was the worst case before, and it is now the usual one.
- The save no longer fences the first blurred opening. A leader must still have heard from the ledger within 1.5 s, and hold the auditor's term. One that dies in those 40 ms may leave a set fixed and no totals, so its successor sums again.
- A replica does not go back to a member that has restarted, since that breaks its trace of the log. It draws the lead to the member that it uses, and each write takes two round trips.

## What was not built

| option | would gain | why not |
|---|---|---|
| Send the record out during the append | 1 write | Consoles read only the ledger: see [confirmed.md](confirmed.md#a-record-that-the-ledger-lacks-not-changed) |
| Open exactly from memory, and log once | 3 writes | A crash would lose what was opened |
| Open two neighbouring prices exactly at once | 1 or 2 writes | A wrong guess opens a total that was ruled out, and breaks the rule that openings close in |
| Aim the first exact opening by the blurred ends alone | nothing | Tried at 400,000 homes. Exact openings went from 3.25 to 3.31 when calm, 3.54 to 3.70 with jumps, 4.66 to 5.07 on stairs, and 4.66 to 3.88 in the inelastic market |
| Save while the totals are checked | 1 trip, which is free at a near replica | A successor could open unchecked totals exactly, and lose the interval |
| Show the generators with the last opening | 1 write | Only that opening's total shows that it is the last |
| Ask for the token before the gate | 1 write | It draws the look's cells, and 0.3.1 refuses a log whose interval began before its gate |

## CPU

**Wrong guess: that the bitmaps and lists would matter.** On that stretch the leader uses 30 ms and the auditor 55, on a busy machine, and no one step takes 10.
The auditor's largest are the census, the sums of 160 cells' seals, and reading the record's lists twice.
`python -m benchmarks.auditor` gives 44 µs a proof at 78 prices, against a roofline of about 30. The native check is a seventh of that, and
the rest is hashes and key set-ups in libraries, spread over many calls. Both were left alone.

## A member that has restarted

A replica used to stay away from its own member for good once that had restarted, since a restart breaks [the trace](tracing-the-shared-log.md).
But the first member restarts while a new etcd is founded. In one run of 400,000 homes the replica had left it by then, and drew the lead to another site.
At the median, consulting then took 0.08 s for 0.05, saving 0.12 for 0.08, opening 0.30 for 0.14, and signing 0.18 for 0.12. That run's machines were also noisier.

| option | outcome |
|---|---|
| Start the replicas after their etcd | It mends one run, and not a rolling upgrade |
| Go back, and break the trace | The leader would lose its term for a member's restart |
| **Go back once the member has the same head as the one in use** | Chosen. The replica notes when the process began, reads its head, and then reads that of the member which it has traced. Both reads need a quorum. A later restart still breaks the trace |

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

## What was not built

| option | would gain | why not |
|---|---|---|
| Move each etcd's lead to the leader's site | 260 ms, where it is elsewhere | A transfer drops writes in flight, and every fault test would meet it. It is the largest gain left |
| Open exactly from memory, and log once | 3 writes | A crash would lose what was opened |
| Open two neighbouring prices exactly at once | 1 or 2 writes | A wrong guess opens a total that was ruled out, and breaks the rule that openings close in |
| Aim the first exact opening by the blurred ends alone | nothing | Tried at 400,000 homes. Exact openings went from 3.25 to 3.31 when calm, 3.54 to 3.70 with jumps, 4.66 to 5.07 on stairs, and 4.66 to 3.88 in the inelastic market |
| Save while the ends are opened | 1 write | The save is fenced. Without it a leader that is cut off could fix a thin set, which binds its successor |
| Save while the totals are checked | 1 trip, which is free at a near replica | A successor could open unchecked totals exactly, and lose the interval |
| Show the generators with the last opening | 1 write | Only that opening's total shows that it is the last |
| Ask for the token while the controls are read | 1 write, or 0.14 s at three real sites | The answer may be out of date if the ledger is slow, so it needs a rule for when to ask again |
| Ask for the token before the gate | 1 write | It draws the look's cells, and 0.3.1 refuses a log whose interval began before its gate |

## CPU

**Wrong guess: that the bitmaps and lists would matter.** On that stretch the leader uses 30 ms and the auditor 55, on a busy machine, and no one step takes 10.
The auditor's largest are the census, the sums of 160 cells' seals, and reading the record's lists twice.
`python -m benchmarks.auditor` gives 44 µs a proof at 78 prices, against a roofline of about 30. The native check is a seventh of that, and
the rest is hashes and key set-ups in libraries, spread over many calls. Both were left alone.

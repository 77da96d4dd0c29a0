# The look: place the window first, and sum the fleet once

## The problem

Only one pass an interval may be opened exactly, so its ladder must be known to hold the price. When the price left the window, the fleet was summed again, and paid every wait twice.
On real processes at e8a9c231, with 1,600 homes and little queue, an interval of one pass took 4.45 s, and one of two took 7.38 s. In the sample market with jumps, two intervals in three need the second.
So the slowest intervals were always those, and so were the peaks of CPU and of the auditor's line.

## Options

| option | outcome |
|---|---|
| Aim by today's generators and the last interval's homes | It missed 65 of 288 intervals with jumps, and 96 if the homes' own prices jump. The slowest stay as they are |
| Sum the whole grid | No miss, but 1,926 prices for about 100, in every interval |
| Begin the whole fleet, and look at the first third of the cells to finish | Built as a rough patch, and clean. But every jump still costs two passes of CPU and of the auditor's line |
| Let the auditor search the sealed row, or tell only a window | It would see totals that it lacks today. A window needs the same blur, since the operator can move its edge with generators |
| A look with the sample's own blur | The windows are narrower, but a year adds 2.7 / 2.0 points to the patient cheat at 50,000 homes, and 1.5 / 3.5 at 400,000 |
| **A look at a tenth of the cells, with the fleet's blur** | Chosen. It adds 0.3 / 0.2 and 0.4 / 0.3 |

The points are on consumption / sensitivity, from `benchmarks.privacy.chosen`, and their noise is about 0.2. [The manual](../../docs/look.md) has the counts of passes and prices.
The first four rows are from the study that came before this work.

## Why it is safe

A cheat can have a look without the victim, beside an exact total with it, and no record shows that. It gets the victim's power plus a blur, and blurs average away.
So what counts is how many blurred totals can hold one home. The token's draw makes that 1.3 an interval, against the 13 that passes already allow. That bound holds for any sets.

- **Each cell with homes is drawn by exactly a tenth of the tokens.** The lot also rounds the count, so 21 cells give two or three. A rough patch put every cell with a generator into every look, and so its homes ten times too often.
- **Three quarters of the drawn homes must be in.** A look at the victim alone would tell as much as half the blur does.
- **There is no look under 50,000 homes.** At 10,000, looks alone would gain 7.7 / 23 in a year, so they would need a budget.
- **The auditor weighs the seals, and draws the blur afterwards.** Homes must be scaled up, and generators not. The rough patch multiplied the blurred homes by a whole number, which left the generators' sum bare modulo that number.
  Two separate answers would show the generators' curve with a tenth of the blur.
- **One look an interval** is stricter than the bound needs. It gives the seals one set and one row of salts, and a new token nothing to reset.

`dropped_often` counts a home that misses a look after it was in its last. Counting every miss would name each far home daily. A cell is drawn 29 times a day, so looks alone give at most 14 drops,
and the limit under 2% churn is about 30. **So the warning sees this attack only on top of another.**

## Requests to the auditor

Each costs 30 ms or more, which is worth about a dozen prices of the pass. A request therefore opens several prices. At first they were at equal parts of a chance that falls with the distance from the last price.
This is the market with jumps, at 50,000 homes, over 288 intervals (`benchmarks.clearing.ladder`, seed 11):

| at most so many requests | mean requests | prices in the pass: mean | worst |
|---|---|---|---|
| 1 | 1.0 | 299 | 932 |
| 2 | 2.0 | 131 | 413 |
| 3 | 2.7 | 114 | 411 |
| 13, one price each | 6.7 | 112 | 330 |

**Wrong guess: that the chance helps.** It spends its prices near the last one, and so needs a third request after a far jump. Evenly spread, **two requests** gave the same 109 prices as three, over 144 intervals.

The leader does not ask the auditor to bear out the cells' totals, which saves another trip. A false total only misplaces the window, and the pass then finds the liar.
The pass itself needs 6.2 requests for 10.5, since it no longer places a second window.

## The margin

A reading ends the window if it clears a share of the weighed blur, and two of the fleet's blurs for the pass's proof. The same market gives:

| share | prices in the pass | intervals summed twice, of 288 |
|---|---|---|
| 0.3 | 76 | 4 |
| 0.6 | 92 | 1 |
| **0.9** | 114 | 0 |

The aim is the slowest interval, so 22 prices are cheaper than one miss. These homes are dealt to cells evenly. Cells that differ much, such as those of large hosts of one kind, may miss more often.

## Waiting for nobody slow

At 400,000 homes on real machines, seven eighths of a look's bids were in after 0.85 s, and it ended after 2.3 s with every machine idle. It waited for the dead, for lost branches and for their neighbours as a pass does.

| option | verdict |
|---|---|
| No masks, so that the first three quarters of the rows will do | Rejected. The operator and the auditor would read every drawn home by listening, which promise 6 forbids |
| Small masks that need not cancel, hidden in the blur | Rejected. Noise that a look can bear averages away within a year |
| Small groups that are dropped whole | Rejected. Those two would read each group's sum |
| A tenth of every cell, which spreads the work | Not built. A tenth of the graph has no cover, so it needs seeds of its own before the token draws it |
| A pass that starts at the gate, aimed by the generators and the last interval | Not built. It hides the look only when the homes' own bids have not jumped, and the slowest intervals are those in which they have |
| **Half a home's patience,** which is still four asks | Chosen. It saves 0.2 s in each round of repair. Less would cut off a packet that TCP sends again |
| **No trees** | Chosen. In one run of 5,000 homes that had trees in every other look, the bids were in after 0.39 to 0.47 s without them and 0.44 to 0.64 s with them. Each look with trees also waited for a branch, and none without |
| **No wait for hosts that are still at work** | Chosen. In a cell's first interval no disk is known to be slow, so its look took 2.1 to 2.7 s |
| **One plan, and no trace** | Chosen, since a short patience is wrong more often. A home that a look drops keeps its seeds, its place and its patience for the pass |

**Together they give about 1 s, and the aim was 0.9.** One cell of 2,500 was looked at in a fleet of 5,000, with the size rule switched off and no stalling homes, on 14 cores of a busy Xeon. Eight looks took
0.96 to 1.17 s, and 1.36 s in the first interval. Seven eighths of the bids were in 0.6 to 0.7 s after the gate, so the rest of the gain must come from the cost of a message.
Two of the later looks dropped about 24 homes, probably the emulated 1%, and every healthy home was in every pass. The old look and the new were not timed in turn at 50,000 homes.

A home whose row comes after its neighbours' keys can be read by the operator and the auditor together. Without trees that is any late home, and not only a late root.
In the simulator, with the standard crashes and losses but no stalling homes, they read none of 2,985 homes in six looks. Lines that really lose packets were not tried.

## Can it be shorter still?

At 400,000 homes on three sites the pass began 1.84 s after the gate. The look's cells were asked after 0.65 s, took 0.9 s, and its two requests took the rest.
[The first and the last are now shorter](trips-to-the-auditor.md#real-processes-at-three-sites). The cells' 0.9 s is 0.33 s for one thread to take 2,500 bids, 0.2 s for the dead, and a round of keys.
**We found no design that shortens that and keeps the rules.** Only the first row was measured, and the others are arguments.

| option | verdict |
|---|---|
| One request for two | Rejected. At 400,000 homes the pass has 166 prices for 70, and 3.8 exact openings for 3.5 (`benchmarks.clearing.ladder 400000 --markets jumps --intervals 25 --seed 23 --set look.REQUESTS=1`) |
| Close as soon as seven eighths of the bids are in | Rejected. The other eighth are alive, so their rows come after their neighbours' keys, and the operator and the auditor together read each |
| Begin the pass at the gate, and drop it if the look disagrees | Rejected. The drawn cells would still run it after their look, so nothing is gained unless they run both at once. Each jump then pays for the look and for a wasted pass |
| Look a second before the gate | Rejected. It would hide the whole look, but a bid is read at its gate. The operator would also see the curve while it can still post |
| Ten small groups in each cell, of which the token draws one | Not built. Most groups would have no dead home, so three quarters might be in after 0.3 s. It needs a second graph of seeds at every home, and shows the two parties sums of 250 homes |

A slow disk's sync begins at the gate and takes 1.5 s, so the pass could not use more than about half a second of any such gain.

### A look, tick by tick

Later the look took 0.9 s at 400,000 homes, while 93% of the cores waited. So we traced twelve looks at one cell of 2,500, on one machine with the standard faults but no stalling homes.
The median one ended 0.54 s after the gate. Far homes and slow disks are not in it, and the leader already goes on with the first 13 cells of 16.

| seconds after the gate, on one machine | on 119 machines, for the median cell of two intervals | what ends |
|---|---|---|
| 0.04 | 0.14 | the token, the orders and the plan |
| 0.24 | 0.40 | one thread has taken 2,400 bids. About 50 are lost on the way, and up to four homes have crashed |
| 0.44 | 0.60 to 0.66 | the lost bids have been asked for again, which takes up to two round trips. The dead are timed meanwhile |
| 0.52 | 0.80 to 0.97 | their neighbours' keys |

**Nothing in it was changed.** The gains below are estimates from those tables, and none was built.

| option | would gain | why not |
|---|---|---|
| Draw a fifth of the cells, and go on with the first 13 of 32 | 0.1 s | Each home could be in twice as many blurred totals, and the operator's own members could fill four fifths of the set |
| Go on with 8 cells of 16 | 0.1 s | The same crowd is thinner, and the window half as wide again |
| Half of the homes, in twice as many cells | 0.1 s | Each home would lose half of its neighbours, and so of its cover |
| Ask for a silent home's keys during its patience | 0.08 s | All of its edges would be shown while it may still be alive |
| Have the other cells sound out their homes during the look | nothing here | The testbed's crashes begin with a cell's first `Begin`. It would find the few real homes that die between the preparation and the gate |
| Draw up the look's plan before the gate | 0.02 s | Every cell would pay for it, and nine in ten for nothing |
| Begin the other cells' pass at the gate, aimed by the generators | 0.5 s, when it hits | The drawn cells would be last. It misses a quarter of the intervals with jumps, and those get slower |

## Shorter ladders

A pass after a look has about 110 prices at 50,000 homes, and 60 at 400,000. The weighed blur sets that: at 50,000 it is worth 26 steps of the grid either way at one deviation, and a miss costs a whole pass.
A home then sends 8.5 kB. With 1,250 prices in place of 110, a pass of 50,000 homes took about 5 s more, so 40 fewer would save under 0.2 s. They would also cost a second pass in one interval of 72, by the table of margins.

| tried, at 10,000 homes | prices in an interval with jumps | why not |
|---|---|---|
| as it is | 218 | |
| a first window of half the reach | 182 | The town of real device models missed as seldom, but at 3,000 homes in 5% of intervals for 3%. A jump in the wholesale price missed too, in a test that allows none. It saves 1.2 kB of a home's 12.4, and no wait |
| a margin of 3 blurs for 4 | 213 | Churn alone is 1.6 blurs at 400,000 homes |

**Hard markets are bound by their ladder.** A window must reach to where the total is more than a blur from zero, or the one exact pass could miss. In the inelastic market that is 400 prices or more even if it is perfectly aimed,
and the look's blur is wider than the whole supply curve. So it has 1,250. Two passes would have 940 in all, and pay a second set of waits, which comes to about the same.

These are the first runs of both with 50,000 homes (`benchmarks.field --swarm --intervals 4 --market …`, on 32 AMD EPYC cores). Looks still had trees, and waited for slow disks in the first interval. `check` was clean.

| market | seconds, by interval | the look | the pass | kB from a home |
|---|---|---|---|---|
| inelastic | 15.5, 10.7, 7.7, 10.4 | 2.7, 0.9, 1.4, 0.9 | 10.3, 8.0, 4.8, 7.3 | 43 |
| the same, with a shortage in every other interval | 11.1, 5.7, 10.2, 5.9 | 2.1, 1.1, 1.0, 1.2 | 7.0, 2.4, 7.4, 2.4 | 24 |

So a shortage itself is quick, and **the inelastic market misses its 8 s.** Its cores are full, and a dead home is also given the time to send 60 kB on a thin line.

## What failed

- **A fixed limit of 2 s.** In the first run of 50,000 homes, on a machine with a load of 70, four looks of five ran out. Each then cost its 2 s and a second pass of 6 to 10 s.
  A look is worth most when passes are slow, so it now has half of the last clearing's time.
  In the next run, at a load of 50 to 90, six looks of seven placed the window, through jumps from 63 to 9,865 and down to −42. Those six were summed once.
  Their openings took 0.08 to 0.13 s. Their cells took 1.9 to 3.9 s, and 12 s in the first interval, against 6 to 24 s for the pass. That machine was too busy to show the gain in time.
- **Trusting a host that has just restarted.** It can't say that its disk is slow, and counted as prompt. With 2% churn and 1% slow disks, 5,000 homes hold one on average, and it takes 1.5 s. Such hosts then sat out. They now [time their disks as they start](one-sync.md#a-disk-that-is-not-yet-known).
- **Ignoring a look whose window is over half the grid.** In the inelastic market at 50,000 homes, that kept two passes in 267 of 288 intervals, with 861 prices in all. One pass of 1,258 costs the servers about the same CPU
  by their unit costs, and has one set of waits. So the rule went. The two were not timed against each other.

## Left open

- A leader that dies between the look's first opening and the start of the pass leaves no window, and its successor may need two passes. That is about 0.1 s of an interval, so nothing is saved for it.
- A fleet of one cell, such as 400,000 homes on 32 hosts, has no look. Each of its two passes takes 2.2 s or more, of which 2 s is the host that stalls.
  In turn with e8a9c231, three runs with a period of 6 s gave medians of 4.9 to 5.0 s against 4.8 to 5.1, and slowest intervals of 6.4 to 7.5 s against 6.5 to 6.9. First passes grew from 2.3 to about 4 s in each run, probably because that period leaves too little time to prepare.
  Drawing a tenth of each host's homes would give it one.
  But that host has generators too, so the look would have to know of it beforehand and do without them. That would still take about 3.1 s, so it was not built.
  Such a fleet now [sums the whole grid](large-hosts.md) instead.

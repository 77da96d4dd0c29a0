# A safety net that outlives the pass

## The problem

The pass is about to be replaced, and the simulator is what should catch the mistakes. Nine one-line bugs were planted in 2374d0c, and it caught two.
Masks of zero, a device that follows a fork, a missing countersignature and "any proof holds" all got through. 70% of its seeds had no period, and none had ratings unless asked.
No run on real processes had ratings either, though every deployment does.

More seeds could not help. No story had a leader that cheats or a member that lies about its power, and nothing looked at what a message shows.

## What was chosen

**Checks go by what an outsider sees.** Four places know today's pass, and must be ported with it: `faults/liars.py`, two of the four cheats in `simulator/cheats.py`,
`knowing_the_inputs` in `simulator/secrecy.py`, and the watch on certificates in `simulator/campaign.py`. `faults/misdeeds.py` did before. A planted bug edits one function's source, and fails loudly once that text is gone.

**The check on masks needs no layout.** The options were:

| option | why not, or why |
|---|---|
| test that messages look uniform | A seal is uniform already, so masks of zero pass |
| replay a story with other bids, and with other entropy | Three times the cost, and a tree's total rightly depends on the bids and not on the masks |
| subtract the share that a message should hold | It copies the pass's formula, and dies with it |
| **search every array that a host sends for the ratios between the first five numbers of a sealed input** | It finds any multiple of that input, in any field of any message. It costs about 9% of a story's time |

It sees masks under about 2^-24 of a seal. It does not see a leak that takes two messages to work out; `hushgrid attack` is for those.

**The cheat comes last.** An operator can always stop the market, so a cheated interval can't be held to participation or freshness. Filtering the judge's findings would have hidden real ones.
So the story is judged whole first, and then goes on for up to three intervals under the rules of safety alone.

**A blow is dealt by kind of step.** It was by a list of message names, with a flat chance for the rest, so a large fleet used up its blows on its first neighbours' messages.
Now the nth step of a kind in an interval has a chance of 0.02/n.

**A fault must be met.** Three of the old strikes could do nothing, and were still told as struck. Each now has evidence, and one that missed loses its excuse.

**A rating that a run chooses is 100 kW, doubled until the bids fit.** The first idea was the largest bid, rounded up. But the directory is public, and the privacy attacks would have read it.

## Wrong guesses

- **That an old running sum would spoil a total.** It never does: the recovery mends any edge, and gossip that has converged does not care which round it keeps. With 10% reordering, 16 seeds caught nothing.
  It took old messages that come again much later, and a rule that gossip must not give way to the tree when nothing was lost.
- **That voiding a host's edges in the roll call was cheat enough.** An honest cell then drops that host's reply as malformed, and never asks for its input. The cheat has to ask for it itself.
- **That a new directory spreads from any server.** From a follower or from the auditor alone it does not, and the docs say to copy it to every coordinator. So the story does.
- **That a lone forger gets five times its rating.** Only in a window. On the whole grid the lie turns at 17,000, and the best noise covers 1.67 times. Stories lie by at least six, so that they hold at any size; `LEAST_LIE` should fall to 1.01 with the new proof.

## Limits on clearing time

They are about half as much again as the worst of 150 stories, in virtual seconds.

| story | fresh intervals in peace | median | worst | limit |
|---|---|---|---|---|
| mild, tree | 34 | 0.26 | 0.51 | 1 |
| mild, gossip | 16 | 1.23 | 1.88 | 3 |
| standard | 52 | 2.4 to 4.4 | 10.6 | 15 |
| harsh | 148 | 2.9 to 4.0 | 13.0 | 20 |

They hold today's waits, and should fall with the new pass. The ninth planted bug, which makes stragglers late three times later, was not brought in.

## 400 new seeds

170 from 10000, 100 from 11000 with `--cells`, and 130 from 12000 with `--grid`. Of their faults 4,141 struck, of 54 kinds, and 170 met nothing. Six failed, and none had a wrong price or setpoint.

| seed | whose fault | cause |
|---|---|---|
| 10037, 11012 | the product's | The auditor signed a record and died before it answered. Its log was put back, and it then logged only that record's header. A blackout took the last whole copy, and the market stopped for good |
| 12015 | the product's | The ratio is passed along two edges only. Both of a home's came from a generator that was taken out |
| 11094, 12028 | the product's | Under 30% churn, the passes outlasted a deadline of 25 or 15 s, as in [N20](../N20-small-cells-run-out-of-passes.md) |
| 12055 | the check's | A damaged disk had lost an earlier own price. Such an agent is now not counted, as in `hushgrid check` |

Scripting an old seed found one more: a host with half of the homes that sends its neighbours nothing gets most of them named as isolated. It was not traced further.
One rule was loosened before these seeds: a liar need not be named if the leader fails between the commit and the delivery.

## What ratings showed on real processes

- With a liar in it, every pass is repaired, and **no** home works out its own price.
- Under the standard faults, 95.5% and 98.4% of the participants had an own price at worst, with 300 and 600 homes on their own connections. A pass took 9 to 13 s.
- With 1% loss and 2% churn, one of six homes on a thin line was left out of two intervals in four. A home sends about 200 kB in an inspected pass on the whole grid, which takes that line over 3 s.

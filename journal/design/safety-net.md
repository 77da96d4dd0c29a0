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
| 11094, 12028 | the product's | Under 30% churn, the passes outlasted a deadline of 25 or 15 s, as in [N20](../bugs/N20-small-cells-run-out-of-passes.md) |
| 12055 | the check's | A damaged disk had lost an earlier own price. Such an agent is now not counted, as in `hushgrid check` |

Scripting an old seed found one more: a host with half of the homes that sends its neighbours nothing gets most of them named as isolated. It was not traced further.
One rule was loosened before these seeds: a liar need not be named if the leader fails between the commit and the delivery.

## What ratings showed on real processes, with the old pass

- With a liar in it, every pass was repaired, and **no** home worked out its own price.
- Under the standard faults, 95.5% and 98.4% of the participants had an own price at worst, with 300 and 600 homes on their own connections. A pass took 9 to 13 s.
- With 1% loss and 2% churn, one of six homes on a thin line was left out of two intervals in four. A home sent about 200 kB in an inspected pass on the whole grid, which takes that line over 3 s.

## The port to the prepared pass

All above was measured on the old pass. The judge, the nemesis and the stories carried over. These parts did not:

| part | now | why |
|---|---|---|
| a liar | adds its excess to the commitment, and answers every challenge as for the clipped bid | Its row then matches, so only the proof's check can catch it. Altering a finished proof would fail at the first hash, and test nothing |
| a false row | is added as the proofs leave the worker | The host then signs it itself. A wrapper on the wire has no keys, and its lie dies at the parent |
| a false sum, or a false edge | the same, with the lie taken off its own row again, or moved into one edge's commitment | Each is then consistent up to the one check that should catch it |
| the check on masks | takes the seal, and every mask that the host has shown, off each field of a row's size | Rows are exact now, so no ratios are needed. It also sees a leak that takes several messages. It does not add the neighbours' keys, which are known to expose a home that dies after handing in |
| the cheated intervals | are judged again, with every agent excused | A forged total then fails as any wrong total does. Each cheat needs no check of its own |

The limits in peace fell from 1, 3 and 15 s to 0.8 s (mild), 2 s (mild, with gossip), 7 s (standard) and 12 s (standard, with gossip). The harsh one stays at 20 s: those stories now have far homes and slow disks too.

### What new seeds found

No failure was a wrong price, a wrong setpoint, a lost record or an honest host named. Each mend has a case in `tests/protocol/timing/test_faults_together.py`, but for the third ask's copies, the fanout, the leaf that becomes a root, and the judge's.

| what was seen | cause | mend |
|---|---|---|
| healthy homes left out, with messages 30 s late | An old `Prepare` replaced a host's seeds | A host keeps its last two exchanges |
| the same, with 10% control loss | Four asks are all lost once in 800, and while the clock lagged there were only three | The third ask goes five times, and asks are repeated while half of the echoes return |
| a thin line left out | Its patience covered one proof and one row. A wide proof with its branch, or evidence with its children's branches, is more | The bid and the branch go apart, and evidence gets time for its size |
| every slow disk left out after an outage | It was still saving the late record | Up to 6 s more, just after a record |
| whole cells dropped, or the deadline missed, at 30% churn | The dead were found one after another, each 2 s behind the clock | Fifteen unanswered echoes count as asks |
| one home held a pass for 18 s | A straggler got as long again as the whole pass had taken, after each death | It gets as long again as that crowd took |
| a cell dropped though it had given a total | The leader asked it to do better, and kept the old limit. Being late also hid its homes that lacked cover | A new limit, and the count stands |
| two cells dropped when the leader woke up | Its own pause had used up their time | A pause does not count |
| one stalling host made the interval stale | It was ready again for each new plan, and was again some home's only cover | It gets no edge in later plans |
| the deadline missed with a total in hand | The answer came while the leader paused before asking again | A new answer is judged first |
| no device worked out the price | They asked a dead or deposed leader for the masses, for a quarter of the deadline | They ask every leader that they know, for three quarters |
| gossip took 4 to 59 s, or gave up | Each lost message cost 0.15 s. It waited for a stalled host, a lone one, or one that hears nobody | One neighbour may be eight rounds behind, and such hosts are dropped |
| gossip took 300 rounds | A host of 25 agents had the fanout of one | It has that of all |
| trees carried 52 to 73% | A parent gave up at 0.2 s, and hosts that send only to leaves were in no tree | 0.25 s, and such a leaf becomes a root |
| a stale generator blamed | The judge's: the generator had not heard that it was taken out | It may hold within its own bid |

Gossip's wait, on 15 hosts, in rounds and virtual seconds:

| a host goes on when it has heard | longest wait | no faults | 10% reordered | 20% lost |
|---|---|---|---|---|
| all | 0.15 s | | 100, 6.8 | 150, 17.0 |
| all | 0.04 s | 100, 0.2 | 100, 2.3 | 150, 4.6 |
| all but one | 0.15 s | 150, 0.2 | 150, 0.6 | 150, 2.7 |
| **all but one** | 0.04 s (0.05 s was chosen) | 150, 0.2 | 150, 0.4 | 200, 0.9 |
| all but two | 0.04 s | 150, 0.2 | 200, 0.2 | 200, 0.3 |

So it costs half as many messages again when nothing is lost.

### Wrong guesses in the port

- **That asking more often would mend the lost asks.** Asks are counted, so hosts that lag by 4 s were then called absent. The repeats must not count.
- **That a directory to a concentrator should be sent again.** It is sent once on each connection on purpose. The injection had been dropping a message that no fault in the model drops.
- **That a cell needed leave to plan again after it is told to hurry.** The leader asks again anyway, so that was taken out.

### Still open

All of this section was [mended later](waits-that-add-up.md).

About 2,800 new seeds were played while the mends went in. The last 515 were on the final code: 147 each plain, with `--cells` and with `--grid`, and 74 of restores. Four failed.

| seed | what was seen | cause |
|---|---|---|
| 40122, `--grid` | A home's own messages showed its sealed input | On imposed links, a death left it and a generator's host as an island. A plan looks for islands, but the tally only for a host's last neighbour. So a few homes' sealed sum could show likewise |
| 40314, `--cells` | A cell of five was dropped 0.2 s before it answered | A host that withheld its evidence held it for 10 s, of a deadline of 15 |
| 40421 | A participant had no row when the story ended, and the next leader took 10 s to take over | Probably this: a host that stalls before every round goes on gossiping after its leader has died, so it never greets the next one promptly |
| 40094, `--grid` | One of 44 had no own price | It has a slow disk, and its one request that arrived got no answer, under 10% control loss. It was not traced further |

The rules for overload came after that run, and with them only 40314 still fails. The other three were not mended on purpose, so they stay in the README. The island has a test of the tally. The last two have no test.

After an outage of several periods, a home with a slow disk saves each missed record before its bid. With four records that takes over 12 s in the simulator, and it misses the first interval.

### What the judge lets through

Someone who did not write the port read its checks. They found nothing that hides a wrong price or a wrong fresh setpoint. These are gentler than before:

- The slack on the balance rose from 0.1 mW to at most 0.5 mW an agent.
- A device that disagrees with the record only lacks a price. Mild stories need 99% to have one, where they needed all.
- Only each pass's last total in a cell is checked for exactness.
- Homes that share a liar's proof are excused.
- The check on masks skips homes that share a host. The default prover hides nothing, so it can't show a leak through proofs.

One gap is older: nobody checks whom a cheating server gets named in the intervals that it cheats in.

# L1: one member that alters its software can set the price

Status: fixed by [the proof of a bid](../design/proof-of-a-bid.md). The rest is what came before.

**How it showed.** One altered home added 5 GW below a price of its choice, and took it off above. Every record was fresh at that price, and nothing warned.

**Cause.** Only a home's own host held its bid to its rating. Everyone else sees the input under masks and a seal. The liar's canaries are true, and it makes [a checksum](H12-damage-that-spares-the-canaries.md) to match.

**Fix.** The inspection, at the third attempt. A home that has a rating and its own host proves that its input is within that rating, by the second attempt's proof, which shows nothing.
It does so before the open rounds, so one that is silent by then has left no copy, and is evicted as safely as before. One that falls silent later is recovered, and devices keep their check of the price.

A proof alone would not do, since a liar could prove one input and pass on another. So every agent also hands in its masked input, encrypted, and the total must be their sum. The key goes with its copy.
Nobody proves twice: a home that loses an edge shows what it had committed to for that edge. Only a lie or damage leads to a repair.

| tried | result |
|---|---|
| a liar of 5 GW, cheating in four ways under tree, gossip and cells; blaming an edge, also a dead neighbour's; silent at each step | left out of a fresh, right record, in the same pass |
| lies of 20 MW as a relay, in a repair, or in what is handed in for a crashed neighbour | not counted |
| a liar of 5 GW among 20 homes, on real processes | named and left out of all 8 intervals, which were fresh and right |
| a liar of 20 MW among 50,000 simulated homes, with the standard faults | without ratings the price was 75 for 65. With them it was 64.5 to 65, and no crash caused a repair |
| a lie in each new field, and dawdling in each new step | no further pass, and no other home left out |
| 293 stories of mixed faults, with ratings as tight as the bids | no promise broken, and no honest proof failed, of 5,310. 911 intervals were fresh, against 938 without ratings, and 2,002 agents were left out of them, against 2,043. More were stale by `deadline` (78 against 52) and fewer by `auditor_refused` (83 against 107). The faults fall at other moments, so the stories differ: see the independent attack, below |
| 409 older tests of crashes, lies, repairs, receipts and slow hosts, with ratings forced on | 7 failed. In four, a lie came to nothing, where the test wants a repair or an eviction. Three limit a pass's time by three steps |
| a home on a line of 285 to 500 kbit/s, or one that lags by 0.6 to 2.2 s | left out just as often as without ratings |

**Cost,** only in a cell that has such a home. The protocol's messages changed.

| | without ratings | with |
|---|---|---|
| steps of a pass | 3 | 5, and hosts wait for the auditor before the second |
| 20 one-home hosts, on real processes (one run each, on a busy machine) | 0.32 s, 125 kB and 26 ms of CPU a home | 0.47 s, 170 kB and 39 ms |
| 1,000 one-home hosts, simulated | 48 kB a home and pass | 77 kB, and 1.7 times the CPU |
| 50,000 homes on 32 hosts, one of which has a single home | 6.5 kB | 8.9 kB, and 1.7 times the CPU |
| the auditor's work for each one-home host, at 100 and at 880 probes | 17 and 130 µs | 74 and 380 µs. **For 400,000 that would be 30 and 150 s a pass,** of a deadline of 240. No such fleet was run |
| a pass with one home that lags by 1.8 s | 5.5 s | 9.1 s. It has 2 s more in the inspection, or it would never get in |

A home that dies in the two new steps is evicted, where it might have left its copy by then. And [N107](N107-a-late-report-brings-a-key.md) was new, but has since been fixed.

**What is left.** A proof passes a lie of three to five times the rating, and up to 26 times if it rises and falls across the whole grid. That still sets a small fleet's price.
It was 7 to 14 times, and 290, until the fix for [N410](N410-two-neighbours-share-a-lie.md) changed the proof's noise. The tables here are from before that.
A host of several agents proves nothing, nor does an agent with no rating. A liar that is caught costs devices that interval's check of the price, as any repair does.

**An independent attack** found N410, [N411](N411-a-slow-inspection.md) and [N412](N412-five-steps-in-the-time-for-three.md). By reading, it found no way for one home to pass a large lie, to stop the market or to have another thrown out, and no leak beyond N107.
On real processes, three of 16 homes were killed or paused in each of 24 intervals. All were fresh and right, with no healthy home left out, but took 3.7 s on average, against 1.6 s without ratings. The pass is longer, so more of the blows fell in it.
With 5% of packets lost, 22 intervals left nobody out. The outside check's `storm_street` (200 s) and `false_power` lanes were kept.
The extra `deadline` records came from the campaign itself. It aims its outages of 70 s at messages with `Commit` in their names, and so hit the inspection's too. Without that, 244 stories had 44 against 41.
The testbed's fleets have no ratings unless a test gives them. So its benchmarks and published privacy results are without the inspection, which `init`'s default rating turns on. The campaign and the attacks have since been [played with ratings](../design/simulator.md#with-ratings).

**What went wrong on the way.** At first the recovery asked everybody for their masked inputs. A home and the holder of its copy that crashed after their reports were then evicted, and operator and auditor had their total. Hence the encryption.
All cells had one challenge, which a home in a faster cell could have told to a liar. Now each has its own.

**The first attempt.** An inspection before every countersignature, after tree or gossip. Each host showed the sum of its sealed inputs at the record's two prices, under 400 kW of noise a link, which cancels over the cell.
The auditor showed each host's seals under up to 5,000 kW of its own, once an interval and only for the exact set. A host beyond its ratings and the most that the noise can be was named, and kept out for a day.
If the sums did not add up to the total, nobody was named, and for a day that cell made its total of such sums, at every probe. Either way the interval was stale.

**What it caught.** On real processes, and at 50,000 simulated homes, a liar of 5 GW cost one stale interval and was named. The next were fresh and right. In the simulator, lies as a relay, in the inspection or by silence cost one or two.
3,344 inspections under mixed faults accused nobody. The testbed's 87 cluster and chaos tests passed once, with ratings added. In a model, a year of them gained 0.47 points on a usual home's usage, and 0.03 on its response.

**Why it is not in.** An independent attack found the first three, and the last of them was mended.
- **It shows a large home to the operator.** Of 2,000 homes at the default rating, half drew 60 kW and half 1 kW. The mean of a week's readings, under the auditor's noise, told which was which for 86%. An operator that only listens has the links' noise too, which adds about a tenth.
- **One home with a true bid could make an interval stale,** every day and unnamed, by adding a watt to its sum. Its cell's hosts were then shown at all 258 probes, which only the links' noise hides from an operator that has the auditor's key.
- One flipped bit in the auditor's answer kept an honest host out for a day. A checksum cured that.
- At prices of its own choosing, with every record stale or false, an operator gained 1.9 points on usage and 8.8 on response in the modelled year. The aim was 1.
- A cell that lost its concentrator or its pass could not be inspected, and a price that had moved 10% was then stale. That befell 7 of 500 simulated stories of faults.
- By the noise's size, a lie of 5 MW nearly always escapes, which still sets the price at 10,000 homes or fewer. So does any lie within a shared host's summed ratings, or by a generator with no rating.

**A second attempt: a proof that shows nothing.** Every pass of a rated fleet ends with a repair, before anything is opened, and the total is made of the repair's rows.
A host's row is its input, its seals and what passed on its links. It proves that the input is within its ratings, and the auditor and its neighbours confirm the other parts, under pads.
The proof is 256 trials. Each adds the input at a random half of the probes, with alternating signs, and then noise that the host has committed to. The host withholds a trial that comes out near the edge of the noise's range.
So what it shows is uniform, whatever the bid and the rating, and nothing need be rationed. A true bid can show seven trials in eight, and a large lie half at most. A host that fails, or is silent, is evicted from that same pass.

| in the simulator | result |
|---|---|
| a liar of 5 GW, cheating in six ways, under tree, gossip and cells | named and left out of a fresh, right record. It cost one more pass at most, and no interval. Silence, and lies as a relay, gained nothing |
| a liar of 20 MW among 50,000 homes, with the standard faults | without ratings the price was 75 for 65. With them it was 64.5 to 65, and the liar was named |
| 240 stories of mixed faults, with ratings as tight as the bids | no promise broken, and no host's proof failed, of 6,503. 726 intervals were fresh, against 741 without ratings, and 17% of agents were left out of them, against 14% |
| the largest lie that a home of 100 kW gets through half of the time, of four shapes | 0.7 MW as a step, and 1.4 MW as a slope. One that rises and then falls reaches 7 MW at 100 probes, 19 MW at 880, and 29 MW on the whole grid |
| cost | two more steps a pass, and again whenever a host is lost in them. At 1,000 one-home hosts, 94 kB a home and pass against 55. At 50,000 homes the simulator took twice as long |

**Why that is not in.** Its developer found two faults. Both come of evicting a home that crashes in mid-pass, which is otherwise recovered from its copy. A liar would use that copy.
- **Operator and auditor together can read a home that crashes during the inspection,** by listening alone. The totals with it and without differ by its sealed input.
- **Devices can't check the price once anybody has been evicted,** since their ratio still holds that home. At 50,000 homes under the standard faults, that was each of three intervals.

It also does not hold a host with an unrated agent, and a shared host gets its summed ratings. Two neighbours that lie together were not tried. Nor was a fleet of many full cells, in which the auditor works through every host once more.

**What would not do.** The total alone proves little: 400,000 homes of 100 kW may bid 40 GW, so a lie of 5 GW is well within it. An inspection only when the price moves would let a liar hold it still.

**Test.** `test_an_altered_home_moves_the_price_no_further_than_its_rating_allows`, in `tests/findings/test_h12_damaged_columns.py`, failed before and now passes. `tests/findings/test_l1_false_power.py` has the attacks, and two cases of what is left, which are expected to fail.
`tests/consensus/test_proof.py` checks that a proof shows nothing.

**A generator's row.** A generator's host can also hand in a false row, with a checksum to match. The price stays right, but the record misstated that generator and `homes_kw` by any amount.
The leader now holds each generator's line to its rating, and logs one that claims more (`test_a_false_row_for_a_generator_counts_only_up_to_its_rating_and_it_is_named`).
The row is read only after the exact opening, so to refuse it would let one member stop the market. To count the row itself in the total would not do either: its host could take as much off what it passes on.
An independent attack tried five sizes of lie, with a rating and without. The price stayed right, and the setpoints fell short only by that generator's, whose own host refused the line.
Within the rating, or with none, the lie stays: the totals are the same as if the generator gave that much more, and the homes drew it.
`test_a_false_row_for_a_generator_does_not_change_the_homes_total`, in `tests/findings/test_h7_h8_one_member.py`, is expected to fail.

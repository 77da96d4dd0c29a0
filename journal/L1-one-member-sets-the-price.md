# L1: one member that alters its software can set the price

Status: open

**How it showed.** One altered home added 5 GW below a price of its choice, and took it off above. Every record was fresh at that price, and nothing warned.

**Cause.** Only a home's own host holds its bid to its rating. Everyone else sees the input under masks and a seal. The liar's canaries are true, and it makes [a checksum](H12-damage-that-spares-the-canaries.md) to match.

**Fix.** None ships. It needs a proof, or an opening, that bounds each home's input. An opening was built and tested, but it did not stand up to attack. A proof stops large lies, but has two faults of its own.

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

**Why that is not in.** Nobody else has attacked it yet, and its developer found two faults. Both come of evicting a home that crashes in mid-pass, which today is recovered from its copy. A liar would use that copy.
- **Operator and auditor together can read a home that crashes during the inspection,** by listening alone. The totals with it and without differ by its sealed input.
- **Devices can't check the price once anybody has been evicted,** since their ratio still holds that home. At 50,000 homes under the standard faults, that was each of three intervals.

It also does not hold a host with an unrated agent, and a shared host gets its summed ratings. Two neighbours that lie together were not tried. Nor was a fleet of many full cells, in which the auditor works through every host once more.

**What would not do.** The total alone proves little: 400,000 homes of 100 kW may bid 40 GW, so a lie of 5 GW is well within it. An inspection only when the price moves would let a liar hold it still.

**Left to try.** Have the proof come before the roll call. A home that crashes after it could then be recovered as it is today, and devices would keep their check.

**Test.** `test_an_altered_home_moves_the_price_no_further_than_its_rating_allows`, in `tests/findings/test_h12_damaged_columns.py`, is expected to fail.

**A generator's row.** A generator's host can also hand in a false row, with a checksum to match. The price stays right, but the record misstated that generator and `homes_kw` by any amount.
The leader now holds each generator's line to its rating, and logs one that claims more (`test_a_false_row_for_a_generator_counts_only_up_to_its_rating_and_it_is_named`).
The row is read only after the exact opening, so to refuse it would let one member stop the market. To count the row itself in the total would not do either: its host could take as much off what it passes on.
An independent attack tried five sizes of lie, with a rating and without. The price stayed right, and the setpoints fell short only by that generator's, whose own host refused the line.
Within the rating, or with none, the lie stays: the totals are the same as if the generator gave that much more, and the homes drew it.
`test_a_false_row_for_a_generator_does_not_change_the_homes_total`, in `tests/findings/test_h7_h8_one_member.py`, is expected to fail.

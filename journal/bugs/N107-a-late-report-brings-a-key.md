# N107: an inspection can show operator and auditor the total of a few more homes

Status: fixed

**How it showed.** The developer of [the inspection](L1-one-member-sets-the-price.md) looked for it, by reading and with the attacks of `hushgrid attack`, in the simulator.
Operator and auditor together, by listening alone, could already get the total of a few neighbours that crash together. With the inspection that happened in two more cases:

- A home crashes after it has left its copy, and the holder's report comes late. Both are evicted, and the report then brings the key to the home's masked input.
- A crashed home is evicted only because it is beside an evicted one. Its masked input is known, where nobody used to ask for it.

In 60 intervals of 800 homes, with crashes in every round, the attacks counted 32 such exposures. It was 24 without the evicted homes' decrypted inputs, and 22 without ratings. The 8 more were of one group of five.
No home was read alone. It would be, if the others in its group collude. With an honest auditor it shows only seals.

**Cause.** The total must be checked against every masked input, so each has to reach the operator unasked. Its sender can't know that the home will be evicted.

**Fix.** A key now goes no further than the mass does. A report has a copy's key only if its holder has heard that home's mass, and passed it on. The open sums then show the same total, with ratings or without.
For any other home the recovery asks, as it does without ratings. If the holder has kept the mass, it hands in the copy with it. Otherwise a crash of both after their reports could evict them.

Each pass was attacked twice: as it was, and without any masked input of an evicted home. These are the crashed homes that were exposed, mostly in a group's total, in 60 intervals of 800 homes:

| crashes | attacker, with the auditor's keys | before | now |
|---|---|---|---|
| 6%, in every round | the operator | 8, and 5 without | 7 and 7 |
| | with a tenth of the homes | 25 and 13 | 15 and 13 |
| | with half | 54 and 35 | 40 and 35 |
| 8%, from the roll call on | the operator | 41 and 35 | 40 and 34 |
| | with a tenth of the homes | 135 and 85 | 109 and 98 |
| | with half | 284 and 220 | 257 and 245 |

A gap remains, since the recovery asks for some copies before it evicts their homes. It does so without ratings too. In the fourth row's first 32 intervals, the gap was one such group with ratings, and one without.
With crashes and late reports among 150 one-home hosts, the operator's count of groups' totals fell from 24 to 6, and it is 6 without ratings.

**Failed attempt.** Asking for all the masked inputs in the recovery was worse. Of 150 homes that crashed after their reports, it gave 32 exposures.

**Cost.** The reader and its nearest homes hand in about a dozen more rows in a pass. In gossip every home hands in one more, which is under 1% of what it sends. The steps are the same, unless such a home has crashed since its report: that adds one.

**Test.** The two `test_no_report_brings_the_key` tests, in `tests/findings/test_l1_false_power.py`, failed before.

**An independent attack** read the change, and saw its tests fail with either half of it undone. In twelve double crashes on real processes, no home that stayed up was left out. It did not measure the exposures again.

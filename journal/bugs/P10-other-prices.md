# P10: an altered operator taught one home other prices

Status: partly fixed

**How it showed.** It sent the victim late records, or a chain of its own. The victim then responded at prices where nobody else did, and was read exactly.

**Cause.** Each home kept a private memory of prices, and bid by it.

**Fix.** All homes bid by one outlook that the auditor signs. A home whose bid came from another sits out. [outlook.md](../design/outlook.md) has the measurements.

**The first attacks, run again** on real processes at c96a34d, with only the changes that the new messages need.

| attack | what it read |
|---|---|
| every record marked as not the newest, for 340 intervals, in a town of 120 homes that follow the outlook | nothing of the victim. At the end neither it nor its twin responded from 135 to 210, and the totals there showed 0 kW. Its status said that it had missed 12 prices |
| countersigned records at 5,000 for the victim and stale ones for 120 homes on file gateways, for 32 intervals | 0 kW: the outlook follows prices late |
| the same, for 50 intervals | **the victim's heat pump, 2.7 kW, exactly.** Neither the auditor nor any host warned |

**What is left.** The auditor can't check a price (B15), so false ones widen the outlook's spread: to 4,978 in that run. Bids from a file gateway do not follow the outlook, so a home that does can be moved away from them.
The operator needs a legal set in which the victim alone follows it. Making gateways check the outlook would only make the operator show it to them too.

**Tried.** A limit on how fast the usual price and its spread may grow, in `benchmarks.chosen_home.cures`, with the real outlook and heat pump. It slows the attack, and slows every home as much when prices really rise. It would pass the four-hour test and cure nothing, so it was left out.

| most growth an hour | hours of false prices until the pump responds beyond the crowd | hours to follow a real rise from 100 to 500 |
|---|---|---|
| no limit | 4 | 13 |
| 20% | 14 | 19 |
| 5% | 21 | 36 |
| 1% | 88 | 163 |

**Built, and mostly undone.** [The census](../design/kinds-of-home.md) counts the homes that follow the outlook, and at first refused a set without `min_share` of them.
On real processes, 60 such homes that were down then stopped a fleet of 4,100. The attack's set is just what a fault of the boxes' broker leaves, so no rule can refuse only one of the two.
The rule now holds only against gateways of one home each. And where the victim is the fleet's only such home, no set is wrong at all.

**Test.** `test_a_home_bids_from_the_crowds_outlook_or_is_not_counted` in `tests/findings/test_p10_p12_p14_chosen_home.py`. Beside it, `test_a_home_among_file_gateways_is_not_read_after_four_hours_of_false_prices` is expected to fail.

**Cost.** Announcements and records carry the outlook, and it follows prices an hour or two late.

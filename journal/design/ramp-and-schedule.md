# A ramp limit and a schedule at the grid connection

## The problem

A fleet that bids well follows each step of the wholesale price at once. In a closed loop on real quarter-hour prices, scaled to 400,000 homes, 9 to 16% of
the import's steps were over 100 MW, and the largest was 531. Unsteered homes never moved it by 40. `target_kw` had no lower side and no timetable, so a
nomination could be held only by posting a false wholesale price.

## What was built

Both are *bands* in the connection's public bid: import above a band costs more, and below it less. Their prices add, so the bid stays convex, and nothing
in the pass changes. [The manual](../../docs/schedule.md) has the rules.

Constants were chosen on the weeks from 15 January and 27 April 2026, with seed 1. The manual's figures are from other weeks and seeds. Savings are in
thousands a day.

| ramp limit, MW | its price | saving, winter | spring | steps over 100 MW, winter | spring | largest step |
|---|---|---|---|---|---|---|
| none | | 158.2 | 336.6 | 15.5% | 9.4% | 531 |
| 50 | 100 | 152.8 | 330.5 | 0 | 0.15% | 232 |
| 50 | 200 | 152.8 | 331.5 | 0 | 0.05% | 107 |
| 50 | 400 | 152.8 | 331.4 | 0 | 0.05% | 107 |
| **70** | **200** | 154.5 | 333.5 | 0.15% | 0.05% | 144 |

The first guess, 5% of the limit, cost 3.4% of the winter's saving. 7% costs 2.3%. A price above 200 buys nothing.

The schedule here is the half hours of another run of the same week, with a ramp limit of 70 MW:

| price for deviating | makes up what it owes | half hours within 2%, winter | spring | steps over 100 MW |
|---|---|---|---|---|
| 200 | no | 97.9% | 89.0% | 3.9%, 2.8% |
| 200 | yes | 100% | 98.8% | 4.0%, 2.7% |
| 30 | yes | 94.0% | 92.3% | 0.25%, 0 |
| 100 | yes | 95.5% | 97.6% | 0, 0.05% |
| **100, leaning towards the next period** | yes | 98.5% | 99.1% | 0, 0 |

The residual is an interval old, so a load that rises steadily is always over. Imbalance is settled on each period's energy, so the aim makes that up in the
period's remaining intervals. At 200 the schedule's own steps tie with the ramp's price, and break its limit. So the default is 100.
The ramp limit then makes a period start late after a large step, so the aim leans towards the next period. That rule came after a first run of the manual's weeks,
which kept 94.6 to 96.4%. It was tried only on these weeks, with one setting.
The linear program's own half hours were kept in only 88% and 68%: devices do not prepare for a schedule that their forecast does not show.
Nor were the unsteered fleet's, in 60 to 89%, partly because they pass the target.

## Options that lost

| option | why not |
|---|---|
| Centre the ramp on the metered import, and put that in the record | It gives away the exact residual, which [a large fleet's record rounds](coarse-residual.md). Bands are in net power, which is public, and move with the residual |
| Centre it on the last scheduled import | It would fight each change of the residual an interval late, and the whole residual when a meter first speaks |
| New keys in `grid_terms` | 0.3.1 would take such a record for damage, for good. It reads further fields, refuses only the price, and recovers once the limit is lifted |
| A ramp limit for configs that lack the key | Servers upgrade first, and every older home would refuse their records |
| The schedule among the controls | Two days of quarter hours are 6 kB, in every record to every home. It is posted as prices are, and records carry only a mark |
| A hard limit | The price would go to its cap whenever cars must charge |

## Narrower bids

With the devices' spread halved and a ramp limit of 70 MW, the saving rose to 156.3 and 347.9, and large steps doubled. A quarter, at 50 MW, gave 154.8 and 350.1.
The linear program saves 175.3 and 438.9, so that is 89% and 79% of it, against 88% and 76%. The ramp limit takes most of what narrow bids gain in winter.
Neither reaches 90%, and the privacy games were not run for it, so the bids are as they were.

# Review of the eased tests that were put back

A model read the tests at 6712d4bf beside their earlier forms. It ran none, so it does not confirm that any passes. Every xfail named here is strict. "Unrecorded" means that the test's row does not say so.

| record | row | verdict |
|---|---|---|
| eased-hosts | X1, X6, X7 (the late reply), X12, X16 | As strict |
| | X4 | As strict in the test's assertions and in all three judges. A step of all hosts after their bids once passed, and is an xfail |
| | X5 | **Weaker:** 230.1 s for 90, and no xfail. The case of 180 s that rules out 90 s came with 11196d02, the commit that eased it |
| | X7, a dead host | **Weaker:** `…win_a_third_no_time` has 2 s for 1.5. `…extra_time_only_once` is as in 2374d0c, so the first wait may take 4 s, where the test that it replaces allowed 2 |
| | X8 | **Fewer seeds, unrecorded:** one for four. The original stalled for 2 s, and that case now has a tighter limit, 2.5 s, with the host kept in. The xfail is another test: it stalls for 8 s, and skips the first interval |
| | X9 | In part. The case of 3.2 s once passed, and is an xfail. The period of 2.5 s, and the test that the host is back when it recovers, still have no generator |
| | X14 | **Weaker:** 2.2 s for 2.0, for a sound reason. The xfail is back. A finding of the judge would now satisfy it too |
| | X15 | As strict. The record is due at 29.97 s |
| | X18 | The fault is as it was. One exact finding is required, where none was allowed. Sound |
| | X31 | The assertion is back, as an xfail. Its case "twice" passed before e6c9ed33 |
| | The three replaced tests of clocks, and seed 7200107 | Sound. The restarted host is watched for 6 s, not 12 |
| | The judge, for seed 63000078 | **Looser than it need be.** The reason is sound, and only a generator that was taken out and has not acted is affected. But any hold in the range is then allowed: after 54 kW and a cut to 16, so is 30, though only 54, 16 or 0 can be right. No control tries that. `(16.0, 30.0, True)` would, and by reading it fails. The judge already treats two uncertain cuts so |
| eased-audit | X17, X19, X29, X32, `test_or_none`, the sealed totals | As strict |
| | X28 | In part. The xfail has one fault and one interval. The failover, the stall, the cut and the limit of 31 s are not back |
| | X42 | **Still weaker.** The record had to be there as soon as the override had taken effect. The joint wait tries again if it is not |
| eased-homes | X37, X38 | The old numbers are back, as xfails. The row with no agent has one order of rows, not two |
| eased-privacy | X10, X11 | In part. The judge keeps its slack, and 0.5 W is an xfail, scaled from 24 homes with three loads for six |
| | X13 | The assertion is back, but a second mishap makes it easier to meet. Sound for a control |
| | X34 | **Still weaker.** The storm has 150 homes for 1,500. The test of 3,000 single homes has one attacker and one class of victims. Unrecorded: over 50 masks are compared across kills, where over 10,000 values were |
| | The residual in `hushgrid check`, and `every_rule_has_a_weakening` | Eased, narrowly and as recorded |
| | `is_unpaid` | Sound. Unrecorded: the event's form is now tried again, and any later pair of records counts, not only the newest record |
| | The other five under "Replaced" | Sound. The week of blurs has its old limit, with fewer blurs |
| homes | All nine | Sound, as recorded. The test of a lasting gap also has three new seeds as xfails: 52, 1088 and 1116 |
| prices-and-pay | The first four | As strict |
| | The two restores | The same assertions, after one more step by the board |
| | The late receipt | Narrower: it asks for pay in a peak event, and sets one finding of the judge aside. Sound |

## Not reached

- Only the successor was read, and the original was taken from its row: X6, X10, X11's ratings, X35, and the first form of the test of a lasting gap.
- X31's tests of a suspension are unchanged since 6a8dfaf0. They were not compared with those before e6c9ed33.
- The rows of eased-simulator-and-keys were outside this review.

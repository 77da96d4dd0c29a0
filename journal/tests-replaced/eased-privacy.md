# Eased tests of rounding and of the attacks, and tests that the privacy fixes changed

An independent review read the first six rows under "Replaced", and X13, and found none eased. Paths are under `tests/`.

## Limits that are back

| id | what was eased | now |
|---|---|---|
| X10 | The judge's slack went from 1e-7 kW a participant to 5e-7 | `protocol/simulated/test_rounding.py`: `cleared_to_a_tenth_of_a_milliwatt_each` judges with 1e-7. It passes at ratings of 10 and 100 kW, and is expected to fail at the largest. `hushgrid check` keeps its slack |
| X11 | 0.5 W at 400,000 homes became 40 W | There, `round_by_under_half_a_watt` is expected to fail. Scaled from 24 homes, they round by 1.6 to 9.6 W, since each proof rounds up |
| X11 | The other tests got ratings of 100 kW | There, `with_the_largest_ratings_too` has the old ratings. A balance passes. An imbalance of 3 W is expected to fail |
| X13 | A late row had to show only with gossip | `testbed/attack/test_trial.py`: it must show in a tree again. Some homes are now also held up just as they send their branch, so that is not left to chance |
| X34 | No 50% loss, and fewer homes | `nor_on_large_hosts_or_in_a_storm` had the loss again already, on 150 homes. `on_enough_victims_to_tell` has the 3,000 single homes, two intervals and the verdict `holds` for half of the fleet. Gossip on 600 homes runs only on shared hosts |
| X34 | No masks were compared across kills | `testbed/attack/test_real_runs.py`: `hosts_that_are_killed_use_no_mask_twice`, with the old 800 homes and faults |
| X34 | Over 50 victims became over 5 | Not put back: its subject is gone. The operator saw a message of each home, and now sees one sum for each tree. The control must read those |
| X34 | A late home became a known exposure | `read_no_late_home_by_listening` is expected to fail |
| X35 | A device whose ratio differs raised an alarm | `protocol/lies/test_operator.py`: `and_each_raises_the_alarm` is expected to fail |

## Replaced

| old test | successor | why |
|---|---|---|
| `test_grid.py`: `the_published_residual_does_not_show_a_home`, expected to fail on 20 homes | `privacy/test_residual.py` | The residual may now not move at all. It passes on 3,000 homes, and is still expected to fail on 20, and at the target |
| `test_new_directories.py`: `new_homes_whose_boxes_have_yet_to_start` | `protocol/simulated/test_new_homes.py` | The same story, with two more intervals and restarts |
| `test_chosen.py`: `a_week_of_blurred_second_sets` | the same | It took 13 blurs in every interval, and now takes as many as the real budget gives. Its limit is the same |
| `test_setpoints_copy.py`: every copy has 512 bytes | the same | They all have 1,024 |
| `test_enroll.py`: `min_homes` is 100 | the same | It is 3,000 |
| `test_active.py`: `every_rule_has_a_weakening` | the same | It excuses the new `check_budgets`, which takes many intervals. `privacy/test_budgets.py` plays that |
| `page/test_events.py`: `a_home_that_opts_out_is_left_out` | `is_unpaid` | The home must now be in the set, and in the next `not_acted`. The rest is the same |
| `hushgrid check`: the residual is right to 1 W | the same | **Eased, as the fix needs:** from 3,000 homes it may be a multiple of 100 kW within 50, if the grid gives the true import at the record's prices |

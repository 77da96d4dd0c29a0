# Tests replaced when a home's fuse and `includes` became required

The successors are in `tests/devices/test_required_facts.py`, unless another file is named.

| old test, in `tests/devices/` | the promise that it guarded | the test that guards it now |
|---|---|---|
| `test_measured_limits.py`: `test_a_fuse_that_is_given_only_in_kilowatts_…`, `test_a_small_fuse_whose_sum_is_rounded_…` (xfail), `…_leaves_room_for_a_kettle_…` (half xfail). `test_shared_room.py`: `test_an_assumed_fuse_leaves_a_car_that_is_due_…` | With only a sum, a car keeps its phase and still charges, and its owner is asked | `test_a_file_that_lacks_one_is_refused_by_name_…`, `test_in_a_box_a_car_gets_just_its_least_current_…`. A due car now gets less than it did |
| `test_measured_limits.py`: `…_leaves_the_heating_the_whole_sum`. `test_shared_room.py`: `test_it_leaves_the_heating_its_duty_…` | An unknown fuse never cuts the heating | `test_and_the_heating_has_the_whole_sum` |
| `test_measured_limits.py`: `…_holds_a_battery_back_only_while_a_car_may_draw`, `test_a_car_that_is_silent_may_draw` | The guessed fuse binds only beside a car that draws | None. There is no guess |
| `test_measured_bids.py`: the cases with no `includes` of `test_a_device_behind_the_meter_is_counted_once` and `test_such_a_car_does_not_keep_stopping_…`; `test_one_that_never_moves_…`, `test_one_reading_below_zero_…`, `test_several_are_tried_…`, `test_a_battery_that_is_cut_as_the_house_…`, `test_a_house_that_only_looks_so_…`, `test_a_kettle_that_once_starts_…`. `test_measured_limits.py`: the last two, on a meter with no `includes` | Each device counts once, though the file does not say where it is | The refusal, and the cases with `includes`. For a box: `test_without_includes_the_fuse_is_kept_…`, `test_what_an_earlier_release_found_out_…` |
| `test_measured_bids.py`: `test_one_that_the_file_leaves_out_…` | A wrong `includes` is found out | None. The file is believed |
| `test_measured_bids.py`: `test_in_a_busy_house_the_meter_is_known_…` | The meter is found out, and no device is blamed | The same house with `includes`, for the second half |
| `test_choices.py`: two cases of "Charge now" | It keeps within the fuse | The same cases, which now expect all that the fuse leaves. They had pinned 60% of it |
| `test_counted.py`: one line of `test_ocpp_with_a_car_on_one_phase_of_three_…` | A car behind a meter with no `includes` is found out | None. That test now gives `includes` |

## Review

A model that wrote none of these changes compared the old tests with the new.

| row | verdict |
|---|---|
| A car with only a sum | As strict for the phase. A box's car that is due can now be late, and its page says so |
| The heating | It was weaker: the successor has one bid, and no car that disobeys. That case is back as `test_a_fuse_in_kilowatts_leaves_the_heating_its_duty_…` |
| Each device counts once | As strict for a file that gives `includes`. In a box whose file lacks it, the promise is withdrawn for a device that 0.3.1 had not placed |
| A wrong `includes` | Withdrawn, as the row says. A box that 0.3.1 had corrected counts that device twice after it updates itself, and does not ask |
| The others | As strict, or they tested a guess that is gone |

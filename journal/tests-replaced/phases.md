# Tests replaced with the fuse by the phase

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `devices/test_field_reports.py::test_a_car_on_one_phase_keeps_that_phase_of_a_three_phase_fuse` (xfail) | A 32 A charger on one phase keeps 3 × 25 A | `devices/test_phases.py::test_a_car_gets_what_its_phase_has_left_on_however_many_phases`, which also counts the house's own current, at every second. The old test gave the fuse as 17.25 kW, which can't be told from 1 × 75 A. The new one gives amps and phases |

A model that did not write the change read both tests. The successor is as strict for a file that gives amps and phases. One that gives only `main_fuse_kw` still limits only the sum.

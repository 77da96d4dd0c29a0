# Tests of the field that were replaced

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `testbed/field/test_runs.py::test_a_concentrator_that_is_killed_in_mid_clearing_costs_only_its_cell` | A dead concentrator costs no interval, and no other cell's homes. It showed that the kill had struck by a lost home or a second pass, and now there is neither | `test_a_concentrator_that_is_killed_in_mid_clearing_costs_no_home_its_place`, in the same file: the kill falls between gate and commit, and nobody is left out |

Someone who did not write the new test has checked it. It is stricter.

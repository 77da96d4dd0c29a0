# The test of a slow concentrator with no spare

A cell may now [leave a slow concentrator for a busy one](../bugs/KN79-no-cell-left-a-slow-machine.md).

| test | what it guarded | what guards that now |
|---|---|---|
| `test_one_that_is_always_slow_gives_its_cell_to_a_spare_for_good`, with a spare | The cell moves once, and clearings get quicker | `test_one_that_is_always_slow_gives_its_cell_to_another_for_good`, unchanged |
| The same, with no spare | No cell is piled on a concentrator that it would slow down. It expected no move, although the others were many times quicker | That case now expects one move, and quicker clearings. `test_a_busy_concentrator_takes_a_second_cell_only_if_both_are_then_quicker` expects none where it would not pay |

A second reader, who did not write the change, read the diff. The case with a spare is as strict as before. That no cell is piled on a busy concentrator is now shown by a unit test, and no longer by a simulated market.

# Tests that changed with the fixes for batches, ratings and needless openings

| test | what it guarded | now |
|---|---|---|
| `test_nor_do_the_first_of_them_to_start_while_they_lack_cover` | A new home without cover makes no interval stale. It asserted that some sat out | `test_the_first_of_them_to_start_take_part` has the same fleet, and needs all three. `test_one_that_is_alone_in_its_cell_costs_no_interval` has a home that still sits out |
| `test_the_ledger_does_not_show_when_a_gateways_home_bids_over_its_rating` | It was expected to fail | It passes, in `tests/services/test_ratings.py`, and checks the scheduled power too |

# Tests replaced with the check column and the one CSV reader

`findings/test_w15_missing_bids.py` is now `services/test_unsealed_bids.py`, and `findings/test_s6_bad_bids.py` is `services/test_bad_bid_rows.py`. What is not listed moved unchanged.
"Sealed" is `services/test_sealed_bids.py`.

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| W15's xfails `…shows_the_same_loss_a_second_time` and `…shows_the_loss_of_rows_that_no_earlier_file_had` | No agent bids without a row that a cut took. With no check or end, the bytes are those of an honest file | Sealed: `test_the_loss_of_a_row_that_no_earlier_file_had_shows_every_time`, and `test_no_cut_lost_byte_flipped_bit_or_blank_block_gives_a_wrong_bid` |
| W15's xfail `test_a_row_with_no_agent_costs_no_other_home_its_place`, and `test_a_row_with_no_agent_is_that_of_the_agent_which_had_such_a_row` | A row with no agent costs only its own | Sealed: the test of the first name. **Without checks it now costs the file** |
| `test_no_agent_bids_on_without_a_row_that_may_be_its_own` | No agent bids without such a row | The same files, with and without a history. All agents must be out, where it expected some |
| S6's `-7` row, `test_so_does_a_row_with_no_agent_among_those_of_one`, the null agent of `test_so_does_a_bad_row_of_parquet`, that of N351, and the `7.5` row in `test_file_gateway.py` | Likewise | The same rows, expecting all agents out. Their other rows are unchanged |
| N350's `test_nobody_bids_without_a_row_that_a_lost_line_break_took`, in its line that two agents go on | A lost line break costs only agents near it | Sealed: `test_a_line_that_swallows_a_row_costs_only_the_two_agents`. The rest of the old test stays, and N350's xfail passes as it was |
| H12's xfail `test_nor_does_one_while_the_equipment_reads_them` | A fault in memory as bids are read gives no wrong record. Equipment that returns 9 kW is the same as a home that bids it | `test_one_while_the_equipment_reads_them_goes_no_further_than_the_homes_rating`, and sealed: `test_a_fault_in_the_hosts_memory_while_it_reads_the_file_shows_too` |
| `test_a_mistyped_interval_column…`, for `Interval` and `interval ` | All intervals' rows are not added up | `test_capitals_and_spaces_in_a_title_do_not_count`: only the interval's rows are read |
| `testbed/scenario/test_csv.py`: semicolons are refused, and three messages in Arrow's words | A mistake is refused by file and row | The same mistakes, by line. Semicolons are read, in `test_so_do_those_of_a_german_one…` |
| `console/test_controls.py`: two tests posted 168 and 1,000 prices with no `step_s` | Room for posted prices | The same, with `step_s` = 3600 |
| The lane `cut_files`, for its file with no `end` | A bid that is cut twice at the same row is left out | The same cuts and rule. That file has checks, and still no `end`. The other has an `end` and no checks, as before |

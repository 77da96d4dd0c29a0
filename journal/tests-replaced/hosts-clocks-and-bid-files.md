# Hosts' clocks, and bid files with no check

| test | promise that it guarded | what guards it now |
|---|---|---|
| `test_commit.py`: two lines that expected `log_in_doubt` in answer to `AskHead` | An auditor whose log is in doubt signs no head | The same lines. They expect a `SignedTime`, which has no head |
| `test_it_stays_at_a_line_of_zero_whatever_its_next_bid_would_give` | A generator that has lost its bid takes its line | `test_it_stays_at_its_line_whatever_its_next_bid_would_give`, with the same cases and two more |
| In `test_unsealed_bids.py`, the cases of `test_a_file_that_is_cut_short…` at a row's end, and `test_a_cut_that_only_takes…`, `test_the_agent_that_a_cut_falls_in…`, `test_a_cut_shows_though…`, `test_a_cut_shows_on_a_disk…`, `test_a_file_in_order_of_device…`, `test_a_read_for_a_newcomer…`, `test_a_gateway_that_ends_its_files…`, the two xfails `test_a_file_with_no_end_line…`, and the second half of `test_a_spreadsheets_end_is_an_end` | A file that is cut at a row's end gives nobody another bid | By default such a file is refused: `test_a_file_with_no_checks_is_refused_by_name…`. With checks: `test_no_cut_lost_byte_flipped_bit…` and `test_the_loss_of_a_row_that_no_earlier_file_had…`. **With `unchecked` the promise is withdrawn** |
| `test_rows_that_are_dropped_on_purpose_cost_nothing_or…`, `test_an_interval_that_another_follows…` | Rows that are dropped on purpose cost little | `test_rows_that_are_dropped_on_purpose_cost_nothing` |
| `test_a_host_asks_once_for_checks`, `test_a_folder_that_has_had_checks_needs_them…` | A gateway is told to add checks, and can't lose them unseen | `test_a_file_with_no_checks_is_refused_by_name…` |
| The cases `has_a_history` of three tests | An earlier file changes nothing | Nothing of an earlier file is kept |
| The xfail `test_a_flipped_digit_in_a_file_with_no_checks…` | As its name says | The same file, which is now refused |
| The lane `cut_files`, for its file with no checks | A bid that is cut is left out | That host is `unchecked`, and its cut falls within a row. The file with checks is cut as before |

## Review

A model that wrote none of these changes compared the old tests with the new.

| row | verdict |
|---|---|
| `log_in_doubt` | As strict. The answer's type has no head |
| A generator's line | Stricter, but it missed that a line's rounding moved the setpoint. `test_the_rounding_of_its_line_does_not_move_it…` now guards that |
| A cut at a row's end, and the lane `cut_files` | As strict by default. A gateway that ended its files with `end`, and takes `unchecked`, loses a protection that it had. The changelog says so |
| The others | As strict |

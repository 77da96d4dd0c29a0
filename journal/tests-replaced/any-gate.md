# Events that start at any gate

An event no longer has to start on the hour, so the tests of that rule were replaced.

| test | was | is |
|---|---|---|
| `test_an_event_starts_on_the_hour_of_the_boards_zone_and_at_no_other_time` | Other times were refused | `test_an_event_starts_at_the_first_gate_from_its_time_on`, which also checks the cap at that gate |
| `test_neither_the_leader_nor_the_auditor_takes_an_event_outside_the_programme` | A start at 8:30 was refused | A start at 8:15 is taken, and one at 15:15 is refused for the hour between two events |
| `test_an_event_starts_on_the_hour_of_a_zone_that_is_half_an_hour_off` | 17:30 was refused in the browser | It only checks that 17:00 in that zone is kept |
| `test_an_earlier_chain_is_refused_wherever_a_cut_would_change_the_pay` | A chain that lacked two gates in mid-hour was paid, with a note | It is refused until the board gives its end, since an event could have started at either |

A model that did not write the change has read these four. Each is as strict for the rules that remain, and the last is stricter.

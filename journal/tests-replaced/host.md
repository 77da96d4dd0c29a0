# Tests replaced when a disk alone, or a clock that has jumped, stopped moving devices

These files moved to `tests/services/host/`, and their tests lost the bug's number from their names: `test_w16_*` to `test_old_and_lost_disks.py`, `test_n14_*` and N381's tests to `test_last_told.py`,
`test_n170_*` and `test_n38_*` to `test_holding.py`, `test_n290_*` and N382's to `test_taking_up.py`, `test_n340_*`, `test_n503_*` and `test_n640_*` to `test_suspension.py`, and `test_n542_*` to `test_clock_jumps.py`.
A test that is not listed is unchanged, but for its xfail mark.

## Tests that no design can pass

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `test_a_host_that_restarts_in_an_outage_holds_on[across a gate]` and `[twice]` | Devices hold through a boot in an outage. With nobody in reach, the disk reads as an old copy does | `test_a_host_that_boots_in_an_outage_says_nothing_until_a_coordinator_is_in_reach_and_then_holds_on`. Its cases with `back_in` 0 are the old `[with the leader in reach]`, which now passes |
| `test_w16_a_machine_that_another_stood_in_for_sends_no_device_back` | No going back. With nothing in reach, the machine is as one that was only down | `test_a_machine_that_another_stood_in_for_sends_no_device_back_if_anything_live_says_so` |
| `test_and_if_the_wall_clock_stood_still_too` | Nothing old is fresh. The host is as one that did not sleep | `test_if_no_clock_shows_the_suspension_only_the_time_in_the_file_tells_a_device` |

## A disk alone moves no device

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `test_an_old_disk_with_no_leader_in_reach_gives_no_older_setpoint`, `test_nor_does_a_host_that_is_killed_while_its_disk_is_full`, `test_n93_a_new_chain_that_begins_in_an_outage_*`, `test_those_of_another_chain_are_never_fresh_*` | No going back. They expected expired or stale rows | The same tests expect no act at all. The first also checks what comes once the leader is back |
| `test_devices_keep_their_fresh_setpoints_and_then_hold_them`, `test_w16_a_disk_that_was_copied_between_*` and `test_w16_nor_does_an_old_disk_with_a_clock_as_old`, each with the gateway's file and no leader | The same. They expected a hold from the file | The same tests expect the file to be left alone. Their cases with the note or with a coordinator are unchanged |
| `test_a_host_whose_journal_shows_every_gate_holds_on_after_a_restart` | Devices hold through a boot | `test_a_host_whose_journal_has_the_newest_record_holds_on_after_a_boot_with_the_ledger_down` |
| `test_a_host_that_has_booted_cuts_it_at_each_gate_that_it_saved`, `test_n170_and_repeats_a_cut_*`, `test_a_saved_hold_ends_with_the_next_record`, `test_n381_*[by its file]` | A cut stays cut, and a generator that is out stays out, through a boot | The same tests, with the ledger down in place of the only coordinator. In the third the boot comes after the next gate, where the old host gave up |
| `test_a_disk_that_was_not_old_is_held_again_once_the_leader_says_so` | The hold comes back after a gap | `test_a_disk_that_was_not_old_is_held_without_a_break` |
| `test_what_is_taken_up_ages_and_expires_like_a_hold[*-True]` | After a boot, a home's setpoints age and expire | `test_after_a_boot_it_takes_up_nothing_but_is_told_once_the_head_has_come` |
| `test_it_keeps_the_cut_of_the_gate_that_has_just_closed`, `test_nor_is_anything_taken_up_by_a_clock_that_is_behind` | As named | The same tests, with a note, since nothing is taken up without one |
| `test_n221_after_a_boot_across_a_gate_a_generator_that_is_out_gets_its_zero_alone` | A generator that is out stays at zero | `test_after_a_restart_across_a_gate_a_generator_that_is_out_gets_its_zero`. After a boot that now needs the head |
| `test_it_is_never_from_an_old_copy_of_the_disk[False]` | The note's setpoints are taken up. It expected them stale | The same test expects the newest record's. The note shows that they are in time |
| `test_w13_real_devices.py::test_a_clock_alone_does_not_make_a_saved_setpoint_fresh` | As named, by the home's own `fresh-until.json` | The test of that name in `test_taking_up.py`, by the host's note |
| `test_n130_*::test_but_one_that_is_only_held_keeps_to_what_the_car_needs` | As named | The same test is handed a stale setpoint, since the host now marks it |
| `test_a_generator_whose_host_lost_its_disk_follows_its_line`, `test_it_holds_that_line_if_the_records_since_are_stale`, `test_w3_*::test_devices_whose_newest_setpoints_are_lost_*` | With no source, homes get nothing and a generator its line | The same tests restart the leader too, so that the cell's copy is lost |
| `test_w13_old_*::test_setpoints_that_the_equipment_refused_are_offered_again_while_they_are_fresh[*-True]` | As named. It counted one act after the restart | The same test counts two, of the same setpoints: one on the head, and one on the record |
| `test_wiped_host.py::test_its_devices_are_told_nothing_that_contradicts_the_record` | As named. It expected the generator's line alone | The same test, without the cell's copy. With it, every device gets what it had |
| The simulator's rule that every device works out the price in peace | As named | The same rule skips a row with no time of acting, which the cell returned after a later loss of the disk. The judge still finds a healthy device that never acted |
| `test_n680_*::test_a_generator_that_keeps_its_hold_after_late_records_is_not_blamed` | The saved rows are what was told. It pinned a seed, which passed once this was built | `test_the_rows_that_are_saved_for_late_records_are_what_was_told_at_each_deadline` |

## A clock that has jumped moves no device

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `test_a_clock_that_is_only_set_forward_in_a_pass_costs_no_setpoint`, for hosts after the announcement (6 cases) | A clock that is set costs nothing. That can't be told from a suspension | `test_a_hosts_clock_that_is_set_in_mid_clearing_costs_it_that_interval_alone`. The other 9 are `test_a_servers_clock_or_one_that_is_set_before_its_host_joins_costs_no_setpoint` |
| `test_it_takes_its_setpoints_once_it_knows_the_time`, `test_so_it_does_if_the_clock_is_set_right_and_in_a_cell` | The same, for a jump in the save | `test_so_it_does_if_the_clock_is_set_while_the_record_is_saved`: that interval is stale, and the next is fresh |
| `test_a_crash_while_it_waits_breaks_no_promise[0.0]`, `test_so_it_is_with_a_jump_after_the_setpoints_are_worked_out[False]` | The same | `test_a_crash_just_after_the_jump_breaks_no_promise`, and the second under its own name. Both expect stale |
| `test_a_host_whose_clock_is_only_wrong_is_still_told_so`, `test_nor_does_the_loss_of_the_leaders_answer` | A host is told the time after a jump | Unchanged. The second is now `test_a_clock_that_is_set_between_two_gates_costs_no_interval_although_an_answer_is_lost` |
| `test_a_concentrator_cannot_flood_the_auditor_with_questions` | No member floods the auditor through the leader. That relay of the time is gone | `test_signed_head.py::test_hosts_cannot_flood_the_auditor_with_questions` |
| The simulator's and the chaos campaign's jump of a host's clock excused no home | Promise 5 | Each jump excuses that host's agents from the one interval in which it comes |
| The outside check's `clocks` and `storm_clocks`: a step excused no host | D5, D7, B1 | `Check.jumped` excuses a host only from a clearing in which the step comes. Its stale rows may then be that interval's own |

## The auditor's commit

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `device/test_records.py::test_no_device_acts_on_a_forged_record`, `test_devices_hold_unless_the_auditor_countersigned_the_record` | Devices act only on committed records | `test_no_device_acts_on_a_record_that_lacks_either_signature`. A later `committed_at` is now refused too |
| `test_a_host_lets_go_of_a_record_whose_key_a_new_directory_revokes` | A thief's record was withdrawn. Now no record is, since a thief can't make one | `test_a_host_keeps_its_record_although_a_new_directory_ends_the_keys_that_signed_it` |
| `test_a_restarted_host_does_not_build_on_a_forged_record_in_its_journal` | A record in the journal had to be signed, in case its key had ended | None: a host keeps what it holds. Damage is caught by `test_w3_damaged_journal.py`, and a record that is not the auditor's newest moves nothing, by `test_signed_head.py` |
| `test_a_hold_that_was_cut_stays_cut`, `test_it_holds_that_line_if_the_records_since_are_stale` | As named. They got stale records by killing the auditor, which now writes none | The same tests get them from a shortage |

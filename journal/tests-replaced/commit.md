# Tests that went with claims and grants

Paths are under `tests/`. `S` is `protocol/simulated`.

| old test | the promise that it guarded | what guards that now |
|---|---|---|
| `S/test_claims.py`: a thief's claim or word of an override holds nothing up and gives nothing up (8 tests, N522) | a stolen coordinator's key loses no record, and stops nothing once it is ended | `S/test_commit.py::test_a_thief_of_a_coordinators_key_holds_nothing_up_once_it_is_shut_out`; `S/test_lost_records.py::test_a_host_that_holds_records_which_were_given_up_does_not_bring_them_back`. The auditor keeps no overrides to falsify |
| the same file: a slow auditor, and a host that refuses (3) | no one host stops records | `S/test_commit.py::test_an_auditor_with_a_slow_disk_keeps_its_leader_and_signs_every_record`. Hosts are not asked |
| the same: a fresh record that missed its deadline gives way to a stale one (3) | no device takes a late record as fresh | `S/test_commit.py::test_a_record_whose_leader_died_before_the_append_is_appended_however_late_and_moves_nobody`. The record itself now stands |
| the same: claims under replaced keys (5); `findings/test_n141_claims_in_a_key_change.py` | a change of key forks nothing and stops nothing | `S/test_ended_keys.py`; `authority/test_key_rotation.py`; `protocol/test_signing.py` |
| `S/test_lost_records.py`: `nor_by_most_hosts_if_the_auditor_knows_better`, `..._none_of_them_took_part`, `nor_by_every_host_if_the_auditor_knows_of_stale_records`, `one_fresh_record_that_every_host_has_lost` | no interval is written twice | `test_the_auditor_alone_gives_back_fresh_and_stale_records`: it heals, where it waited |
| the same: hosts wiped or put back while the auditor is away (2), `nor_one_that_hosts_granted` | the same | `test_nothing_is_written_while_the_auditor_is_away` |
| the same: `a_failover_with_no_auditor_goes_on`; `S/test_two_stores.py`: `no_auditor_stops_stale_records`, `a_host_that_refuses`; `test_n451_stale_records_go_on` | every interval gets a record, and devices hold on time | `S/test_commit.py::test_while_the_auditor_is_away_devices_hold_on_time_and_stale_records_come_afterwards`. **Changed by design:** they come afterwards |
| `S/test_two_stores.py`: `..._or_makes_one_up` | the auditor can't make up a record | `S/test_lost_records.py::test_the_auditor_cannot_make_up_a_lost_record` |
| the same: which records are believed, by key and by number of hosts (5); `findings/test_w5_revoked_key.py` | a thief and a host add no record, and stop none | `test_a_coordinators_key_and_a_few_hosts_neither_reach_the_ledger_nor_stop_it`, `test_one_host_is_enough_to_give_records_back`, `S/test_ended_keys.py::test_a_thief_of_both_keys_gets_no_record_in_once_they_have_ended`, `authority/test_replaced_keys.py` |
| the same: the xfail `one_stale_record_that_only_a_few_absent_hosts_hold[True]` (F2) | none: it is M1 | `test_if_every_copy_in_reach_is_put_back_the_fork_is_named_and_its_hosts_hold`, and `test_an_auditor_that_has_kept_running_does_not_go_back_with_its_log` |
| `S/test_old_directory.py`: the xfail `[60.0]` (N240) | none on the first day: it is M1 | the same case once the first day is over, which passes |
| `S/test_two_stores.py`: grants that lapse, different witnesses, races (8, with F3's two xfails) | two stores never fork | `test_nor_do_they_fork_if_they_reach_different_nodes`, `test_nor_if_one_is_paused_in_mid_commit`, `test_a_copy_that_is_made_in_mid_commit_gets_the_same_record`, the random stories |
| `findings/test_n451_n510_...`, `test_n450_n451_...`: false grants, votes and claims (11) | an altered concentrator forks nothing | nothing is granted. What it can still say: `S/test_altered_concentrator.py`, where N510's xfail passes |
| `findings/test_n550_...`, `test_n651_...` | devices never go back, and no false alarm follows a key's end | `S/test_ended_keys.py::test_devices_never_go_back_and_hosts_report_nothing`, `test_no_host_follows_a_thief` |
| `findings/test_n551_...`, `test_n552_...`, `test_n652_...`, `test_n670_n672_...` | records under an ended key come back, or the leader waits | the rest of `S/test_ended_keys.py`. The xfails of N551, N552 and N672 pass there |
| `findings/test_n401_...::if_none_can_write_stale_records_go_on`, `test_w1_w2_...::an_answer_that_waits_for_the_ledger`, `S/test_auditor.py::a_record_that_was_countersigned_long_ago` | no device takes a late record as fresh | the same tests, renamed. The signed record now stands, and they assert that every device held |
| `findings/test_s12_...::stale_records_are_on_time`; four tests of `test_s10_the_markets_time.py`; `S/test_cells.py::needs_their_grants` | the market's time is right, and staleness is said on time, with the auditor away | the same tests, but the last. They assert holds, or the leader's phase, where they counted stale records |
| `findings/test_f3_...::after_a_move...`, `a_revoked_key_signs_nothing_in_a_new_chain`, `a_standby_whose_endpoints...`; `test_f8_...::a_key_that_has_expired...` | a coordinator that is left behind, revoked or expired moves no device | its signature alone now moves none: the first two, rewritten, and `protocol/test_signing.py`. The third is `S/test_two_stores.py`'s first |
| the control `check_not_countersigned` of `hushgrid attack` | that rule is needed | it now counts openings after the record. A second record is stopped by `commit.check_follows` as well |
| `test_docs.py`, for the journal's paths of tests | none for users | the manual's pages are still checked |
| `S/test_outlook.py::an_operator_can_take_everybody_back_by_one_outlook_and_no_more`, `a_ledger_that_never_got_the_newest_outlooks_costs_one_interval` | an operator can't make homes bid by an old outlook, and lost outlooks don't stop the market | `cannot_take_anybody_back_to_an_old_outlook_with_a_stale_record`, which allows no step back; `auditor/test_commit.py::a_head_that_lacks_the_newest_outlooks...` |
| `findings/test_n71_...::gives_false_receipts_in_every_interval`, its claim that the cheat is never left out | false receipts raise no alarm, cost no pass and cost no other home its place | the same test. The cheat counts as silent, so whether it keeps its own place follows from the graph's draw |
| `findings/test_p10_...[own_chain]`, its claim that the victim says `another outlook` | a home that is sent altered records is not counted, and says why | the same test. It now refuses those records, and says that none has come |
| `S/test_commit.py::an_auditor_with_a_slow_disk...`, which paused the whole process to stand for a slow disk | a slow auditor signs every record, and a slow disk costs no leader | `a_slow_auditor_signs_every_record...`, with a slow disk and with the pauses. Pauses may move the lead |
| both tests of `chaos/test_runbook.py` | a lost ledger waits for a backup; a forked host is named | the same tests, with worse faults: the auditor's log and memory must now be lost as well |
| `chaos/test_auditor.py::with_no_replica...`, whose outage lasted three records | intervals with no auditor are stale, and say why | the same test. The outage lasts three deadlines, since no record comes meanwhile |
| `S/test_crashes.py::a_leader_that_is_deposed_as_it_appends...`, its planted bug `ignore-the-fencing` | a deposed leader sends nothing | the same test, which now looks at the devices themselves. Such a record is signed and stands, so that bug forks nothing; `deliver-before-appending` is still planted |

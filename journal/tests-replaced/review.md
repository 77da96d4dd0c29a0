# A review of the replaced tests

This is a model's review. The model wrote none of the changes that it checks.

## How

A script compared the syntax trees of `tests/` at 2374d0c and now, function by function, with helpers and constants, and paired renamed tests by their bodies.
The differences were read against the rows in this folder. So were those of the outside check, the judge and the simulator's audit.
Old tests with no near successor were read in full where they were about lost records, keys or clocks. Those of claims, grants and pinned seeds were mostly checked by name and row.
Each test that was expected to fail at 2374d0c, for a wrong answer or lost data in limits, bids, restarts, the commit, records or keys, was traced to its successor, which was run.

The product was then broken in nine places, one at a time: revocation at the link, the auditor's terms, a head from the auditor, a head from a concentrator, the count of hosts that vouch,
a jump of the clock, the signed head, the check of bids, and a car's peak power. Seven failed a successor.
The fourth passed the ten tests of thieves and ended keys that were run, and fails a new one. The first was run only against its new test, which fails.

## What was weaker, and is mended

None of these showed a fault in the product. `S` is `protocol/simulated`.

| old test | what its successor had lost | what guards that now |
|---|---|---|
| `test_n141_*::but_not_once_its_key_is_revoked`, `test_f3_*::a_revoked_key_signs_nothing_in_a_new_chain` | Only the auditor's refusal of the link now stops a revoked leader, and only the links' own tests ran that, with no auditor. The second successor refused a record that no key could have made genuine | `services/test_shut_out_coordinator.py`, with real processes and a leader that takes no directory |
| `test_n511_*[by a replaced key]` | The case was dropped. An honest cell checks first that a head's key has not ended, so only an altered one reaches the leader's own check | `S/test_altered_concentrator.py::test_nor_with_both_keys_once_they_have_ended` |
| `S/test_claims.py::a_slow_auditors_grant_is_waited_for` | It asked for fresh records, and its successor only counted them | The successor asks for fresh ones |
| `nor_do_its_records_win`, `nor_by_one_host_that_still_holds`, `a_true_override_outlasts` | The other hosts, or the auditor too, were away | Those cases, in `test_a_host_that_holds_records_which_were_given_up_does_not_bring_them_back` |
| `a_thiefs_record_does_not_come_in_with_them[14]`, `hosts_that_say_so_falsely` | Most or all hosts lied | `S/test_lost_records.py::test_nor_do_that_key_and_every_host_while_the_log_is_whole` |
| `S/test_auditor.py::a_lost_message_to_or_from_the_auditor_is_made_good` | It had every kind of message, and left out those that give records back | `test_they_come_back_although_the_first_questions_or_answers_are_lost` |
| `S/test_cells.py::excerpts_cannot_heal_a_ledger` | Its audit was dropped, though it passes | The audit is back |
| `test_n392_*`, for `revoke-auditor-keys` and `recover` | Its row named both, and the successor ran neither. It also checked one signature of the two | Two more tests in `authority/test_authoritys_clock.py`, and both signatures |
| `a_restarted_host_does_not_build_on_a_forged_record_in_its_journal` | It had no successor | `test_a_forged_record_in_a_hosts_journal_moves_no_device_after_a_restart`. The host does keep that record as its head |
| The outside check's D17 | It took an ended key of the auditor's for any record | The newest record needs a key that may sign its interval, as `docs/ledger.md` says |

## Rows that were missing

| old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_journal.py::a_journal_from_before_grants_were_kept_takes_one` | An earlier release's journal opens | `services/host/test_earlier_journal.py` |
| `test_audit_log.py::the_newest_claim_is_kept_beside_the_entries...` | Replicas can't both write | `test_the_chains_end_is_kept_beside_the_entries...` |
| `S/test_crashes.py::a_leader_that_wakes_up_deposed_commits_nothing...` | As named | `test_a_leader_that_wakes_up_deposed_appends_nothing` |
| `protocol/test_signing.py`, three tests | Forged records, and a host's signature, are refused | `test_any_forged_record_is_rejected` |
| `test_b15_*::nor_if_the_leader_writes_the_record_with_no_countersignature` | No device acts on it | The same test. Hosts now drop that record, and with no timetable they tell devices nothing, where they once told them to hold |
| `chaos/test_auditor.py::with_no_replica_intervals_are_stale_and_say_why` | As named | The same test. The auditor is down for 9 s in place of three intervals, since no record is written meanwhile |
| `chaos/test_runbook.py`, two tests of a lost ledger and another chain | The runbook's steps work | The same tests. The auditor's machine boots too, and the first wipes its log, which would otherwise heal the ledger |
| `test_n73_*`, its forgery by a choice of rows | Devices raise the alarm | The same test, with the auditor's limit on a record's figures lifted, so that the forgery reaches them |
| `test_auditor_link.py::a_record_that_devices_would_hold_on_is_not_taken`, for a standing | The leader takes no forged record from the auditor | A standing has none now. `test_the_auditor_cannot_make_up_a_lost_record` |
| `test_enroll.py::a_replaced_auditors_key_countersigns_only...` | An ended key signs nothing new | The same for outlooks, and `test_an_auditors_key_signs_nothing_new_once_it_has_ended_whatever_the_date` |
| The lane `upgrade`, from 567e67d | A live upgrade loses nothing | `upgrade_lanes.py`, from 2374d0c, with two excuses fewer |
| The outside check's D20 | No false `ledger_diverged` | The same rule, which allows the console one second to notice that the ledger is back |
| The outside check's plain homes, whose power never changed | D1, B1 | They follow their setpoints, since a home now measures that |

## What stays weaker, by design

- **With the auditor away, no record is written** until it is back. Devices hold on time, and the console reissues the schedule.
- **A host whose clock is set in mid-clearing loses that interval,** and all three judges excuse it.
- **A host that boots and reaches nobody tells its devices nothing.**
- **A new etcd cluster no longer waits for a recent list of revoked keys.** A thief that it lets in sets no price, but can delete, and records that the auditor and hosts no longer keep then need a backup.
- **In a bids file with no checks, a row with no agent costs every agent** the interval.
- **The first `not_acted` after an older record is unknown.**
- **52 seeds that once failed in `test_crashes` are gone, and none was scripted.** The first seeds, which run by default, went from 76 to 60, with more rules. No story runs back to back now.

## Still open

- `S/test_lasting_shortage.py::test_the_ledger_says_what_it_was_told_in_that_shortage`, which succeeds N91's test.
- `test_n513_it_cannot_say_that_agents_have_acted[5-False]`.

# Eased tests of the commit and the auditor

| eased by | test | what had been eased | now |
|---|---|---|---|
| 369e931b | `test_a_server_that_dies_while_a_liar_is_sought_costs_nobody_else_a_place` | An auditor's restart could cost a pass | The limit is back. The leader has the cells send their proofs again, in the same pass |
| c7f59826 | `tests/pages/cooperative.py` | The first gate was put 15 s later | That commit is undone, since [a first start](../bugs/K50-a-gate-before-the-auditors-first-start.md) is now served |
| 2e780451, 437b4355 | `a_failover_with_no_auditor_goes_on`, and others | Stale records come only once the auditor is back | `test_stale_records_are_on_time_while_the_auditor_is_away`, with and without a failover, is a strict xfail. So is `test_stale_records_come_within_31_s…`, for a kill, a stall and a cut. They ask for six and three records, as at first. A second way to commit is what [forked](../design/commit.md) |
| 2e780451 | The xfails of F2 and N240 | One expected the fork, and the other skipped the first day | Both strict xfails are back. Where a server can tell its loss, `test_lost_past.py` passes |
| 8292dccf | `test_a_slow_auditor_signs_every_record_and_a_slow_disk_costs_no_leader` | Stalls could move the lead | The limit is back. It held with no change to the system, on six seeds |
| ad64a7d2 | `test_a_leader_says_whom_it_waits_for_until_the_operator_overrides_it` | The record got a second wait | There is one limit again, for the override and the ledger's record together. The commit is now the auditor's signature, so the record that must be there at once is read from its log, with both signatures. The ledger must then have that very record |

Two more tests were changed by the fixes.

| test | promise | guarded now by |
|---|---|---|
| `test_or_none` | Lost large packets cost no interval at a deadline of 6 s | The same test. The old case is still a strict xfail. A new one passes, whose fault also drops the lease's renewals, which are padded. `test_a_leader_whose_large_packets_are_dropped_loses_the_lead_before_it_has_to_write` shows that on a real etcd |
| `test_sealed_totals_beside_an_sqlite_ledger_survive_a_power_cut` | They are synced | The same test. It first takes the lead, since only a leader may now save them |

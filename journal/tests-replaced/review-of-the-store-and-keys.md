# Review of changed tests and open bugs: the commit, the ledger's store, keys and revocation

These verdicts are a model's, from reading the changes between db8e1cb5 and a235088d. The tests were not run.

| test or argument | verdict |
|---|---|
| `journal/tests-replaced/keys.md` | **A record is lost.** efc40dbb overwrote its 13 earlier rows. Put them back |
| `test_the_ledger_still_serves_after_a_client_has_deleted_a_record` | **Weaker.** It read four records for 60 s. The passing case reads one and the head once, and appends one. The original case, a deleted head, is still an expected failure. Neither restarts a member (N1010) |
| `test_a_coordinators_forgotten_key_to_the_ledger_is_revoked_with_it` | Stricter. It lacks a replica whose forgotten key is spared (N1011) |
| `test_the_token_of_a_forgotten_certificate_is_revoked_with_its_node` | Stricter: a real broker, and two roles |
| `test_each_replica_has_its_own_key_to_the_logs_etcd` | As strict, on the newly documented set-up |
| `test_a_deadline_too_short_for_that_costs_one_interval_at_most`, `test_or_none` | As strict or stricter. An early fault must now cost nothing |
| `test_a_host_that_dies_before_its_save_is_paid_if_it_acted` | Stricter, with controls. Equipment that can't tell stays an expected failure |
| `test_a_leader_says_whom_it_waits_for_until_the_operator_overrides_it` | As strict: the second wait is bounded by the record's own time |
| The tests of stale records with no auditor, of a liar in every cell, and of the judge's memory | Stricter |
| `test_nor_can_whoever_runs_a_cell_close_the_route` | Still an expected failure, under a load 100 times heavier |
| K40: a shared key, or an etcd of one's own | Sound |
| K40: a file of the same day | Not shown to be beyond repair. The earlier idea, to admit clients only once the auditor has shown a directory, was removed with no trial |
| K41: a forgotten token gets in once; hosts can be kept from a directory | Sound. But withholding the index from a revoked coordinator causes N1014 |
| K42: a burst closes the route | Plausible, and not run again. Its cases of a server's inbox and a home's burst remain untested |
| N907: equipment that can't say what it has | Sound: a death just before the act leaves the same bytes. The case of a second death is unbuilt, not impossible |

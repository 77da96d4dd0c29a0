# Review of the changed tests of waits, batches and floods, and of the outside check

A model read each change. Of these tests it ran only `control_doctored`. That caught every planted breach, but ended as `ERROR` because the cores were full, which is no pass.

| test, rule or argument | verdict |
|---|---|
| Outside check, D5 | As strict. It changes which setpoints are due, and only once the interval is over |
| Outside check, D1 and D2, a home's bid | As strict |
| Outside check, D19 | Less strict by one second, as its row says |
| Outside check, D2, the residual | Looser only from 3,000 homes, as grid.md allows. The price is still held to the exact residual |
| A slow disk at a directory, all lines cut, one host moves the lead, a generator that always stalls | As strict or stricter |
| Seeds 72000028 and 300684 | They must now pass. The second one's fault has a strict expected failure of its own |
| `with_a_batch` | Another market, as its row says. The sizes and assertions are the same |
| `test_one_that_floods_only_hosts_is_named_too` | Eased: 90 s, where it was one interval after the first cut. Its row gives no figure. One interval after the second cut would be the match |
| `test_the_enrolment_service_answers_no_revoked_coordinator` | Eased: only after one hand-over. N1014's fix needs that, but added no row |
| `test_the_ledger_still_serves_after_a_client_has_deleted_a_record` | Stricter since N1010 |
| K64, K69: no fix | Sound |
| K76: no fix within one pass | Sound. Counting over intervals is untried |
| K48, K57, K63, N975 | Trade-offs, and not shown to be impossible |
| N1014, "fixed" | Not for a coordinator that is down at the hand-over: N1051 |
| N921, "fixed" | Not across a change of leader: N1053 |

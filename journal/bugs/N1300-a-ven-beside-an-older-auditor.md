# N1300: a coordinator with a VEN got no record from an auditor of 0.3.0

Status: fixed

**Found by** the work on [following a supplier](../design/following-a-supplier.md), which caused it. No release had it.

**How it showed.** On real processes, records were stale and then overdue once a coordinator with `[http.ven]` was upgraded before the auditor.

**Cause.** A supplier's list gives the record a further field, which that auditor refuses.

**Fix.** Until the auditor is upgraded, the VEN posts plain calls and cancellations, as 0.3.0 did, and the leader skips any list. The first list afterwards takes those calls over. Following the list and only leaving the field out was not built: an event that was called in that time could then not be withdrawn.

**The same mistake.** On an island the leader was not told that the auditor is older, so a late receipt would have given the record a further field too. That was found by reading.

**Cost.** Meanwhile a change that no call can express, as to a running event's hours, waits and raises `ven_failing`. A replica can't go back to 0.3.0 once a record has the field.

**Test.** `test_the_supplier_is_followed_by_plain_orders_until_the_auditor_is_upgraded` and the one after it, `test_an_auditor_of_the_last_release_is_shown_no_field_that_it_refuses` and `test_the_leader_knows_of_such_an_auditor_on_an_island_too`.

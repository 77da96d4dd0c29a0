# N940: a mistyped `program_id` cancelled a running event

Status: fixed

**How it showed.** An independent test of the connectors, on real processes: after a restart with that slip, the event lost its cap for good, with no alarm.

**Cause.** The supplier's server filters by the program, so the list was empty, as after a withdrawal.

**Fix.** If the list is empty and the server names only other programs, the VEN raises `ven_failing` and asks with no filter. An event that is still there stands, and one that is gone is withdrawn. A server that shows no programs at all gives no such sign.

**Test.** `test_a_mistyped_program_cancels_no_event_that_the_supplier_still_lists`.

# N8: a routine change of a coordinator's key restarts the whole ledger

Status: fixed

**How it showed.** In the outside check's lane `operations`, a coordinator's old key was revoked 0.3 s into a clearing. The leader was back 5.5 s later, and missed the deadline of 8 s.

**Cause.** [H2](H2-revoked-leader.md)'s fix. etcd checks a key only when a connection is made, so each member restarts it to end a revoked key's connections. All three do so at once.

**Fix.** Members restart in the order of their numbers, each once those before it have done so and all that it can reach have a quorum. None waits over 15 s for each member, so no other can put it off for long.
Each writes its list of revoked keys at once. etcd reads that for every new connection, so only connections that are already open last until the member's turn.

**Tests.** `test_a_routine_change_of_a_coordinators_key_leaves_a_quorum_running` and `test_a_member_that_awaits_its_turn_refuses_new_connections`, in `tests/etcd/test_revoked_coordinators.py`,
and `one_at_a_time` in `tests/etcd/test_rules.py`.

**Cost.** A revoked key's open connection can write for some seconds longer, and for 45 s at most. While one member is down, the restart of another still stops the ledger for a moment.

An independent attack kept a revoked key's connections open. They could write for 0.7 s with all members well, 3.4 s with the first member's etcd frozen, and 6.5 s with its supervisor frozen. New connections were refused almost at once.
The limit of 45 s now has a test too (`45_s_at_most`).

# N8: a routine change of a coordinator's key restarts the whole ledger

Status: open

**How it showed.** In the outside check's lane `operations`, a coordinator's old key was revoked 0.3 s into a clearing. The leader was back 5.5 s later, and missed the deadline of 8 s.

**Cause.** [H2](H2-revoked-leader.md)'s fix. etcd checks a key only when a connection is made, so each member restarts it to end a revoked key's connections. All three do so at once.

**Why H2's fix stays.** Without it a revoked coordinator can write the ledger, which is worse than some seconds without one.

**Not tried.** Having the members take turns.

**Test.** `test_a_routine_change_of_a_coordinators_key_leaves_a_quorum_running`, in `tests/findings/test_h2_revoked_coordinator.py`, is expected to fail.

# N542: a jump of a host's clock just as a record arrives costs it that setpoint

Status: open

**How it showed.** A developer found it in the simulator, with `hushgrid simulate --seed 9430159`. A host's wall clock jumped after it had saved a fresh record, and before it acted. Its homes held, marked stale, though they were in the record.
The campaign has no excuse for that, and has been left so.

**Cause.** It is the recorded cost of [N340](N340-a-suspended-machine.md)'s fix. At that moment a jump looks just like a suspension, after which the record would be old.

**Why it is open.** To act at once could pass off an old setpoint as fresh, which is worse. The host could instead ask for the time, and then act on the same record a second time. That was not tried.
The jump must fall within the few milliseconds of that save, and it costs one host one interval.

**Test.** `tests/findings/test_n542_a_jump_before_the_act.py` is expected to fail.

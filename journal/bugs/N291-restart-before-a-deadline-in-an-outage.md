# N291: a home that restarts between a gate and its deadline holds nothing until that deadline

Status: fixed

**How it showed.** An independent tester, on real processes, in the runs for [N290](N290-slow-to-report-in-an-outage.md). With the coordinator down, a home was restarted just after a gate.
Its inverter reported at once, but had no setpoint until that gate's deadline. One that was not restarted held 2 kW, its envelope, throughout.

**Cause.** After a restart, saved setpoints are taken up only if their interval is under way. Older ones wait for a record or a hold, and no hold is due before the deadline.

**Fix.** As it starts, a home asks its host what the devices hold: `Store.to_take_up`. That goes by the rules of a hold. The note outranks the journal, cuts stay, setpoints expire, and a journal that may be an old copy gives none.
Devices take that up, marked stale, as they report. It replaces the home's own reading of the journal and of the note.

**Test.** `tests/services/host/test_taking_up.py`, from `takes_up_what_its_host_holds` on. The tester's case now stays at 2 kW.

**Cost.** A setpoint that is taken up expires at the 13th gate, and not at that gate's deadline. A home that was down across a gate and has booted still holds nothing: that is [N9](N9-no-hold-after-a-restart.md).

An independent attack, on real processes, restarted and booted homes that were paused, silent, cut, expiring or sitting out. It found [N380](N380-a-restart-ends-sitting-out.md) and [N382](N382-an-earlier-hold-undoes-a-cut.md). The tests fail without the fix.

# N170: in an outage, a hold that was cut went back to the older setpoint

Status: partly fixed

**How it showed.** An independent tester found it on real processes. With the coordinator down, a generator at -600 kW could give nothing for one interval. It was told -600, 0, -600, and 0 again when stale records came. A car that arrived was told the setpoint of one that had left.

**Cause.** Each hold began from the last record's setpoints, while each stale record begins from the one before. The judge accepted both.

**Fix.** A hold begins from the hold before it. That is kept until the records have caught up with it. After a boot, a hold is cut at each gate that the journal has since its last setpoints. The judge no longer accepts a return to the last fresh setpoint. The tester's case now gives -600, and then 0 throughout.

**Test.** `test_n170_*` in `tests/findings/test_n170_n171_a_hold_goes_on.py`.

**Failed attempts.** At first a hold in the interval of a fresh setpoint made it one interval too old. And a device that had not yet reported, just after a restart, lost its hold. Both are mended and tested.

**Cost.** A device that drops out of one bid in an outage has nothing to hold until its next fresh setpoint, as on stale records. The chaos judge and the outside check still accept both behaviours.

**What is left.** A host that boots, with equipment that has no `told`, can't repeat a cut that was made between two gates and whose limit had lifted by the next. Its generator then went from 5 kW back to 14, marked stale. A test that is expected to fail shows it.

**Afterwards.** An independent attack changed limits at random through an outage, on real processes, while hosts were stopped, killed, booted and paused, and then let stale records catch up. No cut was undone, and every hold expired on time.

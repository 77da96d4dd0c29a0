# N170: in an outage, a hold that was cut went back to the older setpoint

Status: fixed

**How it showed.** An independent tester found it on real processes. With the coordinator down, a generator at -600 kW could give nothing for one interval. It was told -600, 0, -600, and 0 again when stale records came. A car that arrived was told the setpoint of one that had left.

**Cause.** Each hold began from the last record's setpoints, while each stale record begins from the one before. The judge accepted both.

**Fix.** A hold begins from the hold before it. That is kept until the records have caught up with it. It is saved in the journal's `holds` before the equipment moves, and counts after a boot if no record has come since. It is also cut at each gate that the journal has since. The judge no longer accepts a return to the last fresh setpoint. The tester's case now gives -600, and then 0 throughout.

**Test.** `test_n170_*` in `tests/services/host/test_holding.py`.

**Failed attempts.** At first a hold in the interval of a fresh setpoint made it one interval too old. And a device that had not yet reported, just after a restart, lost its hold.
And holds were not saved, so a boot undid a cut that was made between two gates, from 5 kW back to 14. All three are mended and tested.

**Cost.** One fsync before each hold, and a new folder in the journal. A device that drops out of one bid in an outage has nothing to hold until its next fresh setpoint, as on stale records. The chaos judge and the outside check still accept both behaviours.

**Afterwards.** Before holds were saved, an independent attack changed limits at random through an outage, on real processes, while hosts were stopped, killed, booted and paused, and then let stale records catch up. No cut was undone, and every hold expired on time.

No fix is left to try. A disk that is full can't save a hold, so a boot then knows only the cuts at the gates that it has.

An independent attack after holds were saved, on real processes, booted a home in an outage. It held, but see [N382](N382-an-earlier-hold-undoes-a-cut.md). The test of a saved hold fails without the fix.

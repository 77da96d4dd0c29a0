# N680: the judge blamed a generator for a hold that the saved rows did not show

Status: fixed by [new rules for what devices are told](../design/what-devices-are-told.md). The rest is what came before.

**How it showed.** Its developers found it with the simulator's seed 9300749, which also fails at 9e7f43c. The leader was paused for 70 s, and the record of interval 1 reached a generator's host three intervals late.
The judge said that in interval 4 the generator did not hold its last setpoint.

**Cause.** The generator did hold. It was told -1,140 kW, then -8 kW when its limits fell in interval 2, and -8 kW from then on. But the judge reads the rows that the host saves for each record, and had -2 kW for interval 2, which was never told.
That is the late record's line, cut to the same limits. The judge allows for one hold that it has not seen, but not for one that differs from the saved row.

**Tried.** No fix. Either the host saves what it had told for that interval, or the judge reads the holds too. It was not run on real processes.

**Test.** The last in `tests/protocol/simulated/test_excuses.py` scripts that story.

**Cost.** `hushgrid check` can fail a run in which no device got a wrong setpoint.

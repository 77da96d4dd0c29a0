# N422: an inverter that is held at zero goes on offering sun that has gone

Status: fixed by [limits and measured bids](../design/limits-and-measured-bids.md). The rest is what came before.

**How it showed.** An independent tester found it on real processes. At a price of -200, a SunSpec inverter with 5 kW of sun was held at zero. The sun went, and it was still bid at 5 kW.
When the price rose to 95 it was scheduled 5 kW, marked fresh, and had none to give. The next bid was right. An inverter whose sun stayed was bid rightly throughout.

**Cause.** While a limit binds, the panels are taken to have what they last had ([N130](N130-curtailment-ends.md)). At a limit of zero the output is the same with sun and without.

**Fix.** An inverter whose state is `SLEEPING` has no sun. The state comes with the reading of its power, so nothing more is asked of it. The simulated inverter now gives that state, and the tester's case was then bid at 0 kW.
`OFF` and `STANDBY` don't count, since a limit of zero may cause them. No physical inverter was tried.
For 10 s after a start the earlier bid still counts, as in [N220](N220-restart-before-the-inverter-rises.md). A first version ended that too, and failed `never_rises`.

**Test.** `until_it_sleeps`, in `tests/devices/test_cars_that_leave.py`, which failed before.

**Cost.** An inverter that sleeps because of our limit, or that wakes while it is still held, is bid at nothing. It stays held at a price below its `curtail_below_price`. When the price rises it gives its sun unscheduled, for one interval.

**What is left.** Sun that fades or grows, and an inverter that gives no state. `through_sunset` is expected to fail. At zero, such an inverter gives the same power and state with sun and without, so no rule on those can be right for both.
Two ways were not tried. Lifting the limit before each gate breaks the setpoint. DC voltage hardly changes with the light until dusk, and not every inverter gives it.

Another independent tester found a second way into it, on real processes. A battery filled the export envelope at dawn, so the inverter was held at zero, and stayed there in full sun for all seven intervals seen.
The home gave what it was scheduled, but from its battery. `though_a_battery_fills_the_envelope` shows it, and is expected to fail. No fix was tried: only room beyond the envelope, or a bid of sun that nobody has seen, would let the inverter climb without idling part of the envelope.

Since changed: see [limits and measured bids](../design/limits-and-measured-bids.md).

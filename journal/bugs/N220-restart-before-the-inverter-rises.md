# N220: a restart just before a gate freed a curtailed inverter

Status: fixed

**How it showed.** An independent tester found it on real processes. At a price of -200, an inverter with 5 kW of sun was held at 0 kW, and took 3 s to rise.
Its agent was killed and started 2 s before a gate. It bid 0 kW, was told 0 kW, marked fresh, and gave 5 kW for the whole interval. A restart 3.5 s before the gate did no harm.

**Cause.** The new connection handed the inverter back and read it at once. That 0 kW was bid as all that it could give, and an inverter that is to give all it can has no limit. It is what [N130](N130-curtailment-ends.md) left.

**Fix.** For 10 s after the agent starts, the panels are taken to have at least what the journal says they were bid at, in this interval or the last. The tester's case then stayed at 0 kW.

**Test.** `tests/devices/test_restart_across_a_gate.py`, which failed before.

**Failed attempt.** Keeping that figure where each new bid is noted. A bid that came before the inverter's first reading wiped it.

**Cost.** A bid in those 10 s may offer sun that has gone since the last gate.

An independent review read that fix for repeated restarts and a paused home, and found nothing new. Its tests fail without the fix.

**Second fix.** An inverter that stayed at exactly 0 kW for over 10 s after its limit ended was still bid at 0 kW, and then let go. No reading tells it from one that has no sun, so the bid stays.
But solar is now never let go at a price at which it would give nothing, whatever it bid. And in the first second after a start, a bid waits for each device's first readings.
`takes_longer_to_rise` and `waits_for_the_inverters_first_reading` failed before.

On real processes, inverters that took 14 s to rise stayed at 0 kW through restarts from 2 s to 0.1 s before a gate. When the bid waited only for SunSpec devices, one restart in ten still let its inverter go, marked stale.

**Its cost.** Panels that were bid at nothing stay at nothing while the price is that low, so their bid does not grow with the sun until it rises. A bid just after a start may take a second longer.

**No fix is left to try.** A device that has not answered by then is silent, and the promise for those applies: it runs on its own default, and is reported. If that is the home's meter, the whole home sits out, and the record says so. Waiting longer would risk the whole home's bid.

An independent review read the second fix. With a fee, an inverter that was bid at nothing is still let go at prices from minus the fee to zero. On real processes it found [N422](N422-held-at-zero-through-sunset.md), which is older. Its tests fail without the fix.

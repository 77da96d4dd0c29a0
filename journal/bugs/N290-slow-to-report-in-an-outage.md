# N290: after a restart in an outage, a device that is slow to report goes unsteered until the next deadline

Status: fixed

**How it showed.** An independent tester, on real processes, at the limit of [N261](N261-late-record-before-a-reading.md). The coordinator was killed, and homes held their solar at their envelope of 2 kW.
Three were then restarted, after a deadline. One inverter reported at once, and held. Two reported 6 s later, before the next gate. They had no setpoint, and so no limit, until the next deadline.

**Cause.** The host holds 2 s after its start, and reads the bids for that. A device that has yet to report has no row, so it is told nothing. The host remembers its setpoint, but holds only once for each interval.

**Fix.** Until the first gate after a start, a home refuses its own bid while any device has a problem. A host keeps every setpoint of an agent whose bid is refused, so the hold has a row for the slow device.
That takes it up when it reports. The same goes for a record that leaves the home out. If that came before the meter's first reading, it used to free every device until the next fresh interval.

**Test.** `tests/services/host/test_taking_up.py`: the case that reports after the hold, and `before_the_meter_has_reported`. Both failed before. In the tester's case, each inverter now holds 2 kW from its first report.

**Not chosen.** Holding again when a device first reports. A record that came in between would still have freed it.

**Cost.** A generator's agent that restarts between a gate and its pass sits that interval out if one of its units has yet to report. It used to bid a guess for that unit.

A device that has not reported by the first gate still counts as silent, as [home.md](../../docs/home.md#when-something-goes-wrong) says. It has no setpoint until its next fresh one.

An independent attack, on real processes, restarted a home twice in one interval before its inverter had reported. It held from its first report. The tests fail without the fix.

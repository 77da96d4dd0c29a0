# N290: after a restart in an outage, a device that is slow to report goes unsteered until the next deadline

Status: open

**How it showed.** An independent tester, on real processes, at the limit of [N261](N261-late-record-before-a-reading.md). The coordinator was killed, and homes held their solar at their envelope of 2 kW.
Three were then restarted, after a deadline. One inverter reported at once, and held. Two reported 6 s later, before the next gate. They had no setpoint, and so no limit, until the next deadline.

**Cause.** The host holds 2 s after its start, and reads the bids for that. A device that has yet to report has no row, so it is told nothing. The host remembers its setpoint, but holds only once for each interval.

**Test.** The first in `tests/findings/test_n290_n291_a_restart_while_no_records_come.py`. The case that reports after the hold is expected to fail.

**Not tried.** No fix was run. The host could hold again when a device first reports, if no record has come since. A longer wait would not do: it leaves the quick devices unsteered meanwhile, and some are slower still.

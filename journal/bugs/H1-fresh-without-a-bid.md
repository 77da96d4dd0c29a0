# H1: a home with no sound bid took a fresh setpoint

Status: fixed

**How it showed.** An altered operator counted in a home with a bad row, the auditor countersigned, and the home's devices were told -10,000,000 kW, fresh.

**Cause.** The record alone said who took part, and such a home's stand-in rows, which had no limits, were dispatched like a bid.

**Fix.** An agent whose frozen bid was unsound holds, whatever the record says, within [its known limits](W12-holds-beyond-limits.md). Rows with no limits no longer exist.

**Test.** `tests/services/host/test_known_limits.py`: `although_the_record_counts_it_in`.

**Cost.** None.

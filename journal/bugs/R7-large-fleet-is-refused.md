# R7: a fleet within the documented limit was stale

Status: fixed

**How it showed.** An independent test of terms, envelopes and files found it. With totals over 1e11 kW, the record was `auditor_refused`.

**Cause.** The auditor held powers to the limit that it has for times.

**Fix.** Powers have their own limit, derived from `MAX_FLEET_KW`.

**Test.** `tests/protocol/auditor/test_record_limits.py`.

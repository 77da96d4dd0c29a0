# N890: an hour that was over its cap was called kept

Status: fixed

**Found by.** An independent test of the privacy fixes, on real processes.

**How it showed.** With 3,000 homes, every reading was 1,045 kW under a cap of 1,000, and the verdict was `kept`.

**Cause.** The outcome works the reading out from the residual, which had just come to be rounded.

**Fix.** The residual of an event's interval is not rounded.

**Test.** `whether_an_events_cap_was_kept` in `tests/privacy/test_residual.py`.

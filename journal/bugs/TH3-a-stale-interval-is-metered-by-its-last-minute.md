# A stale interval was metered by its last minute

Status: fixed

**Found by** an independent test of the fixes to SC5 and SC6. No release had it.

**How it showed.** An hour of 582 kW under a cap of 500 was reported as 490 and kept.

**Cause.** Readings between a gate and its record were dropped, and a stale record may come at the deadline.

**Fix.** Such a reading counts for the mean, if its minute lies within the interval. Over MQTT it still does not, which is a known issue.

**Test.** `test_a_reading_between_a_gate_and_its_record_counts_if_its_minute_is_of_that_interval`.

**Cost.** Nothing.

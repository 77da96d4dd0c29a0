# N762: a reading that was dated ahead kept out the true ones

Status: fixed

**How it showed.** An independent test of the fixes to posts found it. The price was 502 in place of 100. No release had the bug.

**Cause.** N721's fix ordered readings by a date that had no upper bound.

**Fix.** A reading was taken no later than it came, as over MQTT.

**Test.** `test_a_reading_that_is_dated_ahead_keeps_out_no_later_one`.

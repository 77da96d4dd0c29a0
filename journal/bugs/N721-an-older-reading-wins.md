# N721: an older meter reading replaced a newer one

Status: fixed

**Found by** an independent test of the connectors, on real processes.

**How it showed.** 900 kW, taken 2 s before 140 kW but posted after it, set the residual. The price was 502 for 100.

**Cause.** A reading's `at` was only held against the gate, and then dropped.

**Fix.** A reading keeps that time, and replaces none that was taken later. That holds across consoles and for MQTT too.

**Test.** `test_a_reading_that_is_sent_again_replaces_none_that_was_taken_later`.

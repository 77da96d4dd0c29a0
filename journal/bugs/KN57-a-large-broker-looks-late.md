# KN57: a large broker carried up to 150,000 messages before its guard looked for a flood

Status: partly fixed

**Found by** a review of the eased tests.

**Cause.** To save the broker's CPU, the guard listed the busiest connections only after ten messages for each connection.

**Fix.** One home's limit, 25,000 messages, is enough again once the last list is 5 s old.

**Left.** The other parts of this known issue are open: floods between hosts, a broker's memory, and floods of handshakes.

**What it costs.** Up to one more list in a clearing.

**Test.** `test_a_home_that_sends_twice_its_limit_is_cut_off_in_seconds_however_large_its_server` in `tests/transport/test_guard.py`.

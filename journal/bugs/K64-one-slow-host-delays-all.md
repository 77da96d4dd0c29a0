# K64: one host that never bids delayed every interval

Status: partly fixed

**Found by** a review of eased tests. It is [N45](N45-stall-costs-every-interval.md).

**How it showed.** A home whose read of its bid hung added over 3 s to each clearing.

**Cause.** Every host that answered had the time of a slow disk, in every interval.

**Fix.** [After it has overrun](../design/a-hosts-history.md), it gets twice what its last bid took. Its full time comes back after 2, 4, 8 and then every
12 intervals. The clearings in between take under 1 s.

**Left.** A generator's host is never hurried, since leaving it out changes the price. A host of several homes that stalls for 2 s before
each message looks like one on a slow line, which must take part, so it is waited for too.
No rule can part them: both send the same messages at the same times, and `test_a_host_on_a_slow_line_is_never_left_out` keeps one in that is 5 s late.
[A shorter wait in the preparation](../design/a-hosts-history.md) was tried, and made intervals queue for up to 9 s.

**Test.** `tests/protocol/timing/test_silent_homes.py`. What is left is expected to fail in `test_clearing.py` and `test_slow_hosts.py`.

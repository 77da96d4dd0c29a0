# LI1: copies of the directory filled a concentrator's line

Status: fixed

**Found by** an independent test of the limits. Six of 15,000 homes were retired, two concentrators on 100 Mbit/s sent over 5 GB, and the interval was stale.

**Cause.** A cell repeats its roll, records and `Prepare` from 0.15 s after it has handed them over, but one copy for each host needs 4 s of the line. Each copy was queued.
The probes passed that queue, so the route looked sound, and the hosts behind their own copies were called silent.

**Fix.** The outbox knows when it is congested: while frames have waited for over 0.1 s, and for as long again, up to 3 s. Meanwhile the runtime sends no repeat of a large message,
and the route is not sound. On a direct link no repeat goes while the host's machine has yet to acknowledge the last bytes.
The same story on real processes was fresh after 6 s with every home, and the concentrators sent 467 MB.

We did not time each repeat in the protocol, which needs a change in every timer. Nor did we drop a repeat whenever the socket is full: a round of needed repeats would then pass
only one socket buffer at a time. `stepped_over` is still a list, since hosts of 0.4.0 must read it.

**What it costs.** A message that is really lost during congestion is repeated up to 3 s after that ends.

**Test.** `tests/transport/test_repeats.py`.

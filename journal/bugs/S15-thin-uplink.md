# S15: a home with a thin uplink never took part

Status: fixed

**How it showed.** In a fleet under 5,000, a home with a 2 Mbit/s uplink was left out of every interval.

**Cause.** Such a fleet summed the whole price grid in every pass, each edge carried several secret messages of 15 kB, and the wait for them was fixed.

**Fix.** One secret message an edge, a short ladder from 1,000 homes, and 2 s more for a single home's first reply. [hard-homes.md](../design/hard-homes.md) has measurements at 0.5 Mbit/s, and what is left.

**Test.** `test_a_host_with_a_thin_uplink` in `tests/findings/test_s2_s3_s5_one_bad_home.py`, and `tests/protocol/simulated/test_slow_hosts.py`. The outside check's lane `thin` shows it on real processes.

**Cost.** A silent home holds a pass up 2 s longer, and the protocol changed.

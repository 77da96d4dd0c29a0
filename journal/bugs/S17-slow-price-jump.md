# S17: a price jump at 6,000 homes took 12 s

Status: fixed

**How it showed.** At 567e67d a jump took 12 s, against 0.5 at fec1eb0.

**Cause.** With few exact sets to spend, a small fleet answered a miss with a very long ladder.

**Fix.** [One exact set](../design/one-exact-set.md) had already cured it: blurred totals place a short second window. We confirmed that on real processes, on a machine with more work than cores:

    python -m benchmarks.clearing 50k --scenario "--homes 6000 --hosts 12 --intervals 24 --slow-hosts 0"

All 24 intervals were fresh, in two passes at most. The median took 0.60 s, and the worst 1.02.

**Test.** `tests/protocol/simulated/test_search.py` holds a hundredfold jump at 6,000 homes to two passes, and to half a second of virtual time. `tests/benchmarks/test_never_stale.py` holds a home to 35 kB
an interval with jumps, which is what bounds the work. The first was written after the cure, so it was not seen to fail.

**Cost.** None.

# T7: CI's machine was suspended for 35 s under a fault test

Status: fixed

**How it showed.** CI refused fd8d51c for `test_a_record_caught_by_an_outage_at_the_commit_is_never_taken_as_fresh[quorum]`: no host had marked its devices stale within 10 s of 26 deadlines.

**Cause.** The virtual machine was stopped for a snapshot. None of the eight workers wrote any file for 34 s, and the kernel logged `crng reseeded due to virtual machine fork` when it went on.
The monotonic clock had stood still, and the wall clock had jumped. The judge goes by the wall clock, and held the hosts to deadlines that passed while nothing ran. In that run they held, marked stale, within 2 s of running again.

**Forced.** A preloaded library moved the wall clock of the test and all its Python processes by 35 s, during the outage. The test failed in 2 runs of 2 in the same way, and with the fix passed in 2 of 2.
The forced runs also showed a fault of the product, N340, which has its own test.

**Fix.** `tests/steady_clock/` keeps a jump of the machine's wall clock from the tests, and from each Python that they start. No limit, timing, workload, seed or rule has changed, and nothing is run again.
Until the machine's clock jumps by a second, they read that very clock. Jumps that a test makes on purpose still land.

**A bug of the fix.** Certificates were dated by `datetime.now`, which went on jumping, so two tests of renewal failed under forced jumps. They are now dated by `time.time`, like everything else.

**Test.** `tests/steady_clock/test_steady_clock.py`, which failed before.

**Cost.** After such a jump, files' times are ahead of the tests' clock until the next module of tests begins. `make demo` is not shielded.

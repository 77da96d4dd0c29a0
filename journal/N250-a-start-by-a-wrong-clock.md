# N250: the simulator's judge had no excuse for a host that started by a wrong clock

Status: fixed. The mistake was the judge's.

**How it showed.** An independent tester played new seeds. In 8110042, with cells, two homes "that stayed up" were left out of interval 1. It does the same at b2b75f1.

**Cause.** Their host's clock was 30 s behind, and the host restarted by it. The clock was set at 17 s. A leader was up for a tenth of a second, and then there was none until 31 s.
A host closes its gates by the clock that it started with, until a leader confirms another ([clocks](clocks.md)). So it missed the gate at 23 s, and was back for the next.
It can't do better: to the host, this looks just like a right clock that jumps ahead. The judge excused the restart, but not this.

**Fix.** Such a host is excused at the first gate after its clock is set, if that is within 10 s and no coordinator runs from a second after that until the gate. The runbook now says when it takes part again.

**Test.** `tests/protocol/simulated/test_thin_passes.py` has the seed, which failed before. It also shows that with a leader the host takes part, and has no excuse.

**Second fix.** Seed 8180079 has the same cause. There the coordinator runs, but the ledger is away for 70 s, so nobody leads, and the host misses three gates.
The excuse now covers each gate until there may be a leader. A coordinator that runs counts as one, unless the ledger is away and it does not lead. `at_each_gate_while_the_ledger_is_away` is its test, since the seed now takes another course.

**Cost.** None. No story changes.

**No fix is left to try.** The host itself can't do better. If it took up a clock that nobody had confirmed, a jump ahead would close gates early.

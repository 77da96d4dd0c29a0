# N250: the simulator's judge had no excuse for a host that started by a wrong clock

Status: fixed. The first case was the judge's mistake.

**How it showed.** An independent tester played new seeds. In 8110042, with cells, two homes "that stayed up" were left out of interval 1. It does the same at b2b75f1.

**Cause.** Their host's clock was 30 s behind, and the host restarted by it. The clock was set at 17 s. A leader was up for a tenth of a second, and then there was none until 31 s.
A host closes its gates by the clock that it started with, until a leader confirms another ([clocks](../design/clocks.md)). So it missed the gate at 23 s, and was back for the next.
It can't do better: to the host, this looks just like a right clock that jumps ahead. The judge excused the restart, but not this.

**Fix.** Such a host is excused at the first gate after its clock is set, if that is within 10 s and no coordinator runs from a second after that until the gate. The runbook now says when it takes part again.

**Test.** `tests/protocol/simulated/test_thin_passes.py` has the seed, which failed before. It also shows that with a leader the host takes part, and has no excuse.

**What is left.** Seed 8180079 had the same cause, but now takes another course. There the coordinator ran, but the ledger was away for 70 s, so nobody led, and the host missed three gates.
The last of those intervals is fresh, and lacks a host whose clock has long been right. That breaks promise 5, which has no exception for it.
`takes_part_when_the_ledger_is_back`, in the same file, is expected to fail. There the clock has been right for 44 s at the gate.

**Not kept.** A wider excuse, for every gate until there may be a leader. An independent review took it out again, since the host was unchanged and its homes were still left out.

**Not tried.** A host must not take up a clock that nobody has confirmed, or a jump ahead would close gates early. But it could read a second bid at the new clock's gate, and use that once a leader has confirmed the clock.

**Cost.** None. No story changes.

**Today** the host takes part with no leader and no excuse. `test_nor_if_the_ledger_is_away_for_two_gates` is the case that was left.

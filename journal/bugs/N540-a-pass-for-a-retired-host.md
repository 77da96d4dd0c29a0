# N540: in a cell with ratings, a host with no agent left crashed on an announcement

Status: fixed

**How it showed.** A developer found it, in the games of an operator that cheats, once they were played with ratings. The operator announced a pass to a host whose only home had been retired. The host raised `IndexError`.
An honest leader does not ask such a host, and no answer was wrong.

**Cause.** The host looked at its first agent, to see whether it must prove.

**Fix.** It proves if any of its agents does. One with none stays silent, as it does without ratings.

**Test.** `tests/findings/test_n540_a_pass_for_a_retired_host.py`, which failed before.

**Cost.** None.

**An independent check** saw the test fail without the fix, and found nothing more by reading.

# N1025: a clock that was once ahead froze a home's daily secret

Status: fixed

**Found by.** An independent test of [that fix](K39-smaller-leaks.md), before it was released.

**How it showed.** After a clock was 30 days ahead, `daily.key` stayed the same for 30 days, and so opened a month of copies.

**Cause.** It was hashed forward by the machine's clock.

**Fix.** It goes by the gate of the setpoints' interval. To open a copy, the host tries each later secret, and saves none.

**Test.** `tests/privacy/test_stolen_home.py`, whose host's clock is a year ahead.

# TC1: while the auditor's clock was slow, posts changed gates that had closed

Status: fixed. Found by an independent test of clocks and the console.

**How it showed.** Stale records came at the market's pace, all 21 s late. After two of them a console with a right clock answered a post with a gate that had closed, and that interval's fresh record had it.

**Cause.** Any two records that came at the market's pace set the console's time. But a stale record is dated by the leader, and then waits for the auditor's clock to reach its gate.

**Fix.** Only a fresh record sets that time. It is dated after the auditor has opened its totals, so it is signed at once.

**Test.** `test_stale_records_that_a_slow_auditor_holds_up_alike_do_not_set_its_clock` in `tests/console/test_clock.py`.

**Cost.** A follower's console that starts while no record is fresh goes by the auditor's clock until one is.

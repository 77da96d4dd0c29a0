# TG2: one home of a young cell made the market stale

Status: fixed

**Found by** an independent test of the rule of doubt on real processes, before its release.

**How it showed.** A cell had eight homes enrolled, and two running. One lost power, and the interval was stale.

**Cause.** The leader doubted a cell that had lost all its hosts if it had eight enrolled.

**Fix.** It counts the hosts that the last record had.

**Test.** `test_but_not_one_that_had_only_a_few_running`.

# N741: `auditor-log` said "not left out" of intervals that it never read

Status: fixed

**How it showed.** An independent test of the board's tools found it. After the log was lost, `--agent` and `--warnings` both gave an all-clear.

**Cause.** No match and nothing read gave the same sentence.

**Fix.** The text names the intervals that it read, and each stretch that was asked for and is lacking. The members' text shares that code.

**Test.** `test_it_speaks_only_for_the_intervals_that_it_holds`.

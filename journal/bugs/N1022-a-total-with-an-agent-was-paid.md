# N1022: a row of totals that also added up the agents was paid

Status: fixed

**How it showed.** An independent test of the fixes to pay: `Total,9,3` was entered as a member.

**Cause.** The fix of N961 excused any row with an agent.

**Fix.** An agent excuses no label that is only a word for a total.

**Test.** That row, in `test_a_bad_sheet_is_refused_with_its_line_and_enters_nobody`.

# N961: a member was taken for a row of totals

Status: fixed

**How it showed.** An independent test of the board's tools, on real processes: the account "Total Fitness", which 0.3.0 had taken, made each later sheet be refused.

**Cause.** The check went by the sheet alone.

**Fix.** An account that the register has is never a total. A new one can be given in a sheet of its own, as the refusal says.

**Test.** `test_a_member_that_the_register_knows_is_never_taken_for_a_row_of_totals`.

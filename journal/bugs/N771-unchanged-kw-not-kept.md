# N771: correcting December's kW changed January's pay

Status: fixed

**How it showed.** An independent test of the fixes to the board's tools and the readers found it. January's credit fell from 50 to 30.

**Cause.** A figure that equalled the one in force was not stored, even when its month was named.

**Fix.** A figure with a named month is always stored. So such a sheet changes every account, and should be followed by a backup.

**Test.** `test_a_figure_given_for_a_month_outlasts_a_correction_of_the_month_before`.

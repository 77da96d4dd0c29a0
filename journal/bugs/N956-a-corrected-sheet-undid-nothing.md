# N956: a corrected sheet did not undo a mistyped kW

Status: fixed

**How it showed.** An independent test of the board's tools, on real processes: a sheet had once been given for March. A later one had 50 kW for 5, and was corrected and given again. The member was paid 500.00 for 50.00.

**Cause.** The fix of E6 dropped any row that repeated a later month's figure, whatever had been entered since.

**Fix.** Such a row means what this month had when that figure was given. So the same sheet always leads to the same pay, and still starts nothing early.

**Test.** `test_a_corrected_sheet_undoes_a_slip_though_it_repeats_a_later_months_figure`.

# A schedule in kWh was nominated as kW

Status: fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** With a column `unit` that said `kWh`, homes were told 150 kW for 600. Prices in `EUR/kWh` were taken as per MWh.

**Cause.** A column of units was refused only if every cell was a known unit of power. The prices' unit was not looked at.

**Fix.** Units of power or energy are found under any title, in every sheet. In a schedule, a column of units may have only kW or prices per MWh.

**Test.** `tests/console/test_schedule_files.py`, `test_a_column_that_changes_what_the_figures_mean_is_refused_by_name`.

**Cost.** A sheet with an unrelated column of such units is refused until that is deleted.

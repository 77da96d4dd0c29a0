# TT5: other formats of a number opened second accounts

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** The sheet came again with Swiss and Indian grouping, and four zeros after the point. Three more accounts were invited, and the true ones kept their old kW.

**Cause.** Only groups of three, a few marks and two zeros were known. Anything else was a new account's text.

**Fix.** Those formats are read as the number. For any other, a new account with no letters is refused if it has the digits of a known one that the sheet lacks.

**Test.** `tests/authority/test_accounts.py`: four cases of `test_a_bad_sheet_is_refused_with_its_line_and_enters_nobody`, and `test_a_known_accounts_digits_open_another_only_beside_it`.

**Cost.** A true account such as `1-2` must first come in a sheet that also has `12`.

# U11: a row of totals was entered as a member

Status: fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** `Total (2 accounts)` got 9 kW and an invitation. `#N/A` became an account too.

**Cause.** Only a few whole English labels were refused.

**Fix.** A row is refused if it does not look like the other accounts, and either has a word for a total or, as the first or last
row, has the sum of their kW. The second test needs no language. A formula's error is refused too. A pattern for accounts, signed
by the board, would be exact, but every board would have to write one.

**Test.** `test_a_bad_sheet_is_refused_with_its_line_and_enters_nobody` and
`test_members_who_only_resemble_a_row_of_totals_are_entered` in `tests/authority/test_accounts.py`.

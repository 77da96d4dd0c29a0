# N769: an account of 0.3.0 with decomposed accents was entered twice

Status: fixed

**Found by** a tester's reading of the code. A test then showed it.

**How it showed.** A sheet with composed accents opened a second account, and the first kept its old kW.

**Cause.** Only the name as given, and its composed form, were looked up.

**Fix.** Its decomposed form is too.

**Test.** `test_an_earlier_releases_account_with_decomposed_accents_is_found_by_its_composed_name`.

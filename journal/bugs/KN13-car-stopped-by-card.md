# KN13: a car that was stopped by card started again

Status: partly fixed

**Found by** a review of the project's docs, journal and tests.

**How it showed.** It was at 0 A, so the stop was taken for the charger's own.

**Cause.** Neither the stop's tag nor `Authorize` was read.

**Fix.** A stop is the owner's if its card was just shown, or is not the one that began the transaction. The same card with no `Authorize` still looks just like a charger that stops at 0 A.

**Test.** `test_a_stop_at_zero_is_its_owners_if_a_card_was_shown_or_another_is_named` in `tests/devices/test_field_reports.py`.

**Cost.** Nothing that was measured.

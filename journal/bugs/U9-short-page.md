# U9: A short page was taken for the last

Status: fixed

**Found by** an independent test from OpenADR's specification.

**How it showed.** With pages of 20, an event on the second was cancelled.

**Cause.** `limit` is only a maximum in the specification.

**Fix.** Paging ends at an empty page, and a list is read twice before it changes anything.

**Test.** `test_a_short_page_is_not_the_last`, in `tests/console/test_ven.py`.

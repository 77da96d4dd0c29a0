# E6: the unchanged sheet undid `--kw-from`

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** 8 kW from next month was erased when the main sheet was run again. A new account's `--kw-from` was ignored, and
the list showed a future figure as the present one.

**Cause.** A row was compared with the last figure, and not with this month's. Later figures were then trimmed.

**Fix.** Every figure is kept as it was given, and read by month. A row is news only if it differs from this month's figure and
from those to come: otherwise the mirror image of this bug would start a pending figure early. The list has the present figure,
and `later_kw`.

**Test.** `tests/authority/test_enrolled_kw.py`.

# B9: the operator and the auditor together can read any home

Status: open

**How it showed.** [The promise list](../../docs/promise-list.md) says that no party can without all of a home's in-neighbours.

**Cause.** Whoever holds the auditor's key can unseal totals with a home and without it.

**Tried.** Nothing. The design rests on an honest auditor.

**Test.** `test_the_operator_and_the_auditor_together_read_no_home` in `tests/findings/test_p9_p11_p13_a_chosen_home.py` is expected to fail.

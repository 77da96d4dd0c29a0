# E14: Without its old orders the VEN kept a deleted event, or undid an operator's change (also K18)

Status: fixed

**Found by** an independent test of events and pay. The limit of 100 controls was in the manual.

**How it showed.** It took a coordinator's lost disk, or 100 later controls.

**Cause.** Only the posts said what the supplier had asked.

**Fix.** Records carry the supplier's requests and the operator's overrides. See [the design](../design/following-a-supplier.md).

**Test.** `test_the_records_alone_say_what_is_the_suppliers_and_what_an_operator_changed`, in `tests/console/test_ven.py`.

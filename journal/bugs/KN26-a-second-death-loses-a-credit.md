# KN26: a home that died twice lost the credit for an interval in which it had acted

Status: fixed. Found by the project's own list of known issues.

**How it showed.** A host died between its act and its save, restarted without a line, held its devices, and died again. It was not paid.

**Cause.** Only its note and its equipment showed the act, and the hold replaced both. [N907](N907-killed-between-act-and-save.md) has the first death.

**Fix.** While events are listed, a host that starts saves such an act in its journal. A record that comes after a hold is claimed from the journal. A death within the act, with equipment that can't say what it has, still can't be told from one just before it.

**Test.** `test_so_is_one_that_dies_again_after_a_hold_has_replaced_its_note_and_its_file` in `tests/protocol/simulated/test_late_receipts.py`.

**Cost.** One sync at such a start.

# N724: `join` overruled the owner's answer about a SunSpec meter

Status: fixed

**Found by.** An independent test of clients and connectors, on real processes.

**How it showed.** The panels vanished from every record.

**Cause.** Every device that was found was added to the answer.

**Fix.** An answer of none, or one that names any of those devices, stands as it is.

**Test.** `test_unless_its_owner_says_which_of_them` in `tests/cli/test_first_file.py`.

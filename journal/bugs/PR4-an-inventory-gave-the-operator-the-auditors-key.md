# PR4: an inventory gave the operator the auditor's key

Status: fixed

**Found by** an independent test of privacy.

**How it showed.** A machine that ran brokers got the role `workers`, and its folder then had the replica's key. The other way round, the replica went on listing an operator's machine as its worker.

**Cause.** The parties were checked by the file's roles alone, though the command moves no server.

**Fix.** They are checked by the roles and the enrolled servers together. The register notes each replica's workers. A machine that stops being one is dropped from the config, and the board is told to end the key that it held.

**Test.** `tests/authority/test_inventory.py`: `test_a_machine_changes_sides_only_once_it_runs_nothing_for_the_other_party`.

**Cost.** A machine changes sides in two runs of the command.

**A second round.** A test of the fix (TF2) took the last workers' machine out of a deployment that 0.4.0 had made. Its workers passed for ones that were placed by hand, and nothing was said. The machines' links now show that an inventory placed them.

# N370: new terms in mid-clearing left every home of a fresh record without a setpoint

Status: fixed

**How it showed.** An independent tester found it on real processes. The board signed a fee, and the directory was copied after that midnight, between a gate and the interval's last pass.
The record was fresh, with 120 homes at 600 kW and nobody left out. The generator was told -600 kW, and no home had a setpoint.

**Cause.** Two checks asked whether the bids came from the announced terms. The pass went by its own directory, and joined. The store went by the newest, and returned without saving the pass.
The host took that for a save, and answered the roll call. At the record its journal lacked the pass.

**Fix.** Both go by the pass's directory. The store also says whether it has saved the pass, and a host that has not refuses it.

**Test.** `tests/services/host/test_new_terms.py`. Both failed before.

**Cost.** None seen. That interval clears on the old terms, as it does if the directory comes a moment later.

**Independent attack.** The first case, on real processes, now gave every device its fresh setpoint. By reading, no other way out of the store's `note` counts as a save. Nothing was found.

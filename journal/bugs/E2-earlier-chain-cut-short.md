# E2: `settle` paid from an earlier chain's export that ended early

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** In a month with a new chain, an export from before the event gave 0.00 for 50.00, with no warning.

**Cause.** Nothing said where the old chain had ended, and only the newest ledger's end was checked.

**Fix.** `new-chain` notes the old chain's last gate in the directory, and `chain-end` its last record. `settle` refuses a ledger
that falls short. See [the design](../design/restoring.md).

**Test.** `tests/authority/test_pay_across_chains.py`.

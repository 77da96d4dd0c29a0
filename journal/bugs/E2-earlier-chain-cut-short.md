# E2: `settle` paid from an earlier chain's export that ended early

Status: partly fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** In a month with a new chain, an export from before the event gave 0.00 for 50.00, with no warning.

**Cause.** Nothing said where the old chain had ended, and only the newest ledger's end was checked.

**Fix.** `new-chain` notes the old chain's last gate in the directory, and `chain-end` its last record. `settle` refuses a ledger
that falls short. See [the design](../design/restoring.md).

**What is left.** With no `chain-end`, an event that was called and begun in a chain's last hour is missed if the export is from before the call.
That export is the same, byte for byte, as the whole ledger of a market that stopped then, and the servers are stopped. To refuse both would refuse the runbook's steps of 0.3.0. `settle` notes the gap.

**Test.** `tests/authority/test_pay_across_chains.py`.

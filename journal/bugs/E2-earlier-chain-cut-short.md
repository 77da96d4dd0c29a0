# E2: `settle` paid from an earlier chain's export that ended early

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** In a month with a new chain, an export from before the event gave 0.00 for 50.00, with no warning.

**Cause.** Nothing said where the old chain had ended, and only the newest ledger's end was checked.

**Fix.** `new-chain` notes the old chain's last gate in the directory, and `chain-end` its last record. `settle` refuses a ledger
that falls short. See [the design](../design/restoring.md).

With no `chain-end`, our first fix took any export that ended in the chain's last hour and listed no event for the gap. It missed an event that was
called after the export. `settle` now asks the rules of events whether one *could* have run in the gap, and refuses if so.

**Cost.** If an hour begins between the servers' stop and `new-chain`, the board must run `chain-end` before it settles.
A gap with no event can still hide a late receipt, as the end of any export can. `settle` notes that gap.

**Test.** `tests/authority/test_pay_across_chains.py`.

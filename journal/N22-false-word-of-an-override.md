# N22: a thief's false word of an override keeps a ledger from being healed

Status: partly fixed

**How it showed.** In the simulator a thief of a coordinator's key made one [claim](F3-another-ledger.md), which named false hashes as the first records after overrides. The key was revoked.
The ledger was put back later, and the leader would not restore the true records, which it took for given up.

**Cause.** The auditor carries those hashes from claim to claim, and nobody signs them. So a revocation does not withdraw them.

**Fix.** The auditor drops those of the claimed interval and later ones, unless the new claim names them. So the thief has no say about records that are written after it.
And a record is not taken for given up if the records that hosts show lead from it to the auditor's newest claim, which a key in use has signed.

**What is left.** A cell shows 64 records at once. If the ledger has lost more, the leader can't see that far, and a false hash still holds it up. An empty log for the auditor ends the wait.
Signing each hash would end it, but a routine change of key would then withdraw the true ones too. That was not built.

**Test.** `tests/protocol/simulated/test_claims.py`: `revoked_thiefs_word` and `an_empty_log_ends_that`. `many_records_are_lost` is expected to fail.

**Cost.** None.

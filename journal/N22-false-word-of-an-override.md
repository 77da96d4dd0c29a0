# N22: a thief's false word of an override keeps a ledger from being healed

Status: partly fixed

**How it showed.** In the simulator a thief of a coordinator's key made one [claim](F3-another-ledger.md), which named false hashes as the first records after overrides. The key was revoked.
The ledger was put back later, and the leader would not restore the true records, which it took for given up.

**Cause.** The auditor carries those hashes from claim to claim, and nobody signs them. So a revocation does not withdraw them.

**Fix.** The auditor drops those of the claimed interval and later ones, unless the new claim names them. So the thief has no say about records that are written after it.

**What is left.** False hashes for earlier intervals stay. They matter only if the ledger then loses those records, and an empty log for the auditor ends the wait.
Signing each hash would end it, but a routine change of key would then withdraw the true ones too. That was not built.

**Test.** `tests/protocol/simulated/test_claims.py`: `revoked_thiefs_word`, of which the case for earlier intervals is expected to fail, and `an_empty_log_ends_that`.

**Cost.** None.

# N893: homes that had never run stopped a restarted leader

Status: open

**Found by.** An independent test of the privacy fixes, on real processes.

**How it showed.** With two replicas, 120 running homes and 150 new ones, a restarted leader wrote no record.

**Cause.** It needs most of the enrolled agents as witnesses.

**Tried.** Nothing was built. The list of who has run is in the auditor's log, and witnesses are asked just when that log may be old. Trusting the list then could fork the ledger.

**Test.** A case of `leader_restarts_beside_two_replicas` in `tests/protocol/simulated/test_new_homes.py` is expected to fail.

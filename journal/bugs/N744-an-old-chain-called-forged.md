# N744: the runbook's check of an old chain called it forged

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After a new chain had begun, `ledger verify` with a copy of the config that named `chain-0.signed` exited 1, on a genuine ledger.

**Cause.** The newer of the config's directory and the one in `data_dir` was used, even if that was of another chain.

**Fix.** The directory that the config names is used if it is of an ended chain, and the ledger has that chain's gates.

**Test.** `tests/ledger/test_ended_chain.py`.

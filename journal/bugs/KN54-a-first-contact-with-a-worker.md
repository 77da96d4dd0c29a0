# KN54: a thief of a replica's key got the secret of all seals, at its first contact with a worker

Status: partly fixed. Found by the project's own list of known issues.

**How it showed.** It was read in the code. It also takes control of the path to that worker. See [K44](K44-a-replicas-key-passes-for-a-worker.md).

**Cause.** The replica trusted the first key that it met at an address, and did so again if it lost its `data_dir`.

**Fix.** The file `worker-keys`, beside the replica's key, names each machine's key. An inventory makes the key in each new machine's folder, and writes the line. A worker that is set up by hand logs its line. It is a file and not a key of the config, so that 0.4.0 still reads the config.

A machine that is not named is still trusted at first contact. Refusing it would stop every set-up that followed the manual of 0.4.0 once its replica loses a disk, and the replica alone can't check a large fleet's proofs in time.

**Test.** `test_a_replica_takes_no_first_contact_on_trust_from_an_inventorys_worker` in `tests/authority/test_inventory.py`.

**Cost.** The key of an inventory's worker is made at the board's machine, as the replica's is.

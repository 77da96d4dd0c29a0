# OP7: later steps gave an inventory's machines folders that did not work

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** A later coordinator had no certificate for its etcd. Growing exited 2 once the servers' folders had been deleted, and left no `units`. A new machine moved running workers to another replica.

**Cause.** A relative path was read back as one in the authority's folder. The command deleted before it read. The workers were dealt out afresh each time.

**Fix.** The authority keeps each etcd's certificate, and writes it into every new folder. `units` lists every server, whether or not its folder is still here. Workers stay with the replica that the register notes. For a deployment of 0.4.0, that is read from the replica's config or the machines' links.

**Test.** `tests/authority/test_inventory.py`: `test_growing_moves_no_worker_and_needs_no_folder_that_was_copied` and `test_a_later_coordinator_and_a_replica_that_is_made_anew_can_reach_their_etcds`.

**Cost.** The index's notes have the workers' addresses.

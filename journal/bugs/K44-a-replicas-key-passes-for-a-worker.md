# K44: with remote workers, a replica's key gets the secret of all seals

Status: partly fixed

**How it showed.** A reading of [the workers' design](../design/auditors-workers.md). It also takes control of the path to a worker.

**Cause.** A worker shows its replica's certificate, so whoever has that `node.key` can pass for one, and is sent the secret.

**Fix.** A remote worker makes a key that never leaves its machine, and signs the TLS channel binding with it. The replica notes the first key at each address, and sends nothing to another. Encrypting only the secret to that key would not do: the thief could pass it on, and then ask the worker, as the replica, for one home's seal.

**Cost.** A worker that loses its disk is refused until its line is deleted. The others take its cells meanwhile, and the log says what to do.

**Open.** The first contact is taken on trust if the board has not [named the machine's key](KN54-a-first-contact-with-a-worker.md).

**Test.** `test_the_replicas_key_does_not_pass_for_a_remote_workers`.

# K44: with remote workers, a replica's key gets the secret of all seals

Status: open

**How it showed.** A reading of [the workers' design](../design/auditors-workers.md). It also takes control of the path to a worker.

**Cause.** A worker shows its replica's certificate, so whoever has that `node.key` can pass for one, and is sent the secret.

**No fix yet.** Not built. Keys of their own for workers are left to try. Such a key would still get the secret, but it need never leave its machine. Each copy of `node.key` is on a replica, a worker or the authority, and the first two hold the secret anyway.

**Test.** `test_the_replicas_key_does_not_pass_for_a_remote_workers` is expected to fail.

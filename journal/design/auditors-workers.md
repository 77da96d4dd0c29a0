# The auditor's workers

**The problem.** One process checked every proof. At 50,000 stand-in homes a pass took it 2.0 to 4.0 s, so 400,000 would take 16 s or more. Each start agreed every key again, for three minutes at 2,000,000.

| where a pass went, at 50,000 | share |
|---|---|
| the proofs' equation, in C | 16% |
| their hashes | 13% |
| seals | 15% |
| looking up each host's key in the directory, twice | 14% |
| going through all members again for the set | 9% |
| TLS and decoding | 7% |

No part was large, so no one cure would do. The floor in Python is about 20 µs a home: 9 in C, and 10 for two AES set-ups, an HMAC and three hashes.

## What each change gained by itself

All is CPU time on a busy machine, from `benchmarks.auditor` and `benchmarks.stand_ins`, or from the state machine alone on the directory of 2,000,000.

| change | before | after |
|---|---|---|
| Keys and members are kept by cell: a proof, at 78 prices | 32.5 µs | 26.5 |
| The same: a cell's set, after its last proof | 8.3 ms | 3.0 |
| Agreed keys on disk: a start, for each home | about 85 µs, of which 53 were the agreement | 33 |
| Four workers: a pass of 50,000, on four cores shared with the stand-ins | 2.0 to 4.0 s | 1.1 to 1.7 |
| The set is unpacked once, and those left out are looked up in it: an opening at 2,000,000 | 38 ms | 2.2 |
| The same, and zlib by runs: the first opening, which logs the set | 130 ms | 40 |

## Decisions

**A worker tells the replica before it answers the cell.** The replica then holds a sum for each cell when the leader asks, so its rules stay one plain sequence, and no opening waits for a worker. A worker that dies after that costs nothing.
Asking the workers at each opening would add a round trip to each of up to 24, and a timeout.

**Nothing new mends a loss.** A cell already sends its proofs again to a replica that lacks them, and the leader already repeats a request. So a restarted replica asks its workers for a logged set's seals, and drops the request until they have come.

| how proofs reach a local worker | |
|---|---|
| Threads | Two thirds of the work holds the interpreter's lock |
| The replica reads them, and pipes them on | Its one thread would decrypt 5 GB a pass |
| A port for each worker | The board would have to open more ports as the fleet grows |
| `SO_REUSEPORT` | The kernel would choose the worker, and would give it the leader too |
| **One byte before the handshake, and the replica hands the socket over** | Chosen |

**A worker is sent its cells, and holds no directory.** As a full node each would take 0.4 GB at 2,000,000, and write its own copy. It takes 60 MB, and 1.4 kB a home.

**A worker is sent the secret, and does not hold `auditor.key`.** A worker adds up any set that its replica names, even one home. If it held the key, whoever had a replica's old `node.key` could ask a freshly started one, which knows of no revocation.
Now such a caller gets only sums under a secret that it brought itself. The price is that, with remote workers, a replica's current `node.key` and control of the path are enough to be sent the secret.

**Agreed keys are in `data_dir`,** beside the kept copy of `auditor.key`, since the folder of the given one may be read-only. They are encrypted, so damage or a new key shows by itself.

## Not built

- **Drawing seals before the proofs come.** A seal depends on the announcement, which is made at the gate, and not only on the token. So it could start about a second early, for 7 µs of 27. It gains nothing where the line is the limit, or on one full machine.
- **Hashes and AES in the native module.** They might halve the cost, but the curve is to stay our only cryptography in C.
- **Naming the set by a digest after the first opening.** It is 50 kB, which is 0.4 ms at 1 Gbit/s.
- **One proof for a whole cell,** which is the only cure for the line: 5.4 GB a pass at 2,000,000, for each replica.

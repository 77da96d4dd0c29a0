# Stand-in cells

**The problem.** The leader, the auditor and etcd must clear 2,000,000 homes, and an emulated home costs about 1.2 ms a pass, with its broker and its concentrator. That is 2,400 core-seconds a pass.
Even the cheap prover alone, at 0.2 ms, is 400. And the auditor opens no set whose proofs it has not checked, which must stay so.

| option | a pass at 2,000,000 | |
|---|---|---|
| A test mode in the auditor | | No: it would be a way round the check, in the product |
| Replay recorded proofs | | Impossible: a proof is bound to its pass, its token and its plan |
| One host for each cell | 0.2 core-seconds | The auditor would see 800 keys and seals, and the directory 800 hosts. That tests little |
| The cheap prover for every home | 400, and 70 at the auditor | 15 s a pass on 32 cores |
| **Homes that bid alike share the proof's points** | about 70, and 70 at the auditor | The default. The auditor is unaltered |
| **No proofs, and workers of the testbed's that take commitments on trust** | about 30, and 25 at the workers | `--trust-proofs`. The replica is unaltered, and is given these workers by address |

With all blindings fixed, the cheap proof's three points depend only on the bid. Each further home then costs three hashes, one stream, a table look-up for the trials' sums, its answers and its seal: 20 µs in all.
The verifier does the same steps for them, though a little faster: three runs of `benchmarks.auditor` gave 32.1, 33.6 and 27.3 µs a home on real proofs, and 26.5, 28.2 and 25.4 on these.

A stand-in is a subclass of the real `Cell`, inside the real concentrator. So orders, states and the batches of proofs are the product's own, and a change to them is tested here too.
134 concentrators as processes would each hold the whole directory, at 0.4 GB. So several share a process and its directory, but each keeps its own link, since the leader's idle cost goes by links.

The judge treats all of a kind as one agent, so an interval takes it milliseconds for the price. The record's bound on its totals is 0.2 kW at 2,000,000, so two wrongly counted homes still show.

## Wrong guesses

- We expected 12 µs a home for making a proof. Two AES set-ups and one HMAC from Python are already 5.5.
- With 45 concentrators in a process, each made a batch in every turn of the loop. A turn then took seconds, the leader took them for dead, and an interval was stale. A process now makes one batch in a turn.
- etcd's growth was first measured over the run, which gave 12 GB a year. Lists leave it only after two days, so the run now weighs headers. The first try wrote them under `records/`, and the members rightly took that for a damaged ledger.

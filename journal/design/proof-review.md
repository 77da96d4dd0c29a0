# A review of the proof of a bid

**The problem.** The new pass will rest on one proof that is in no library, in C of our own. So it was attacked before anything used it.
**This review was by a model** that had not written the code. It is not an audit, and nothing here is machine-checked. [docs/proof.md](../../docs/proof.md) has the format, and [the design](proof-of-a-bid.md) the pass's duties.

**The verdict.** I got no false proof, total or opening accepted, and found no honest bid that is refused on a ladder that the proof takes. I mended six faults round the proof, and added five duties for the pass.

## The statement, against the code

The verifier knows the context, and the member's key `P`, rating `R`, scale, number and agents. The prover shows that it knows integers `a[j]` under 2⁵⁶ in size, `ρ` and `key`, such that

    C = Σ a[j]²·F[price of j] − R·F[0] + ρ·B        Σ a[j]² = 2R, spare roots included        P = key·B

but for points of small order. Suppose that the prover can write each of its points over the generators, and that nobody knows a relation among those. Then the equation holds for each generator apart.

| step | what follows | what it needs, and where the code has that | fails with |
|---|---|---|---|
| `H` | `z = α + e·a + e²·c + f·p`, from the `H` parts of `T0`, `T1`, `C` and `P` | a distinct hashed `H` for each root, the spare ones too | |
| the rest | each is a polynomial in `e` and `f`, and must be zero | `e_and_f` covers `T0` and every `s`, and by its chain all before them | 2⁻⁷⁸ |
| `J`, at `e²` and `f` | `c = p = 0` | the picks come after `C` and `P` | 2⁻⁸⁰ |
| `J`, at `e` | `s = β + Σ picked a`, so each root is a small integer | the picks come after `T1`, and `s` is read as 7 bytes | 2⁻⁸⁰ |
| `F`, at `e²` | each fall is a sum of squares | the rating is the verifier's own, from `Member.entry` | |
| `U`, at `e²` | `Σ a² = 2R` as integers | `g` comes after `C`, and has 248 bits. The sum is under 2¹²⁶ with 16,384 roots | 2⁻¹²¹ |
| at `f` | the prover knows `key` | `P` is hashed first, and is not of small order | |
| a batch | each equation holds | 64-bit weights from `secrets`, drawn after the proofs are copied | 2⁻⁶⁴ |

**Totals.** `Com` takes cells as signed 128-bit numbers, whose differences are far under `q`, so one point binds one row. Inputs are under 2⁹⁶, so no true total wraps.
If `Com(total) = ΣC + S` held for another total, whoever found it would have a relation among the generators. Knowing every seal, mask and blinding, as operator and members together might, does not help with that.
If every row, shown key and `K` passes `false_rows`, and every edge's two `E` agree, the rows add up to the true total as integers, and so also modulo 2¹²⁸. So a failed equation always has a cause that can be found.

**Secrecy.** `z` and `s` are uniform modulo 2¹²⁸ and 2⁵⁶. `e·a` is under 2¹¹² and a trial's sum under 2³⁹, so every answer that wrapped is thrown away, at a rate that does not depend on the bid.
`C`, `T1` and `τ` are uniform, and `T0` follows from the rest. The randomness hashes the secret, the fresh bytes, the context, the entry and the roots, which is all that any challenge depends on. So a copied machine makes the same proof or an unrelated one.
No verdict depends on a bid: a relay is judged on a difference, so a child that makes its sum wrap learns nothing from who is named.

## What I tried

Each is in `tests/proof`. The author's tests already had 1.01 times the rating, one unit over, imaginary and fractional roots, moved proofs, odd encodings, lies that cancel, and copied machines. I checked those against the argument, and added these.

| attack | result | control |
|---|---|---|
| add 5 MW, and then pick `T0`, `T1` or the key to balance the equation | refused | each passes once its hash leaves that part out |
| hide a fall beyond the rating on `U`, after seeing `g` | refused | passes if `g` leaves out `C` |
| open a cell 5 MW off, and pick `T` after the challenge | refused | passes if the challenge leaves out `T` |
| change each of the 752 bytes before the answers | each changes `e` and `f` | fails with `s` left out |
| falls that vanish modulo 2⁶⁴, and huge roots whose squares cancel modulo `q` | refused | |
| three members whose excesses cancel, and one that adds another's `C` to its own | all four named, and none of 40 others | |
| true proofs with negative roots in any order and parts of small order, and their mutants | both verifiers agree, on both paths | |
| the batch's sum, with runs of all ones in every number and challenge, up to 16,383 roots | exactly Python's, on both paths | |
| every native function with wrong sizes, types and contents, and three threads while the tables are dropped | no report from the address and undefined-behaviour sanitizers, in 180,000 calls | |

## What I found and mended

| fault | what it could do | now |
|---|---|---|
| `verify` checked a copy of a proof, and then took `C` from the caller's buffer | a receive buffer that was overwritten while the GIL was released gave a `C` of 5 MW that nobody had checked. It needs a caller that passes a view | one copy serves both |
| a ladder had at most 4,087 prices | limits of ±10⁹ give 4,678, so such a market could not prove its grid | 8,187, with `s` from 2³⁹. Every large member now has two roots a price, which removes a case |
| one key's masks in two rounds were shifted copies, with one blinding | a pass that used an edge in two rounds would have had one mask's secrecy, and none in the blinding if the signs were opposite | the round is hashed |
| a repeated or unproved member raised `ValueError` | the auditor takes its set from the operator, who could have raised an error that is meant for our own mistakes | `Rejected` |
| contexts with 0.0 and −0.0 were equal, but hashed apart | an honest home named, if one side had worked the price out | one hash |
| the C read a shape by the sequence protocol | a subclass of tuple could have freed its tables (read in the code, and out of a peer's reach) | it reads the tuple itself |

## What the pass must mind

These are not faults of the proof, but it can't prevent them. They are now in the design's list.

- **A row is false against another true proof of the same bid,** since the blinding is fresh. A home that restarts and proves again would be named if its two messages were mixed. I kept the blinding fresh: otherwise whoever later stole a home's secret could test guesses at its old bids.
- **An edge's two ends can use different keys,** and both pass against their own `E`. Each end's own mask then comes off, and the total is right. But nobody is named, so the liar can force the slow path in every interval, unless both ends committed to the seed beforehand.
- **A relay could present another of its child's signed sums,** unless each says whom it covers.
- **Masks do not depend on the bid or the list of agents.** Two rows under one plan show their difference to operator and auditor together, and under one seal to the operator alone.
- **One member's exact cell is a fingerprint of its bid just below that price.** I gave 1,000 bids that differed only before a step to 0 kW. At the step they had 996 different cells for a home, and 957 for a generator. Three prices on, 200 bids had 29 and 1.
  A total drowns this. A generator's line does not, and nor does the difference of two totals. A finer rounding only moves it to lower bits, so I left it.

Changes 1, 5, 7 and 10 of the earlier study are in the code, and so is the barrier of 11. The design's list has the rest, and each part of those that needs the pass.

## Less C

The verifier had 92 lines of its own BLAKE2b and ChaCha20, and 30 that fed them. For one proof, from Python:

| three hashes | µs | 880 bytes of picks | µs |
|---|---|---|---|
| **SHA-256** | 2.3 | **AES in counter mode, by GCM** | 1.5 |
| BLAKE2b | 2.9 | SHAKE-128 | 2.5 |
| | | AES under a fixed key, in one call for the batch | 1.1 |

The last saves 0.4 µs, but needs an argument of its own. So the transcript now uses the two primitives that the package already had, and prover and verifier share its code.

| µs for each proof at 78 prices, timed alternately: median and worst | own hashes | libraries |
|---|---|---|
| a batch of 2,500 | 12.1, 14.9 | 15.6, 27.5 |
| a batch of 300 | 13.6, 18.8 | 18.3, 25.8 |
| 2,500 without IFMA | 18.3, 20.2 | 20.6, 22.2 |
| wall time on three threads | 3.8, 3.8 | 8.0, 8.5 |
| the auditor's `S`, on top | 6.2, 10.0 | 6.6, 9.8 |

The auditor's budget is 30 µs a home, and it takes 22 to 27 at the median. Batches of 300 without IFMA take about 33, so such a machine needs larger ones. The price is in threads: the hashes hold the GIL, so its workers should be processes.

The other C that I weighed stays. I deleted `weigh_rows`, and put it back: naming one false row among 2,500 went from 15 ms to 164, and any member can force that path.
Decoding the generators takes 4 ms in C and 160 in Python, at 78 prices, in every process. IFMA saves a quarter to a half of the verifier's time.

## What I could not rule out

- **A slip in the argument.** It assumes a random hash and a prover that can explain its points. Several models have now followed the same lines, so their errors may be the same.
- **2⁷⁹ hashes is less than the curve's 2¹²⁶ steps,** and within reach of special hardware on a national scale. It buys one false bid in one pass, which may be of any size. With 96 bits for `e`, `f` and the trials, a proof would grow by about an eighth.
- **A seal hides a very large member poorly.** It is 2⁻²³ a column at 1 GW, but only about 2⁻⁴ for one host at the limit of a whole fleet.
- **Timing in Python.** Openings and `false_rows` are not in constant time. They see only seals, masks and sealed rows, which serve one pass, so there is nothing to average over. I did not measure that, nor power or speculation.
- **Other processors.** ARM ran only under QEMU, and valgrind can't run the IFMA code, which sees no bid.
- **The pass itself,** which did not exist yet.

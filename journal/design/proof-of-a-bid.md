# A commitment and a proof with each bid

**The problem.** One member could claim 26 times its rating and set the price, and an altered operator could commit a price of its own. The inspection that half stopped this doubled the clearing time.
[docs/proof.md](../../docs/proof.md) has what we built. This page has why, and what it asks of the pass. [A later review](proof-review.md) attacked it. Times are for one core of a busy 2.1 GHz Xeon, at 78 prices.

## Which proof

A first study built these, or timed their curve work. A second study attacked the last one, and got no false proof past it. Both were by models.

| | a home sends | a home's CPU | a verifier, for each | what is wrong with it |
|---|---|---|---|---|
| the inspection | 17 kB, in two more steps | 1.9 ms | over 800 µs | lets through 5 to 26 times the rating |
| Prio between operator and auditor | 21 kB | | over 11 µs | those two can read every home. It is secret sharing, which is ruled out |
| Prio with edges as further shares | 21 kB, and a round trip | | the same | two neighbours passed any lie, 20 times of 20 |
| Bulletproofs | 1.1 kB | over 38 ms | over 60 µs | too slow, on curve work alone |
| **commitments with squares** | 2.2 kB | 8 ms, now 3 to 6 | 18 µs, now 13 to 16 | in no library, and not audited |

Cheaper statements fail. A bound on the L2 norm allows 8.8 times the rating at one price. To check only the opened columns finds a liar when the set may no longer change. To prove only the kinks shows where they are, and the median bid falls at 32 of 77 steps.
Without the 80 trials, 22 members bid fractions that added up to 5 MW. A unit of 2⁻³² kW saves a sixth of the bytes, and rounds 4,096 times worse.

**Why it is sound,** as the second study argued. The equation holds for each generator apart, as a polynomial in `e` and `f`. `H` gives `z = α + e·a`. `J` makes each root an integer under 2⁵⁶, but for a chance of 2⁻⁸⁰, so nothing wraps.
`F` makes each fall a square, `U` fixes their sum, and `f·P` shows that the prover has the key. Spare roots are chosen after `g`, so `g` must keep its 248 bits. At 10¹² hashes a second, a forger succeeds once in 19,000 years.

## Which curve code

| curve work alone | one proof | constant time | a verifier, for each |
|---|---|---|---|
| libsodium, by rbcl and by PyNaCl | 58 and 123 ms | yes | 371 and 659 µs |
| pyblst | 68 | yes | 720 |
| coincurve, py-arkworks | 17, 14 | no | 151, 273 |
| our own C, with all other work | 3 to 6 | yes | 13 to 16 |

The safe libraries are ten times too slow, and the fast ones leak. The prototype linked OpenSSL, whose headers a stock home lacks, so ours needs only Python's.

## Where we left the prototype

The equation and a proof's size are unchanged.

- **The generators `F` are hashed, and `G` follows from them.** The prototype did the reverse, so each length of ladder had its own tables. Now all share one set. It is the same commitment in another basis.
- **A row's blinding is one number modulo `q`,** and not four limbs. Limbs are not bound one by one, so a liar could pick huge ones that cancel. With cells of 16 bytes, its row would pass alone and make the total wrap, and nobody would be named (argued, not tried). It also saves 32 bytes, and leaves no blinding column to open.
- **The prover's arithmetic is in C.** In Python's integers a sloping bid took 1 µs a price longer than a level one. Valgrind now covers the rounding and the answers too.
- **Rounding is always upwards.** The prototype took the nearest square, and its errors leant one way all the same, to 0.4 W at 50,000 homes. On the sample bids, scaled to that fleet, ours are 1.8 W at the worst price and 0.01 W in the window. The bound is 5.3 W.
- **Points of small order are refused in a proof.** So the emulated prover's blindings are one, and not zero. A point with a part of small order still passes: to exclude it costs 250 doublings a point, and every comparison ignores it.
- **`false_rows` uses secret weights,** so lies that cancel are named, and the signs of edges don't matter.

## Speed

**The roofline.** A proof has four points of its own, with factors of 64, 144, 224 and 144 bits. That is 8 additions of eight lanes, at 350 IFMA instructions each: 2,800 cycles, or 1.3 µs. Its 87 roots and 80 trials need about 1,300 multiplications (0.6 µs), 2,100 vector additions (0.3 µs), and its hashes about 1 µs.
So the floor is about 3.5 µs. We take 9 at best and 12 as a rule, on cores that share their units with other work. The rest is carries, gathers, the buckets' sums, and 1.5 µs of Python. At 400,000 homes that is 5 core-seconds, against 0.7 s of a 10 Gbit/s line to receive the proofs.
A home makes 16,000 additions of 175 multiplications each: 1.3 ms at one a cycle. We take 3.

| a verifier, µs for each of 2,500, at best | |
|---|---|
| the first version, with Python's hashes | 15.2, of which 6 in Python, under the GIL |
| each bucket's words together, and not each word's buckets; digits in vectors | the curve's part fell from 4.5 to 3.0 |
| carries kept as counts of overflows (Comba) | no gain, so dropped |
| BLAKE2b and ChaCha20 in C | no gain alone: one hash at a time cost 3.3 |
| four hashes side by side | 11.8 |
| the trials' sums a byte at a time | 9.1 |

I had meant to keep all hashing in Python's libraries, and guessed that it would cost 4 µs. It left us 40% behind the prototype, and three threads gained only 1.6 times, against 2.5 now. So I gave the verifier 90 lines of hashes of its own.
The review took them out again, for 3.5 µs, so this section's figures are from before that. For the picks, SHAKE-128 took 5.2 µs from Python, AES-CTR 8.0 and AES-GCM 2.2. Masks and seals use the last.

| timed alternately, 25 times each: median and worst | prototype, built for this processor | ours |
|---|---|---|
| verify 2,500, µs for each | 12.1, 16.1 | 11.5, 15.7 |
| verify 300 | 19.5, 21.2 | 19.0, 20.0 |
| verify 2,500 without IFMA. Ours is then built for any x86-64 | 28.3, 34.9 | 29.9, 35.7 |
| verify 300, likewise | 27.1, 42.9 | 25.1, 47.6 |
| prove, ms | 4.4, 7.7 | 3.0, 6.6 |
| prove the whole grid | 75, 102 | 46, 85 |
| an emulated home, against the prototype's in Python | 0.55, 0.69 | 0.21, 0.40 |

Not tried: the roots' products in IFMA too, which might save 2 µs for 50 more lines.

## The second study's eleven changes

| | change | here | the pass must |
|---|---|---|---|
| 1 | The prover keeps nothing | all of it. A copied machine gave the prototype's whole bid, 20 times of 20 | give `prove` 32 fresh bytes |
| 2 | `E` and `K` only when asked for | `commit`, `false_rows` | check `Com(total) = ΣC + S`, and ask only if it fails, in that cell and interval. Hold each end of an edge to its own `E`. If they differ, take each end's own mask off. Have the auditor confirm each `K` |
| 3 | Each side works out its own point | `opened_values` takes the point | hold the auditor's opening against `Com(total) − ΣC`, and the leader's against the auditor's own `ΣC + S`. Compare `ΣC` and `S` separately before the first exact opening, by `==`. Otherwise an opening 5 MW off passed |
| 4 | No member counts twice | `sum_of_inputs` wants a strictly ascending set, and `verify_all` never halves | build each `Member` from its own directory, check that it is in that cell, and refuse the cell at a failed batch |
| 5 | The verifier picks the columns | none off the ladder can be opened; cells have 16 bytes | take the columns from the record |
| 6 | An own mask for late homes | not taken: it needs secret sharing | put in the threat model what operator and auditor together can read |
| 7 | The context covers everything | `Context` and `Member.entry`. The version names the generators | fill in `Context` truly. A seal outlasts a new preparation, so keep the same bid under it |
| 8 | A member signs all that it is judged on | a proof signs `C` | sign the context, the row or sum, `K`, each `E` and each key shown, and the proof's bytes too: anybody can damage a proof. Without a signature, a member is only absent |
| 9 | No cap on recovery steps | | go on until the deadline if the quorum needs the cell, and check only a member's first message |
| 10 | Refuse odd encodings | `τ`, coordinates, small orders, and 16,384 roots | take keys through `key_of`, and take peers' bytes through `Row.read` and `Commitment.read` |
| 11 | Send at a fixed time; hide masks from the compiler | `mask_of` | send at a fixed time after the freeze, since working out the bid is not in constant time |

The pass must also:

- **Judge a relay by its own row,** which is its signed sum less those that it was given. Lying children can make an honest sum wrap.
- **Use the same list of agents** for a host's proof and seal, at the host, the concentrator and the auditor. Check that list against the directory, and the ratings with it.
- **Count the sum of `most_rounding_kw`** in the record's bound, and call no shortage that it could explain.
- **Prove a generator's line** against its own `C + K`, with `open_columns`.
- **Give the whole grid its time:** 60 ms a home here, and batches of about 100, which hold 3 MB. Check a ladder against the grid before making a `Context` of it, since each new length costs its tables.
- **Know that a seal has 100 bits for any member.** It hides a home to 2⁻³⁶ a column, and a member of 1 GW to 2⁻²³.
- **Sign a row together with its proof, and save `fresh` with the bid.** A row is false against any other proof, even of the same bid.
- **Have both ends of an edge commit to its seed before the plan.** Otherwise one that uses another key is never named.
- **Make each signed sum say whom it covers,** and judge a child on the sum that its relay presents.
- **Send one row under one plan.** A new bid or list of agents needs new masks, and not only a new seal.
- **Publish a generator's line rounded,** never its exact cells, whose low bits depend on its offer at other prices.

## How the pass meets those duties

Paths are under `protocol/`, but for `consensus/`.

| duty | how |
|---|---|
| 1, fresh bytes | `device/device_pass` draws them for each plan. They are not saved: a restarted host has lost its seeds, so it can't join that plan again |
| 2, the equation first | `consensus/examination` runs only if it fails. Ends that claim different masks show the seed, whose hash both gave in `Ready` |
| 3 and 5, own points and columns | The auditor fixes a set only if its own `ΣC` has the leader's digest. It holds the leader's opening against that and its own `S`, at the record's prices |
| 4 and 7, members and context | Every role makes them by `consensus/members` and `pass_context`, from its own directory. `auditor/proofs` takes none of a batch that fails |
| 8, signatures | **In part.** Only a branch to a parent is signed, with the hosts that it covers. The rest comes on the link to the cell, so an altered concentrator can name anyone, for one interval |
| 10, encodings | `Row.read`, `Commitment.read` and `key_of`. `is_a_ladder` comes before a `Context` at the host and at the auditor |
| 11, a fixed time | **In part.** A host sends after a whole number of `PROVING_STEP_S`, so the number of steps shows |
| a relay's own row | The examination takes each host's row and the signed branches that it was given |
| a generator's line | It is proved with the homes' total in one opening, and rounded by `opened.to_kw` |
| rounding in the bound | `coordinator/sealed_totals` adds up the auditor's figure for each cell |
| one row under one plan | `device/passes` never joins a plan twice |

A host guards its last cover in each plan separately, but a seed outlasts its plan. So an altered cell that asks for different seeds in two plans gets them all. It could already get every key from the home's neighbours, by calling the home absent. Against such a cell only the seal hides a bid.

## The arithmetic round the sums

On the whole grid, `commit_sealed`, `false_rows` and both halves of an opening spent longer in Python's integers than in their sums of points. A negative fall was also reduced modulo `q`, which made a factor of 253 bits out of one of 100.
The falls, the draws and the answers are now worked out in C, and a negative fall multiplies the opposite point.
The verifier also reduced two sums of eleven words for each generator, most of them zeros. Those sums are no secret, so it now skips the zeros.

These are ms of CPU at 1,926 prices, in three alternate runs on a busy machine.

| | before | with the arithmetic in C | and without the zeros |
|---|---|---|---|
| `commit_sealed` | 4.4 to 5.4 | 1.9 to 2.6 | 2.1 to 2.5 |
| `false_rows`, one row | 6.5 to 6.9 | 3.6 to 4.6 | 3.0 |
| `open_columns` | 11.7 to 14.4 | 7.3 to 9.2 | 5.0 to 5.2 |
| `opened_values` | 4.7 to 6.0 | 3.9 to 4.5 | 3.6 to 4.0 |
| `verify`, one large member | 13.5 to 17.2 | 14.4 to 16.3 | 9.2 to 10.8 |
| a simulated interval of 20 homes on 4 hosts | 182 to 203 | | 150 to 154 |
| the same, of 60 homes on 60 hosts | 830 to 876 | | 762 to 860 |

I aimed at a third of an interval's time, and missed. The profiler had inflated the Python. Much of what is left is sums of points, so the next gain is to make fewer: the 60 hosts' proofs came in about five batches, and cell and auditor each pay the verifier's fixed part for every batch.

## What the checks catch

I planted 15 faults, one at a time, and `tests/proof` caught each. They included a lost carry, equal weights, no check on `τ` or on small order, a digit lost in the IFMA code, randomness that ignores the bid, and a seal that ignores the list of agents.
Without the barrier in `mask_of`, clang 23 branches on secrets, and valgrind reports that. With it, gcc 12 and clang 14 and 23 pass at four settings each.

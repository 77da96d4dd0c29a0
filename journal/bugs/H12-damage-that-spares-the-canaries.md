# H12: damage that spared the canaries passed the certificate

Status: fixed by [the proof of a bid](../design/proof-of-a-bid.md), but for what no design can tell. The rest is what came before.

**How it showed.** A relay with a true bid added 30 kW to the probes of what it passed on. The record was fresh at 71.2 for 65, with `bound_kw` 0. One flipped bit in a host's memory did the like.

**Cause.** The canaries show only what befalls whole rows. Nothing tied the probes' columns to anything known.

**Fix.** Each input ends with a checksum: its other columns times public odd weights, modulo 2⁶⁴. It is masked and summed like any column, and a cell certifies only a total that still carries its own checksum.
The leader checks each cell's total again, and a generator's own row has a checksum too. In a repair, a row's mismatch with its checksum is treated as one more canary, which starts from zero. So the edge or host at fault comes off in the same pass,
and no one host can stop the market with it.

The checksum fills 64 bits, so its masks do too. Each edge's is then uniform by itself, so neither the column nor a mismatch says anything that the other columns do not.

**Test.** `tests/findings/test_h12_damaged_columns.py`: four kinds of damage, in secret and open rounds, by tree and gossip, and in a host's memory, a reply, a generator's row and a cell's total.

**Set aside.** A checksum for each message would miss a host's memory. Folding it into a canary would show a sum of each home's probes in every repair.

**Faults beyond the checksum's reach** each gave a fresh wrong record too. `tests/findings/test_h12_faulty_memory.py` has them.
- The auditor works out every sum of seals twice. If the two differ it forgets them, and the leader asks again.
- With the record, the leader quotes the seals that it used, and the auditor compares. That covers the way between them, and the leader's memory of them.
- A host takes its checksum from a second working of its input. It checks its frozen bids against a checksum of their own afterwards.
- It takes a checksum of its bids as soon as the equipment has given them, and rewrites them twice for the fee and the envelopes. If anything differs, it sits that interval out.
  That doubles the rewriting: for 50,000 homes of six rows it takes 1.1 s of CPU with a fee and envelopes, and under 0.05 s with neither.
- The sealed totals and the generators' rows keep their checksum at the leader. It checks that, and the two totals that it has unsealed, once it has made the record. It then goes back to the copy that it saved, or else the interval is stale.
- Flips of top bits in two columns can cancel in the checksum. They leave a total beyond all that the fleet can bid, and no answer may rest on one. That interval is stale.

An independent review took out four of these checks in turn, and tests failed each time.

**What is left.** Damage to a bid while the equipment reads it can't be told from another bid: no checksum exists yet, and a second reading may rightly differ. That and a liar are [L1](L1-one-member-sets-the-price.md).
Two flips of a lower bit can cancel by chance: at bit 53 one time in 1,024, and half as often with each bit below. In a large fleet without ratings, only bits 62 and 63 are ruled out.

**Cost.** One more column in each row, so 8 bytes. The protocol's version rose. Records are as before. Hosts work out their inputs twice, and the auditor its seals: 21 µs for each small host against 13, at 62 probes, in one run on a busy machine.

**Afterwards.** An independent attack, which knew all seals and two possible bids of each of 4,000 homes, read every edge's checksum and mismatch. It did no better than chance, and won with smaller masks. It is now a test.

An independent attack on working the bids out twice ran 30 real intervals of random bids, with a fee and envelopes. No host took that for a fault in memory. Both new tests fail without it.

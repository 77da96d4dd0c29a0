# A leader that knows cells, and never homes

## The problem

A study at 4,000,000 homes found that an idle leader needed two cores. Every cell sent its state four times a second, and once a second that listed each agent that had acted.
Each message made the leader go through all cells, and each new directory made it join arrays by agent. A new leader summoned every home, and ran the pass again.

## Figures

A throwaway script ran the real state machines of the leader and its concentrators in virtual time, with scripted cells and a scripted auditor. It timed the leader's steps, encoding and decoding, but no TLS or etcd.
2% of the homes were absent, a cell's health changed every 3 s, and every interval had a new directory. The machine's load was 30 to 55 on 32 cores. The old code ran once, and not in turn with the new.

| at 2,000,000 homes | idle, of a core | idle traffic | CPU from gate to delivery, for one pass | longest step | taking over |
|---|---|---|---|---|---|
| 3d2bba01 | 35% | 8.7 MB/s | 1.8 to 2.4 s | 0.46 s | 1.4 s |
| states only on a change, work by the sender's cells, and the record's lists from runs | 3% | 2.9 MB/s | 0.43 s | 0.13 s | 0.09 s |
| who has acted, as runs | 3% | 0.5 MB/s | 0.37 s | 0.10 s | 0.13 s |
| then [receipts](receipts.md) came, one by one | 4% | 7.6 MB/s | 0.58 to 0.72 s | 0.11 s | 0.10 s |
| receipts in bundles, and rarer rounds of the cells | 3% | 0.5 MB/s | 0.46 to 0.63 s | 0.12 s | 0.1 s |
| the same at 4,000,000 | 5% | 0.9 MB/s | 0.78 to 0.93 s | 0.24 s in the first interval, and then 0.15 | 0.2 s |

About a quarter of that CPU is for receipts, which come after their cell has acted.

The real process costs far more. `python -m benchmarks.stand_ins --homes 16000 --cell-hosts 20` gives it 800 cells, and it idled at 0.25 of a core.
A quarter of that was dialling the brokers that the benchmark does not start, as it would after a site's loss. Now it goes through its cells and brokers less often the more there are, and idles at 0.16.

A concentrator of 400 homes, with a gate every 30 s, still spent 6% of its time on reports, which was 0.4% of a core. Half was counting the cell's health. It now counts less often while it is at work. That was not measured again.

## Decisions

**Orders quote a checksum of each state that the leader holds.**

| option | why not |
|---|---|
| Numbered reports and acknowledgements | Both ends keep history, and a cell that moves away and back needs a rule of its own |
| A version in each state | A state that was altered on its way, or in memory, would stand for ever |

A new request or reply goes twice. With 1% of messages lost and hundreds of cells, nearly every step would otherwise wait for a repeat. A record of over 32 kB goes once.

**A cell outlives its leader.** The leader already believed no more than the signed sample, so the other homes' hellos bought little. The price is that a home outside the sample no longer shows a record which its own concentrator never sent it.
So a cell carries on only if it had orders within 30 s, and the new ledger ends where the last one did or a record later. The new leader takes the running pass if half of the cells name it, and it is the very pass that it would announce.

**Concentrators keep a day's records.** A home may be told that a record is the newest only after a read of the ledger that began after its hello. One read now serves every newcomer, and orders say how many hellos it covers.
Cutting an excerpt read the whole fleet's lists, in 20 to 38 ms, and a new home needs 288. It now reads only the leaves' own numbers, in 3 ms.

**Receipts go as one XOR for each cell,** and one by one only if that fails. That answers the objection that one bad home would cost its cell its pay. A record waits at most 2 s for such a cell.

**With a period, the gate has no round trip of its own.** Each cell waits for its own stragglers, where the fleet used to wait for all of them. Every wait for a cell that the fleet can spare now ends at a fixed time. The waits at the gate and for delivery had no end.
A late total is still given 25 s, since a cell that moves needs most of that.

## Wrong guesses

- A cell that carried on first vouched for its homes at once. A concentrator that had just been cut off from them then kept its cells, and an interval was stale. It now summons four hosts, and must hear from one.
- The first test of taking over a pass killed the leader before the gate, and passed with the feature turned off.
- The state machine's 3% hid the real process's 25%.

## Not done

- The auditor takes a set as one bitmap, so the leader still packs and unpacks that, with numpy. Each opening carries it.
- Every server still holds every roll, so the leader sends each changed one to every concentrator. It now does so between passes.

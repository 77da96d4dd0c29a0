# Three secret rounds that never wait, on six edges

> **Superseded in part** by [lean-pass.md](lean-pass.md) and [prepared-pass.md](prepared-pass.md). An edge now carries one seed, before the gate.

## The problem

Once the open rounds gather, the secret rounds are about 70% of all bytes: 144 of some 210 a column. The design we started from had nine rounds on
four edges, in lock-step, and voided any edge that missed the *last* total.

## What we noticed

Only an edge's final total enters the masked inputs, and the mask that is never taken back is its last one. So more rounds add no secrecy. What
they add is chances to get through. And nothing in these rounds depends on having heard the one before.

| choice | edges void at 1% loss and 1% reordering (calculated) | rows sent by a home |
|---|---|---|
| nine rounds, four edges, count only the last total | up to 2 in 100, without repeats | 36 |
| two rounds, six edges, count the newest heard | 1 in 10,000 | 12 |
| **three rounds, six edges, count the newest heard** | 1 in 1,000,000 | 18 |

A void edge is not just waste. If it is a home's one honest edge, the home is exposed, so 2% would break the one-point limit on an attacker's
gain. Counting the newest round heard costs the sender a copy of each round's totals until the roll call.

Six edges each way make it 1 in 4,096 that half of the fleet surrounds a given home, against 1 in 256 with four. We kept the third round for
lossy links: at 30% loss two rounds void 9% of edges, and three 2.7%.

Because no round waits, the healthy hosts' work overlaps the wait for a stalled one.

## Masks

Gathering makes mask size free, so masks run from 2^52 down to 2^48 units (28 GW), above the 10 GW that any agent may bid. They come from
AES-CTR under a key that is drawn for the pass and never stored. That is 2 to 3% of a host's time.

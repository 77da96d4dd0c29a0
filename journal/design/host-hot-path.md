# Where a host's time goes

> **Superseded** by [prepared-pass.md](prepared-pass.md) and [speed-of-the-pass.md](speed-of-the-pass.md).

At 400,000 homes on 32 hosts, a pass moves about 2 GB. These are the bottlenecks in the order that we met them, after [gathering](gather-or-gossip.md).

## 1. Adding rows into agents

A profile of 100,000 homes in the simulator put `np.add.at`, its index arithmetic and the fancy indexing around it at 9 of 24 s. Two fused loops in C
(`consensus/_rows.c`) brought the whole profile to 18.5 s. NumPy remains as the fallback and as the reference in the tests. Dividing by one number
rather than by a column of equal degrees was a one-line gain beside it. With suspicion, these took a home's CPU from 0.21 to 0.16 ms on the cluster.

## 2. The coordinator's roll call

It is serial, and the hosts idle meanwhile. It took 200 ms, in gathers over all 2.4 million edges. Working from the few absent agents instead, and searching from the unreached
side once that is smaller, made it 45 to 55 ms. A search in C would save perhaps 30 ms more, 3% of an interval, so we left it.

## 3. Memory traffic: a wrong guess

The secret rounds cost 21 ms a column, or 11 ns of CPU a byte, where TLS accounts for 2.3. We counted about 27 passes over memory for each byte, which came to 75 GB/s, and
concluded that memory was the limit. So rounds are now sent in pieces that stay in cache from mask to socket.

It made **no measurable difference to the time a column**: 0.50 s for 21 probes before, and 0.51 s after. The profile afterwards is flat: the interpreter 26%, NumPy 18%,
the cipher 16%, the kernel 14%, copies 13% and our C 7%. What the cache saved, the extra frames spent, the more so as the fault injector turns each frame into three.
We kept the pieces, at 500 kB, for another reason: a step is now a few milliseconds on a host of any size, so it keeps hearing its neighbours and no frame is large.

## 4. Sending less

With nothing left above a fifth of the profile, the gains came from fewer probes: see [the price search](price-search.md).

## 5. Wide ladders: fresh memory

[One exact set](one-exact-set.md) made a pass 62 to 158 columns wide, and over 400 in an inelastic market. `400k` then took 16 GB, and a profile put 30% of all CPU in the kernel, clearing fresh pages.
A host held 34 rows for each home. Eighteen were the open rounds' arrays by edge, of which a tree uses one row in six. The unused rows lie between the used ones, so they took memory all the same.
Arrays over 32 MB were also mapped afresh for each pass, while the last pass was still alive.

Commit `5514a2d` (not in the repository) made four changes:

- `EdgeRows` stores a row only for an edge that has carried one. A tree now holds about 17 rows a home.
- The allocator keeps large arrays for the next pass. `system/memory.py` still gives back what an unusually wide one leaves behind.
- A host drops its last pass before it makes the next.
- Three more loops are in C: a bid's power at each price, a secret round's shares, and undoing void edges. The first works out every row, so its time says nothing of the bid.

| `400k`, 6 intervals, three runs each in turn | median, s | worst, s | CPU a home, ms | GB |
|---|---|---|---|---|
| before | 4.64, 4.69, 4.72 | 8.16, 5.05, 4.96 | 0.157, 0.148, 0.144 | 16.3 |
| after | 4.41, 4.09, 4.21 | 4.72, 4.40, 4.37 | 0.118, 0.115, 0.115 | 10.4 |

The second ladder had 95 columns in those runs. The search has since widened its margin, to spare inelastic markets a third pass. So that ladder then sometimes had 158, which took 14 GB and 0.6 s more.

Three later changes brought `400k` from 14.6 GB to 8.6, and the inelastic market from 33 GB over six intervals to 23 over three. They were timed only together ([the runs](../../docs/performance.md)).

- **The second ladder is about as short as the first**: 50 to 92 columns. See [the coarse probes](one-exact-set.md#the-search).
- **A large host keeps none of its secret messages**, but for their canaries. It keeps its inputs, and draws an edge's masks again when the recovery asks for that edge.
- A secret round's rows are in arrays of one size, which the next pass can reuse.

A host still keeps the six secret messages that each home has heard, since any sender may be evicted later. That is about half of the 86 GB that the whole grid takes at 400,000 homes.

## 6. What else we tried

The raw runs of this section and the last are in [host-hot-path.jsonl](../../benchmarks/results/host-hot-path.jsonl). Two machines of one kind differed by a fifth, so only runs that took turns can be compared.

| option | result | |
|---|---|---|
| Look agents up in a table. `np.isin` hashes both arrays unless told otherwise | it fell from 5% of the hosts' samples to 1%. For 12,500 agents among 20,000, 0.8 ms in place of 3.6 | kept |
| Clear a row when it is first used, not when the pass begins | `memset` fell from 7% of the profile to 3%, and NumPy's own fill rose by 1.4. Not timed apart | kept |
| Pieces of 200 kB, 500 kB, 1 MB and 2 MB | 0.122, 0.112, 0.117 and 0.122 ms a home, in one run each | 500 kB stays |
| Prefetch rows in the C loops, and a cheaper checksum | 0.115, 0.108 and 0.102 ms a home, against 0.125, 0.114 and 0.098 | within the noise, so dropped |
| Spread the tree's parents more evenly over the hosts | they already have 8,500 to 14,700 children each | not needed |
| Draw an edge's mask again when it is asked for, and keep no sent messages | it saves about 4 of the 17 rows, and needs a mask stream that can be entered anywhere | built later |
| Fewer coarse columns in the second ladder | about 0.2 s by the cost a column, but a third pass after a large loss would be four times as wide | built later, thinning them only far from the window |

The profile is flat again: the interpreter 26%, copies and the allocator 20%, NumPy 19%, the kernel 11%, our C 11% and the ciphers 11%. Of a slow interval's 4.5 s, 1.35 s is the wait for a stalled host, which no loop can shorten.

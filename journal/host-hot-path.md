# Where a host's time goes

At 400,000 homes on 32 hosts, a pass moves about 2 GB. These are the bottlenecks in the order that we met them, after [gathering](gather-or-gossip.md).

## 1. Adding rows into agents

A profile of 100,000 homes in the simulator put `np.add.at`, its index arithmetic and the fancy indexing around it at 9 of 24 s. Two fused loops in C
(`consensus/_rows.c`, 90 lines) brought the whole profile to 18.5 s. NumPy remains as the fallback and as the reference in the tests. Dividing by one number
rather than by a column of equal degrees was a one-line gain beside it. With suspicion, these took a home's CPU from 0.21 to 0.16 ms on the cluster.

## 2. The coordinator's roll call

It is serial, and the hosts idle meanwhile. It took 200 ms, in gathers over all 2.4 million edges. Working from the few absent agents instead, and searching from the unreached
side once that is smaller, made it 45 to 55 ms. A search in C would save perhaps 30 ms more, 3% of an interval, so we left it.

## 3. Memory traffic: a wrong guess

The secret rounds cost 21 ms a column, or 11 ns of CPU a byte, where TLS accounts for 2.3. We counted about 27 passes over memory for each byte, which came to 75 GB/s, and
concluded that memory was the limit. So rounds are now sent in pieces that stay in cache from mask to socket.

It made **no measurable difference to the time a column**: 0.50 s for 21 probes before, and 0.51 s after. The profile afterwards is flat: the interpreter 26%, NumPy 18%,
the cipher 16%, the kernel 14%, copies 13% and our C 7%. What the cache saved, the extra frames spent, the more so as the fault injector turns each frame into three.
We kept the pieces, at 500 kB, for another reason: a step is now a few milliseconds on a host of any size, so heartbeats stay regular and no frame is large.

## 4. Sending less

With nothing left above a fifth of the profile, the gains came from fewer probes: see [the price search](price-search.md).

# Cheaper gossip

> **Superseded in part** by [prepared-pass.md](prepared-pass.md). Gossip now runs on two columns, once the price is known, with no canaries.

## The problem

Gossip is the weighting in which every device converges by itself. At 50,000 homes under the standard faults it cost 193 kB and
2.2 ms of CPU a home an interval, over ten times what the tree does. The masks, the certificate and exact conservation of mass
were not to be touched.

A profile showed arithmetic in NumPy at a fifth of the CPU. Most of the rest was TLS, sockets, copies and Python for each frame.
So the cost is about *rounds × neighbours × columns*, and each of the three was tried.

## The result

Real processes under the standard faults, with price jumps. Bytes and CPU are for a home and an interval. The machine was shared,
and CPU time moved by half from one quarter of an hour to the next. So compare only runs that were taken in turn.

| fleet | | rounds a pass: scouting, exact | kB | CPU, ms | median interval, s |
|---|---|---|---|---|---|
| 19,000 homes, 12 hosts, three runs each, in turn | before, fanout 4 | 51, 57 | 185, 176, 180 | 1.36, 1.93, 2.05 | 3.2, 4.3, 4.7 |
| | after, fanout 2 | 75, 84 | 120, 118, 120 | 1.07, 1.34, 1.36 | 2.7, 3.4, 3.3 |
| 50,000 homes, 32 hosts | before, fanout 4, 6 intervals | 51, 57 | 193 | 2.18 | 5.2 |
| | after, fanout 2, 40 intervals | 75, 84 | 116 | 1.39 | 3.6 |
| | **as shipped**, 40 intervals, not in turn | **72, 80** | **112** | 1.69 | 5.0 |
| the tree, 19,000 homes, four runs each | before | | 13 | 0.25 to 0.27 | 0.72 to 0.82 |
| | after | | 13 | 0.25 to 0.26 | 0.77 to 0.81 |

Gossip gave the answer itself in all 80 intervals at 50,000 homes. It still sends about nine times as much as the tree.

## Fanout: two

One run each at 19,000 homes, with the changes below and 4% more rounds than now.

| fanout | rounds, exact pass | kB | CPU, ms | median interval, s |
|---|---|---|---|---|
| 1 | 143 | 108 | 1.10 | 2.8 |
| **2** | 84 | 120 | 1.07 | 2.7 |
| 3 | 66 | 146 | 1.16 | 2.5 |
| 4 | 57 | 160 | 1.21 | 2.8 |

One neighbour saves a tenth of the bytes, but takes 70% more round trips, which cost nothing on loopback and much on a real network.
It also suffers most from loss, because lost mass waits six rounds for its edge's next turn and arrives unmixed. Going from 1% loss
to 2% took it from 117 rounds to 137, and fanout 2 from 73 to 77.

## Canaries: eight, not sixteen

They were 16 of about 38 columns. Fewer need a larger factor, and each bit of it costs 2% more rounds. Every row here has the same
chance of a false pass as before, 3e-11 a column.

| canaries | factor | more bits | columns × bits, at 20 probes |
|---|---|---|---|
| 16 | 16 | 0 | 100% |
| 10 | 31 | 1.0 | 86% |
| **8** | **50** | 1.6 | 82% |
| 6 | 115 | 2.8 | 78% |
| 4 | 675 | 5.4 | 77% |

Below eight there is little left to gain. Rounds cost more than their bytes, and the factor also multiplies the rounding error,
which no round removes: it is now about 0.2 kW at 50,000 homes. The errors still follow Student's t (`python -m benchmarks.privacy.masking canaries`).
In five kinds of pass, of 25,600 samples each, the 99.9th percentile was 4.2 to 5.0 against t's 5.04, and the largest was 8.1.

## Mixing: stand-ins help, and uneven splits do not

Bits a round for the slowest 1% of devices, in a floating-point model on the real graph of 10,000 homes.

| fanout | rule | no faults | 1% loss, 1 host in 32 absent | 1% loss, 1 in 8 absent |
|---|---|---|---|---|
| 1 | skip an absent neighbour's turn | 0.44 | 0.36 | 0.33 |
| 1 | send 60%, not half | 0.45 | 0.34 | 0.32 |
| 1 | another neighbour stands in | 0.44 | 0.37 | 0.37 |
| 2 | skip an absent neighbour's turn | 0.66 | 0.59 | 0.54 |
| 2 | send three quarters, so that the split is a shift | 0.70 | 0.60 | 0.54 |
| **2** | **another neighbour stands in** | 0.66 | 0.62 | 0.58 |

We expected sending more to help. It does only without loss, since it also puts more mass on the edge that loses it.
A stand-in gains nothing *a message*. It pays because the rounds are fixed beforehand for a bad day, and it makes that day 7% better.

## The split, in C

`rows.split` divides, keeps and adds to the running sums in one sweep, and each turn's edges are worked out once a pass. A round for
1,560 agents and 30 columns went from 850 to 110 µs at fanout 2, and from 1,340 to 260 µs at fanout 4. That is now 2% of a host's
work, so it no longer matters whether the split is a shift. Every counted edge takes its turn, so no stored row goes unused.

## Rounds: the certificate is not what sets them

A total that lies within its bound of zero has no known sign, and then the tree has to finish the interval. The totals at the two
bracketing probes were as little as 229 kW apart, so the bound has to be far below the 40 kW or so that the certificate allows.

In lock-step at 50,000 homes: fanout 2, 2% loss, 2% crashes, 1 host in 32 absent, 60 passes.

| rounds | scouting certificates failed | exact ones failed | mean bound, in tolerances | least share of devices whose own bound is within tolerance |
|---|---|---|---|---|
| 69 | 15 | 60 | 9.9 | 0.6% |
| 72 | 2 | 60 | 3.7 | 83% |
| 75 | 0 | 42 | 1.1 | 99.8% |
| 78 | 0 | 5 | 0.27 | 99.99% |
| 81 | 0 | 0 | 0.064 | 99.99% |
| 84 | 0 | 0 | 0.017 | 100.00% |

We first took 75 and 84 from this table. But it counts the standard faults' late messages as lost, and on real processes all 40
bounds were down to rounding. At 72 and 80 they were 0.14 to 0.39 kW. A steady 2% loss would now send some intervals to the tree.

## Only over a placed window

[One exact set](one-exact-set.md) made ladders twice as long or more, and gossip paid for that in each of ninety rounds, twice after a jump. `gossip` went from 3.7 s to 6.7.
A first pass mostly finds where the price is, so from 1,000 homes it is now a tree's, opened only blurred. Gossip then runs once, over a window that will hardly miss, and without the stalled host.

Timed in turn with `567e67d`, it now takes 3.4 s against 3.5, and sends 109 kB a home against 163 ([the runs](../../docs/performance.md)). The price is a second pass in calm intervals, which take 3.8 s in place of 1.7.

## Measured, and not built

- **Read another device.** The coordinator reads the heaviest, which is a poor choice, probably because it has just been handed lost, unmixed mass.
  At 78 rounds its bound was 0.26 tolerances, that of the device of median weight 0.055, and that of 64 such devices together 0.006 (48 passes).
  That would buy a wide margin, but few rounds: every device needs about 75 for its own bound.
- **Send 16 or 32 bits a column, not 64.** Early on only the high bits matter, and later the receiver can predict them from its own
  ratio. In eight sampled rounds at 20,000 homes, its worst prediction was within 6 bits of the median error, so a sliding window of 16 bits might
  cut the bytes to a third. But a wrong prediction creates mass, so each row needs a checksum and a way back to full rows. And a message
  could no longer be read without its receiver's state, as transcripts and attacks read it now. It saves no messages.

# Fleets on large hosts

## The problem

Two runs have a target of 3 s: 400,000 homes on 32 hosts, which took 6.4 to 7.5 s at the slowest, and 50,000 on 1,000 hosts, which took 5.0 s.
Each fleet is one cell, so it has no [look](the-look.md), and a price jump costs it two passes.

My guess was CPU, and it was wrong. With 15,000 homes on 300 hosts and 14 cores, a pass with the host that stalls took 2.07 to 2.09 s, of which 2 s is the stall.
That host stalls before it sends its seeds too, so its cell takes it for a far one, and waits. **The time is the stall, paid twice.**

## Options

| option | outcome |
|---|---|
| A look within the cell | Not built. The auditor's rules draw cells, and the slow host's generators would have to be guessed |
| A first pass without the slow host, and a second with it | The auditor refuses a set that grows |
| Leave the slow host out | Promise 5 allows it, but one host in 32 is 3% of the homes and has generators |
| **One pass on the whole grid** | Chosen for large hosts. A host gives one proof for all its homes, so a pass costs by the host |

The first window is still tried with two blurred openings. If it has missed, more blurred openings narrow it down in the same totals, and the exact ones follow.
So the auditor opens no more than it did for two passes, and it sees one set in place of two.

## What each change gains

These are single runs of `hushgrid run` with the standard faults and price jumps, on 14 busy Xeon cores. `check` was clean in each.

| fleet | ladder | seconds, by interval | CPU for a host |
|---|---|---|---|
| 20,000 on 16 hosts | the whole grid | 2.6, 2.6, 2.6, 2.8, 2.7 | |
| 15,000 on 300 hosts | windows | 4.6, 2.9, 4.9, 4.7, 5.0 | 67 ms |
| 15,000 on 300 hosts | the whole grid | 8.0, 9.0, 8.7, 5.8 | 189 ms |

**So small hosts kept their windows,** [until the proof got cheaper](#hosts-of-50-homes). A proof of 1,926 prices takes 77 ms, and 1,000 of them fill a machine for longer than the stall that they save.
The limit is 500 homes on the mean host. Under 25,000 homes nothing changes either, since I measured no such fleet against its windows.

A large host then spent most on its curve, since it worked out every row at every price, twice. It now skips the rows that are level over each 128 prices.
For 12,500 homes on the whole grid, that takes 111 ms in place of 965. Runs of 32, 64 and 256 prices took 96 to 119 ms.

Then 400,000 homes on 32 hosts, with a period of 6 s, on 32 idle AMD EPYC cores without AVX-512. Each row is three runs on new seeds, and `check` was clean.
The first two took turns, with eight intervals each. The third ran later, with five.

| | median interval, s | slowest, s | CPU ms a home |
|---|---|---|---|
| windows | 5.5, 5.0, 4.9 | 8.4, 7.6, 7.2 | 0.029 to 0.033 |
| the whole grid | 3.2, 3.1, 3.1 | 3.4, 3.2, 3.2 | 0.049 to 0.051 |
| and the auditor commits to each generator's seal as its proof comes | 2.8, 2.8, 2.8 | 3.0, 2.9, 3.1 | 0.046 to 0.049 |

Part of the first gain is the short period's: two passes left no time to prepare, so the slow host's stall for its seeds ran into the next interval. Without that, two passes took 4.9 to 5.2 s.
The auditor had made all 60 commitments after the last bid, which took 0.17 s even with AVX-512. They now fall within the stall.

## Hosts of 50 homes

A host of 50 homes that stalls still held up both passes. It stalls once for each plan, so the stall is paid once only if that host is in one plan.

| option | outcome |
|---|---|
| Less patience with it | It leaves the host out |
| A look at the one cell, without that host | Not built. The auditor would need a new rule, and each home would be in more blurred totals. The look would also come before the stall, so it would take about 3.5 s |
| A look at the generators alone | Not built. [Aiming by them](the-look.md#options) misses a quarter of the intervals with jumps |
| Working out the proof's random half before the gate | Not built. Its randomness follows from the bid, so that a copied machine can't give the bid away |
| **The whole grid, with a cheaper proof** | Chosen. Every other host's work then fits within the stall |

The verifier already used AVX-512 IFMA, and the prover did not. It now adds eight digits of a factor at once, and picks each lane's multiple by a permutation within registers.
The proofs are the same, byte for byte. These are medians of nine, in ms of CPU, on one core of an AMD EPYC with a load of 130.

| prices | a home: portable | IFMA | a host of 50 homes: portable | IFMA |
|---|---|---|---|---|
| 110 | 5.6 | 1.8 | 6.2 | 1.3 |
| 1,926 | 61 | 13 | 75 | 22 |

Then 4,700 homes and 6 generators ran on 94 hosts and three cores of that machine, which is as many hosts to a core as 1,000 on 32. They had the standard faults, price jumps, seed 7301 and a period of 10 s.
The limit of 25,000 homes was switched off.

| ladder | prover | seconds, by interval | CPU ms for a host and an interval |
|---|---|---|---|
| windows | IFMA | 4.9, 2.7, 5.3, 4.9, 4.9 | 85 |
| the whole grid | portable | 4.8, 5.3, 5.2, 4.7, 5.3 | 151 |
| **the whole grid** | **IFMA** | 3.7, 3.0, 3.0, 3.2, 3.0 | 88 |
| the same again | | 3.2, 3.2, 3.0, 3.1, 3.2 | 85 |
| the whole grid, later, at a load of 80 | AVX2 | 2.9, 3.6, 3.2, 3.1, 3.5 | 97 |

**So neither change gains anything by itself.** With the portable prover, on one machine, the slowest interval is as before and a calm one is slower. Hosts with machines of their own would gain either way.
Many servers lack AVX-512, so the prover got four lanes of AVX2 too. At a load of 50, the host's proof of the whole grid took 65 ms in one lane, 31 in four and 18 in eight.
Valgrind finds no secret branch or address in the AVX2 code, with gcc 12 at four settings. It can't run the IFMA code, whose disassembly we read. Neither was tried with clang.

A fleet of 25,000 homes or more now sums the grid on up to 1,250 hosts. Such a fleet is one cell, so it loses no look. A host sends 110 kB in an interval, where it sent 30.

## What is left

Of the 3.0 s, 2 s is the stall. The slow host takes 0.3 s more on full cores, the gate and the auditor take 0.3 s, and delivery to hosts that share three cores takes 0.3 s.

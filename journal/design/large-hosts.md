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

**So small hosts keep their windows.** A proof of 1,926 prices takes 77 ms, and 1,000 of them fill a machine for longer than the stall that they save.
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

## What is left

A host of 50 homes that stalls still holds up both passes. Only less patience with a host whose round trip is seconds long would mend that.

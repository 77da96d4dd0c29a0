# A load generator for the servers

## The problem

An emulated home is the product's own code, and costs 2.9 ms of CPU a pass and about 470 kB. On one machine the emulators' queue
was longer than anything that the servers did, so it hid what a change to the servers gained. 200,000 homes did not fit at all.

## The choice

[The swarm](../../docs/swarm.md) does in C all that a home does in every interval. Python does what is rare, such as handshakes and greetings, and what
many homes share, such as a cell's graph and its record. One home in a hundred stays an emulated one, so that each run shows whether the two fare alike.

| option | CPU ms for a home and a pass | why not |
|---|---|---|
| the emulator | 2.9 on the first study's machine | the problem |
| a prototype with all of a home in C | 0.12 there, at 80 prices | It had 64 different bids, so it made no point of a proof for any one home. It had no restarts, stalls or setpoints |
| C for packets and bids, Python for logic | 0.3 to 0.5 | It was the first choice, since the protocol was then written once. Its queue was still a large part of every figure |
| **C for each interval's messages, on a clock for each home** | **0.155 at about 135 prices** | chosen. Each change to those messages is written twice, and a test holds the two to the same bytes |

## What each change gained

### While the logic was Python

The figures are the swarm's CPU from gate to commit, for a home and a pass, so they include beacons and echoes. There were 5,000 or 7,500 homes,
on 32 AMD EPYC cores that other work kept at a load of 20 to 50. Each is one run of four intervals, and intervals differed by up to 20%.

| change | before | after |
|---|---|---|
| Points from tables with no doubling, in place of `public_sum`, and rounding by a square root | 105 µs a proof | 43 µs |
| An idle process naps for 2 ms, so that it wakes to a batch | 0.44 | 0.34 |
| Python's arenas on huge pages | 0.34 | 0.30 |
| A nap of 5 ms. It is now 4 | 0.30 | 0.29 |
| The emulator's setting, `PYTHONMALLOC=malloc` on huge pages | 0.33 to 0.42 | 0.35 to 0.40, so it was dropped |

The three in the middle were measured side by side, as four processes of one run. What remains is flat: about two fifths Python, a quarter the kernel,
and an eighth each the proof and OpenSSL. Moving the pass itself to C might reach 0.2, which is the prototype's figure and a proof.

At 50,000 homes the swarm had become the largest user of CPU. A profile at 5,000 homes gave 37% to Python, 26% to the kernel, 13% to OpenSSL and 13% to
its own C. The machine was at a load of 10 to 25, so these figures are rough.

| change | measured | before | after |
|---|---|---|---|
| AES-GCM and counter mode on AVX-512, where there is that | sealing 100 bytes under a new key | 0.56 µs | 0.13 µs |
| | sealing 2,000 bytes | 1.23 µs | 0.62 µs |
| That, with the salt in C, one inversion for two points, and edges packed before the gate | a bid with 40 probes and 12 edges, in a warm cache | 48 to 61 µs | 36 to 37 µs |
| The lanes of a sum are added up in three steps | likewise | 36 to 37 µs | 34 to 36 µs |
| All but the last | CPU ms for a home, from the first `Begin` to the record, in four intervals | 0.82, 0.38, 0.54, 0.45 | 0.61, 0.29, 0.44, 0.36 |
| | CPU ms for a home, in the whole of those intervals | 1.31, 0.84, 0.93, 0.81 | 1.10, 0.74, 0.83, 0.74 |

The last two rows are two processes of one run, side by side. **A second run did not show as much.** It had the versions in other processes, and the new one
was being profiled in its last interval: 0.69, 0.31, 0.48 and 0.64 before, and 0.60, 0.26, 0.45 and 0.65 after. So the gain up to the record is
somewhere from a tenth to a fifth, and the aim of 0.12 ms a pass is still missed. It has not been measured at 50,000 homes.

In a run, a home now takes about 75 µs to make and send its bid, 23 for a `Begin`, 10 for a `Branch`, 9 for an `Echo`, 23 for a `Commit` and 15 for a `Ratio`.
That leaves out the sockets. The kernel has a third of the whole, and `send` alone 19%, since on loopback it also does the receiver's part of TCP.

### Since it is C

These are single runs of 7,500 or 10,000 homes on a Xeon whose cores were shared, at a load of 40 to 70, so they are rough. The figures are CPU ms for a home.

| change | measured | before | after |
|---|---|---|---|
| The pass and the record in C | the whole of an interval, for each pass | 0.58 | 0.47 |
| Seeds in C, masks summed in one sweep, and `-march=native` | likewise | 0.47 | 0.30 |
| | before the gate | 0.29 | 0.11 |
| | a pass | 0.19 | 0.156 |
| The product's lasting seeds | before the gate | 0.11 | 0.067 |
| Digits of six bits in place of four, and the edges' keys hashed in sixteen lanes | one bid of 135 prices in a warm cache, in three pairs of runs | 69 to 75 µs | 57 to 64 µs |
| That, with ten processes in place of four | a pass | 0.156 | 0.155 |
| | the 99th centile of how late a packet left | 221 ms | 113 ms |
| Enrolling all rosters in one pool of forks | preparing 20,000 homes | 20.8 s | 6.9 s |

A pass's 153 µs were then about 65 for the bid, 41 in the kernel, 14 in libc, 12 for the two layers of AES-GCM and 6 in Python. Of the bid, 23 are additions of points,
and 7 are one inversion. The kernel's part is the roofline of this design: on loopback a `send` also does the receiver's part of TCP.

**The aims were 0.12 ms a pass, 0.06 for a record, 0.05 before the gate and 15 kB, and all are missed.** [The manual](../../docs/swarm.md#what-it-costs) has the figures. Of 26 kB a home at 200,000,
about 10 are each process's own 60 MB. On EPYC cores a pass cost twice what it did on the Xeon, while the other phases cost the same. We take that to be a lack of AVX-512, but did not read
that processor's flags. On the Xeon, a build for Zen 3 took 148 µs for the bid that otherwise takes 60. The hashing in lanes is now left to AVX-512.

## A clock for each home

A real home answers at once, whatever its neighbours are doing. A swarm's home waits for its process, and no speed makes that wait zero.
But its answer must then lie on a pretended line for 30 ms anyway. So the two waits may overlap, if the line's is counted from when the packet came.

| option | outcome |
|---|---|
| count from when the process reads the packet | every wait of the generator's is added to the servers' figures |
| **count from the kernel's stamp on the packet** | a wait under the line's delay shows nowhere. A longer one makes packets late, and the benchmark says by how much |
| serve all tasks strictly in the order of their homes' clocks | not built. An echo would wait behind a cell's proofs, which no real home's does |

The stamp is that of the last segment read, so it is never too early. An act bears that time and 6 ms, although the process may get to it later.
The setpoints were always worked out afterwards.

A cell is played by about four processes, so that the few cells of a look have more than one core each. With over eight, a process that is held up would be
under an eighth of its cell, and its homes would be taken for dead and not for a crowd.

## Starting

At 5d0d7987, 200,000 homes had no first record after 540 s. The logs were not kept. A home had counted as started once it had a broker, so thousands of hellos could queue at a
concentrator. It now counts once a server has welcomed it, and forty start at a time in each process. The product's handling of hellos changed too, so we can't say which mended it.

At ccd8e102 they started in 132 s, and `check` was clean. The intervals took 29 s at the median and 73 s at the slowest, against an aim of 12. In that one, the first, a cell moved and the cells ran a second plan.
After the gate a home cost 3.3 ms in all, of which brokers and concentrators had 2.4, and the homes' processes 0.7. Those ran for only 20% to 33% of the time that they wanted to.

OpenSSL's client took about a third of the swarm's CPU while homes started, so the swarm now shakes hands itself, and checks no certificate.

## What failed, and wrong guesses

- **Giving homes the cores before the servers made intervals slower.** Brokers and concentrators ran at a niceness of 10, as batch jobs. With 10,000 homes on three busy cores, the 99th centile of lateness
  fell from 1,020 ms to 50. But five intervals took 16.6, 7.2, 11.8, 10.4 and 10.1 s to their commits, against 9.9, 3.8, 9.4, 9.7 and 8.9 in a run beside it. It was dropped.
- **Prefetching a home's Python objects gained nothing.** Each poll fetched some 25 objects of every home that had an event. With that on for every other home
  of a process, a bid took 2% less, a `Begin` 10% more, and an `Echo` and a `Branch` up to 7% less. It was dropped.
- **We guessed that Python would cost 3 µs a message. It costs about 11,** though few lines run. Each message is for a home that is in no cache.
- **Proofs first shared one queue with the timers.** With 50,000 homes on eight busy cores, 106 of 2,918 chances of far homes were lost. Their delayed packets waited
  behind thousands of proofs, while near homes echoed at once. Proofs now give way to timers. On 32 idle cores none of 3,928 was then lost; the starved run was not repeated.
- **An arena allocator that took every block to be 1 MB corrupted the heap.** Python also takes its frame stacks from there.
- **The brokers' CPU is about a fifth lower under the swarm,** with the same messages and bytes. Dialling with the product's P-384 in place of X25519 made no clear change.
  The suspects are the emulators' load on the caches, and that a swarm's packets come closer together, so that a broker wakes less often. Neither was tested.

## What it does without

- **No folder for each home.** That takes 28 kB of disk a home. A process gets one roster, which takes only the authority's key to make.
- **No address for each home.** The kernel uses a port once for each broker, and a broker has fewer homes than there are ports. So nothing ties it to loopback,
  though it has run on no other network.
- **No list of all connections in each interval.** The benchmark had asked each broker for one just after each commit, and so loaded what it was timing.
  It now takes the broker's totals, less its busiest servers.

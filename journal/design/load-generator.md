# A load generator for the servers

## The problem

An emulated home is the product's own code, and costs 2.9 ms of CPU a pass and about 470 kB. On one machine the emulators' queue
was longer than anything that the servers did, so it hid what a change to the servers gained. 200,000 homes did not fit at all.

## The choice

[The swarm](../../docs/swarm.md) does in C what is done for each packet, and the arithmetic of a bid. A home's logic is Python, on the
product's own messages. One home in a hundred stays an emulated one, so that each run shows whether the two fare alike.

| option | CPU ms for a home and a pass | why not |
|---|---|---|
| the emulator | 2.9 on the first study's machine | the problem |
| a prototype with all of a home in C | 0.12 there, and 0.145 on the machine below | It had 64 different bids, so it made no point of a proof for any one home. It had no restarts, stalls or setpoints. Each change of the protocol would be written twice, once against raw MessagePack |
| **C for packets and bids, Python for logic** | **0.29 to 0.30** | chosen |

The aim was 0.12 ms and 15 kB, and **both were missed.** A home takes about 35 kB once passes have run, beyond some 60 MB for each process. On idle
cores the pass costs more, about 0.5 ms, although its share of the emulator's cost is still about an eighth. We take that to be the cost of
waking to cold caches, and did not test it. What Python buys is that seeds, frames, plans, records and setpoints are the product's own code.

## What each change gained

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

### A second round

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

## What failed, and wrong guesses

- **Prefetching a home's Python objects gained nothing.** Each poll fetched some 25 objects of every home that had an event. With that on for every other home
  of a process, a bid took 2% less, a `Begin` 10% more, and an `Echo` and a `Branch` up to 7% less. It was dropped.
- **We guessed that Python would cost 3 µs a message. It costs about 11,** though few lines run. Each message is for a home that is in no cache.
- **Proofs first shared one queue with the timers.** With 50,000 homes on eight busy cores, 106 of 2,918 chances of far homes were lost. Their delayed packets waited
  behind thousands of proofs, while near homes echoed at once. Proofs now give way to timers. On 32 idle cores none of 3,928 was then lost; the starved run was not repeated.
- **An arena allocator that took every block to be 1 MB corrupted the heap.** Python also takes its frame stacks from there.
- **The brokers' CPU is 10% to 20% lower under the swarm,** with the same messages and bytes. The swarm had dialled with X25519 where the product may get P-384, so it now asks
  for what the product does. One run showed no clear change. The emulators' own load on the caches is the other suspect.
- **200,000 homes had no first record after 540 s,** at 5d0d7987 on 32 cores, of which 22 were busy on average. The logs were not kept, so the cause is not known.
  With the same number of homes to a core, 50,000 did start, but the leader moved four cells while the concentrators were shaking hands. A full concentrator is known
  to collapse. The next thing to try is to start a home only once earlier ones have their session with a concentrator.

## What it does without

- **No folder for each home.** That takes 28 kB of disk a home. A process gets one roster, which takes only the authority's key to make.
- **No address for each home.** The kernel uses a port once for each broker, and a broker has fewer homes than there are ports. So nothing ties it to loopback,
  though it has run on no other network.
- **No list of all connections in each interval.** The benchmark had asked each broker for one just after each commit, and so loaded what it was timing.
  It now takes the broker's totals, less its busiest servers.

# A load generator for the servers

## The problem

An emulated home is the product's own code, and costs 2.9 ms of CPU a pass and about 470 kB. On one machine the emulators' queue
was longer than anything that the servers did, so it hid what a change to the servers gained. 200,000 homes did not fit at all.

## The choice

[The swarm](../../docs/swarm.md) does in C what is done for each packet, and the arithmetic of a bid. A home's logic is Python, on the
product's own messages. One home in a hundred stays an emulated one, so that each run shows whether the two fare alike.

# The neighbour graph

> **Superseded in part** by [prepared-pass.md](prepared-pass.md). A host of many homes is now one member of the pass.

## The problem

One graph has to give few host links, neighbours on other hosts, any mix of host sizes, stability when homes join, backup neighbours, and no say to the operator.

## Options

| option | why not |
|---|---|
| a permutation for each link of a host expander | needs equal hosts |
| consistent hashing of agents | stable, with natural backup neighbours, but every host links to every other: 600 links at 50 agents a host |
| hashing of hosts, then of agents | all of a large host's agents would share the few agents of a tiny one |
| **rings of agents, host by host, sending one host's length ahead** | chosen |

Each ring is a permutation, so every agent has six edges each way whatever the hosts' sizes. Later cohorts are spliced in, which moves six edges for each newcomer. A standby is the next
agent along. These were weighed on paper; only the last was built. Deriving it takes a host 0.4 s at 400,000 homes, once for each directory.

## Wrong guesses

- With equal hosts, sending exactly one host ahead makes each ring many short cycles, one agent from each host. When only one host was left, every agent's standby was itself.
- Ending each lap one place along fixed that, except when the fleet was twice the stride plus one, where the ring fell into pairs (simulator seed 320). The twist is now chosen so that the ring is one cycle.
- We required an in-edge for cover. Then a one-way cut between two hosts left out a whole host. An edge's secret protects both of its ends, so any two counted edges now do.
- When a home's neighbours had all crashed, we left it out, which breaks the promise of participation in a tiny fleet. Stepping over single agents would fix that, but would let a coordinator walk a
  ring to a neighbour of its choice. Such an interval is refused instead (`too_little_cover`).

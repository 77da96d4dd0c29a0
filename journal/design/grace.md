# A host gets grace while its silence may be a server's fault

[Doubt](doubt.md) replaces this.

## The problem

A cell called a host absent after 0.4 to 5 s of silence. A host needs 11 s to leave a frozen broker, and up to 30 s for one that is
cut off. So a broker's fault changed the price ([C2](../bugs/C2-a-frozen-broker-drops-a-generator.md)). Every judge passed that,
since each took the record's set as given.

## Options

Only the last two were built. The figures of the others follow from the timeouts.

| option | |
|---|---|
| Every host gets 30 s | With 2% of homes crashing, every clearing would take 30 s |
| Homes ping their broker each second | 300 messages an interval, where a home's budget is 10. It still takes 4 s, and does nothing for a broker that is cut off |
| Hosts say which broker they use, and the cell times each group by its own echoes | A host that is alone on its broker has no group, and hosts of 0.3.0 don't say |
| The cell's runner probes each broker | Chosen for all hosts. It sees a dead, frozen or cut-off broker, and its own lost line, and changes nothing at a home |
| A generator always gets the 30 s | Chosen too. Probes can't see a fault between one host and its broker, and one generator can set the price |

## Decisions

- **The evidence is positive.** A home's patience ends long before a broker can be called dead. So a host is absent only once every
  broker has returned a probe that was sent as its patience ended. Probes go ten times a second while a cell waits.
- **The 30 s are the sum of the transport's own limits:** 22 s to give up a useless broker, 5 s for a turn to dial, and 3 s to log in.
- **Grace ends at half of the time to the deadline,** and leaves at least 3 s. A dead host must cost no interval.
- **A host that was waited for in vain** is not waited for at a gate until it has said hello again.
- **A cell tells the leader that it is held up,** in a new last field of its state. Otherwise a wait of 30 s for one home would lose
  the whole cell at 25 s. A concentrator that lies so can stretch a clearing to 85% of the deadline, and no further.

## What it costs

- A generator that dies holds up one clearing for 30 s, or 10 s on direct links, where it took 5 s.
- A home that dies within 30 s of a broker's fault, or of a pause of its cell's runner, holds up one clearing for the rest of those.
- Whoever runs cells has one more connection to each of their brokers, and sends one probe a second for each pair. A generator's
  host pings its broker about once a second, for 25 s around each gate.
- Between a leader and a concentrator of which one is 0.3.0, the checksums of a cell's state differ, so it is sent with every heartbeat.
  A leader of 0.3.0 still drops a cell at 25 s.

# The coordinator, when each home is a host

> **Superseded** by [cells.md](cells.md) and [quiet-leader.md](quiet-leader.md).

The coordinator was written against tens of hosts. A benchmark that `run --field` has since replaced gave it thousands, on real links, and
docs/field.md at commit 567e67d says how. Figures are the coordinator's CPU, from single runs on a 32-core machine with a load of 50
to 90. *Before* is commit f3725e7, and *after* is that commit with only the changes below. Runs of one version
differed by up to 30%.

| for each host | 1,000 before | after | 3,000 before | after | 10,000 before | after |
|---|---|---|---|---|---|---|
| an interval of two passes, µs | 2,150 | 2,030 | 3,130 | 2,040 | 4,330 | 2,750 |
| a second of waiting for a gate, µs | 21 | 14 | 15 | 5.5 | 13 | 1.5 |
| taking over, µs | 54 | 52 | 62 | 46 | 69 | 67 |
| connecting again, µs | 1,730 | 1,580 | 1,600 | 1,470 | 1,710 | 1,740 |
| `Gone` messages an interval | 6.9 | 0.24 | 31 | 0.25 | 41 | 0.26 |
| their bytes | 161 | 5 | 658 | 5 | 1,250 | 5 |
| bytes of `Announce` an interval | 1,327 | 1,327 | 1,051 | 897 | 1,310 | 720 |
| heartbeats an interval | 22 | 22 | 36 | 33 | 44 | 39 |

The changes were measured together, so the table does not share the gain out among them.

## What grew faster than the fleet

**`Gone` went to everyone**, each time that anyone was given up on. Only neighbours wait for a host, so only
they are told now. By count of messages this was most of the growth: at 10,000 hosts it nearly equalled the heartbeats.

**`off_roster` went to everyone.** With 2% away it is 0.6 kB at 10,000 hosts and 37 kB at 400,000. A host now
gets only its own neighbours, unless the list is short or the pass is on backup neighbours, where it needs all of it to
draw the graph. The host's check that a roster has `min_homes` then sees only part of the list. It was always a
check on the coordinator's word, and it is made again on the roll call, before any masked input is sent.

**Catching up was quadratic outright**: a `max` inside a loop over the hosts that were behind. A leader that dies
between commit and delivery leaves all of them behind. The benchmark does not do that; I found it by reading.
One call took 17 ms at 1,000 hosts and 1.7 s at 10,000, and takes 0.4 and 4.5 ms now.

**Waits looked at every host after every message**, or twenty times a second: who is missing, who is behind, the
vote on the clock, and the health file. At 10,000 hosts an idle leader used 13% of a core, which over a five-minute
interval is as much as the clearing. Now a wait looks at one host until that one is done, delivery remembers who may
be behind, and the vote, the watch and the health file come less often in a larger fleet.

**Heartbeats are hosts times duration, and duration grows with hosts.** At the default `silence_s`, 10,000 hosts would send
100,000 a second, at about 55 µs each. I did not run that. The leader now keeps `silence_s` at a millisecond a host or
more. Both columns above use such a value, set by hand. This turns a collapse into a slowdown and is no cure: heartbeats are still
three quarters of the messages, and a host sends more of them at 10,000 than at 1,000. That is the growth that remains.

**A long listening queue wastes handshakes.** Callers give up after 10 s, and 16,384 waiting handshakes are 28 s of
work. This machine's kernel caps the queue at 4,096, which hid it, so I scaled the experiment down by four: 6,000 hosts that give up
after 2.5 s. With a queue of 4,096 they took 24 s and 3.8 ms a host; with 512, 11 s and 1.7 ms. I had expected the long
queue never to finish. The queue is now 2,048. Hosts also wait longer between dials in a larger fleet, up to half a
millisecond for each host, so that a fleet can't dial more than a few thousand times a second. That gain is reasoned and not
measured, and it has a cost: 10,000 hosts were all connected in 18 s before, and in 17 to 24 s since.

## Suspects that were cleared

- **NumPy's overhead for each host in the recovery.** When gathering, one host in a hundred is asked anything in an
  interval. I left it alone.
- **Taking over** was linear already.
- **The record's list of who was left out** is quadratic in all, but 0.3 kB of a 1.2 kB record at 10,000 hosts and 10 kB at
  400,000. Sending each host a proof of its own bit would be smaller, and would leave hosts unable to heal the ledger. It stays.

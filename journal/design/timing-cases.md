# The timing cases under one rule, and those that stay

Its rule is superseded by [counted rounds](counted-rounds.md).

**The problem.** Far homes, slow disks, thin lines and lossy links each had an allowance of their own, and most needed a host's history. Eight cases were known to fail.
[The prepared pass](prepared-pass.md) has one rule and no history. We played every old case against it, in `tests/protocol/timing/` and `tests/protocol/lies/`. All times are virtual.

## Closed

| case | before | now |
|---|---|---|
| A home on 285 kbit/s, with the whole grid (N172) | left out once under each leader | never left out, also with 1% of messages lost. Its patience grows with the ladder |
| A far home in gossip (N582) | no device had the price in that interval | all have it. If gossip fails, they add up the cells' masses |
| A host of two homes that lags by 4 s, with a deadline of 30 s (N412) | always left out | never left out |
| A large host's packet is lost three times running (S26) | left out | takes part |
| A farm of 15 homes whose neighbours are down (N292) | sat out | takes part, since its homes cover each other |
| A home that falls silent at every gate (N45) | cost about 3 s each time | costs under 1 s on a ladder of 56 prices |

The third failed at first, and so did lags of 4 and 5 s under the usual deadline, which the old pass allowed. Any host had at most 2.4 s for its round trips.
A host of several agents now has as long for them as for its work. It could already take that long by saying that it was busy.

## Those that stay

| case | why |
|---|---|
| A home that answers but never pays costs 3.9 s in every interval (N45). It was under 3.6 s | It looks just like a slow disk, which must take part. Only a history could tell them apart, and a liar would defeat that by paying at the last moment |
| One large host that stalls for 3 s is left out (S26). The old pass waited, if a third of the hosts had stalled in earlier intervals | To wait would double the cost of every dead or stalled host, from 1.5 s. Hosts that stall together stop the echo clock, and stay in. With 5% loss on every link, the old limit of one host in twenty still holds |
| Homes without cover can add up to over 0.5% across two opened passes (N292), if each has its own host | Sets only shrink, so the first ones can't come back. The only other outcome is a stale interval for everybody |
| A leader whose large packets to etcd are lost loses one interval, under a deadline of seconds (N401) | The pass plays no part in it. [Its entry](../bugs/N401-large-packets-to-the-ledger.md) says why the lead must not move sooner |
| A host that may write only in its `data_dir`, and loses that after its brokers have changed (N143) | Every address that it still has is dead, and nobody dials a host behind brokers |

## What costs more than it did

- **In gossip, one home can hold up the record for a quarter of the time to the deadline,** by delaying its shares. A delay of 0.5 s cost 22 s, and one of 1.3 s cost 58, where it had been about a patience. Nobody loses a place.
  Gossip then still converges, slowly, as it does on a long chain of imposed links. A limit on its rate, or one from the usual round trip, would also end it on such links or on a loaded machine, so we built neither. Withheld or false shares stay within 5.5 s. The tree, which is the default, has no such wait.
- **A dead large host costs 1.8 s, and not under 1.5.** That is the price of the fourth closed case.
- **If too many hosts stay stalled, the stale record comes near the deadline,** and not within 90 s. The leader keeps asking, so a stall of 180 s now clears. Devices hold either way.

## Faulty memory

The equation finds any fault, but at first four faults that had cost nothing cost the interval. A fault in the auditor's draw of one generator's seal even had that generator named, and made a shortage.
Now a total that fails by no host's fault gets a new plan, a cell that is asked again adds up again, the leader checks its rows before the seals are shown, and the auditor draws a member's own seal twice.
An auditor that lies on purpose about one member's seal can still have that member named. It could stop the interval anyway.

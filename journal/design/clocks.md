# Clocks

> **Superseded in part** by [what-devices-are-told.md](what-devices-are-told.md). A jump of a host's clock now ends that interval's freshness.

## The problem

Outside testing broke the clocks in two ways.

- **A wrong price.** A host started with its clock some periods ahead, and was set right 2 s later. It had saved that moment's bids under a
  future interval, and used them when it came. The record was fresh, countersigned and 11% wrong.
- **Records that can't be undone.** The leader took the median of its own clock and those of the hosts that it had heard. After a power cut two
  fast homes were back first, and it wrote stale records for intervals still to come. Six small hosts that were behind stopped it too.

Writing the tests showed a third. A clock that is ahead by part of a period, and is never set, reads every bid early, and the pass still
falls between its gate and its deadline. That price is as wrong, and no clock has jumped.

## The market's time

It is the middle of three clocks: the leader's, the auditor's, and the hosts'. Of two it is the earlier, since a late record can be caught up and an
early one can't be removed. One alone closes no gate. The code is `protocol/coordinator/market_time.py`.

The hosts' clock is the latest time that hosts with more than half of the *enrolled* agents have reached. So being back first earns no weight.
Hosts that have gone lose their say: an old wrong reading must not side with a clock that goes wrong later.

It costs no message in peace. Hosts give their clocks in each `Hello` and `Acted`, and send one more `Acted` if their clock jumps. The leader keeps
each as an offset from its monotonic clock, and sorts them only after one has changed, at most once in 10 µs times the number of hosts.

| tried | why not |
|---|---|
| Ask the auditor the time every second | If the leader and the hosts agree, they are the middle whatever it says. It is asked only when they don't |
| Take the auditor's time from its replies | The leader asks it nothing until a gate has closed, which is the thing to be decided |
| Summon all hosts while the leader is outvoted | One coordinator with a wrong clock would keep every home talking. Now only if no two clocks agree, twice a period |

## When a bid counts

A bid counts only if the host's own clock and the market's time both say that it was read at its gate. The operator can so keep a home out, as it
always could, but it can't choose the moment.

- The leader invites no host whose clock is wrong. It knows that from the host's own `Hello`, so no lost message can let one in.
- Bids go on disk at the gate only if a `Commit` has confirmed the clock. Otherwise they wait in memory for a pass.
- When the host starts, or its own time moves, it forgets the bids in memory, and sets aside those on disk whose gate is still to come.
- Bids that went into a pass before their gate can't be replaced, since one seal must never cover two bids. The host sits that interval out.

| tried | why not |
|---|---|
| Read the bids again whenever a gate closes | A host that is down across the true gate comes back to the early ones |
| Save bids only for the host's next interval | A clock that is less than a period ahead passes that test |
| Stamp the bids with the time of reading | The wrong clock makes the stamp, and it says "at the gate" |
| Let the host judge by the leader's last word | After a restart it has had none, and that word can be lost |

A host also follows no record whose gate its own clock has not reached. So an operator can't run a home's chain into the future.

## What was measured

`benchmarks.clearing.wrong_clocks` runs a real deployment under libfaketime: four hosts, one coordinator and one auditor, with a 10 s period. Demand
changes at every gate, so a bid read at another time shows in the price. All the nodes of one role restart or step with a wrong clock for three periods.

| | cases | wrong answers | early records | from setting the clocks until all take part in a fresh record |
|---|---|---|---|---|
| through a broker: three roles, start or step, a year or 25 s, ahead or behind | 24 | 0 | 0 | 0.86 periods at most, which is the next gate |
| direct links: the same, a year out | 12 | 0 | 0 | 0.82 periods at most |
| before, at 567e67d: hosts start 25 s ahead | 1 | a price of 40 for 55 | 5 | 2.82 periods |

The raw runs are [wrong-clocks.jsonl](../../benchmarks/results/wrong-clocks.jsonl) and [wrong-clocks-before.jsonl](../../benchmarks/results/wrong-clocks-before.jsonl).
A year out, a node mostly loses its links, because certificates seem expired or not yet valid. So the 25 s cases are the ones that test the vote. The simulator has
no certificates, and plays a year out too, with two coordinators and two auditors (`tests/protocol/clocks/test_markets_time.py`).

## Where it ends

- A jump may also be a machine that was suspended: see [N340](../bugs/N340-a-suspended-machine.md).
- The hosts' clock and one other that are ahead together are believed. The leader's and the auditor's are not: see [S10](../bugs/S10-wrong-clocks-use-up-the-future.md).
- A host may read its bid up to 10 s from the gate, and at most a quarter of a period early (1 s, if that is more).
- A clock that is outside its certificate's dates, 30 days before it was issued or a year after, costs the node its links. The
  operator then sees only that it is gone. The home itself says that the clock may be why.

# Where a cell runs, and what a failure costs

## The problem

Homes chose a broker by their number's parity, so half of a pass's messages crossed two brokers, and often two sites. Cells took concentrators in turn, so one more concentrator moved 90% of them. A lone survivor was given all 1,600 cells.

## Options

| for the broker | |
|---|---|
| Each pair has a first site, as the study proposed | Every second broker is idle |
| Homes follow the beacon to whichever broker their concentrator chose | Half of them dial twice at each start, and with no period there is never time to move |
| **The cells of a pair take its brokers in turn** | It needs no new field: the roll lists the first broker first. A later cell changes no earlier one's |

A concentrator has one connection to a pair, since two would each be given its messages. So placement avoids giving it cells of both brokers.

| for the concentrator | |
|---|---|
| Hashing | With six cells each, loads are far from even |
| A quota of the even share, rounded up | A new one gets nothing until the quota falls, and then a cell leaves every other |
| **Each cell moves to where it costs least, if that gains enough** | The cost is the load, with penalties for another site and for the pair's other broker |

Only the last of each table was built. With 800 cells on 135 concentrators, every cell is at its broker's site, loads are five or six, and a lost site leaves none with over nine. That takes 70 ms, and 1 ms for a join.
With 200 cells, each of 14 further concentrators moved 4 to 10. We had guessed at most 7: some cells that had been pushed to another site also go home.

The most cells that one may have follows from the counts, and is not stored. It is twice an even share, because one of two must be able to take all.

Nodes find out whether their first broker is back by trying it, between gates, and wait twice as long after each failure. A probe would have needed a second connection, and would not show that homes can reach it.

## Figures

[The manual](../../docs/performance.md#failures-of-servers) has them. Two things were learnt on the way.

- A cell that had moved waited 10 s for its last homes to dial, and some home is always down. Its first total came 14.3 s after the move. It now begins once 95% have answered and a second has brought no more, which took 7.0 s. The first run had twice the load, so that is not the change's gain alone.
- That first run had a period of 15 s and clearings of 20. Emulated homes restart only after the record, so they missed the next gate, and `check` failed promise 5 in ten intervals. The later runs have periods that are longer than their clearings, as the manual of the testbed asks.

Most of a lost site's time is noticing. The lease takes 4 s, the new leader gives concentrators 4 s, and homes leave a silent broker after 10.
With a fifth of a cell of 2,500 silenced, the simulator's pass took 7.5 s. On processes, first passes took up to 16 s, and we did not find out why.

## Not done

- A new leader gives a cell back to its usual concentrator at once, even in mid-clearing, if that has returned in the last 25 s before the gate.
- The saving in the brokers' work was not measured by itself.
- Nothing here has run on real machines, or with a delay between the sites.

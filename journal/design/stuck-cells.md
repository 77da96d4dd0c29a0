# A cell that can't work where it is moves

## The problem

An independent test found three ways for a concentrator to keep cells that could not work: [CO5](../bugs/CO5-a-concentrator-cut-in-a-pass-keeps-its-cells.md),
[CO9](../bugs/CO9-a-cell-never-gets-the-record.md) and [CO7](../bugs/CO7-a-cell-that-cannot-send-proofs-never-moves.md). In each the leader had inferred reach from something else:
a timer that any word reset, a count of hosts that were up, and a link that was open. The leader now waits for every cell, so a cell that stays costs the whole interval.

But [moves feed an overload](overload.md), so a plain timeout would not do.

## What was built

`protocol/coordinator/stuck_cells.py` has all the rules, and the leader applies them whatever phase it is in.

| evidence | the cell moves | on real processes |
|---|---|---|
| Its concentrator has had no probe back for 9 s, or hardly any host has answered a record for 10 s | at once | after 9.7 and 10.1 s |
| It waits for the auditor, three times as long as nearly all other concentrators' cells took | after 10 s at least | after 11.8 s |
| It owes its total, by the same measure | once, after 20 s at least | not run |

## What we did not build

| | why not |
|---|---|
| An answer is due whenever a cell waits for any host | A cell that waits for one dead host hears nobody, and would move with sound brokers |
| Moving any late cell after 20 s | A cell that rightly waits 30 s for hosts that change brokers would start that wait again. So one that says it is held up gets 45 s. A liar gains only that |
| Comparing with the median cell | Under overload a healthy cell can take over three times the median, and a move adds 2,500 handshakes |
| Moving a cut-off cell that has given its total | If the brokers are down for everyone, no other concentrator can get that total again |
| Asking the standby whether it reaches the brokers | It would save the moves in vain when a whole pair is down. Doubling the wait bounds those, with no new message |

The rules for a late cell need seven eighths of the other concentrators' cells to be quick. So they move nothing if two concentrators of three withhold their totals at once.

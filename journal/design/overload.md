# Overload costs time, and does not feed itself

## The problem

One concentrator with 19,000 homes wrote no record. We ran that again, and it had none after 330 s. Its log showed a cause that we had not
guessed: the leader had moved its eight cells 32 times.

    python -m benchmarks.field --swarm --homes 19000 --concentrators 1 --intervals 3 --period-s 30 --idle-s 0 --emulators 2 --seed 5

| the loop | why it fed itself |
|---|---|
| Taking on eight cells was one step of 6 s, and a concentrator is given up after 4 | It lost its cells, and so all its sessions. Once it spoke it got them back, and took the same step again |
| Planning eight cells at the gate was one step too | The same, in mid-pass |
| Each hello was answered as it was read, at about 0.5 ms | The answers of hosts that were in waited behind the callers, and were asked for again |
| A host that had not answered for 6 s was knocked at each second | Each knock drew an answer, into the same queue |
| Timers went by the clock, whatever was unread | Every retry lengthened the queue that had caused it |

## What was built

- **A server that is behind reads first.** While messages wait, polls get an eighth of its time, and at least one a second. An answer costs
  several times as much as its question, so the queue shrinks whatever the polls send. No timer of the protocol had to change.
- **Hellos wait in a queue,** one for each caller, and get 3 ms of each turn of the loop, where reading gets 10. Nobody in that queue is knocked at.
- **Cells take turns.** A tick that has lasted 50 ms leaves the other cells to the next, so reports and `Begin`s go out in between.
- **A cell's graph takes 0.03 s to draw, and took 0.30.** It is the same graph. A look-up in a small table has replaced `np.isin`.
- **Repeats grow apart.** Hellos and knocks are repeated after four times the last wait, and not twice. A doubt draws about eight knocks, and not one a second.
- **A concentrator is full by its hosts,** at 17,500 or twice an even share. Twelve cells could be 48,000.

| | first record | cells moved |
|---|---|---|
| before, on shared cores at a load of 30 to 40 | none in 330 s | 32 times |
| all but the turns of cells, at a load of 45 to 55 | none in 230 s | 8 times, at a pass |
| all, on 14 cores of its own | fresh, in 21 s. The next two took 5.2 and 11.9 s | never |

These are single runs, on unlike cores, so they show only that the loop is gone. The first gate came while homes were still being greeted, and that
record lacked 3,172 of them. The next two lacked no more than usual. We did not time each change by itself.

The slower repeats gain little at a start. With 1,200 emulated homes on busy cores, a home said 31 hellos and 23 knocks, against 36 and 29, where 7 handshakes
would do. Neighbours start many seconds apart, and each hello or knock at one that is not yet up is wasted. A first repeat after 6 s would save more. We did not try it.

## What we did not build

| | why not |
|---|---|
| No polls at all while anything is unread | A flood would stop the heartbeats, and the leader would take the cells |
| Timing a reply by its arrival | The kernel dates only the bytes in its own buffer, and a long queue is at the broker. Bounding the queue makes the difference small |
| A clock of "read up to here" for every retry | It needs a change in each of the protocol's timers, and the share of polls does the same in one place |
| Keeping the sessions of a cell that has left | A host would have two live concentrators. Making them again should cost about 1.3 s a cell, once nothing loops |

## A third of the CPU

    python -m benchmarks.field --swarm --homes 10000 --intervals 5 --period-s 35 --idle-s 0 --seed 3 --kill cpu

The servers had one core, where they had kept 2.3 to 2.6 busy. One more loop showed. All four concentrators paused at once, for 2 to 3 s in the run that we timed.
If one passed 4 s its cell moved, and 2,500 handshakes joined the queue. These are single runs, beside other work:

| | the slowest squeezed interval | healthy homes left out |
|---|---|---|
| no cell moved | 14.8 s | none |
| one cell moved | 41 s, and 76 s in a longer squeeze | 57 and 62, so `check` failed |

So a concentrator's silence must be judged against the others'. With a wait of three times their median pause, 50,000 homes on 3 cores in place of 10.3 took 13.3 s, and no cell moved.

The rule that was built is of the same kind. Its one run here was beside a load of 150, so the servers' core was shared. Cells moved nine times, and there was no record after two minutes.
So a squeeze that was hard enough still fed itself.

We did not squeeze by stopping and continuing each process. That takes nothing from a server that needs under a third of a core.

## Far less than a third

We crowded all servers of 10,000 homes onto one core, beside eight busy loops. The leader gave up all four concentrators in the same moment, after its own stall of 7 s.
That run then lost its ledger, so it shows only how the loop begins. There were three causes:

- Any concentrator was given up after 4 s, even if all were as silent. Its cells went to nobody, so it dropped their sessions, and the first to answer got them all.
- The wait never grew past 12 s, and an answer later than that counted as a freeze and lengthened nothing.
- A cell that heard no host moved every 10 s, though a move can only make slow hosts or brokers slower.

**The rule: a cell moves only if others do better, and each move in error lengthens the wait.** Unless half of the concentrators at work are prompt, a silent one gets three
times as long. One that answers after it was given up counts as having taken the time that it had, which triples the wait. That replaced the cap of 12 s and the test for a freeze.
A cell that hears no host waits twice as long after each move. We did not time these parts by themselves.

In `test_slow_concentrators.py`, three concentrators run for 0.5 s between pauses, and each cell that is new to one adds a pause. There are eight cases, with pauses of 0.3 to 15 s and a deadline of 240 s.

| | moves | a fresh record |
|---|---|---|
| before | 6 to 160 | none by the deadline in four cases, and after 1 to 129 s in the others |
| with the rule | none in six cases, and 5 in two | after 11 to 28 s, and after 58 and 66 s in those two |

The two cases that had been quickest, with 1 and 6 s, are now slower. Their cells had happened to land on a concentrator that was awake.

**What it costs.** If most of the concentrators freeze together, their cells move after 12 s and not 4. For two intervals after one has thawed, the next that freezes is given up
after 4.5 s, or after 12 s if the first froze between gates.

| what we did not build | why not |
|---|---|
| Doubling the wait for each cell's own next move, and nothing else | Every cell would still move two or three times. One error says enough about all of them |
| Never giving one up while most are silent | Two frozen concentrators of three would keep their cells for good, since their machines keep the links up |
| Comparing with the quickest concentrator | An idle one always looks quick |

Busy loops beside the concentrators alone did not show the loop on real processes. With 14 and 40 of them, the old code took 26 and 38 s, and moved no cell.

### The brokers have a loop of their own

We then put all servers of 10,000 homes on one core, for 150 s beside four busy loops and then alone. These are single runs, on a busy machine.

| | moves in that interval | its record |
|---|---|---|
| before | 40 | stale, at the deadline |
| with the rule | 3 | stale, at the deadline |

**So the moves have ended, and the market still gets no record.** The brokers took over 3 s to answer a ping, so all their homes left them, and a login costs far more than a pass.
The swarm makes that worse than it would be: its homes give up a dial after 3.5 s however often they have failed, where a real home waits a second longer each time.
They failed 2,000 times a second to the end. With a trial of the real homes' waits, that fell from 1,200 to 100 a second, but the record was stale too. We did not keep it.
A longer wait for a ping would cure this, and would add as much to [every frozen broker](a-lost-broker.md).

# The finer rules of timing, cells and clocks

Its rules for silence, stalls, queues and last calls are superseded by [counted rounds](counted-rounds.md).

[The protocol's page](../../docs/protocol.md) gives the rules that a user can notice. These are the ones behind them, each with its
reason, as they stood at commit ead538d1. They matter to whoever changes that code. [The timing cases](timing-cases.md),
[waits that add up](waits-that-add-up.md), [cells](cells.md) and [clocks](clocks.md) tell how each was found.

## Timing

A far host gets four times its extra round trip as well, up to 2.4 s for a home. A long ladder or many agents add time for the work.
A host that answers without paying has 3 s for its bid, or 7.5 s with several homes or a generator. Anything else has 1 × `silence_s`, but for evidence. So has a host that lacks the last record, and it is not waited for again until it has taken that.

**No debt gets over 60% of the time until the cell's total is due,** so waits that follow one another do not make a cell late. That never cuts a home's 3 s, or the wait for a crowd.

Silence is timed by the *echo clock*, which stops when the fault is not the host's. The cell sends echoes to hosts that it draws by lot, and the clock shows when the newest round was sent that five sixths have returned. It stands for 10 s at most. (`protocol/cell/echo_clock.py`)

The third ask is sent five times, so a lossy line does not pass for a dead one. Fifteen unanswered echoes count as asks, so the dead are timed together.
For that, a large cell also sends echoes to a silent host's neighbours, and to its far hosts from just before the gate. (`protocol/cell/far_watch.py`)
If over two agents are owing, patience grows to twice the longest delay of the echoes since the debt began, up to 10 s. While over a tenth of a large cell is owing and that queue is getting shorter, nobody is asked again.
A parent waits for its children until the cell's last call, which comes once nearly all bids are in. (`protocol/cell/last_calls.py`)

For its first 15 s, or a quarter of the time left, a cell also waits for the silent if they are over a third of its hosts, or if the fleet can't do without them.
It waits as long for hosts that answer without paying, if they are over 0.2% of it and at least three.
Generators that have stalled stay out for the interval, unless together they have an eighth of the ratings.
**Its one fallback is a new plan for the same pass,** with the same bids and seals. The leader only asks again. It does without a late cell after 25 s, unless that cell has a generator or `min_share` needs it.

## Cells

- **The authority draws each host's cell by lot,** splits a cell that grows too large, and signs [a roll](../../docs/directory.md) for each. A generator that shares its host with a few homes is in their cell. A host holds only its own cell's, so an enrolment is news to one cell.
  Its version goes into the host's seals, so a host that is kept on an old one is never counted. (`authority/cells.py`)
- **A cell does all that concerns hosts:** who is there, steps 1 to 6 of the pass, and delivering records. It hands the leader one sealed row for its homes, and one for each generator. Prices are opened only for the whole fleet's set. (`protocol/cell/`)
- **The leader knows cells, and never homes.** It sends its orders when they change, and once a second as a heartbeat. They quote a checksum of each cell's state, and the concentrator answers with the states that differ.
  So neither needs any history. Sets of agents travel as runs of numbers, and a cell's receipts as one XOR. (`protocol/coordinator/cells.py`, `protocol/cell/reports.py`)
- **A concentrator that is silent for 4 s loses its cells** to [their standbys](../../docs/deployment.md), and they run the same pass there. A cell none of whose hosts took part goes to the next concentrator after the interval. So does one that has heard no host for 10 s while the leader needs hosts to take over or to commit. The concentrators tell each new leader of these moves, but none is believed about a cell that it would get itself. (`protocol/coordinator/assignment.py`)
- **Cells outlive a leader,** if the next comes within 30 s and its ledger ends where the last one's did. They then summon only the sample and four other hosts each. They finish the pass that was running, and the new leader takes its totals. Otherwise they summon every host.
- **A concentrator serves the homes that are behind,** from the last day's records, and asks the leader only for those that it lacks. It calls one the newest only once the leader has read the ledger after that home's hello. (`protocol/cell/shelf.py`)
- **A concentrator's counts of hosts are checked** against [a signed sample](../../docs/commit.md), and so is each record that it shows.

## Clocks

The leader closes gates by the *market's time*: the middle of its own clock, the auditor's, and that of the hosts with most of the enrolled agents.
Of two it is the earlier, and one alone writes no record. Hosts give their clocks in `Hello` and `Acted`. The auditor is sent `AskTime` only when they differ from the leader's, or after a clock has jumped.
The leader and the auditor never take it more than 10 s past the time that the fleet bears out: that of hosts with most of the agents, or of half of the hosts if that is later.
It gets further ahead only by running on, on the leader's monotonic clock, from when the fleet last agreed.
If too few hosts have ever answered for that, it goes no more than 10 s past the latest clock of any host.

A host closes gates by its own clock, which a `Commit` can confirm but never move. A bid counts only if both times say that it was read at its gate.
So the leader invites no host whose clock is wrong, and bids outlast a restart or a setting of the clock only if it had been confirmed and their gate is past.
A host follows no record whose gate is still to come. [The journal](clocks.md) has the reasons.

A monotonic clock stands still while its machine is suspended, so a node whose wall clock jumps asks for the time again. A leader begins a new term, and a concentrator a new life.
If the clock jumps again within ten minutes, the node only stops work and sends `AskTime`: a leader to the auditor, a concentrator to its leader. In a pass, a concentrator does so after the first jump too.
It keeps its pass if the answer is the time that it had carried forward ([N441](../bugs/N441-a-clock-that-keeps-jumping.md)).
A host numbers the jump in its `Acted`. It takes no record and joins no pass until a `Commit` repeats that number, which one does only while two clocks agree ([N340](../bugs/N340-a-suspended-machine.md)).
The jump also [ends that interval's freshness](../../docs/host-disk.md) at that host, since whoever tells it the time may have slept too.
NTP may also slew a monotonic clock. A host or a concentrator says so if its own is behind what the leader takes it to be, and the leader's reading starts again.
A host is sent an empty `Commit`, for its answer, if it has long been silent, if its clock seems wrong, or if the market's time has moved ([N402](../bugs/N402-slewed-clocks.md)).

# N342: after a suspension, a host or a whole cell seemed to have a wrong clock

Status: fixed

**How it showed.** An independent tester found it, on real processes: a node slept for 15 s, and kept its links. Every wall clock was right, yet hosts sat out interval after interval.

**Cause.** A leader keeps the quickest reading of each other node's monotonic clock, to tell how long a message has taken. After a suspension, every message seemed to have taken that much longer.
So the host's wall clock seemed to be that far ahead. The error shrank by only a thousandth of the time that passed.

**Fix.** The reading of a host starts again when its wall clock moves against its monotonic one. A concentrator that sees such a jump begins a new life, which has the same effect ([N340](N340-a-suspended-machine.md)).

**Test.** `tests/services/host/test_suspension.py`: `the_next_gate_has_everyone`, `with_cells`, `set_right_at_the_resume`.

**Cost.** None beyond N340's.

An independent attack set hosts' clocks to and fro in the simulator, and nobody was left out. The tests fail without the fix.

# N211: with a deadline near the period, a concentrator that was cut off kept its cells

Status: fixed

**How it showed.** An independent tester found it, on real processes, with a deadline of 14 s and a period of 15 s. Every interval was stale, and `status` said that all hosts were up.

**Cause.** A cell moved if none of its hosts counted as up. With no broker their links stay open, so they stop counting only about 2 s into a delivery. The next gate cut that short.

**Fix.** A cell also moves after an interval if it has waited 4 s for a word from any host. That is counted from the first question that went unanswered, as in [N210](N210-new-leader-and-a-cut-concentrator.md).

**Test.** `test_and_if_the_next_gate_cuts_the_delivery_short`, in `tests/protocol/simulated/test_cells.py`.

**Cost.** None seen. With a period under 4 s, the move can take more than one interval.

**Independent attack.** On real processes, with a deadline of 14 s in 15, the cut cost one interval, and a restart of the leader then cost none. Four kills and returns of a concentrator, with a period of 5 s, left nobody out.

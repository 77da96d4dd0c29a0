# K22: a frozen machine acts on an old record, if no clock shows the freeze

Status: open

**Found by.** A review of the project's own docs and journal.

**How it showed.** A simulated host was frozen for 35 s as its `Commit` went out. It then took that as fresh.

**Cause.** Its state is that of a host which was not frozen.

**Fix.** None. The narrowing was built as a prototype in the simulator: a host holds each `Commit` until the auditor has answered a new question with the same time.

| story, with four hosts | as it is | with the challenge |
|---|---|---|
| One is frozen as the `Commit` goes out | It acts late | It holds |
| One is frozen as the answer goes out, 10 ms later | No such moment | It acts late |
| The auditor dies just after the commit | All four act | None acts |

So it moves the gap to another message, and turns an ordinary fault into a fresh record that nobody follows. Acting after a timeout would mend the last row, and leave the second.
It also takes a signature for each host and interval. It was not kept.

**Test.** `test_if_no_clock_shows_the_suspension_only_the_time_in_the_file_tells_a_device`, in `tests/services/host/test_suspension.py`.

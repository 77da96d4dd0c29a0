# N340: a host that had been suspended took an old record as fresh

Status: fixed

**How it showed.** A failure of CI found it. Its virtual machine was suspended for 35 s: the monotonic and boot clocks stood still, and the wall clock jumped.
With that jump forced under `test_aimed.py`, four hosts took a record as fresh 30 s after its time was over.
So did one real host that was stopped alone, just before a `Commit`, with those clocks held still.

**Cause.** Since [W9](W9-bids-read-by-a-wrong-clock.md) and [S10](S10-wrong-clocks-use-up-the-future.md), nodes carry the market's time forward on the monotonic clock, and ignore a jump of the wall clock.
A suspension looks just like such a jump. And the `Commit` that waited in the socket agreed with the old time.

**Fix.** No node can tell the two apart by itself. So one whose wall clock jumps trusts no time that it had been told, and asks again.

- A host numbers the jump in its `Acted`, and takes no `Commit` and no `Announce` until a `Commit` repeats that number. The leader sends both again, as it does lost ones.
- The number is repeated only while two clocks agree. Otherwise a leader that had slept too would confirm the old time.
- A leader begins a new term, so it reads the ledger and every clock again. A concentrator begins a new life.
- The last check of a record's age, after it is saved, is by both clocks. So is the note that a restart reads.

The auditor goes by its wall clock alone, and needed nothing. No safety rests on the ledger's lease, and a grant that stands for longer only delays a rival.

**Test.** `tests/services/host/test_suspension.py`, in the simulator, which can now suspend a node. On real processes, each of a host, `hushgrid home`, the leader, the auditor,
and all at once was suspended for 35 s, with a period of 12 s. Nothing old was fresh, and the next gate was fresh with everyone.
The forced case no longer breaks `never_late`. It still breaks `stale_on_time`, since that check asks for marks at times when the machine did not run.

**Not chosen.** To count every jump forward as time that has passed. A clock that is set wrong would then expire setpoints and read bids for gates to come, as in W9.

**Cost.** `Acted` and `Commit` each have one more field. A jump of a leader's clock (over 10 s, or less with a short period) or a concentrator's (over 1 s) costs as much as its restart.
A host whose clock jumps sits out while no two of the market's three clocks agree. If it jumped between a record's arrival and the act, that setpoint was stale: [N542](N542-a-jump-before-the-act.md), since fixed.
[N341](N341-a-suspended-home.md) to [N344](N344-resumed-with-the-old-time.md) have the rest.

**An independent attack** set the clocks of each role to and fro in the simulator, and the leader's on real processes. It found no wrong answer and no early record, but one clock could stop the market: [N441](N441-a-clock-that-keeps-jumping.md), since fixed.
The outside check kept `clocks` and `boot_clock`. It ran `clock_at_the_act` three times, on a busy machine. The first broke D9: an interval was stale after the home had reported in its pass.
Passes in two other lanes were slow in the same seconds, so a stall of the machine is the likely cause, but that was not shown. The second broke nothing but had full cores, and the third was kept.
Three of the nine steps just after a commit cost the home that interval's setpoint, which is the cost named above.

# N501: late orders of an earlier leader ended a cell's pass

Status: fixed

**How it showed.** The simulator found it, with seed 8510433, with cells, in [a run of 2,000 new seeds](../design/simulator.md#new-seeds-at-9e7f43c). One message in fifty was 30 s late.
Long after a change of leader, three passes in a row ended as `overtaken`. The fourth lacked cover, and the fifth met the deadline.

**Cause.** A concentrator obeyed whichever coordinator had last given orders, however old they were. Each late copy made it drop its cells, and begin them again for a leader that had gone.
No recent fix caused that. They only changed which messages this seed makes late.

**Fix.** Orders already say what the concentrator's clock had reached when they were sent. While it has one leader's orders, it does not obey another's that are over 5 s old.
It answers them with its states, so a live leader that has misread its clock is put right.

**Test.** `tests/protocol/simulated/test_quiet_leader.py`: the seed, and `late_orders`. Both failed before.

**Cost.** None seen. Orders that come under 5 s late, just after a change of leader, can still cost a pass, as the old leader itself could.

**An independent attack** read the fix, saw its tests fail without it, and played [new seeds](../design/simulator.md#new-seeds-at-1ac335e). It found nothing.

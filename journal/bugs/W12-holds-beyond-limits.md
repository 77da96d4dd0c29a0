# W12: a held setpoint ignored limits that its host knew

Status: fixed

**How it showed.** A full car was told 7 kW and an empty battery -5, for up to 12 intervals: when the gateway had moved on to the next interval's rows, when another of the
home's rows was bad, or when the home was over its rating. A hold at the deadline also renewed a real device's command for a whole period from then.

**Cause.** A bid was sound or nothing, and a device with no sound bid was held with no limits at all. A household counted a bid's life from the moment of reading.

**Fix.** `services/host/limits.py`. A refused bid keeps its power, and a hold is cut to each device's own rows; where those can't be read, to the limits last known; and to the
rating and the envelope. A hold keeps to both the bid at the gate and the one read at the deadline, and a record of that interval does not undo the cut. The file gateway takes limits from the nearest
interval that has rows. A household counts a bid's life from its gate.

**Test.** `tests/services/host/test_known_limits.py`, `test_w12_a_hold_ends_with_its_interval.py`.

**Cost.** None in peace. A device whose rows allow no power within its agent's rating gets no row.

An independent attack had the equipment refuse a setpoint until the next gate had shown a full car. It was then told 7 kW, marked stale.
Now every stale row is cut, as it is handed over, to the limits of any later gate too. The journal keeps it as its own interval's limits leave it. A fresh setpoint keeps to the bid that was cleared.
The judge of `hushgrid chaos` had demanded the uncut value, and now takes either.

That cut had a fault, which `test_blackout.py` showed: it worked an expired row out afresh from zero, so the row could leave its own interval's limits with no need. It now moves only as far as the later limits demand.

A second attack let a pass come after the next gate, which takes a deadline longer than the period. The host then forgot that gate's limits, and told a full car 7 kW. It now keeps them.
The judge now refuses the uncut value once a later gate is 10 s old, unless the host was hit (`test_a_late_hold_*` in `test_judge.py`).

# N84: a cell that lost most of its homes made the whole interval stale

Status: fixed

**How it showed.** While [T5](T5-flood-stalls-the-emulator.md) was being forced, 11 of a cell's 15 homes missed a gate. Pass after pass then ended in `too_little_cover`, though 49 of the 60 homes were ready.
The simulator showed the same for homes that restart across a gate or stall.

**Cause.** A cell that lost most of its hosts [blamed none](../design/real-machines.md), since its own path might have failed. So they were invited to every pass, even those that had answered that they had missed the gate.
Backup neighbours step only over hosts that are not invited, so the homes that stayed never had cover. If those are over 0.2% of the fleet, the pass is run again.

**Fix.** Hosts that gave a reason of their own are always dropped. The others are spared once in an interval, and after that only if no host stayed. (`protocol/cell/roster.py`)

**Failed attempt.** A cell's last home can have no cover at all, so in a fleet of under 500 agents the interval is stale. Not inviting it cleared the interval, but broke the promise of participation, so that was not kept.

**Test.** `test_a_cell_that_loses_most_of_its_homes_does_not_make_the_interval_stale`, in `tests/protocol/simulated/test_cells.py`.

**Cost.** If the path to most of a cell, but not all, fails in two passes of one interval, those homes are left out of the rest of that interval, unless the leader forgives all hosts.

An independent attack cut the path to 8, 11 or 14 of a cell's 15 homes, from the gate, for 3 to 40 s, in the simulator. All 18 intervals were fresh, and no home was left out whose path was back before the record. It did not try a path that comes and goes.

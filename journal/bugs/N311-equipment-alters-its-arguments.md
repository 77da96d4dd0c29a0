# N311: custom equipment that altered its setpoints in place changed what the host held

Status: fixed

**How it showed.** It was suspected from reading, and a developer showed it in the simulator. Equipment turned its setpoints into watts, in place. In the next outage, a generator at 14 kW was told to hold 100, its limit.

**Cause.** `act` was given the very arrays that the host then noted, saved and held. The list of agents, the envelopes and the answer of `told` were shared too.

**Fix.** `TimedEquipment` gives and takes copies.

**Test.** `tests/services/test_custom_equipment.py`. All four failed before.

**Cost.** One copy for each call, of 29 bytes a device for `act`.

An independent review, by reading, found no other array that is shared. The tests fail without the fix.

# N135: devices did not hold if custom equipment repeated a name

Status: fixed

**How it showed.** An independent tester found it on real processes. Custom equipment listed a name for each row, so `names` repeated. It cleared rightly. At the first stale record, all homes but the last were told 0 kW, as expired.

**Cause.** A held setpoint is found by its device's name, and a name led only to its last place in the list.

**Fix.** The host keeps each name once as it reads the bids. The tester's case then held 5 kW in all three homes.

**Test.** `tests/services/test_custom_equipment.py`: `names_repeat`, which failed before.

**Cost.** One more pass over the rows at each gate. Rows of one agent under one name are one device.

An independent tester ran the first case again, which held, and found no way round the fix by reading. The test fails without it.

# V7: the blueprint's later hand-backs left a charger off

Status: fixed

**Found by.** An independent test in a real Home Assistant.

**How it showed.** A charger that was offline at the first hand-back never charged.

**Cause.** The retries left out the switch.

**Fix.** Every hand-back turns it on. The cost: a switch that its owner turns off, while there is no setpoint, is on again within the hour.

**Test.** `test_a_switch_that_missed_its_hand_back_is_turned_on_by_the_next` in `tests/devices/test_blueprint.py`.

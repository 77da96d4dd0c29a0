# N790: the heating is off until a car that was cut reports

Status: partly fixed

**Found by.** An independent test of the fuse's guard, on real processes.

**How it showed.** Beside a car that reports every 30 s, a heat pump was off for 34 s over two cuts. Before [the first fix](N790-one-cut-is-repeated.md) it was 79 s.

**Cause.** If the meter does not include the car, nothing tells one that has obeyed from one that is lost. After 10 s the others make the room.

**Fix.** An OCPP charger is asked for a reading 4 s after a cut, and at 8 s if need be. In the same run the pump was then off for 0 s. A device on MQTT can't be asked. Waiting for its next reading would leave the fuse passed for that long when it is lost.

**Test.** `test_the_heating_stays_on_while_a_car_beside_the_meter_has_yet_to_show_its_cut` in `tests/devices/test_obedient_devices.py` is expected to fail. `test_a_charger_is_asked_to_show_its_cut_before_the_heating_must_make_room` in `tests/devices/test_field_reports.py` passes.

**An attempt.** A device was doubted only once its usual gap between readings had passed. In simulated houses:

| the car reports every | heating off needlessly, as it is and then | over the fuse if the car is lost, as it is and then |
|---|---|---|
| 30 s | 16 s, and 0 | 11 s, and 30 |
| 120 s | 106 s, and 0 | 11 s, and 120 |

The fuse wins, so it was not kept.

# CN15: currents that came just after the power stopped the car

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** The record counted 11 kW, and the car drew 0.5 on average.

**Cause.** Old currents were held against a new power. The rest of the house was then forgotten, and the car's own current taken for it. In the other order a current got the wrong sign.

**Fix.** After a step the last whole reading stands until all its parts have come again, or for 2 s. If the currents are later still, the power's own rise counts as on the fullest phase. A SunSpec meter's power is read again when its currents have stepped.

**Test.** `test_currents_that_come_before_or_after_the_power_hold_back_neither_the_car_nor_the_sun` in `tests/devices/test_phases.py`.

**Cost.** A cut can come up to 2 s later.

# K15: a car got more or less than `energy_kwh`

Status: partly fixed

**Found by.** A review of the project's own docs and journal.

**How it showed.** A change to a register 0.5 kWh higher left a car that much short. A low register that moves each half hour counted nothing, and so did a meter at the `Body`.

**Cause.** The count never looked at the charger's power, or at how many connectors it has.

**Fix.** A step counts if the powers add up to it within 10%. One that they can't explain is dropped, but only if they were right about the step before, so a frozen
or wrong power changes no count. At 16 A that catches a change of 0.2 kWh. A `Body` is the car's if the station says that it has one connector.
Left: a charger that sends no power, and a `Body` in a station that may have other connectors. Their messages are those of a true charge.

**Test.** `test_the_power_shows_a_small_change_of_register` and the four after it, in `tests/devices/test_meter_values.py`. The last four there are expected to fail.

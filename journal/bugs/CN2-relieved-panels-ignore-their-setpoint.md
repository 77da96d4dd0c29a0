# CN2: relieved panels gave all their sun against the record

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** The record had 0 kW, and they were told 6.

**Cause.** They rose by the present price, and had been bid at the last.

**Fix.** Under a relief they rise only if their setpoint was all that they bid.

**Test.** `test_under_a_relief_they_rise_only_if_the_record_counts_on_all_their_sun` in `tests/devices/test_panels_over_mqtt.py`.

**Cost.** Nothing that was measured.

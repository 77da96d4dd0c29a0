# U2: prices in `c€/kWh` were read 100 times too high

Status: fixed

**How it showed.** An independent test from public reports found it. 8.5 c€/kWh gave a signed forecast of 8,500. `ct./kWh`, `Eurocent/kWh` and `GBp/kWh` did the same.

**Cause.** Any unit per kWh that was not on a list of hundredths was taken for whole money.

**Fix.** `system/unit_names.py` must know every word of a unit, or the file is refused with that unit's name. A row's unit must agree with the title's.

**Test.** `test_a_known_unit_gives_the_true_price` and `test_any_other_unit_is_refused_by_name`.

# N941: a departure that passed while an empty charger was offline hurried the next car

Status: fixed

**Found by.** An independent test of homes, on real processes.

**How it showed.** With 24 h to go, a car drew 7.4 kW at a price of 900.

**Cause.** A departure stayed passed whenever the need was unknown, though it had last been zero.

**Fix.** It goes by the last need that was known.

**Test.** `test_a_departure_that_passes_while_an_empty_charger_is_away_hurries_nobody`, in `tests/devices/test_notes.py`.

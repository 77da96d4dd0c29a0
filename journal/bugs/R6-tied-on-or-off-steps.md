# R6: two on-or-off devices at one price passed the envelope

Status: fixed

**How it showed.** An independent test of terms, envelopes and files found it. Both heaters were off, so the home exported 4 kW in an envelope of 3, and nobody was told.

**Cause.** A tie is cut pro rata, so the limit touched every tied step, and each was switched off. The report looked at the bid before that.

**Fix.** Tied steps take turns. If the home then gives too much, steps that fit are switched on again. That is greedy, so the report now judges the bid as it was cut, and names any home that is still over.

**Test.** `tests/market/test_on_or_off_steps.py`, and a row of `test_only_a_home_that_passes_its_envelope_at_every_price_is_told`.

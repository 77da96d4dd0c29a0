# N51: a charger's fault ended "Charge now", and a fast clock put a departure off by a day

Status: fixed

**How it showed.** A charger said `Faulted` for a moment, with the car still plugged in, and "Charge now" was deleted from `choices.json`.
A home whose clock was three hours fast at 20:00, and was then set, planned for a departure at 22:30 on the next day, so the car would not have been ready.

**Cause.** A charger that is out of order was taken to have no car. And a departure was turned into a date once for each stay.

**Fix.** Such a charger gives no `needed_kwh`. A departure is never later than the next time that the clock shows it, whether it was chosen or is in the charger's table.

**Test.** `tests/devices/test_choices.py`: `outlasts_a_chargers_fault`, `not_put_off_by_a_clock`, `nor_is_the_departure`.

**Cost.** If a car is swapped while its charger is out of order, the next one charges at once.

An independent attack restarted the agent, and found [N76](N76-restart-puts-off-a-departure.md). A clock that is slow for a moment makes a car hurry, which is the safe side.

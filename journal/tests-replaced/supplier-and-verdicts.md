# Tests of the supplier's events and of the console's verdicts

| test | what it asserted | why that changed | what guards it now |
|---|---|---|---|
| `test_ven.py`: a second or restarted VEN repeats nothing | 4 orders are posted | Two events are now one list | The same test: exactly 3 |
| `test_ven.py`: a VEN with an older answer | The only order's `call` has 2,000 kW | A list has no `call` | The same test: one order, and the next record has 2,000 kW |
| `test_ven.py`: an event that cannot be called | An hour that repeats for ever raises an alarm with "repeats" | Endless repeats are now read, up to 28 days ahead | The same event raises the alarm for its length. A second that repeats for ever raises "repeats" |
| `console/test_events.py`: how an event went | An hour with one stale interval has 11/12 of its homes | That counted a stale interval as no homes (Y1) | The same test: all of them, and the verdict is unknown |
| `services/page/test_events.py` | The console says "cap kept", with no meter | That was Y1 itself | It waits for "scheduled, with no reading". `test_console_verdicts.py` checks all three verdicts |

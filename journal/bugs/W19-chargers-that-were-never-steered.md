# W19: some lawful chargers were let go, or never steered

Status: fixed

**How it showed.** A charger that meters only energy was called silent, and bid at 0 kW. One that ignores calls until it has booted was dropped each time.
Both plain cases had been cured already (`tests/devices/test_other_charger.py`). Three like them had not:

- a charger that gave its power once, and then only energy, kept that power until it was called silent;
- one that sent a status before it booted was called too early, and dropped;
- one that never answers `TriggerMessage` was dropped.

**Cause.** Having given power was remembered for ever, and any call that went unanswered ended the connection.

**Fix.** A metered power stands for a minute, and then the register is used. Calls that only set the charger up may go unanswered, and so may any call if the charger has booted since.

**Test.** `tests/devices/test_charger_quirks.py`: `stops_giving_its_power`, `speaks_before_it_boots`, `never_answers`.

**Cost.** Such a charger gets its first profile 10 s late.

An independent attack tried, with `ocpp-rpc` against real processes, a charger that speaks before it boots, never answers `TriggerMessage` and meters only energy. It was steered.

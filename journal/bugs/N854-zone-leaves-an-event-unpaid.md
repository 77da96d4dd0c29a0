# N854: after `zone`, an event at the turn of a month was paid never, or twice

Status: fixed

**Found by** an independent test of upgrades and restores, on real processes.

**How it showed.** January was settled in UTC, and February in Los Angeles. An event between the two midnights was in neither.

**Cause.** `settle` took both ends of a month from the present zone.

**Fix.** The register notes the ends of each month that is settled, and its neighbours are fitted to those. `--zone` overrides that.
Nothing records what 0.3.0 settled, or what was settled since a backup that is restored.

**Test.** `test_an_event_between_two_midnights_is_paid_once`.

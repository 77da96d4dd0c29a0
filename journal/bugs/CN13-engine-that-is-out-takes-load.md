# CN13: an engine that was taken out went on starting

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** On an island in a shortage, an engine went from 0 to 2,000 kW while the console said `out`.

**Cause.** The household knew of the order only once a fresh record lacked the generator.

**Fix.** Any record that lists it as out ends a start at once. A running unit holds its output, even below `min_kw` after a restart.

**Test.** `test_being_listed_as_out_ends_a_start_at_once` in `tests/devices/test_committed_engines.py`.

**Cost.** Nothing that was measured.

# CN11: an engine that warmed up slowly was held below `min_kw`

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** It was told 1,000 kW for 11 intervals, with a `min_kw` of 2,000.

**Cause.** The ceiling that it had shown capped its bid.

**Fix.** It is asked for `min_kw`, and that ceiling is forgotten once it gets there. After six more intervals it is stopped.

**Test.** `test_one_that_warms_up_slowly_is_asked_for_its_least_output_and_then_stopped` in `tests/devices/test_committed_engines.py`.

**Cost.** Meanwhile the ledger has `min_kw`, and lists it in `not_acted`.

# RP12: a lost generator fired no alert

Status: fixed. Found by an independent test with a real Prometheus.

**How it showed.** The console had `generator_lost`, critical, and the shipped rules had only a warning after 15 minutes.

**Cause.** Nothing held the rules against the list of problems.

**Fix.** There are rules for it, and for `no_price_yet`, `low_share`, `share_lowered` and `homes_not_acting`.

**Test.** `test_every_problem_has_an_alert_unless_a_metric_of_its_own_does_or_it_is_only_advice` in `tests/console/test_metrics.py`.

**Cost.** None.

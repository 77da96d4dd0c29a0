# PG14: a battery's threshold lacked the fee

Status: fixed

**Found by** an independent test of the pages, in a browser on a real deployment.

**How it showed.** It was to supply over 0.212, and rested at 0.280.

**Cause.** The threshold came from the bid before the fee was applied.

**Fix.** It comes from the `Decision`.

**Test.** `test_a_batterys_threshold_has_the_fee_while_its_home_needs_nothing` in `tests/pages/test_home_reasons.py`.

**Cost.** Nothing that was measured.

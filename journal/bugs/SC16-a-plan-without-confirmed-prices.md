# SC16: a plan was fixed without the prices that another console had confirmed

Status: fixed. Found by an independent test of the schedule, the plan and events.

**How it showed.** A script posted prices to one console, got 200, and fixed the plan at another. Three to five plans of five had 48 unpriced half hours.

**Cause.** Consoles answered from their last poll of the store, which is up to half a second old.

**Fix.** Each request about posts reads the store, and requests that wait together share one read. If the compare-and-swap then finds other prices or another plan, the plan is drafted again.

**Test.** `test_a_plan_is_fixed_with_prices_that_another_console_confirms_while_it_is_drafted` in `tests/console/test_plan.py`, and `tests/console/test_two_consoles.py`.

**Cost.** One read of the store for such a request, and one at a time from each console.

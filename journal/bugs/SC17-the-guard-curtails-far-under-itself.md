# Homes were curtailed far under an event's guard

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** With a target of 800 kW at 50 per MWh and a guard of 1,400, the price went from 150 to 366 twenty hours before the event.

**Cause.** The lower target was kept, and given the event's premium.

**Fix.** The leader clears with a further step at the cap or guard. The record keeps its form: it has the operator's terms while the import is under that step, and the event's once it has reached it. Either clears at the same two prices, so older nodes accept it.

**Test.** `tests/protocol/simulated/test_import.py`, `test_the_premium_applies_only_above_the_guard`.

**Cost.** If devices tie with the peak price, the grid's share of the tie could pass the guard, as the simulator showed. That record has the guard as its `limit_kw`.

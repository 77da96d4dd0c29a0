# N565: with a fee, panels exported below their price, and a generator's battery bid too high

Status: fixed

**How it showed.** An independent tester found it on real processes. With a fee of 150 and a price of -60, an inverter with no sun at the gate got no limit, and exported 4.7 kW. And a battery that was enrolled as a generator charged at a price at which it should have discharged.

**Cause.** Panels were let follow the sun by the price with the fee, which exports do not earn. The agent left the fee out by its devices' kinds, while the market does so by enrolment.

**Fix.** At such a price panels may cover the house, and no more. An agent that is enrolled as a generator counts no fee. The tester's inverter then got a limit of 0.3 kW, and the battery discharged. The panels' test is `only_the_fee_makes_up_for`, which [replaces a case](../tests-replaced/tests-replaced.md#a-change-for-n565).

**Test.** `test_n565_*` in `tests/devices/test_measured_bids.py`, which failed before.

**Cost.** None.

**Attacked** by an independent tester, who saw its test fail without the fix. Reading found no way past it.

# K36: needless openings hastened the slow leak

Status: partly fixed

**Found by.** A reading of the threat model.

**How it showed.** An operator that spent all 16 exact openings gained over 1 point on consumption in a week at 3,000 homes, and 14 on the response to price.

**Cause.** The auditor only warned.

**Fix.** It refuses prices that earlier openings have ruled out. Other needless ones have [a budget](../design/budgets.md), beyond which only one fixed search is allowed. That operator now gains what an honest one does.

**What is left.** A patient cheat that stays within the budget gains 0.7 and 8, where an honest operator gains 0.1 and 1. Fleets under 1,000 homes, or of 50,000 and more, have no budget.

**Tried for that.** The fixed search in every interval refuses the patient cheat of the test below, and opens nothing blurred. In the simulator, 3,000 homes had four fresh intervals of four, with no more exact openings.
But each pass sums 1,926 prices and not 220, and a leader of 0.3.0 would be refused. At 50,000 homes the proofs would take over two minutes on an auditor's line of 100 Mbit/s, and at 400,000 they would miss the deadline, which is why [P11](P11-second-set.md) stays open there.
For smaller fleets it works. It was not run on real processes, and is not in the product.

**Test.** `tests/privacy/test_budgets.py`, whose `only_adds_two_prices_near_the_answer` is expected to fail, and `ruled_out` in `tests/privacy/test_limits_on_openings.py`.

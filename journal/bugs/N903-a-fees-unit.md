# N903: a fee's unit was applied to the prices

Status: fixed

**Found by** an independent test of the fixes to pay, on real processes.

**How it showed.** With `Grid fee` and `Fee unit`, 85 was published as 850.

**Cause.** A unit was another column's only if its title had all of that one's words. And a bare `Unit` outranked `Price unit`.

**Fix.** One word will do, and a unit of price outranks one of energy.

**Test.** `test_another_columns_unit_is_not_taken_for_the_prices`.

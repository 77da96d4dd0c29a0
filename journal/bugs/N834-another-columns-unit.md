# N834: a volume's unit was applied to the prices

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** 85 per MWh was signed as 85,000. No release had that.

**Cause.** N776's fix took the first unread column that named kWh or MWh.

**Fix.** It must name a unit of price, and not belong to another column by its title. Two that disagree are refused.
A seeded test of spellings, `tests/system/test_spellings.py`, then showed that a column of `EUR/GJ` was dropped. That is refused too.

**Test.** `test_another_columns_unit_is_not_taken_for_the_prices`.

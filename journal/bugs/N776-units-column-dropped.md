# N776: a column `Units` was dropped

Status: fixed

**How it showed.** An independent test of the fixes to the board's tools and the readers found it. 8.5 ct/kWh was published as 8 per MWh.

**Cause.** Only the title `unit` was read.

**Fix.** A column whose cells are units of price is read under any title.

**Test.** The case `another title` of `test_each_hour_gets_its_own_price`.

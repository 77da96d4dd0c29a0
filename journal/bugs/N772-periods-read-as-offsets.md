# N772: periods were read as offsets on the days when clocks change

Status: fixed

**How it showed.** An independent test of the fixes to the board's tools and the readers found it. One period `01:00-03:00` emptied the forecast.

**Cause.** Every period had to last an hour at most.

**Fix.** Most of them must.

**Test.** `test_so_it_is_when_the_clocks_change`.

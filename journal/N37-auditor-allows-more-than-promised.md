# N37: the auditor allows more than was promised

Status: open

**How it showed.** [D17](../docs/promise-list.md) promises at most 24 prices an interval, for shrinking sets. The auditor grants 16 blurred openings and 16 exact ones, and opens a set that has a home which an earlier
set of that interval lacked. It refused both at 567e67d. In the lane `greedy`, an altered leader had 32 prices opened in every interval. No honest leader did either in the outside check's run of seed 4177.

**Cause.** [One exact set](one-exact-set.md) replaced the old rules, and the outside check's rule for sets was eased to match. The new rules are stricter for exact totals, but a promise that is replaced is not kept.
A set that may grow lets an operator take blurred totals without a home, and still have that home in the record: see P11.

**Not tried.** A cap of 24 over both kinds would cut the longest searches short. Sets that only shrink would keep a home that misses the first pass out of the whole interval.

**Test.** `tests/protocol/auditor/test_rules.py`: `24_prices_at_most` and `no_home_joins_the_sets`, expected to fail. The outside check holds every lane to both limits, and its lane `greedy` breaks the first.

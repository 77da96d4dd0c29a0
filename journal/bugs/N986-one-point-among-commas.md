# N986: one row that was typed with a point left out a whole host

Status: fixed

**Found by.** The test of a place that the write-up of [Q8](Q8-one-bit-costs-other-agents.md) had named.

**How it showed.** In a file with semicolons and three decimals, `0.800` in one row left out all three agents, sealed or not.

**Cause.** A file that showed both marks had none.

**Fix.** With semicolons, a point that only one row shows does not count against the comma.

**Test.** `test_one_row_that_is_typed_with_a_point_among_commas_costs_only_its_own_agent`, in `tests/services/test_sealed_bids.py`.

# P11: an altered operator reads a home from a second set, again and again

Status: partly fixed

**How it showed.** In a model, dropping the victim together with a bench of strangers gained 11 points on its usage in a week at 50,000 homes.

**Cause.** Both totals were exact, and the strangers average away.

**Fix.** Only one set an interval is opened exactly, and any other is blurred. The gain falls to 0.7 points. But blurs average away too, so a small fleet, or a year, still gives a home away.
Since [N37](N37-auditor-allows-more-than-promised.md), the set without the victim must be the exact one. So the attack can no longer be hidden from the ledger: each of its records lists the victim as left out. It gains as much.

Under 50,000 homes, each home now has [a budget of blurs](../design/budgets.md). A week at 3,000 homes gains under 1 point, where it gained 7 on usage and 22 on response. A larger fleet has no budget.

**Tried.** Larger benches, and one pass over the whole grid: see [one-exact-set.md](../design/one-exact-set.md).

**Test.** `test_p11_a_second_set_is_only_opened_blurred_whoever_leaves_with_the_victim` in `tests/findings/test_p9_p11_p13_a_chosen_home.py`. `test_a_week_of_blurred_second_sets_gains_under_a_point_in_a_small_fleet`, in `tests/benchmarks/test_chosen.py`, and `tests/privacy/test_budgets.py`.

**Cost.** Wider ladders in flat markets, and a change of protocol.

# N180: one home with no neighbour in each of many cells made every interval stale

Status: fixed

**How it showed.** An independent tester, on real processes, after the first fix for [N115](N115-no-cover-again-and-again.md). The fleet had 2,208 homes, `spread_s = 4` and `max_passes = 4`. In each of four cells one of the two homes was killed.
From the second interval on, every record was stale, with `no_certificate`. In the simulator, 22 such cells did that with the default of 20 passes, and six took 32 s for 7 s. Before that fix each interval took one pass.

**Cause.** Each cell could end one pass for a home that sat out again, and that ends everybody's pass. Cells that reach their roll calls at different times each ended another.

**Fix.** The leader decides, once an interval and for all cells, and only when it has totals to fall back on. Cells remember nothing. On real processes the same fleet now clears in two passes.

**Test.** `in_many_cells_cost_one_pass_between_them`, in `tests/findings/test_n115_no_cover_again_and_again.py`.

**Cost.** See N115.

An independent review read the fix, and found nothing new. Its test fails without it.

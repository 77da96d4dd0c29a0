# N181: since sets only shrink, a cell that was cut off for one pass lost the interval

Status: fixed by [the prepared pass](../design/prepared-pass.md). The rest is what came before.

**How it showed.** The fix for [N37](N37-auditor-allows-more-than-promised.md) made a test in the simulator fail, and the test was changed to expect the loss. An independent review put its assertions back.

**Cause.** The first pass lacked the cell, was opened blurred, and missed the price. The second used to include the cell, which is a set that grows.

**Fix.** If none of a cell's several hosts stays in a pass, the leader runs it once more before anything is opened (`cell_unheard`). That also saves the cell if the first pass would have found the price, which never did before.

**What is left.** The old test asks for two passes, and it now takes three. Only a pass that is opened tells where the price is, and promise D17 forbids a larger set after it. So N37's fix stays: a broken rule of privacy is worse than a pass.
If under twice the pass's time is left, the cell still waits for the next interval.

**Test.** In `tests/protocol/simulated/test_cells.py`: `cut_off_for_one_pass`, and `stays_cut_off`. `test_that_costs_no_further_pass` has the old assertions, and is expected to fail.

**Cost.** A cell that stays cut off while its links seem up is waited for once more.

An independent review read the fix, and found nothing new. Its test fails without it.

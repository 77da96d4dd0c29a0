# Z6: the sums counted a silent meter

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** They added 1.3 kWh "From the grid" in five minutes, while the house exported.

**Cause.** The last reading counted for as long as the agent would bid on it.

**Fix.** A reading counts only once the next has come, within 75 s or twice the meter's last gap. The page says when the sums have stopped, and how many hours they cover.

**Test.** `test_a_meter_that_falls_silent_adds_nothing_but_a_slow_one_counts` in `tests/pages/test_home_words.py`, and `reads_what_the_sums_lack` in `tests/pages/test_owners_choices.py`.

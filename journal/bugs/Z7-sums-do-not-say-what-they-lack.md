# Z7: the sums did not say what they lacked

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** With no `includes`, 1.5 kWh for a true 0.8. With no meter, "To the grid" while the house imported.

**Cause.** The sum of the listed devices was always called the grid's.

**Fix.** The card says that devices may count twice, or that there is no meter, and then does not speak of the grid.

**Test.** `test_the_sums_say_what_they_lack` in `tests/pages/test_home_words.py`, and `reads_what_the_sums_lack` in `tests/pages/test_owners_choices.py`.

# Y1: "Cap kept" was said of an hour that passed its cap

Status: fixed

**Found by** an independent test of the console in a browser.

**How it showed.** Three fresh intervals at 200 kW spoke for nine stale ones at 400.

**Cause.** The page judged the mean of whatever was known, or else the schedule.

**Fix.** `outcome.py` gives the verdict. A record keeps no reading of a stale interval, so such an hour is unknown.

**Test.** `test_a_cap_is_called_kept_only_if_all_of_its_hour_is_metered_and_it_shows_as_the_target`, in `tests/pages/test_console_verdicts.py`.

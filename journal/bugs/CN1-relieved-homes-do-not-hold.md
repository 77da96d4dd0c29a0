# CN1: relieved homes moved in a stale interval

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** Eleven batteries went from 0 to 55 kW, which no record had.

**Cause.** A fixed load was a row with equal ends, and a hold is cut to a row's ends.

**Fix.** Each row keeps its ends, and is split at its fixed power into a part below the floor and a part above the cap.

**Test.** `test_a_relieved_home_holds_its_setpoint_and_not_its_new_bid` in `tests/market/test_reliefs.py`.

**Cost.** A relieved home has twice the rows.

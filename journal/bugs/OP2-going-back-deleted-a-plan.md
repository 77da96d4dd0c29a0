# OP2: going back to 0.3.1 deleted a plan, shedding, substations and counts of kinds

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** After two intervals on 0.3.1 and a new upgrade, a fixed plan was a draft, and an event had no `shed_kw`. Two commands of 0.3.1 dropped the board's substations and its count of cars.

**Cause.** 0.3.1 rewrites the posts, the controls and the directory without the fields that it does not know.

**Fix.** Each is kept where 0.3.1 leaves it alone. A coordinator has a second file of plans. A leader takes an event's shedding from the order that called it, whose signed body survives. The register keeps the last charter and notes that it signed, and each agent's substation and dates. It puts back any field that is missing from the end of an earlier release's part, so later fields need no code. We considered raising the register's version, so that earlier releases refuse it. But they would not say what is at stake, and the authority could never go back.

**Test.** `tests/authority/test_going_back.py`, `test_a_plan_comes_back_after_an_earlier_release_has_dropped_it_from_every_copy`, and `test_an_event_gets_its_shedding_back_after_a_leader_that_knew_of_none`.

**Cost.** A few bytes an agent in the register, and one more row for each cell that changes. The first change after the upgrade reads every cell once. Data is kept only once this release has written it, and an event's shedding only while its order is among the last 100.

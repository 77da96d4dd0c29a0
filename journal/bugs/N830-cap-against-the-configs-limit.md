# N830: a supplier's cap was dropped after the limit was raised

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** With `limit_kw` raised from 1,000 to 2,000, a cap of 1,500 called no event and raised no alarm.

**Cause.** The VEN went by the config's limit.

**Fix.** It goes by the terms in force. A cap that was taken stands if the limit is lowered, since nobody has withdrawn it.

**Test.** `test_a_cap_is_held_against_the_limit_in_force_and_stands_if_that_is_lowered`.

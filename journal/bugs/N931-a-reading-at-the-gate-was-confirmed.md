# N931: a reading just before a gate was confirmed, and an older one counted

Status: fixed

**How it showed.** An independent record of clients' requests under faults, on real processes: of 12 readings that were sent 3 to 15 ms before a gate, 7 were answered as in time, and not used.

**Cause.** A reading was judged as it came, and the leader reads the store before the write has landed.

**Fix.** As for prices, the time is read again once the store has the post. If the gate has closed, the answer says `late`, though the leader may still have seen it.
We first answered 424. That made an error of ordinary use, and failed `test_the_meter_the_prices_and_the_controls_reach_the_ledger`, whose meter posts all the time.

**Test.** `test_nor_is_a_reading_confirmed_then`.

# LM1: late credits trickled in, and `settle` underpaid meanwhile

Status: partly fixed

**Found by** an independent test of the limits on real processes, from a lead of an earlier one.

**How it showed.** 3,000 homes ran the product's own code in a peak event. Two fifths lost their uplink just as a record went out, so 1,008 acted and
could not say so. All were back for the next record but one. That credited 400 of them, and the last were credited two records later.
At 400,000 homes the same outage is 96,000 runs of agents, or 31 hours of records. That was worked out, and not run.

Two things then went wrong. `settle` took a ledger that ended meanwhile, and paid those homes too little. And a host works its claims out from a journal
of one day, so one that restarted in the last seven hours lost its credit for good.

**Cause.** A record has room for four late receipts of 256 runs each, and gave each earlier record only one of them. Nothing told `settle` that more were waiting.

**Fix.**

- One interval's receipts may take all four places, once each interval has had one. That makes 31 hours 8. Nodes and `settle` of 0.4.0 already read such a record
  rightly. Its `check-credits.py` did not, so use the new one.
- `settle` refuses a ledger that ends within an hour of a full receipt for that month. `--so-far` still gives a look.

The same run at bb538cf4 credited all of its 1,189 homes with one record.

**Still open.** Eight hours is slow. If outages hit over three intervals of one event so, the queue again outlasts a day. A larger field would be refused by every home
of 0.4.0. A run could instead bridge the agents that acted in time, but the leader would need two old records for that, and knows only a hash.

**Tests.** `test_homes_that_are_back_from_an_outage_are_credited_by_one_record`, whose second case is expected to fail, and
`test_a_month_is_not_settled_until_an_hour_after_a_record_was_full_of_its_late_receipts`.

# P14: a home that is kept from its setpoints stands out

Status: open

**How it showed.** In a model, after three hours of late records most flexible homes respond at some price where nobody else does.

**Cause.** A room's temperature and a battery's charge remember what the home was told.

**Tried.** Bidding a fixed load for a while after missed records was modelled. One fresh price in six escapes it, and after a real outage it left most intervals with no balance: see [outlook.md](../design/outlook.md#keeping-a-home-from-its-setpoints). There are warnings, which are no cure.

`benchmarks.chosen_home.cures` models two more, at 5,000 homes. With no cure, 11% of the victims respond alone after three hours, and 46% at the worst time of day.
- *A fixed load after any missed fresh record.* Neither a fresh price now and then nor an outage defeats that. But the operator can have the crowd miss one record, and then 94% of the victims respond alone. That is worse than the bug.
- *A twin.* The home keeps its real limits, but bids at the prices of a twin that has followed every record. No victim then responds alone. But the model's twin has the house's true physics and the very same readings.
  A real one would have to be estimated, kept through restarts, and told every price, which an operator can deny with a chain of stale records. It was not built, and is the next thing to try.

**Test.** `test_a_home_that_is_kept_from_its_setpoints_never_stands_out` in `tests/findings/test_p10_p12_p14_chosen_home.py` is expected to fail.

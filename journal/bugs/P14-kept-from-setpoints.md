# P14: a home that is kept from its setpoints stands out

Status: open

**How it showed.** In a model, after three hours of late records most flexible homes respond at some price where nobody else does.

**Cause.** A room's temperature and a battery's charge remember what the home was told.

**Tried.** Bidding a fixed load for a while after missed records was modelled. One fresh price in six escapes it, and after a real outage it left most intervals with no balance: see [outlook.md](../design/outlook.md#keeping-a-home-from-its-setpoints). There are warnings, which are no cure.

`benchmarks.chosen_home.cures` models two more, at 5,000 homes. With no cure, 11% of the victims respond alone after three hours, and 46% at the worst time of day.
- *A fixed load after any missed fresh record.* Neither a fresh price now and then nor an outage defeats that. But the operator can have the crowd miss one record, and then 94% of the victims respond alone. That is worse than the bug.
- *A twin.* The home keeps its real limits, but bids at the prices of a twin that has followed every record. No victim then responds alone. But the model's twin has the house's true physics and the very same readings.
  A real one would have to be estimated, kept through restarts, and told every price, which an operator can deny with a chain of stale records.

`benchmarks.chosen_home.twin` builds that estimated twin, on the real models of devices, with only what a home knows. These are the victims alone among 3,000 homes, in % (and at the worst time of day).

| the home has | prices as forecast | prices above the forecast (`--dear`) |
|---|---|---|
| no twin | 7.9 (34.5) | 7.5 (27.5) |
| a twin, and gets the prices late | 0.0 (0.0) | 0.4 (2.0) |
| a twin, and gets no prices | 1.1 (5.5) | **7.0 (49.5)** |

So it cures late records. It fails against an operator that withholds them while the price is off its forecast, and that operator can move the price. The model doubles the base load for that.
Rooms also stay 0.1 °C colder six hours later. It was not put into the product.

**Test.** `test_a_home_that_is_kept_from_its_setpoints_never_stands_out` in `tests/findings/test_p10_p12_p14_chosen_home.py` is expected to fail.

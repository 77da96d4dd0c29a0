# W21: rows with prices very near zero, or very far from it

Status: fixed

**How it showed.** With a floor of 0, a step at -1e-310 was off in the fleet's total and on in its setpoint. The compiled loops had it on in both, which is wrong too.
A ramp from -1e308 to 1e308 was taken for a fixed load, so a market cleared at 52.4 for 46.6, and `hushgrid check` passed it.

**Cause.** A step was treated as a ramp 1e-300 wide, so a price nearer than that was part of the way down it. And `price_hi - price_lo` overflowed, in the product and in the judge alike.
Envelopes and the fee had a copy of the same formula. The judge's envelopes halved the range of prices 80 times, which is too few once any home bids 1e308.

**Fix.** A row is all the way down at any price above `price_hi`, by comparison. A ramp whose width overflows is worked out in halves. One function, `share_given_up`, serves totals, setpoints and envelopes, and `_rows.c` takes the same steps.
The judge keeps a method of its own: it scales the three prices by a power of two, and halves the range of floats by their order.

**Test.** `tests/market/test_extreme_prices.py` holds every pair of 13 extreme prices against exact fractions, with the compiled loops and without, and plays both markets.

**Cost.** None to formats. Any finite price is still allowed.

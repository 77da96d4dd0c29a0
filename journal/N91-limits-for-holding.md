# N91: a stale generator moves though it could hold, and limits for holding were taken on trust

Status: partly fixed

**How it showed.** In a review of [N89](N89-price-after-a-shortage.md)'s fix, which lets a bid state limits for holding.

1. The judge took them from any device, at any width. It passed a home that was held beyond its bid, a home that moved, and a generator beyond its offer. Huge ones also widened its margin of rounding for fresh rows. The judge before that fix caught all four.
2. The host never checked them. With one NaN in `physical_kw`, which only custom equipment could give, every device of that home was told NaN.
3. A generator gave 100 kW, and offered 80 to 120. After two shortages, no record came, and it was told 110, marked stale.

**Fix.** The judge takes such limits only from a generator, cuts them to its offer, and works out rounding from the offer alone. A bid with limits that are not finite, or are reversed, is refused, and the last known ones stand.

**Open.** The third. Promise 4 and D5 say that a stale device holds as far as its present limits allow, and this one could. It has moved like that since [N10](N10-shortage-of-ramp.md)'s fix.
While the records say `shortage` or `surplus`, it must either move or leave N10 open. In the first interval that is stale for another cause it need not, but its limits were narrowed at the gate.
To mend that, a bid would have to carry both pairs of limits, and the host choose by the record. That has not been tried.

The host still believes custom equipment that states sound limits beyond one device's rows, as long as the home's sum keeps to its bid, and for `base` in any case.

**Test.** `tests/findings/test_n91_limits_for_holding.py`. `when_no_record_follows_two_shortages` is expected to fail.

**Cost.** None seen.

# N91: a stale generator moves though it could hold, and limits for holding were taken on trust

Status: fixed, but for what is M5 of the fault model

**How it showed.** In an independent review of [N89](N89-price-after-a-shortage.md)'s fix, which lets a bid state limits for holding.

1. The judge took them from any device, at any width. It passed a home that was held beyond its bid, a home that moved, and a generator beyond its offer. Huge ones also widened its margin of rounding for fresh rows. The judge before that fix caught all four.
2. The host never checked them. With one NaN in `physical_kw`, which only custom equipment could give, every device of that home was told NaN.
3. A generator gave 100 kW, and offered 80 to 120. After two shortages, no record came, and it was told 110, marked stale.

**Fix.** The judge takes such limits only from a generator, cuts them to its offer, and works out rounding from the offer alone. A bid with limits that are not finite, or are reversed, is refused, and the last known ones stand.

For the third, the record now chooses between the two pairs of limits that a bid has anyway: those that it states, and the ends of its offer.
A narrower one counts only if the generator took part, and the record shows an imbalance that this limit helps to end. With no record, a surplus after shortages, any other reason, or a refused bid, it holds.
A generator with nothing to hold is also moved by the record, and no longer at the gate. The judge has the same rule, so it is stricter than before.

**What can't be mended.** While the records say `shortage` or `surplus`, a generator moves, where promise 4 and D5 say that it holds. If it held, its next offer would be the same, and so would the next record.
That is [N10](N10-shortage-of-ramp.md), which is worse. An offer beyond its ramp would instead give it a fresh setpoint that it can't reach.

The host still believes custom equipment that states sound limits wider than one device's rows, as long as the home's sum keeps to its bid, and for `base` in any case.

**Test.** `tests/protocol/simulated/test_lasting_shortage.py`. [The record now states the step](../design/steps-in-a-shortage.md).

**Cost.** A generator with nothing to hold takes each step when the record comes, a few seconds after the gate. No format has changed.

A second independent review read the record's choice of limits, for a restart, a refused bid and a record that is left out, and found nothing. Six of the tests fail without it.

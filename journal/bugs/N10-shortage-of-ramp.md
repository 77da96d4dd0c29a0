# N10: a shortage that comes of a generator's ramp limit never ends

Status: fixed

**How it showed.** In the simulator a generator gave 100 kW, and could add 20 an interval. Demand stepped to 150 kW. Nine intervals later the record still said `shortage`.

**Cause.** A generator bids what it can reach from its present output. A shortage is a stale interval, in which every device holds. So its output, and its next bid, stay as they were.
A surplus has the same cause. With a grid connection there is neither.

**Fix.** The record's imbalance reaches the equipment. After two shortages running, a generator's limits for holding start half a ramp above its output, so what it holds is cut upward.
That is never more than the most that was too little last time, so it can't overshoot a steady demand. It stops once all that it offers up to the cap is within reach. A surplus is the same, downward.
One interval of the other kind brings back its whole reach, so it can't swing. A generator with nothing to hold, as on a first day or after twelve stale intervals, is commanded to the near end of such limits.

A gateway's bid is its own, and its host knows no ramp. It gets the imbalance in `setpoints.csv`, and [must do the same](../../docs/file-gateway.md).

**Test.** `tests/protocol/simulated/test_shortage_of_ramp.py` plays a real `Household` in the simulator.

**Not chosen.** Sending generators to their power at the cap in a shortage. That departs further from promise 4, by which a stale device holds.

**Cost.** A generator climbs at half its ramp, from the third interval. The record [lists each step](../design/steps-in-a-shortage.md). `setpoints.csv` has one more column, at the end.

An independent attack found [N87](N87-shortage-passes-the-envelope.md) and [N89](N89-price-after-a-shortage.md). It also found a swing with no end, in a shortage that full output could not meet: a generator with nothing to hold
was let go on reaching 480 kW, fell to 460, and was driven up again. It is now commanded for as long as its limits are narrowed (`comes_to_rest`).

**This fix weakens promise 4 and D5 for generators.** The narrower limits are chosen, and the unit could stay where it is. At first they were at least the ends of its bid, and since N89 they are not. See [N91](N91-limits-for-holding.md).

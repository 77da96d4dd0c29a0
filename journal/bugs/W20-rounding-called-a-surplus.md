# W20: rounding was called a surplus, and gossip gave a small shortage the wrong size

Status: fixed

**How it showed.** 30,000 homes drew a third of a kilowatt each, and a generator had to give 10,000 kW. The record said `surplus`, of 1 W.

**Cause.** Each agent's power is rounded to 1e-7 kW, so a total can be off by half of that for each agent. The search allowed for that only up to 0.25 W, to stay within the least balance margin, 1 W.

**Fix.** No imbalance is claimed that rounding could explain, whatever the fleet's size. Such a total might also be real, so the record is fresh only if it is within half of the balance margin of the demand that the
record proves. Otherwise neither claim can be proved, and the record is stale for `no_certificate`. After gossip, a total that near zero is read from the exact sum.

The second half had been cured already: an imbalance's size now always comes from the exact sum. Without that, the test's 1 kW came out as 0.992 to 1.003.
That market is flat, so it is gossiped over the whole grid: its five intervals took 265 s on real processes, on a busy machine.

**Test.** `tests/protocol/simulated/test_rounding.py`.

**Failed attempt.** Lifting the 0.25 W alone would call a real shortage of 1.4 W fresh, among 30,000 homes that bid nothing else.

**Afterwards.** An independent attack turned the market round, so that 30,000 homes supplied a generator. That was stale for no good reason, since only generators' output counted as proof of demand. What they draw now counts too.

**Homes that balance only among themselves** were still stale, above 10,000 of them: they show the leader the same totals as homes that draw nothing, so only the least margin could be proved.
Rounding reached that because homes that bid alike rounded alike. Now each agent from number 4,000 on adds its own fixed fraction of a unit first, and these are spread evenly. The rounding of 400,000 equal bids
is then within half a watt (`test_the_rounding_of_a_whole_fleet_that_bids_alike_is_within_half_the_least_margin`, `test_homes_that_balance_only_among_themselves_are_cleared`).

**Cost.** One more row for each such agent to work out in a pass.
A real imbalance of over half a watt, which rounding could explain, is still `no_certificate`.

An independent attack chose the participants by their fractions, and their bids to match, and got a `shortage` in a market that balanced. The leader now adds the participants' fractions to its half a unit each,
which makes that a hard bound again (`chosen_to_round_the_furthest`). The fractions are public and the same at every price, and go by numbers in the whole fleet, not in a cell.

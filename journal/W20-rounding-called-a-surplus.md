# W20: rounding was called a surplus, and gossip gave a small shortage the wrong size

Status: partly fixed

**How it showed.** 30,000 homes drew a third of a kilowatt each, and a generator had to give 10,000 kW. The record said `surplus`, of 1 W.

**Cause.** Each agent's power is rounded to 1e-7 kW, so a total can be off by half of that for each agent. The search allowed for that only up to 0.25 W, to stay within the least balance margin, 1 W.

**Fix.** No imbalance is claimed that rounding could explain, whatever the fleet's size. Such a total might also be real, so the record is fresh only if it is within half of the balance margin of the demand that the
record proves. Otherwise neither claim can be proved, and the record is stale for `no_certificate`. After gossip, a total that near zero is read from the exact sum.

The second half had been cured already: an imbalance's size now always comes from the exact sum. Without that, the test's 1 kW came out as 0.992 to 1.003.
That market is flat, so it is gossiped over the whole grid: its five intervals took 265 s on real processes, on a busy machine.

**Test.** `tests/findings/test_w20_rounding.py`.

**Failed attempt.** Lifting the 0.25 W alone would call a real shortage of 1.4 W fresh, among 30,000 homes that bid nothing else.

**Cost.** A fleet of over 10,000 agents that balances only at the floor or the cap, to within rounding, with next to nothing to or from generators, and no import, is stale. It was before too, for a false reason.
The margin is a share of demand, and homes that supply each other show the leader the same totals as homes that draw nothing.

**Afterwards.** An independent attack turned the market round, so that 30,000 homes supplied a generator. That was stale for no good reason, since only generators' output counted as proof of demand. What they draw now counts too.

`test_homes_that_balance_only_among_themselves_are_cleared` shows what is left, and is expected to fail.

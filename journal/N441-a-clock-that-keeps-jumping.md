# N441: a leader whose clock keeps jumping stops the market

Status: open

**How it showed.** An independent tester, on real processes, while attacking [N340](N340-a-suspended-machine.md). The leader's wall clock was set 30 s forward and back, once a second, as by two time services that fight.
With 4,800 homes on a busy machine, a clearing took about 7 s, and all three intervals were stale. Before N340's fix they were fresh. With 240 homes they are fresh now too, since a pass fits between two jumps.
In the simulator a standby does not take over, and a concentrator's clock can make the interval stale too. No answer was wrong.

**Cause.** N340's fix. Each jump ends the leader's term, and its pass with it. The same coordinator then leads again, since it has kept the lease. A concentrator begins a new life at each jump of over 1 s.

**No fix has been tried yet.** N340's fix stays, since an old record that is taken as fresh is worse. Two ways are left:

- Keep the pass, and only read the clocks and the ledger again before its record is dated and sent.
- Give up the lease after a second jump in one interval. That helps only where there is a standby.

**Test.** `tests/findings/test_n441_a_clock_that_keeps_jumping.py`, which is expected to fail, and passes on the code from before N340's fix.

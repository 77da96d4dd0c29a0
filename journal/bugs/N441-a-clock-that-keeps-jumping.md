# N441: a leader whose clock keeps jumping stops the market

Status: fixed

**How it showed.** An independent tester, on real processes, while attacking [N340](N340-a-suspended-machine.md). The leader's wall clock was set 30 s forward and back, once a second, as by two time services that fight.
With 4,800 homes on a busy machine, a clearing took about 7 s, and all three intervals were stale. Before N340's fix they were fresh. With 240 homes they are fresh now too, since a pass fits between two jumps.
In the simulator a standby does not take over, and a concentrator's clock can make the interval stale too. No answer was wrong.

**Cause.** N340's fix. Each jump ends the leader's term, and its pass with it. The same coordinator then leads again, since it has kept the lease. A concentrator begins a new life at each jump of over 1 s.

**Fix.** The first jump still ends the term or the life. After a further one within ten minutes, the node stops work and asks for the time: a leader asks the auditor, and a concentrator its leader.
If the answer is the time that it has carried forward, its monotonic clock did not stand still, and it goes on with its pass. With any other answer, or none in 1 s, it starts over as before.

**Test.** `tests/protocol/clocks/test_jumps.py`. Its first test fails without the fix. Others show that a suspension is still seen after such jumps.
On real processes with 4,800 homes, the leader's clock jumped once and twice a second. It started over only once, and every interval was fresh. So was each with a concentrator's clock and 600 homes.

**Failed attempt.** To ask after the first jump too. An auditor that had slept with the leader, and whose wall clock was still behind, then confirmed the old time, and a host took an old record as fresh.

**Not chosen.** To give up the lease after a second jump. That helps only a leader, and only where there is a standby.

**Cost.** Each further jump holds the node up for a round trip and a tick or two. A concentrator may now send `AskTime`.
So a clock that jumps at nearly every tick, 20 times a second, still stops the node's work. Nor does the fix help while the node that is asked has a wrong clock itself.
The failed attempt's fault remained for ten minutes after a jump: [N445](N445-a-hidden-suspension.md), since fixed. In a pass, a concentrator now asks after the first jump too: [N500](N500-a-concentrators-clock-jumps.md).

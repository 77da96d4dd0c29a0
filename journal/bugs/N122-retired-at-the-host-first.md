# N122: an agent that its host had seen retired first took part with a bid of zero

Status: fixed

**How it showed.** An independent tester found it on real processes. A generator was retired, and its host got the directory before the leader. It offered 1,000 kW at 50. The record was fresh at 300, with that generator as a participant at 0 kW.

**Cause.** The host read bids for the agents of its newest directory, and then joined a pass under the older one. It read more only for agents with higher numbers.

**Fix.** It also reads those of the pass that it had left out as retired. The tester's case then cleared at 50 until the leader had the directory.

**Test.** `tests/protocol/simulated/test_retired_agents.py`, which failed before.

**Cost.** Until the leader has the directory, such a host reads twice in each interval.

An independent attack ran the first case again, and retired agents and whole hosts around the gates of 30 intervals with random bids. It found nothing. The test fails without the fix.

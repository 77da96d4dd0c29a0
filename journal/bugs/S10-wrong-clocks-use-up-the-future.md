# S10: two fast clocks used up intervals still to come

Status: fixed

**How it showed.** After a power cut, two homes with fast clocks were back first, and outvoted a correct leader and auditor. It wrote stale records for intervals still to come.

**Cause.** The hosts' time was that of whichever hosts had answered.

**Fix.** It is the time that hosts with most of the *enrolled* agents have reached, and only one of three clocks: see [clocks](../design/clocks.md).
A record that a host offers for a lost interval must also be of a gate that has closed ([F8](F8-forged-record-under-an-old-key.md)).

**Tests.** `tests/protocol/clocks/test_markets_time.py`, and `test_w9_s10_real_clocks.py` on real processes.

**Afterwards.** The outside check's lane `storm_clocks` set the auditor and one standby 45 s ahead, with every host right. The standby took the lead, and wrote four stale records early.
By wall clocks alone that looks just like hosts that are all behind, where the market is meant to go on. The monotonic clock tells them apart.
The market's time may now be ahead of the fleet's only by running on from a moment at which the fleet agreed. The fleet's time is that of hosts with most of the agents, or of half of the hosts if that is later,
so that no one host can hold it back. `both_ahead_write_no_record_early` and the tests after it show that.

An independent attack found the two still believed in a market with a low `min_share`, where the hosts that answered were always under half, by agents and by number.
The time is then held to the latest of those hosts' clocks (`too_few_hosts_have_ever_answered`). A cell's state has one more field for it.

**Cost.** One clock alone writes no record. A coordinator that takes the lead while most hosts have started with clocks that are behind has no such moment, and goes by theirs until they are set.
Those hosts sit out, so the records that are late would have been stale. The hosts' clock is still believed if the leader's or the auditor's is ahead with it, and one host with most of the agents can be that clock.

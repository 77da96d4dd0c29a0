# S10: two fast clocks used up intervals still to come

Status: partly fixed

**How it showed.** After a power cut, two homes with fast clocks were back first, and outvoted a correct leader and auditor. It wrote stale records for intervals still to come.

**Cause.** The hosts' time was that of whichever hosts had answered.

**Fix.** It is the time that hosts with most of the *enrolled* agents have reached, and only one of three clocks: see [clocks](clocks.md).
A record that a host offers for a lost interval must also be of a gate that has closed ([F8](F8-forged-record-under-an-old-key.md)).

**Tests.** `tests/findings/test_s10_the_markets_time.py`, and `test_w9_s10_real_clocks.py` on real processes.

**Cost.** One clock alone writes no record. Two of the three that are both ahead are still believed.

**What is left.** The outside check's lane `storm_clocks` set the auditor and one standby 45 s ahead, with every host right. The standby took the lead, and wrote four stale records early.
To a leader that looks just like hosts that are all behind, where the market is now meant to go on. Letting the hosts of most agents hold back every record would end it, but they could then stop the market by their clocks.
That is not tried. `test_a_leader_and_an_auditor_that_are_both_ahead_write_no_record_early` is expected to fail.

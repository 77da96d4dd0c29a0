# Eased tests of the simulator, the campaigns and revoked keys

These were eased or deleted between 2374d0c and ead538d1.

| id | what was eased | now |
|---|---|---|
| X2 | Campaigns with a period of 1 s went from 60 generators to 4 | [They have 60 again](seeds.md), with the old faults, times and assertions, on a shorter grid of prices. The whole grid takes 4 s of CPU an interval, which is the known issue on speed |
| X3 | 52 seeds that once failed were deleted, 76 first seeds became 60, and no story ran back to back | All are back, in `test_earlier_seeds.py`, with twelve stories back to back under drawn blows. Those seeds draw other stories than when they failed |
| X20 | The slow disk takes 1.5 s for each sync, not for each entry | It stays. The real journal syncs a run of entries once, so the old disk was slower than its setting. `test_a_run_takes_one_sync_and_outlasts_a_power_loss` holds the two alike |
| X21 | Two checks excuse more, after three seeds failed | They stay, with [their controls](seeds.md). The three seeds are in `test_earlier_seeds.py` |
| X22 | Directories between servers are no longer lost, repeated or late | It stays. They go over TCP, which does none of that within a connection. Kills and cuts of those connections are still drawn |
| X23 | Four gentler checks | Every device of a mild story must have its own price again, and every total of a pass is checked again. Homes on one host are now one member with one row and one proof, so no mask lies between them, and they share a liar's fate |
| X24 | An agent whose disk is lost later need not show its own price | It stays. The judge reads that price from the lost disk |
| X25 | A liar need not be named if the leader fails before the delivery | [An open bug](../bugs/X25-a-liar-is-not-named-after-a-failover.md), with a test that is expected to fail |
| X26 | Three planted bugs get the cheat that shows them, in place of 8 seeds | It stays. Each must now be caught in one story, and another test holds that any 13 seeds play every cheat |
| X27 | The successor of seed 503534 passes without the old cure | That cure went with the old pass. The seed is in `test_earlier_seeds.py` too |
| X30 | The expected failures of H2, N360 and N190, and the one-day rule | The expected failures are back: [K40](../bugs/K40-a-revoked-coordinator-gets-into-etcd.md). So is the rule, with its tests |
| X33 | Jumps strike before the act, not in the save | [Two tests fill the gap](pages-and-speed-checked.md) |
| X36 | A revoked token could get into a broker once | It can't again: `test_a_revoked_token_does_not_get_into_a_restarted_broker_even_once` |
| X39 | The test that the auditor drops an abandoned pass | Its subject is gone: [no request spans ticks](units.md) |
| X40 | Cells switched protocol in two steps, not three | Put back: one, then all, then back |
| X41 | 15 intervals for 20, and 60 examples for 100 | Put back |
| X43 to X46 | Rounds of gossip, two stalls, a limit of 1 s, and late shares | [Their review](review-of-the-pass.md) stands. The last two were put back before ead538d1 |

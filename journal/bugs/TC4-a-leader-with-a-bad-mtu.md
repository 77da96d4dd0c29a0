# TC4: a leader that lost only large packets from its concentrators kept the lead

Status: fixed

**Found by** an independent test of the core on real processes. Every interval was stale, while a healthy follower stood by.

**Cause.** A cell's total wedged the link, which was made anew a few seconds later. Each new link answered pings, so the leader's reach counted the concentrator in full.

**Fix.** A concentrator whose link has ended twice in 30 s does not count towards a coordinator's reach. On real processes the lead moved, and the record came after 25 s.
Padded pings would not do, since a concentrator of 0.4.0 sends back only the fields that it knows.

**What it costs.** If a concentrator restarts twice in 30 s, a follower that has seen only one of those restarts may take the lead for nothing.

**Test.** `test_a_leader_whose_links_break_at_every_total_gives_way` in `tests/protocol/simulated/test_stuck_cells.py`.

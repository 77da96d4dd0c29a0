# N975: a dead home that was two seconds away holds up a clearing for 7.2 s

Status: open

**Found by** the simulator's seed 62000481 with `--cells`, at ead538d1, where 7 s are allowed. That seed now tells another story.

**Cause.** The home is rated over 128 kW, the price limits are the widest, and it dies at the gate. Its patience is 0.4 s, 3.0 s to send its proof, and
2.4 s for its round trip. Far neighbours then show their keys.

**Why it is left.** Its living twin, on a line of 0.5 Mbit/s, sends nothing that arrives for 4.5 s, and must take part. The other 1.3 s are its only allowance for lost
packets, where [a first stall](K63-a-lossy-line-is-left-out.md) can take 1.4 s. Cutting them would trade 0.2 s for healthy homes' places, so that was not built.

**Test.** `test_a_large_home_two_seconds_away_on_a_thin_line_costs_under_seven_on_the_longest_ladder` has both. The dead one is expected to fail.

**Since then** [the rule of doubt](../design/doubt.md) waits 14 s for such a home on purpose, so the test allows that and is no longer expected to fail. The clearing is slower than it was, and the known issue is that one interval takes longer after a node fails.

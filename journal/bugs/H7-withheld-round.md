# H7: a home withholds its last round, and its neighbours are dropped

Status: fixed

**How it showed.** The neighbours waited for the round for longer than the leader waited for them. A third of the fleet was left out, and blamed.

**Cause and fix.** Heartbeats let one home stretch its neighbours' wait. The [lean pass](../design/lean-pass.md) had already removed them: a round ends by the clock,
and a late host is told to reply with what it has, a whole patience before it is given up on. Nothing more was changed.

**Test.** `tests/findings/test_h7_h8_one_member.py` withholds the last round or five with gossip, and every open round with the tree at 50,000 homes. Nobody is left out or blamed.
Seed 701583 is clean too, though the seed no longer draws the same run. These tests passed at once: the code that failed is gone.

**Cost.** None. The home is not named, since only its neighbours see it, and it cost at most 1.1 s of virtual time.

An independent attack tried withholding every open round in a small tree. The home is not named: see [S16](S16-dawdling-home.md).

# OV1, KN7: busy homes and lost packets gave a wrong price

Status: fixed

**Found by** a review that timed 50,000 emulated homes on full cores, in turn with e8a9c231.

**How it showed.** Up to 3,872 healthy homes were left out of an interval, and twice a generator. 6 of 9 fresh prices were wrong, by up to 2.9%.
Real loss of 1% did the same to starved homes (KN7). Homes that were still logging in at the first gate (KN70), or whose bid was queued behind an earlier plan's (KN74), were left out too.

**Cause.** A home was taken to be dead after 0.4 s. Counted time stood only while over an eighth of a cell was missing, and nothing counted those that were dropped.
A generator that answered, and was slow to bid, had no grace.

**Fix.** [Doubt](../design/doubt.md), which also has the cost.

**Tests.** `tests/protocol/test_doubt.py`, `tests/protocol/timing/test_who_is_in_the_price.py`, and the slow group in every full story.

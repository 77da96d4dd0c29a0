# K58: a tiny cell was stale with `too_little_cover`, although two of its homes were up

Status: partly fixed

**Found by** the simulator's seed 62000163, with `--cells`. Seed 62000514 showed it too, after [N20](N20-small-cells-run-out-of-passes.md)'s story.

**Cause.** A host whose loss had left a home without cover got no edge for the rest of the interval. It came back, and was the only one
that could cover that home.

**Fix.** When the leader asks again and a home has no cover at all, such hosts are tried again.

**Left.** If no other home of its cell is up, one home still makes a fleet of under 200 stale, since it is over 0.5% of it. That test is expected to fail.
Seed 8500004 is stale likewise, and was before this fix. There a home sends no seeds, and escapes the blame while a neighbour restarts.

**Test.** `tests/protocol/timing/test_tiny_cells.py`, and the seed.

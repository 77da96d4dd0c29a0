# K58: a tiny cell was stale with `too_little_cover`, although two of its homes were up

Status: partly fixed

**Found by** the simulator's seed 62000163, with `--cells`. Seed 62000514 showed it too, after [N20](N20-small-cells-run-out-of-passes.md)'s story.

**Cause.** A host whose loss had left a home without cover got no edge for the rest of the interval. It came back, and was the only one
that could cover that home.

**Fix.** When the leader asks again and a home has no cover at all, such hosts are tried again.

Three more causes were traced later:

| seed | cause | fix |
|---|---|---|
| 8500004 | Neighbours keep a host's first seeds, so a restart ended its edges for the whole preparation | If a home then lacks cover, all prepare again |
| 93000092 | A home cut itself off from its only neighbour. Each end had as many failed edges, so neither was blamed | The end with fewer edges is |
| 62000163, in a later story | Under a new directory, a cell of five waited 8 s again for the same three dead hosts, and then for a restarted home's cover | It keeps what it had learnt of both |

**Left.** If no other home of its cell is up, one home still makes a fleet of under 200 stale, since it is over 0.5% of it. That test is expected to fail.
No rule of the leader mends that: as in [K69](K69-many-homes-lose-their-cover.md), promise 5 forbids both a stale record and one without that home.
Seed 94100172 with `--cells` is such a story. Cells are drawn with about 2,500 hosts, and only in fleets of over 4,000.

At db8e1cb5, seed 93100089 took 20.9 s with three dead hosts in a cell of four, and 93100208 left a home out of a second plan under a deadline of 15 s.
Both now pass, but may only tell other stories.

**Test.** `tests/protocol/timing/test_tiny_cells.py`, and the seeds.

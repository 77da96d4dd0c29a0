# KN62: a small fleet with many generators was stale when one home was down

Status: fixed

**Found by** the default fault campaign, whose 60 generators were then cut to 13. A review of the eased tests asked for them back.
The simulator's seed 44100009 had shown the other half, KN44: a home took a host of generators for cover.

**Cause.** Generators take places in the rings and on the lists of backup neighbours, and hide nobody. A home that the usual graph gave no other home counted them as cover.

**Fix.** When a home lacks cover, the cell steps over the hosts that have only generators, as it does over absent ones. They need no edges. Hosts of 0.4.0 accept that list,
so it takes no new protocol, as rings of homes alone would have. Generators now count as cover only if even that gives a home no other, or if `min_homes` is 1 in a small fleet.
In both cases a total can be that home's sealed bid anyway.

Seed 62000163 was a fault of the judge. Three homes of a cell of four are down, and the last ignores echoes but bids. No home can hide it, and no price is right without it,
so the stale record is correct. The judge took that home for down. It now allows that a misbehaving host is up.

**What it costs.** Such an interval has one more preparation. A home with only generators beside it sits out under a server of 0.4.0, so upgrade the servers first.

**Test.** The two tests of a home among many generators in `tests/protocol/timing/test_cover.py`, and `test_so_can_one_that_ignores_echoes_and_is_the_last_of_its_cell`.

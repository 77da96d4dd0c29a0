# N213: one dead aggregator made every interval stale, for a few homes beside a generator

Status: fixed

**How it showed.** An independent tester found it, on real processes. Cell 0 had an aggregator of 500 homes, a farm with a generator and 8 homes, and 59 more generators. Another cell had 1,800 homes.
With the aggregator killed, every interval was stale with `too_little_cover`, after 18 or 19 passes.

**Cause.** The farm's homes had only generators for neighbours, which are no cover. They were over 0.2% of the agents, so the pass was run again, and every pass was the same.

**Fix.** After three such passes, backups, patience and copies have all been tried. The next may do without 0.5% of the homes that answer, which is what promise 5 allows. The rules for cover are unchanged.
(`protocol/coordinator/summing.py`)

**What that left.** Those homes stayed out, and more than 0.5% still made the interval stale. That was [N214](N214-no-cover-in-cell-0.md), which is fixed.

**Tests.** `tests/protocol/simulated/test_homes_beside_a_generator.py`.

**Cost.** Such an interval takes at least four passes. Under heavy loss, a fresh interval may now lack 0.5% of the healthy homes where further passes might have left out 0.2%. One new field, in version 8 of the protocol.

**Independent attack.** On real processes, the first case now gave four fresh intervals of four, in 4 or 5 passes. Five of the farm's homes were left out of each, which is N214. The other three took part, with only homes of their own host for cover, as the rules allow. No lying member was tried.

A later one, on the move of such farms to other cells, is recorded under [N214](N214-no-cover-in-cell-0.md).

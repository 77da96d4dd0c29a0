# N214: homes beside a generator have no cover while the large hosts of cell 0 are down

Status: fixed

**How it showed.** An independent tester found it, on real processes, with [N213](N213-one-dead-aggregator.md). A farm's one home was left out four times running, while an aggregator was down.
If such homes are over 0.5% of those that are up, every interval is stale instead.

**Cause.** Cell 0 has the hosts with a generator, and those of 500 agents or more. With the large ones down, its homes may be on one host, or be one home. Edges never leave a cell.

**Failed attempt.** A home's backup neighbours stepped over generators too. It was run in the simulator, with 1, 4 and 8 homes on the farm.

| steps | 1 home | 4 homes | 8 homes |
|---|---|---|---|
| 7, as now | left out | stale | all took part |
| 200 | left out | all took part | all took part |

Every edge between homes was then within the farm's own host, so no mask hid the farm's sum from the operator and the auditor together. A long list of backups also lets an operator choose a home's neighbours.
That trades cover for a place, so it was not kept. For a home that is alone in its cell, no graph can help.

**Fix.** The authority gives a host that has both generators and homes a cell by lot, like any other host of homes. It stays in cell 0 only if it is large, or has five homes for each of the fleet's generators: those cover each other (`enough_to_cover_each_other`).
So generators may be in any cell. The leader puts their rows in order. In a fleet that is already divided, such hosts move with the next directory.

**Tests.** In `tests/protocol/simulated/test_homes_beside_a_generator.py`, `take_part_in_one_interval_of_three` and `gets_its_own_line` failed before. The farm now takes part in every interval.
On real processes, a farm of 8 homes moved when 59 generators were enrolled, with no interval lost. With the aggregator then killed, three intervals of three were fresh and had all its homes.
200 stories of the simulator were also played with generators moved to the hosts of homes. One had a finding, an interval that ran out of time as in [N20](N20-small-cells-run-out-of-passes.md).

**Not chosen.** Moving every such host. That leaves cell 0 of a small trial empty, for no gain.

**Cost.** Such a generator shares its cell's concentrator and brokers, and is left out when that cell is. Its host gets the patience of any other there, which is a third of that in cell 0. Give a generator that matters a host of its own.

No fix is left to try. Homes that are the last that are up in their cell still have nobody to hide among, and must sit out.

**Independent attack.** It found [N430](N430-a-slow-liar-beside-a-generator.md). On real processes, a fleet that was divided by the old rule then got a new directory, which moved both farms and left cell 0 empty.
One farm was down meanwhile. Later a farm's generator was taken out and put back, its disk was wiped, and the leader was restarted. All 15 intervals were fresh and in balance.
No rule for cover depends on the cell, and a farm's homes now share a larger total than before. By reading, the authority also counts retired homes. So a farm that once had enough stays in cell 0, and can still lack cover there.

# N214: homes beside a generator have no cover while the large hosts of cell 0 are down

Status: open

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

**Not tried.** The authority could put some ordinary hosts in cell 0, or give the generator and the homes of one host different cells.

**Test.** `test_they_take_part_in_one_interval_of_three`, in `tests/findings/test_n213_homes_beside_a_generator.py`, is expected to fail.

**Independent attack.** None beyond that on [N213](N213-one-dead-aggregator.md), which showed it again.

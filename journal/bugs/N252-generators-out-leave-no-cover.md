# N252: in a tiny fleet, generators that are taken out can leave the homes with no cover

Status: fixed

**How it showed.** An independent tester played new seeds of the simulator. In 8200160, with a grid connection, the fleet is two homes and three generators. The operator took all three out.
The interval was stale with `too_little_cover` after 12 passes. In 8240012, five homes lost their cover when one generator was taken out. It has not been shown on real processes.

**Cause.** The two homes have edges only to generators. Backup neighbours step over hosts that are not invited and homes that have crashed, but not over a generator that is out.

In 8240012 the fleet names its own links, and the homes' only link is to that generator's host.

**Fix.** A pass steps over a generator that is out as over a crashed home. Where a fleet names its links, a host whose agents are all stepped over counts as absent, so a host that it leaves with no link wires its own agents together.
The operator gains nothing: it could already name any agent as crashed, and any host as absent.

**Tests.** The last two in `tests/protocol/simulated/test_thin_passes.py`, one for each seed. Both failed before.

**Cost.** If over a tenth of a cell's agents are such generators, each pass there uses backup neighbours.

**Independent attack.** On real processes, two homes cleared fresh with all three generators out, and those went to zero. For privacy, 400 fleets that name their links got random lists of crashed agents.
Each graph was exactly the one that the operator could already have had by naming hosts as absent. Nothing was found.

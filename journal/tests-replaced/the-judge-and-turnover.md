# What the judges allow since 95b2a6c3

A second reader, who had not written these changes, wrote this from the diffs, and ran nothing.

| where | what changed | verdict |
|---|---|---|
| `check/grid.py` and `shaping.py`: [homes that leave or return](../design/turnover.md) | The residual and the ramp limit's centre had one right value. Now each may move by the mean home for each that left or returned, give or take at least 5 kW a home. After a stale interval the meter's drift is allowed too | **Weaker.** The range includes no move at all, so the judge would pass [SC18](../bugs/SC18-a-step-when-homes-leave-or-return.md), [TH4](../bugs/TH4-the-doubt-passes-the-limit.md) and [TH7](../bugs/TH7-a-flapping-gateway-freezes-the-price.md). After a fresh record with as many homes it is as exact as before |
| `check/grid.py`: a cap or guard above the target | The record may have one of three sets of terms, according to its import and price | **Weaker** in form, since the record's own figures choose. It still finds a cap that is passed at a price under its premium |
| `check/shaping.py`: the lean before a step | It has the product's new formula | As strict, but it is a copy, and so can't show that the formula is right |
| `check/credits.py` | A pause counts only in an event | Stricter. See [the mark of a pause](the-mark-of-a-pause.md) |
| `check/participation.py` | A short deadline excuses nothing. A misbehaving host may be up | Stricter, but for [one excuse](stuck-cells.md) |
| `check/cover.py` | Backups step over hosts that have only generators, which then count as cover less often | It follows the new rule, and so excuses some stale records that it did not, and refuses others |
| `tools/outside-check/large_lanes.py` | The lane gives an override after each blackout | **Weaker,** with [the promise](two-of-three.md) |
| `simulator/grid.py` | The operator skips an order that a full list of posts refuses | Fair, since a console refuses it too. Such an order is not judged |

`chaos/` is unchanged.

## What guards the import instead

`tests/protocol/simulated/test_import.py` and `tests/console/test_closed_loop.py` go by a meter of their own, and only they hold the product to more than that range. Both are new, and have these allowances:

- As homes return, the import may dip 5% under its target, or pass a target or a limit by 3% if they bring new load. A new target may be passed by 5% as homes leave.
- The closed loop excuses a step down from above the target, and any step when homes change just after a missing reading.
- It does not judge the first nominated period, a period with a stale or unread interval, or a relief's first three fresh intervals.

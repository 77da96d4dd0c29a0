"""The waterfalls of a run's median and slowest intervals, from the times that its leaders have stored."""

import time
from contextlib import closing
from typing import Any

from hushgrid.console.waterfall import Waterfall
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.times import StoredTimes
from hushgrid.protocol.times import IntervalTimes
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.transport.config import load_config
from hushgrid_testbed.cluster.launcher import Launcher

_STORED_WITHIN_S = 5.0


def stored_times(launcher: Launcher) -> dict[int, IntervalTimes]:
    """Call it while the ledger is still up. It gives the last interval's a moment to arrive."""
    config = load_config(launcher.run.config("coordinator-0"), CoordinatorConfig)
    end, give_up_at = len(launcher.records), time.monotonic() + _STORED_WITHIN_S
    with closing(open_notices(config.ledger)) as notices:
        store = StoredTimes(notices, Signer.from_files(config))
        while time.monotonic() < give_up_at:
            if any(last.clearing_s is not None for last in store.read(end - 1, end).values()):
                break
            time.sleep(0.2)
        return store.read(0, end)


def waterfalls(times: dict[int, IntervalTimes], clearing_s: list[float]) -> dict[str, Any]:
    """It ranks the intervals by `clearing_s`, as the devices measured it."""
    ranked = sorted(times, key=clearing_s.__getitem__)
    chosen = {"median": ranked[(len(ranked) - 1) // 2], "slowest": ranked[-1]} if ranked else {}
    steps: dict[str, list[float]] = {}
    for interval, each in times.items():
        for step in each.steps:
            steps.setdefault(step.name, [0.0] * len(clearing_s))[interval] += step.took_s
    return {
        "waterfalls": {which: Waterfall.of(times[it], {}).model_dump() for which, it in chosen.items()},
        "steps_s": {name: [round(took_s, 2) for took_s in each] for name, each in steps.items()},
    }


def waterfall_lines(figures: dict[str, Any]) -> list[str]:
    return [
        line
        for which, waterfall in figures["waterfalls"].items()
        for line in (f"The {which} interval, as its leader timed it:", *Waterfall(**waterfall).lines())
    ]

"""Small clusters for the fault tests."""

from pathlib import Path
from unittest.mock import patch

from hushgrid_testbed.chaos.campaign import Campaign
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import PRICE_CAP, PRICE_FLOOR, Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario

_WHOLE_GRID_CPU_S = 4.0


def small_campaign(folder: Path, intervals: int, options: Options, delay_ms: float = 0.0) -> Campaign:
    """Each generator proves its bid at every price. On the whole grid, sixty take 4 s of CPU an interval.

    A shorter period gets a grid that is an eighth as long, so that one core can keep up.
    """
    is_fast = options.period_s is not None and options.period_s < _WHOLE_GRID_CPU_S
    floor, cap = (20.0, 160.0) if is_fast else (PRICE_FLOOR, PRICE_CAP)
    (folder / "scenario").mkdir()
    with patch.multiple(generate.__module__, PRICE_FLOOR=floor, PRICE_CAP=cap):
        generate(folder / "scenario", Recipe(300, 60, intervals=intervals, faults=Faults(delay_ms=delay_ms)))
    return Campaign(load_scenario(folder / "scenario"), folder / "run", options, print)

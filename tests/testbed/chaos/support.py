"""Small clusters for the fault tests."""

from pathlib import Path

from hushgrid_testbed.chaos.campaign import Campaign
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario


def small_campaign(folder: Path, intervals: int, options: Options, delay_ms: float = 0.0) -> Campaign:
    """Each generator proves its own bid on the whole grid, so sixty can't keep to a period of a second."""
    generators = 4 if options.period_s and options.period_s <= 1 else 60
    (folder / "scenario").mkdir()
    generate(
        folder / "scenario", Recipe(300, generators, intervals=intervals, faults=Faults(delay_ms=delay_ms))
    )
    return Campaign(load_scenario(folder / "scenario"), folder / "run", options, print)

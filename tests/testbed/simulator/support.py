import numpy as np

from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.markets import GENERATORS, HARD_MARKETS
from hushgrid_testbed.simulator.cluster import Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stories import Story

NO_FAULTS = Faults()


def story_of_a_street(faults=NO_FAULTS, consensus="tree", host=None, limits=(-1.0, 1.0), **parts) -> Story:
    """Agents 3 to 14 are homes, rated 100 kW. Each agent has its own host. The first gate is at 3 s."""
    market, agents = HARD_MARKETS["zero_price"](12), np.arange(GENERATORS + 12)
    rating_kw = np.full(len(agents), 100.0)
    fleet = make_fleet(agents < GENERATORS, agents if host is None else host, *limits, rating_kw=rating_kw)
    timetable = Timetable(20.0, EPOCH + 3, 15.0, 18)
    return Story(0, Setup(fleet, lambda _: market.bids(0), timetable, faults, Tuning(consensus)), **parts)

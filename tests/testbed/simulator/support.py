import numpy as np

from hushgrid.market.timetable import Timetable
from hushgrid_testbed.scenario.markets import GENERATORS, HARD_MARKETS
from hushgrid_testbed.simulator.cluster import Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stories import Story


def story_of_a_street(**parts) -> Story:
    """Agents 3 to 14 are homes, rated 100 kW. Each agent has its own host. The first gate is at 3 s."""
    market, agents = HARD_MARKETS["zero_price"](12), np.arange(GENERATORS + 12)
    limits = market.price_floor, market.price_cap
    fleet = make_fleet(agents < GENERATORS, agents, *limits, rating_kw=np.full(len(agents), 100.0))
    return Story(0, Setup(fleet, lambda _: market.bids(0), Timetable(20.0, EPOCH + 3, 15.0, 18)), **parts)

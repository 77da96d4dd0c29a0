"""Why a blur is not one uniform draw: the largest and the smallest of many readings would lie at its edges.

With an exact total of all homes, each blurred total without the victim is the victim's power plus a blur.
That takes more intervals than a game has, so here the auditor's real blurs are added to a steady home.
"""

from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from hushgrid.market.units import Floats
from hushgrid.proof import UNITS_PER_KW
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.messages import Announce
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR
from hushgrid_testbed.simulator.cluster import make_fleet

DAY = 288


class Errors(NamedTuple):
    """Of two estimates of a home's power, in kW, by victim."""

    mean: Floats
    midrange: Floats


def errors_kw(seed: int, victims: int, one_draw: bool, homes: int = 3000, intervals: int = DAY) -> Errors:
    """Each victim has all the blurred openings of so many intervals to itself."""
    fleet = make_fleet(np.zeros(homes, np.bool_), np.zeros(homes, np.int32), PRICE_FLOOR, PRICE_CAP)
    passes = [
        Announce(interval, number, 0, fleet.version, 0.0, [0.0])
        for interval in range(intervals)
        for number in range(1, rules.MAX_BLURRED + 1)
    ]
    sets = (np.arange(homes) != victim for victim in range(victims))
    with patch.object(rules, "_DRAWS", 1 if one_draw else rules._DRAWS):
        blurs = [[rules.blur(b"%d" % seed, fleet, each, others, 0) for each in passes] for others in sets]
    blurs_kw = np.array(blurs) / UNITS_PER_KW
    return Errors(blurs_kw.mean(axis=1), (blurs_kw.min(axis=1) + blurs_kw.max(axis=1)) / 2)

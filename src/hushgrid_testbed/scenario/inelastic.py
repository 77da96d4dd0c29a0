"""A market in which a thousandth of demand moves the price by 6%.

No home responds to the price, and supply is very steep. So each home that drops out moves the price a long
way, which is the hardest case for the price search.
"""

from itertools import pairwise

import numpy as np

from hushgrid.market.units import Index
from hushgrid_testbed.scenario.sample_homes import Block, Conditions

_STEEPNESS = 60.0
"""The price's relative rise over demand's."""
_CHEAPEST = 2.0
_RAMPS = 24
_RESERVE = 0.5  # of demand, offered at the cap


def inelastic_blocks(homes: list[Block], generators: Index, now: Conditions, price_cap: float) -> list[Block]:
    """Each device takes the most that it would have bid for. The generators are all alike."""
    fixed = [block._replace(p_min_kw=block.p_max_kw) for block in homes]
    demand_kw = sum(float(block.p_max_kw.sum()) for block in fixed)
    price = np.clip(400 * now.markup * np.exp(-now.wind), 20, 5000)  # if everybody takes part
    ends = np.geomspace(_CHEAPEST, price_cap, _RAMPS + 1)
    each = np.ones(len(generators))

    def offer(share: float, low: float, high: float) -> Block:
        return Block(
            "unit", generators, 0 * each, -share * demand_kw * each / len(each), low * each, high * each
        )

    return [
        *fixed,
        offer(1 - np.log(price / _CHEAPEST) / _STEEPNESS, -40.0, 0.0),
        *(offer(np.log(high / low) / _STEEPNESS, low, high) for low, high in pairwise(ends)),
        offer(_RESERVE, price_cap, price_cap),
    ]

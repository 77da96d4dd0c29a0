"""One interval's bids, from the product's own device models. Their settings and states are drawn."""

import numpy as np

from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import CostCurve, Generator
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model, Outlook, Reading, Segment, to_bids
from hushgrid.devices.models.solar import Solar
from hushgrid.market.bids import Bids
from hushgrid.market.units import Flags, Floats, Index

CHEAP, DEAR = 10.0, 300.0
"""Every battery, car and heat pump responds between these prices."""

_OUTLOOK = Outlook(interval_h=1 / 12, usual_price=100.0, spread=112.0)
CHEAP_DAY = _OUTLOOK._replace(usual_price=-30.0, spread=20.0)
"""Under this outlook, they have all stopped responding by `CHEAP`."""
_OWNERS = {"solar": 0.4, "battery": 0.2, "heat_pump": 0.45, "car": 0.3}
"""Shares of the homes, as in the closed-loop town."""


def model_bids(homes: int, generators: int, seed: int, outlook: Outlook = _OUTLOOK) -> Bids:
    """Every other seed is at night. Generators are numbered after the homes."""
    draw = np.random.default_rng([seed, 11])
    agents = {name: np.flatnonzero(draw.random(homes) < share) for name, share in _OWNERS.items()}
    agents |= {"base": np.arange(homes), "unit": homes + np.arange(generators)}

    def bid(name: str) -> tuple[str, Index, list[Segment]]:
        model, reading = _device(name, draw, len(agents[name]), sun=0.6 * (seed % 2))
        return name, agents[name].astype(np.int32), model.bid(reading, outlook)

    return to_bids(map(bid, agents))


def _device(name: str, draw: np.random.Generator, count: int, sun: float) -> tuple[Model, Reading]:
    def between(low: float, high: float) -> Floats:
        return draw.uniform(low, high, count)

    match name:
        case "base":
            return BaseLoad(), {"power_kw": draw.gamma(2, 0.4, count)}
        case "solar":
            return Solar(peak_kw=7.0), {"available_kw": sun * between(2, 7)}
        case "battery":
            return Battery(between(6, 16), between(3, 5)), {"soc_percent": between(20, 100)}
        case "heat_pump":
            return HeatPump(between(1.5, 3.5)), {"indoor_c": between(19.2, 21.8), "outdoor_c": 3.0}
        case "car":
            needed_kwh = between(2, 30) * (draw.random(count) < 0.5)  # the others are away, or full
            return Car(), {"needed_kwh": needed_kwh, "leaves_in_h": between(2, 12)}
    return Generator(200.0, 20.0, cost=CostCurve(200.0, between(10, 90))), {"power_kw": -between(0, 200)}


def responsive(bids: Bids, low: float = CHEAP, high: float = DEAR) -> Flags:
    """By agent: whether its power differs between these prices."""
    return np.bincount(bids.agent, bids.power_kw(low) - bids.power_kw(high)) > 0

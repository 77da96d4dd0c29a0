"""What a little more in store is worth, given the forecast: a small dynamic programme.

A battery, a warm house and a car's charge are all stores. The programme runs backwards through the forecast.
For each of a few dozen worths it keeps the *level* at which a little more in store is worth just that. An
hour earlier that level is lower by what the device would gain in the hour, if it bid with that worth. So a
step is a subtraction and a clip, whatever the readings. The present level then gives the present worth.
"""

from collections.abc import Callable, Iterable

import numpy as np

from hushgrid.devices.models.model import Hour, Numbers, Outlook
from hushgrid.market.units import Floats

_EVEN_WORTHS = 12
_LIKELY_WORTHS = 24

Course = Callable[[Numbers, Hour], tuple[Numbers, Numbers]]
"""From the worths and an hour: the share of its level that a store keeps, and the level that it gains."""


def planned_worth(outlook: Outlook, level: Numbers, course: Course, must_end_full: bool = False) -> Numbers:
    """A level runs from 0, empty, to 1, full. Arrays within have a row for each worth.

    What is in store when the forecast ends is valued by `Outlook.worth`, unless it `must_end_full`.
    """
    worths = _worths(outlook).reshape(-1, *(1,) * np.ndim(level))
    levels = np.clip(0.5 - (worths - outlook.worth(0.5)) / outlook.spread, 0.0, 1.0)
    if must_end_full:
        levels = np.ones_like(levels)
    for kept, gained in _backwards(outlook, worths, course):
        levels = np.minimum(np.maximum((levels - gained) / kept, 0.0), 1.0)
    level = np.clip(level, 1e-6, 1 - 1e-6)
    passed = np.clip((levels[:-1] - level) / (levels[:-1] - levels[1:] + 1e-12), 0.0, 1.0)
    worth: Numbers = worths.min() + (passed * np.diff(worths, axis=0)).sum(axis=0)
    return worth


def share_taken(saving: Numbers, outlook: Outlook) -> Numbers:
    """How much of its power a device counts on using in an hour that is forecast to save so much.

    The price may be half a spread off either way. A device that trusted the forecast would wait for the one
    cheapest hour, along with all the others.
    """
    share: Numbers = np.clip(0.5 + saving / outlook.spread, 0.0, 1.0)
    return share


def _backwards(outlook: Outlook, worths: Floats, course: Course) -> Iterable[tuple[Numbers, Numbers]]:
    """One device takes all hours at once, as calls are most of its cost. A fleet would lack the memory."""
    hours = outlook.forecast[::-1]
    if worths.ndim > 1:
        return (course(worths, hour) for hour in hours)
    return zip(*np.broadcast_arrays(*course(worths, Hour(*np.array(hours).T[..., None]))), strict=True)


def _worths(outlook: Outlook) -> Floats:
    """Ascending, and closest together where the forecast's prices are."""
    prices = np.array([hour.price for hour in outlook.forecast]) + outlook.fee
    near = np.concatenate([prices - outlook.ramp, prices + outlook.ramp])
    lowest = min(prices.min() - outlook.fee - outlook.spread, outlook.worth(0.0))
    highest = max(prices.max() + outlook.spread, outlook.worth(1.0))
    likely = np.interp(np.linspace(0, len(near) - 1, _LIKELY_WORTHS), np.arange(len(near)), np.sort(near))
    return np.sort(np.concatenate([likely, np.linspace(lowest, highest, _EVEN_WORTHS)]))

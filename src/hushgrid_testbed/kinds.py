"""Gives played homes their kinds, so that the auditor's check of those has something to count.

A kind follows from the host's number alone, and not from what the home bids. Every process can tell it.
"""

import dataclasses

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.traits import KINDS, Traits

_ONE_IN = {Traits.METER: 1, Traits.HEAT_PUMP: 2, Traits.CAR: 3, Traits.BATTERY: 5, Traits.SOLAR: 7}


def traits_of_host(number: int) -> Traits:
    return Traits(sum(trait for trait, one_in in _ONE_IN.items() if number % one_in == 0))


def with_kinds_counted(fleet: Fleet) -> Fleet:
    """Returns the fleet with the board's count of each kind, which turns the check on at any size.

    A kind that nobody has is counted as one home, which is the least that a board can sign.
    """
    hosts = fleet.host[fleet.homes]
    homes = {trait: int(np.count_nonzero(hosts % one_in == 0)) for trait, one_in in _ONE_IN.items()}
    counts = tuple((name, homes.get(trait) or 1) for name, trait in KINDS.items())
    return dataclasses.replace(fleet, homes_with=counts)

"""The exposures that the promise owns up to, once the seals are off. They are counted apart."""

from enum import IntEnum

import numpy as np

from hushgrid_testbed.attack.running_sums import Groups
from hushgrid_testbed.attack.view import View

LARGEST_GROUP = 32
"""The sum of a larger group is left to the estimators."""
_READ_KW = 1.0


class Exposure(IntEnum):
    NONE = 0
    GROUP = 1
    """The coalition surrounds a group that holds the home, and has the group's sum."""
    ABSENT_COVER = 2
    """Every honest in-neighbour was absent from the pass, or evicted."""
    SURROUNDED = 3
    """Every in-neighbour colludes, which the promise does not cover."""
    EVICTED = 4
    """The home was evicted, though its masked input or its last running sum reached the coalition."""
    UNEXPLAINED = 5
    """Any other exact reading. It breaks the promise."""


def exposures(view: View, groups: Groups) -> np.ndarray:
    """By agent."""
    edges, agents = view.edges, len(view.home)
    read = (groups.error_kw < _READ_KW) & (groups.homes <= LARGEST_GROUP) & view.home
    if not view.member.any():
        whole_fleet = groups.homes >= (view.agents.present & ~view.agents.evicted & view.home).sum()
        late = np.where(view.agents.evicted, Exposure.EVICTED, Exposure.UNEXPLAINED)
        return np.where(read & ~whole_fleet, late, Exposure.NONE)
    honest = ~view.member[edges.src] & view.home[edges.src]
    covering = honest & (edges.counted >= 0) & ~view.agents.evicted[edges.src]
    speakers, cover = (np.bincount(edges.dst[which], minlength=agents) for which in (honest, covering))
    cases = {
        Exposure.NONE: ~read,
        Exposure.EVICTED: view.agents.evicted,
        Exposure.GROUP: groups.homes > 1,
        Exposure.SURROUNDED: speakers == 0,
        Exposure.ABSENT_COVER: cover == 0,
    }
    return np.select(list(cases.values()), list(cases), Exposure.UNEXPLAINED)

"""The exposures that the promise owns up to, once the seals are off. They are counted apart."""

from enum import IntEnum

import numpy as np

from hushgrid.market.units import Flags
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
    """The home was evicted, though a colluder had heard its masked input, or a reply with it came late."""
    TOGETHER = 5
    """The home was evicted together with a neighbour that colludes, or is a generator."""
    REPAIR = 6
    """The home was evicted from a pass that needed a repair."""
    UNEXPLAINED = 7
    """Any other exact reading. It breaks the promise."""


def exposures(view: View, groups: Groups) -> np.ndarray:
    """By agent."""
    edges, agents = view.edges, len(view.home)
    read = (groups.error_kw < _READ_KW) & (groups.homes <= LARGEST_GROUP) & view.home
    whole_fleet = groups.homes >= (view.agents.present & ~view.agents.evicted & view.home).sum()
    honest = ~view.member[edges.src] & view.home[edges.src]
    covering = honest & edges.counted & ~view.agents.evicted[edges.src]
    speakers, cover = (np.bincount(edges.dst[which], minlength=agents) for which in (honest, covering))
    alone = not view.member.any()
    cases = {
        Exposure.NONE: ~read | (whole_fleet & alone),
        Exposure.GROUP: groups.homes > 1,
        Exposure.REPAIR: view.agents.evicted & view.agents.in_a_repaired_cell,
        Exposure.TOGETHER: view.agents.evicted
        & _beside(view, view.agents.evicted & (view.member | ~view.home)),
        Exposure.EVICTED: view.agents.evicted & _was_heard(view),
        Exposure.UNEXPLAINED: np.full(agents, alone),
        Exposure.SURROUNDED: speakers == 0,
        Exposure.ABSENT_COVER: cover == 0,
    }
    return np.select(list(cases.values()), list(cases), Exposure.UNEXPLAINED)


def _beside(view: View, agents: Flags) -> Flags:
    src, dst = view.edges.src[view.edges.counted], view.edges.dst[view.edges.counted]
    return np.isin(view.agents.agent, np.concatenate([src[agents[dst]], dst[agents[src]]]))


def _was_heard(view: View) -> Flags:
    """By agent: it sent its masked input or its open sums to a colluder, or to a host that answered late."""
    edges, agents = view.edges, view.agents
    carrying = edges.counted if view.gossip else agents.route[edges.src] == edges.edge
    telling = view.member | agents.late
    return agents.late | np.isin(agents.agent, edges.src[carrying & telling[edges.dst]])

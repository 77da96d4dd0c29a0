"""The plan that a cell's ready hosts allow. It is drawn up ahead, and stands while its `Terms` do."""

from collections.abc import Collection
from functools import cached_property
from typing import NamedTuple

import numpy as np

from hushgrid.consensus.cover import cover_in
from hushgrid.consensus.plan import Plan, cut_off, make_plan, with_cover
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.preparation import Preparation


class Terms(NamedTuple):
    """All that a draft follows from."""

    preparation: Preparation
    ready: dict[int, m.Ready]
    homes: list[int]
    """By host. One that is not ready has none."""
    barred: set[int]
    unreliable: set[int]


class Draft:
    def __init__(self, fleet: Fleet, terms: Terms) -> None:
        self.terms = terms
        self._fleet = fleet
        self._homes = np.array(terms.homes)
        self.extra_trips_s = terms.preparation.extra_trips_s()
        self.allowed_trips_s = terms.preparation.extra_trips_s(most_usual_s=timeouts.PROMPT_S / 2)
        self.present = present = self._flags(terms.ready.keys() - terms.barred)
        """The hosts that could have a row."""
        drawn, is_unreliable = terms.preparation.edges, self._flags(terms.unreliable)
        is_agreed = terms.preparation.agreement.among(terms.ready)
        self.lacks_a_seed = bool((present[drawn.src] & present[drawn.dst] & ~is_agreed).any())
        self._edges = edges = drawn.take(is_agreed & ~is_unreliable[drawn.src] & ~is_unreliable[drawn.dst])
        self.is_bare = present & ~with_cover(edges, present, self._homes, cover_in(fleet))
        self.is_cut_off = is_unreliable | cut_off(drawn, edges, present)

    @cached_property
    def with_trees(self) -> Plan:
        return self._plan(self.present, self._is_prompt())

    def without_trees(self) -> Plan:
        return self._plan(self.present, self._flags(()))

    def of_a_look(self, were_left_out: Collection[int]) -> Plan:
        """It lacks the single homes that are slow, and trees, whose lost branches cost two round trips."""
        is_in = (self._is_prompt() | (self._fleet.host_sizes > 1)) & ~self._flags(were_left_out)
        return self._plan(self.present & is_in, self._flags(()))

    def _plan(self, present: Flags, is_prompt: Flags) -> Plan:
        return make_plan(self._edges, present & ~self.is_bare, self._homes, is_prompt, cover_in(self._fleet))

    def _is_prompt(self) -> Flags:
        is_prompt = self._flags(())
        if ready := self.terms.ready:
            is_near = _is_usual([self.extra_trips_s[host] for host in ready])
            is_prompt[[*ready]] = is_near & _is_usual([each.saving_s or 0.0 for each in ready.values()])
        return is_prompt

    def _flags(self, hosts: Collection[int]) -> Flags:
        flags = np.zeros(self._fleet.hosts, np.bool_)
        flags[[*hosts]] = True
        return flags


def _is_usual(times_s: list[float]) -> Flags:
    """Returns the times that don't stand out. The limit grows when the whole cell is slow."""
    return np.array(times_s) < timeouts.PROMPT_S + 3 * float(np.quantile(times_s, 0.75, method="lower"))

"""A whole fleet of several cells, as a server holds it.

A server adopts a directory in most intervals, and only a few cells differ. So each array by agent or by host
is joined from the cells' own when it is first read, and a server that reads none pays nothing for them.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import cached_property
from typing import Any, Self

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.terms import HomeTerms
from hushgrid.market.units import Flags, Floats, Index


class JoinedFleet(Fleet):
    """An agent number that is in no cell counts as an agent of host 0 that has left.

    A copy made by `dataclasses.replace` has all its fields set, and behaves as a plain `Fleet`.
    """

    _cell: Callable[[int], Fleet] | None = None

    @classmethod
    def of(cls, cell: Callable[[int], Fleet], **known: object) -> Self:
        """`known` has the fields that are not defined below, and any cached property that is known."""
        fleet = object.__new__(cls)
        vars(fleet).update(known, _cell=cell)
        return fleet

    def cell(self, number: int) -> Fleet:
        return self._cell(number) if self._cell else super().cell(number)

    def size_of(self, host_number: int) -> int:
        if self._cell is None or host_number >= self.hosts:
            return super().size_of(host_number)
        cell, place = self._find(host_number)
        return int(cell.host_sizes[place])

    def agents_of(self, host: int) -> Index:
        if self._cell is None:
            return super().agents_of(host)
        cell, place = self._find(host)
        return cell.agent_numbers[cell.agents_of(place)]

    def ever_agents_of(self, host: int) -> Index:
        if self._cell is None:
            return super().ever_agents_of(host)
        cell, place = self._find(host)
        return cell.agent_numbers[cell.ever_agents_of(place)]

    def _find(self, host: int) -> tuple[Fleet, int]:
        """Returns a host's cell, and its number there."""
        cell = self.cell(self.cell_of(host))
        assert cell.part
        return cell, int(cell.part.hosts.searchsorted(np.int32(host)))

    @cached_property
    def generator_numbers(self) -> Index:
        if self._cell is None:
            return self.agent_numbers[self.generator]
        return np.sort(np.concatenate([self.cell(number).generator_numbers for number in self.cells]))

    @cached_property
    def agents(self) -> int:
        return len(self.host)

    @cached_property
    def host(self) -> Index:
        return self._joined(np.int32(0), lambda cell: cell.part.hosts[cell.host])

    @cached_property
    def generator(self) -> Flags:
        return self._joined(np.False_, lambda cell: cell.generator)

    @cached_property
    def active(self) -> Flags:
        return self._joined(np.False_, lambda cell: cell.active)

    @cached_property
    def cohort(self) -> Index:
        return self._joined(np.int32(0), lambda cell: cell.cohort)

    @cached_property
    def rating_kw(self) -> Floats | None:
        if all(self.cell(number).rating_kw is None for number in self.cells):
            return None
        return self._joined(np.inf, lambda cell: np.inf if cell.rating_kw is None else cell.rating_kw)

    @cached_property
    def substation(self) -> Index | None:
        if all(self.cell(number).substation is None for number in self.cells):
            return None
        return self._joined(np.int32(0), lambda cell: 0 if cell.substation is None else cell.substation)

    @cached_property
    def terms(self) -> tuple[HomeTerms, ...]:
        by_cell = (self.cell(number).terms for number in self.cells)
        return tuple(map(_joined_terms, zip(*by_cell, strict=True)))

    def _joined(self, in_gaps: Any, column: Callable[[Any], Any]) -> np.typing.NDArray[Any]:
        whole = np.full(self.agents, in_gaps)
        for cell in map(self.cell, self.cells):
            whole[cell.agent_numbers] = column(cell)
        return whole


def _joined_terms(by_cell: tuple[HomeTerms, ...]) -> HomeTerms:
    agent = np.concatenate([terms.agent for terms in by_cell])
    order = np.argsort(agent, kind="stable")
    return replace(
        by_cell[0],
        agent=agent[order],
        import_kw=np.concatenate([terms.import_kw for terms in by_cell])[order],
        export_kw=np.concatenate([terms.export_kw for terms in by_cell])[order],
    )

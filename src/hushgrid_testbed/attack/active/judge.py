"""Which homes an attacker has read in one interval: exact linear algebra on all that it saw.

The equations are the totals that it can free of the edges' masks (`balances`), and the auditor's answers. The
unknowns are the honest homes' seals and inputs, and the blurs. Generators are on the attacker's side. In the
attacker's favour,
- a home's input is one unknown in all passes, and at neighbouring prices, since curves can be interpolated;
- it knows which homes respond to none of the prices announced, and each of those has one input;
- seals or blurs that are equal are one unknown, whatever was meant to set them apart.

A home is *read* if one of its inputs, or the difference of two, follows. The judge does not trust its own
model: it checks each balance and each answer against the true bids and keys, and works out the number that
was read.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

import numpy as np

from hushgrid.consensus import seals as sealing
from hushgrid.consensus.certificate import signed
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import blur_kw
from hushgrid.market.units import UNITS_PER_KW, Flags, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import unpack_flags
from hushgrid_testbed.attack.active.balances import PassLog, Unexplained, pass_logs
from hushgrid_testbed.attack.active.homes import responsive
from hushgrid_testbed.attack.active.span import Equation, Span, Unknown
from hushgrid_testbed.transcripts.cells import seal_key_in
from hushgrid_testbed.transcripts.recorder import Entry

NEIGHBOURING = 3  # steps of the grid

_WIDEST_JUDGED_WHOLE = 32  # of a wider ladder, the columns that were opened and its two ends
_SEAL, _BLUR, _FLAT_INPUT, _INPUT = range(4)  # an unknown's first number, so also the order of elimination


@dataclass(frozen=True, eq=False)
class Truth:
    """What only the referee knows."""

    fleet: Fleet
    bids: Bids
    seal_key: Callable[[int], bytes]
    newer: Fleet | None = None
    """By a directory that was signed during the interval, and retires agents or splits a cell."""

    @property
    def fleets(self) -> dict[int, Fleet]:
        return {each.version: each for each in (self.fleet, self.newer) if each}


class Reading(NamedTuple):
    """A home's input at some price, or the difference between two, in units."""

    found: int
    true: int


class Verdict(NamedTuple):
    read: dict[int, Reading]
    """By home. The most accurate, if there are several."""
    smallest_group: int | None
    """The fewest honest homes in any sum of inputs that the elimination ends with."""

    @property
    def read_exactly(self) -> set[int]:
        return {home for home, reading in self.read.items() if reading.found == reading.true}

    @property
    def right_after_the_point(self) -> set[int]:
        """Wrong by a whole number of kW, if at all."""
        return {home for home, (found, true) in self.read.items() if (found - true) % UNITS_PER_KW == 0}


def answered(entries: Sequence[Entry]) -> Iterator[tuple[m.AuditRequest, m.AuditReply]]:
    """What coordinators asked of the auditor and were not refused, in the order of the replies."""
    asked: dict[int, m.AuditRequest] = {}
    for entry in (entry for entry in entries if entry.node.role == "coordinator"):
        if isinstance(entry.message, m.AuditRequest):
            asked[entry.message.nonce] = entry.message
        elif isinstance(entry.message, m.AuditReply) and not isinstance(entry.message, m.AuditRefusal):
            yield asked[entry.message.nonce], entry.message


def judge(
    truth: Truth,
    entries: Sequence[Entry],
    colluding: Flags,
    auditors_keys: bool = False,
    ignoring_blurs: bool = False,
) -> Verdict:
    """`entries` are all that every node sent in one interval, and all that it accepted.

    An attacker that is `ignoring_blurs` takes them for zero, and so has readings that are wrong by them.
    """
    return _Judge(truth, entries, colluding | truth.fleet.generator, auditors_keys, ignoring_blurs).verdict()


class _Judge:
    def __init__(
        self,
        truth: Truth,
        entries: Sequence[Entry],
        colluding: Flags,
        auditors_keys: bool,
        ignoring_blurs: bool,
    ) -> None:
        self._truth = truth
        self._colluding = colluding
        self._auditors_keys = auditors_keys
        self._ignoring_blurs = ignoring_blurs
        self._everyone = np.arange(truth.fleet.agents, dtype=np.int32)
        ladders = [each.message.probes for each in entries if isinstance(each.message, m.Announce)]
        self._flat = ~responsive(truth.bids, min(map(min, ladders)), max(map(max, ladders)))
        self._inputs_at = cache(self._true_inputs)
        self._seals_under = cache(self._fleet_seals)
        self._column_under = cache(
            lambda *about, column: self._seals_under(*about).one_by_one(column).tolist()
        )
        self._opened: dict[int, set[int]] = defaultdict(set)
        self._zones: dict[float, int] = {}
        self._true: dict[Unknown, int] = {}
        self._span = Span()
        for request, reply in answered(entries):
            self._enter_answer(request, reply)
        for played in pass_logs(truth.fleets, entries):
            self._enter_pass(played)

    def verdict(self) -> Verdict:
        readings: dict[int, list[Reading]] = defaultdict(list)
        alike: dict[object, tuple[Unknown, int]] = {}
        groups = []
        for pivot, (terms, value) in self._span.solved_from((_FLAT_INPUT,)):
            home = pivot[1]
            groups.append(len({home, *(unknown[1] for unknown in terms)}))
            other, other_value = alike.setdefault((home, frozenset(terms.items())), (pivot, value))
            if groups[-1] == 1:
                true = self._true[pivot] + sum(factor * self._true[each] for each, factor in terms.items())
                readings[home].append(Reading(value, true))
            elif other != pivot:
                readings[home].append(Reading(value - other_value, self._true[pivot] - self._true[other]))
        best = {home: min(each, key=lambda one: abs(one.found - one.true)) for home, each in readings.items()}
        return Verdict(best, 1 if best else min(groups, default=None))

    def _enter_answer(self, request: m.AuditRequest, reply: m.AuditReply) -> None:
        """Whoever is told anything of the sealed canary is given its seals one by one."""
        if not isinstance(request, m.AskAboutSeals):
            return
        fleet = self._truth.fleets[request.announce.version]
        for seal in self._auditors_seals(fleet, request.announce, len(request.announce.probes)):
            self._span.add(Equation({(_SEAL, seal): 1}, seal))
        if isinstance(request, m.AskOpening) and isinstance(reply, m.Opening):
            self._enter_opening(request, reply.total)
        elif isinstance(request, m.AskGeneratorSeals) and isinstance(reply, m.GeneratorSeals):
            generators = unpack_flags(request.participants, len(self._everyone)) & self._truth.fleet.generator
            due = np.array(
                [self._auditors_seals(fleet, request.announce, each) for each in request.columns]
            ).T
            if not set(m.view(reply.each, np.int64).tolist()) <= set(due[generators].ravel().tolist()):
                raise Unexplained("the auditor gave other seals than the generators'")

    def _enter_opening(self, request: m.AskOpening, total: int) -> None:
        self._opened[request.announce.pass_id].add(request.column)
        agents, seals, blur = self._explain(request, total)
        own = sum(seals[agent] for agent in np.flatnonzero(agents & self._colluding))
        terms: dict[Unknown, int] = {
            (_SEAL, seals[agent]): 1 for agent in np.flatnonzero(agents & ~self._colluding)
        }
        if blur and not self._ignoring_blurs:
            terms[_BLUR, blur] = 1
        self._span.add(Equation(terms, total - own))

    def _explain(self, request: m.AskOpening, total: int) -> tuple[Flags, list[int], int]:
        """Whose seals are in an opening, under either directory, all the seals, and its blur."""
        most = 0 if request.exact else blur_kw(int(self._truth.fleet.homes.sum())) * UNITS_PER_KW
        for fleet in self._truth.fleets.values():
            agents = unpack_flags(request.participants, fleet.agents) & fleet.active
            seals = self._auditors_seals(fleet, request.announce, request.column)
            if abs(blur := signed(total - int(np.array(seals)[agents].sum()))) <= most:
                return agents, seals, blur
        raise Unexplained("an opening is not the sum of its set's seals")

    def _enter_pass(self, played: PassLog) -> None:
        for announce, agent, sealed in played.sealed_inputs():
            for column in self._columns(announce):
                bid = self._inputs_at(announce.probes[column])[agent]
                if sealed[column] != bid + self._seals(announce, column)[agent]:
                    raise Unexplained(f"agent {agent}'s masked input is not its bid, seal and flows")
        for members, row in played.unmasked(self._colluding):
            for column in self._columns(members[0][0]):
                self._span.add(self._equation(members, column, int(row[column])))

    def _equation(self, members: list[tuple[m.Announce, int]], column: int, total: int) -> Equation:
        terms = {}
        for announce, home in members:
            terms[self._input(home, announce.probes[column])] = 1
            seal = self._seals(announce, column)[home]
            if self._auditors_keys:
                total -= seal
            else:
                terms[_SEAL, seal] = 1
        return Equation(terms, total)

    def _columns(self, announce: m.Announce) -> Sequence[int]:
        width = len(announce.probes)
        if width <= _WIDEST_JUDGED_WHOLE:
            return range(width)
        return sorted({0, width - 1, *self._opened[announce.pass_id]})

    def _input(self, home: int, price: float) -> Unknown:
        unknown = (_FLAT_INPUT, home) if self._flat[home] else (_INPUT, home, self._zone(price))
        self._true.setdefault(unknown, int(self._inputs_at(price)[home]))
        return unknown

    def _zone(self, price: float) -> int:
        """The place on the grid of the first neighbouring price that came up."""
        if price not in self._zones:
            place = int(np.searchsorted(price_grid(self._truth.fleet.limits), price))
            near = (zone for zone in self._zones.values() if abs(zone - place) <= NEIGHBOURING)
            self._zones[price] = next(near, place)
        return self._zones[price]

    def _true_inputs(self, price: float) -> Ints:
        return self._truth.bids.responses(self._everyone, np.array([price]), self._truth.fleet.limits)[:, 0]

    def _seals(self, announce: m.Announce, column: int) -> list[int]:
        """By agent, for those that were shown this announcement."""
        seals: list[int] = self._column_under(announce.digest, announce.cell_version, column=column)
        return seals

    def _auditors_seals(self, fleet: Fleet, announce: m.Announce, column: int) -> list[int]:
        """By agent, each under its cell's directory."""
        seals: list[int] = self._column_under(
            announce.digest, fleet if fleet.cell_versions else None, column=column
        )
        return seals

    def _fleet_seals(self, digest: bytes, under: Fleet | int | None) -> sealing.FleetSeals:
        """`under` a whole directory, or one version of a cell's."""

        def key(host: int) -> bytes:
            shared = self._truth.seal_key(host)
            return (
                seal_key_in(under, host, shared)
                if isinstance(under, Fleet)
                else sealing.in_cell(shared, under)
            )

        return sealing.FleetSeals(self._truth.fleet, key, digest, self._truth.fleet.active)

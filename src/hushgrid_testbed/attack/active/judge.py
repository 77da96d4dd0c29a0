"""Which homes an attacker has read in one interval: exact linear algebra on all that it saw.

The equations are the totals that it can free of the edges' masks (`balances`), and the auditor's answers. The
unknowns are the honest homes' seals and inputs. Generators are on the attacker's side. In the attacker's
favour,
- a home's input is one unknown in all passes, and at neighbouring prices, since curves can be interpolated;
- a home with a flat bid has one input at all prices;
- seals that are equal are one unknown, whatever was meant to set them apart.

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

from hushgrid.consensus.seals import FleetSeals
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Flags, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import unpack_flags
from hushgrid_testbed.attack.active.balances import PassLog, pass_logs
from hushgrid_testbed.attack.active.span import Equation, Span, Unknown
from hushgrid_testbed.transcripts.recorder import Entry

NEIGHBOURING = 3  # steps of the grid

_WIDEST_JUDGED_WHOLE = 32  # of a wider ladder, the columns that were opened and its two ends
_SEAL, _FLAT_INPUT, _INPUT = range(3)  # an unknown's first number, so also the order of elimination


class Unexplained(AssertionError):
    """A message is not what the judge's model says, so no verdict can be trusted."""


@dataclass(frozen=True, eq=False)
class Truth:
    """What only the referee knows."""

    fleet: Fleet
    bids: Bids
    seal_key: Callable[[int], bytes]
    retired: frozenset[int] = frozenset()
    """By a directory that reached the auditor during the interval."""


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


def answered(entries: Sequence[Entry]) -> Iterator[tuple[m.AuditRequest, m.AuditReply]]:
    """What coordinators asked of the auditor and were not refused, in the order of the replies."""
    asked: dict[int, m.AuditRequest] = {}
    for entry in (entry for entry in entries if entry.node.role == "coordinator"):
        if isinstance(entry.message, m.AuditRequest):
            asked[entry.message.nonce] = entry.message
        elif isinstance(entry.message, m.AuditReply) and not isinstance(entry.message, m.AuditRefusal):
            yield asked[entry.message.nonce], entry.message


def judge(truth: Truth, entries: Sequence[Entry], colluding: Flags, auditors_keys: bool = False) -> Verdict:
    """`entries` are all that every node sent in one interval, and all that it accepted."""
    return _Judge(truth, entries, colluding | truth.fleet.generator, auditors_keys).verdict()


class _Judge:
    def __init__(self, truth: Truth, entries: Sequence[Entry], colluding: Flags, auditors_keys: bool) -> None:
        self._truth = truth
        self._colluding = colluding
        self._auditors_keys = auditors_keys
        self._everyone = np.arange(truth.fleet.agents, dtype=np.int32)
        self._flat = np.bincount(truth.bids.agent, truth.bids.p_max_kw - truth.bids.p_min_kw) == 0
        self._inputs_at = cache(self._true_inputs)
        self._seals_by_digest: dict[bytes, FleetSeals] = {}
        self._seals_by_column: dict[tuple[bytes, int], list[int]] = {}
        self._opened: dict[int, set[int]] = defaultdict(set)
        self._zones: dict[float, int] = {}
        self._true: dict[Unknown, int] = {}
        self._span = Span()
        for request, reply in answered(entries):
            self._enter_answer(request, reply)
        for played in pass_logs(truth.fleet, entries):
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
        if not isinstance(request, m.AskOpening | m.AskCanarySeals):
            return
        announce = request.announce
        for seal in self._seals(announce, len(announce.probes)):
            self._span.add(Equation({(_SEAL, seal): 1}, seal))
        if isinstance(request, m.AskOpening) and isinstance(reply, m.Opening):
            self._opened[announce.pass_id].add(request.column)
            agents = np.flatnonzero(unpack_flags(request.participants, len(self._everyone))).tolist()
            each = self._seals(announce, request.column)
            if sum(each[agent] for agent in agents) != reply.total:
                agents = [agent for agent in agents if agent not in self._truth.retired]
            if sum(each[agent] for agent in agents) != reply.total:
                raise Unexplained("an opening is not the sum of its set's seals")
            own = sum(each[agent] for agent in agents if self._colluding[agent])
            terms: dict[Unknown, int] = {
                (_SEAL, each[agent]): 1 for agent in agents if not self._colluding[agent]
            }
            self._span.add(Equation(terms, reply.total - own))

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
        """By agent."""
        digest, fleet = announce.digest, self._truth.fleet
        if digest not in self._seals_by_digest:
            self._seals_by_digest[digest] = FleetSeals(fleet, self._truth.seal_key, digest, fleet.active)
        if (digest, column) not in self._seals_by_column:
            self._seals_by_column[digest, column] = self._seals_by_digest[digest].one_by_one(column).tolist()
        return self._seals_by_column[digest, column]

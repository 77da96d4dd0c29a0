"""Which homes an attacker has read in one interval: exact linear algebra on all that it saw.

The equations are the rows and the auditor's answers. The unknowns are the masks whose keys it lacks, the
honest homes' seals and inputs, and the blurs. Hosts with no home are on the attacker's side. In its favour,
- it has any row that left a host, to whomever and in whatever sum, since it could have asked for it;
- a home's input is one unknown in all passes, and at neighbouring prices, since curves can be interpolated;
- it knows which homes respond to none of the prices announced, and each of those has one input;
- masks, seals or blurs that are equal are one unknown, whatever was meant to set them apart.

A home is *read* if one of its inputs, or the difference of two, follows. The judge does not trust its own
model: it checks each message against the true bids and keys, and works out the number that was read.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hushgrid.consensus.masks import next_seed
from hushgrid.consensus.members import members_of, seal_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import to_bitmap
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import blur_kw
from hushgrid.market.units import Flags
from hushgrid.proof import UNITS_PER_KW, Commitment, Context, Member, Row, commit
from hushgrid.proof.curve import SCALAR_BYTES
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context
from hushgrid.protocol.opened import shown
from hushgrid.protocol.record import unpack_flags
from hushgrid.system.errors import Rejected
from hushgrid_testbed.attack.active.homes import responsive
from hushgrid_testbed.attack.active.span import Equation, Span, Unknown
from hushgrid_testbed.attack.active.truth import SECRETS, Joined, Truth, Unexplained
from hushgrid_testbed.transcripts.recorder import Entry

NEIGHBOURING = 3  # steps of the grid

_WIDEST_JUDGED_WHOLE = 4  # of a wider ladder, the columns that were opened and its two ends
_MASK, _ROW, _SEAL, _BLUR, _FLAT_INPUT, _INPUT = range(
    6
)  # an unknown's first number: the order of elimination
_ROUNDING = UNITS_PER_KW // 10**6
_FEW_UNITS = 100
"""An attacker can try so many values of a sum's last bits."""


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
    """Yields what coordinators asked of the auditor and were not refused, in the order of the replies."""
    asked: dict[int, m.AuditRequest] = {}
    for entry in (entry for entry in entries if entry.node.role == "coordinator"):
        if isinstance(entry.message, m.AuditRequest):
            asked[entry.message.nonce] = entry.message
        elif isinstance(entry.message, m.AuditReply) and not isinstance(entry.message, m.AuditRefusal):
            yield asked[entry.message.nonce], entry.message


class Judge:
    def __init__(self, truth: Truth, entries: Sequence[Entry], colluding: Flags) -> None:
        """`entries` are all that every node sent in one interval, and all that it accepted."""
        fleet = truth.fleet
        self._truth = truth
        self._honest = fleet.homes & ~colluding
        honest_hosts = {*fleet.host[self._honest].tolist()}
        everyone = [each for lives in truth.joined.values() for each in lives]
        self._joined = [each for each in everyone if each.host in honest_hosts]
        prices = [price for each in everyone for price in (each.context.prices[0], each.context.prices[-1])]
        self._flat = ~responsive(truth.bids, min(prices, default=0.0), max(prices, default=0.0))
        self._inputs_at = cache(self._true_inputs)
        self._salts = {
            (each.context.pass_digest, each.homes[0]): each.salt
            for each in everyone
            if each.homes and each.salt
        }
        self._seals_of = cache(self._seals_of_a_set)
        self._zones: dict[float, int] = {}
        self._true: dict[Unknown, int] = {}
        self._opened: dict[bytes, set[int]] = defaultdict(set)
        self._exact: dict[tuple[bytes, bytes], set[int]] = defaultdict(set)
        """Both have columns: by the announcement's digest, and by that and the set."""
        self._answers = [equation for pair in answered(entries) for equation in self._from_answer(*pair)]
        self._points = [each.message for each in entries if isinstance(each.message, m.Seals) and each.sent]
        seeds = {
            entry.message.seed
            for entry in entries
            if isinstance(entry.message, m.Seed)
            and not {entry.node.number, entry.peer.number} <= honest_hosts
        }
        for joined in everyone:
            joined.check(truth)
        renewals = [entry.message for entry in entries if isinstance(entry.message, m.Prepare)]
        self._unmasked = [*self._free_of_masks(seeds, renewals)]

    def verdict(self, auditors_keys: bool = False, ignoring_blurs: bool = False) -> Verdict:
        """An attacker that is `ignoring_blurs` takes them for zero, so its readings are wrong by them."""
        span = Span()
        for terms, value in (*self._answers, *self._unmasked):
            known = {each for each in terms if auditors_keys and each[0] in (_SEAL, _BLUR)}
            left = {
                each: factor
                for each, factor in terms.items()
                if each not in known and not (ignoring_blurs and each[0] == _BLUR)
            }
            span.add(Equation(left, value - sum(terms[each] * each[1] for each in known)))
        readings: dict[int, list[Reading]] = defaultdict(list)
        alike: dict[object, tuple[Unknown, int]] = {}
        groups = []
        for pivot, (terms, value) in span.solved_from((_FLAT_INPUT,)):
            home = pivot[1]
            groups.append(len({home, *(unknown[1] for unknown in terms)}))
            other, other_value = alike.setdefault((home, frozenset(terms.items())), (pivot, value))
            if groups[-1] == 1:
                true = self._true[pivot] + sum(factor * self._true[each] for each, factor in terms.items())
                readings[home].append(Reading(value, true))
            elif other != pivot:
                readings[home].append(Reading(value - other_value, self._true[pivot] - self._true[other]))
        for home, true in (*self._split_into_squares(), *self._guessed()):
            readings[home].append(Reading(true, true))
        best = {home: min(each, key=lambda one: abs(one.found - one.true)) for home, each in readings.items()}
        return Verdict(best, 1 if best else min(groups, default=None))

    # The auditor's answers.

    def _from_answer(self, request: m.AuditRequest, reply: m.AuditReply) -> Iterator[Equation]:
        if isinstance(request, m.AskOpening) and isinstance(reply, m.Opening):
            self._opened[request.announce.digest].update(request.columns)
            if request.exact:
                self._exact[request.announce.digest, bytes(request.participants)].update(request.columns)
            for column, opened in zip(request.columns, reply.totals, strict=True):
                yield self._from_opening(request, column, opened)
        elif isinstance(request, m.AskLook) and isinstance(reply, m.LookOpenings):
            self._opened[request.announce.digest].update(request.columns)
            for column, total in zip(request.columns, reply.totals, strict=True):
                yield self._from_a_look(request, column, total)
        elif isinstance(request, m.AskSealsShown) and isinstance(reply, m.SealsShown):
            fleet = self._truth.fleets[request.announce.version]
            seals = self._seals_of(fleet, pass_context.of_the_fleet(request.announce), request.participants)
            homes = [row for member, row in seals.items() if not fleet.generator[member.number]]
            generators = [row for member, row in seals.items() if fleet.generator[member.number]]
            rows = [Row.sum(len(request.announce.probes), homes), *generators]
            try:
                shown(request.announce, [*map(commit, rows)], request.columns, reply.opening)
            except Rejected as error:
                raise Unexplained("the auditor showed other seals than the set's") from error

    def _from_opening(self, request: m.AskOpening, column: int, total: int) -> Equation:
        """A weakened auditor may have gone by either directory."""
        most = 0 if request.exact else blur_kw(self._truth.fleet.home_count) * UNITS_PER_KW
        for fleet in self._truth.fleets.values():
            rows = self._seals_of(fleet, pass_context.of_the_fleet(request.announce), request.participants)
            seals = {member: row.cell(column) for member, row in rows.items()}
            if abs(blur := total - sum(seals.values())) <= most:
                hidden = [(_SEAL, seal) for member, seal in seals.items() if self._honest[member.number]]
                hidden += [(_BLUR, blur)] if blur else []
                return Equation(dict.fromkeys(hidden, 1), sum(number for _, number in hidden))
        raise Unexplained("an opening is not the sum of its set's seals")

    def _from_a_look(self, request: m.AskLook, column: int, total: int) -> Equation:
        fleet, weight = self._truth.fleets[request.announce.version], request.stands_for
        rows = self._seals_of(fleet, pass_context.of_the_fleet(request.announce), request.participants)
        homes = sum(len(member.agents) for member in rows if fleet.homes[member.number])
        seals = {member.number: row.cell(column) for member, row in rows.items()}
        blur = total - sum(
            (weight if fleet.homes[number] else homes) * seal for number, seal in seals.items()
        )
        if abs(blur) > weight * blur_kw(fleet.home_count) * UNITS_PER_KW:
            raise Unexplained("a look's opening is not the weighed sum of its set's seals")
        terms: dict[Unknown, int] = {(_SEAL, seal): weight for at, seal in seals.items() if self._honest[at]}
        terms |= {(_BLUR, blur): 1} if blur else {}
        return Equation(terms, sum(factor * unknown[1] for unknown, factor in terms.items()))

    def _seals_of_a_set(self, fleet: Fleet, context: Context, participants: bytes) -> dict[Member, Row]:
        agents, seals = unpack_flags(participants, fleet.agents) & fleet.active, {}
        for host in np.unique(fleet.host[agents]).tolist():
            cell, down = fleet.cell(fleet.cell_of(host)), to_bitmap(~agents[fleet.agents_of(host)])
            for member in members_of(cell, cell.own_host[host], SECRETS.exchange_key(host), down).all:
                salt = self._salts.get((context.pass_digest, member), b"")
                seals[member] = seal_of(context, cell, member, SECRETS.seal_key(host), salt)
        return dict(sorted(seals.items(), key=lambda each: each[0].number))

    # The rows.

    def _free_of_masks(self, seeds: set[bytes], renewals: list[m.Prepare]) -> Iterator[Equation]:
        """Yields, column by column, the sums of rows in which every mask is known or cancels."""
        hand_ins = [hand_in for joined in self._joined for hand_in in joined.hand_ins]
        seeds = seeds.union(*(each.seeds.values() for each in hand_ins))
        renewed: dict[int, set[bytes]] = defaultdict(set)
        for last, new in dict.fromkeys((each.follows, each.preparation) for each in renewals if each.follows):
            renewed[new] |= {next_seed(seed, new) for seed in seeds | renewed[last]}
        seeds = seeds.union(*renewed.values())
        keys = {key for each in hand_ins for key in each.keys.values()}
        masks: dict[Row, int] = {}
        span = Span()
        for number, joined in enumerate(self._joined):
            terms: dict[Unknown, int] = {(_ROW, number): 1} if joined.homes else {}
            for edge, sign in joined.edges.items():
                if edge.seed not in seeds and edge.key(joined.context) not in keys:
                    terms[_MASK, masks.setdefault(joined.masks[edge], len(masks))] = sign
            if joined.has_sent_its_row:
                span.add(Equation(terms, 0))
        for pivot, (terms, _) in span.solved_from((_ROW,)):
            rows = [(self._joined[number], factor) for (_, number), factor in (terms | {pivot: 1}).items()]
            for column in self._columns(rows[0][0].begin.announce):
                yield self._sum_of(rows, column)

    def _sum_of(self, rows: list[tuple[Joined, int]], column: int) -> Equation:
        """The attacker is told by how much each proof has rounded its bid."""
        terms: dict[Unknown, int] = defaultdict(int)
        value = 0
        for joined, factor in rows:
            assert joined.homes
            member, proved = joined.homes
            price, seal = joined.context.prices[column], joined.seal.cell(column)
            bid = sum(self._inputs_at(price)[home] for home in member.agents)
            if abs(proved.input.cell(column) - bid) > _ROUNDING:
                raise Unexplained(f"the input of host {joined.host} is not its homes' bid")
            for unknown in ((_SEAL, seal), *(self._input(home, price) for home in member.agents)):
                terms[unknown] += factor
            value += factor * (bid + seal)
        return Equation(terms, value)

    def _columns(self, announce: m.Announce) -> Sequence[int]:
        width = len(announce.probes)
        if width <= _WIDEST_JUDGED_WHOLE:
            return range(width)
        return sorted({0, width - 1, *self._opened[announce.digest]})

    def _input(self, home: int, price: float) -> Unknown:
        unknown = (_FLAT_INPUT, home) if self._flat[home] else (_INPUT, home, self._zone(price))
        self._true.setdefault(unknown, self._inputs_at(price)[home])
        return unknown

    def _zone(self, price: float) -> int:
        """Returns the place on the grid of the first neighbouring price that came up."""
        if price not in self._zones:
            place = int(np.searchsorted(price_grid(self._truth.fleet.limits), price))
            near = (zone for zone in self._zones.values() if abs(zone - place) <= NEIGHBOURING)
            self._zones[price] = next(near, place)
        return self._zones[price]

    def _true_inputs(self, price: float) -> list[int]:
        bids, fleet = self._truth.bids, self._truth.fleet
        return [int(kw * UNITS_PER_KW) for kw in np.bincount(bids.agent, bids.power_kw(price, fleet.limits))]

    # What is not linear.

    def _split_into_squares(self) -> Iterator[tuple[int, int]]:
        """Yields the homes whose falls follow from an exact total's last bits, each with its fall.

        From one price of a ladder to the next, each input falls by a square. A sum of two squares can be
        factored into them, unless the other homes add enough to its last bits.
        """
        for (digest, participants), columns in self._exact.items():
            inside = unpack_flags(participants, len(self._honest))
            members = (
                each.homes for each in self._joined if each.homes and each.begin.announce.digest == digest
            )
            inputs = {member: proved.input for member, proved in members if inside[member.number]}
            for low, high in (pair for pair in pairwise(sorted(columns)) if pair[0] + 1 == pair[1]):
                falls = sorted(
                    (row.cell(low) - row.cell(high), member.agents) for member, row in inputs.items()
                )
                if sum(fall for fall, _ in falls[:-2]) < _FEW_UNITS:
                    yield from (
                        (own[0], fall) for fall, own in falls[-2:] if fall > _ROUNDING and len(own) == 1
                    )

    def _guessed(self) -> Iterator[tuple[int, int]]:
        """Yields the homes for which a commitment to a seal would bear out a guess at the input.

        The attacker takes its guess off the sealed row, and commits to what is left, with no blinding.
        """
        points = {(each.plan, number): point for each in self._points for number, point in each.each.items()}
        for joined in self._joined:
            if joined.homes and (point := points.get((joined.begin.plan, joined.homes[0].number))):
                member, proved = joined.homes
                if Commitment(point) == commit(Row(joined.seal.data[:-SCALAR_BYTES] + bytes(SCALAR_BYTES))):
                    yield member.number, proved.input.cell(0)

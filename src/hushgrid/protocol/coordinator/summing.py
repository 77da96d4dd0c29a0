"""Summing the fleet: one pass, until the cells' totals are proved and have enough homes.

Each cell deals with its own hosts. The leader only asks again, and a cell then does better if it can. So a
cell that moves, a crowd that comes back and an auditor that has lost its proofs all cost time, and no pass.
It waits for every cell, until the deadline if need be. `opening` says when the totals will do.

A cell that lacks only a few homes gives its total early, and the leader waits for the fleet's missing homes
together. If too many of them come back meanwhile, each cell sums again, and settles its own doubts.
"""

import logging
import math
from collections.abc import Collection
from typing import Literal

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.members import generators_among
from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.fleet.graph import from_bitmap, to_bitmap
from hushgrid.market.search import Search
from hushgrid.market.units import Flags, Floats
from hushgrid.proof import Commitment, Row, false_rows
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.cell.doubt import allowance_of, waits_for
from hushgrid.protocol.coordinator.assignment import OWN
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.coordinator.election import CLEARLY_MORE
from hushgrid.protocol.coordinator.opening import CellEvidence, Objection, Standing, objection
from hushgrid.protocol.coordinator.resources import Resources
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.verdict import Gate
from hushgrid.protocol.record import unpack_flags
from hushgrid.protocol.signing import outlook_for
from hushgrid.protocol.work import Work, sleep
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

Outcome = Literal["decided", "price_missed", "overtaken", "unproved"]
"""How a pass ended. docs/protocol.md says what each means."""

_HELD_BELOW_SHARE = 0.6  # of the agents
_MANY_HOSTS = 8
_MAY_HAVE_ANOTHER_TOKEN = 0.002  # of the agents


class Summing:
    """Lasts for one interval, and is run again for each pass."""

    def __init__(self, resources: Resources, cells: Cells, gate: Gate, search: Search) -> None:
        self.reason = "deadline"
        """Why there are no totals, or what to record if time runs out."""
        self.passes = gate.passes_before
        self.rounds = 0
        self.announce: m.Announce | None = None
        """Of the pass that is running, or has yet to be ended."""
        self.totals: dict[int, m.CellTotal] = {}
        """By cell, of that pass. A cell with no participant has none."""
        self._summed: dict[int, m.Summed] = {}
        self._counted: dict[tuple[int, bytes], tuple[int, int]] = {}
        """By cell and bitmap: how many agents it has, and how many homes."""
        self._unproved: set[int] = set()
        """The cells whose newest totals the auditor has not borne out."""
        self._in_an_outage: set[int] = set()
        self._own_passes = 0
        self._has_held = self._may_fall = False
        self._lacked_homes = False
        self._too_late: dict[int, Flags] = {}
        """By cell: the homes that the auditor would refuse, since sets only shrink."""
        self._new_homes: dict[int, Flags] = {}
        """By cell that has any: the homes that count towards `min_share` only if they take part."""
        self._gate = gate
        self._search = search
        self._resources = resources
        self._cells = cells
        self._context = resources.context
        self._auditor = resources.auditor
        self._fleet = gate.fleet
        self._tuning = resources.tuning
        self._among = gate.fleet.home_count

    def run(self, standing: m.AuditStanding) -> Work[SealedTotals | None]:
        """Begins a pass, or asks for the totals again if the last has not been ended."""
        if self.announce is None and self._own_passes == self._tuning.max_passes:
            self.reason = "no_certificate"
            return None
        announce, began_at = self.announce or self._begin_a_pass(standing), self._context.now()
        self._may_fall = standing.may_fall
        self._ask(announce)
        yield from self._ask_the_auditor(announce)  # it refuses at once a pass that it would never open
        yield from self._await_cells()
        while not self._is_given_up():
            self._mind_an_outage(began_at)
            awaits_the_rest = self._awaits_the_rest()
            if not (self._objection(with_doubts=False) or awaits_the_rest):
                self._resources.stopwatch.begin("checking")
                proved = yield from self._borne_out(announce)
                yield from self._await_the_missing({cell: total for cell, (total, _) in proved.items()})
                if not (self._objection() or (yield from self._hold_if_thin())):
                    return self._sealed(announce, {cell: proved[cell] for cell in self.totals})
            self._resources.stopwatch.begin("summing")
            self._note(reason := self._objection())
            is_about_a_few = reason in ("deadline", "no_certificate") and not awaits_the_rest
            settled = [cell for cell in self._summed if is_about_a_few and self._is_settled(cell)]
            if reason:
                self._cells.pass_on_the_unheard(self._summed.keys() - self.totals.keys())
            yield from sleep(self._context, timeouts.SUM_AGAIN_AFTER_S)
            if self._cells.replies(m.Summed).keys() <= self._summed.keys():  # a new answer is judged first
                self._ask(announce, settled)
            yield from self._await_cells()
        return None

    def _await_the_missing(self, proved: dict[int, m.CellTotal]) -> Work[None]:
        """Returns once the fleet's doubts are over, or more than waiting is needed.

        Doubts that outlast the long wait may be those of a cell that is cut off. It moves if it owes a total.
        """
        few = allowance_of(self._fleet.home_count).few
        over_at = self._context.now() + waits_for(self._tuning.silence_s, self._gate.deadline_s, 0.0).long_s
        while True:
            self._unproved = {cell for cell, total in self.totals.items() if total != proved.get(cell)}
            if self._objection(with_doubts=False) or not self._objection():
                return
            if sum(each.doubts.back for each in self._summed.values()) > few or self._context.now() > over_at:
                self._among = 0
                return
            self._resources.stopwatch.begin("doubting")
            yield from sleep(self._context, timeouts.LEADER_TICK_S)
            self._take(self._cells.replies(m.Summed))

    def _is_settled(self, cell: int) -> bool:
        must_settle = not self._among and self._summed[cell].doubts != m.Doubts()
        return self._standing(cell) == "whole" and not must_settle

    def _sealed(self, announce: m.Announce, proved: dict[int, tuple[m.CellTotal, m.CellSum]]) -> SealedTotals:
        self.reason = "deadline"
        self._cells.outages.too_few_at = -math.inf
        sealed = SealedTotals.of(self._fleet, announce, self._search.window, proved)
        liars = {host: why for each in self._summed.values() for host, why in each.liars.items()}
        return replace(sealed, liars=liars)

    def note_the_deadline(self) -> None:
        if self.announce:
            self._cells.outages.note_a_deadline(self._unanswered())

    @property
    def has_begun(self) -> bool:
        return self._own_passes > 0

    def announcement(self, probes: Floats, standing: m.AuditStanding) -> m.Announce:
        """Returns one for the next pass. A look is not counted, so it has the number of the pass after it."""
        fleet = self._fleet
        return m.Announce(
            interval=self._gate.interval,
            number=1 + max([self.passes, *(each.pass_number for each in standing.openings)]),
            pass_id=self._context.nonce(),
            version=fleet.version,
            gate_closed_at=self._gate.closed_at,
            probes=probes.tolist(),
            token=standing.token,
            outlook=outlook_for(self._gate.interval, self._gate.previous, self._resources.membership).digest,
            consensus=self._tuning.consensus if len(fleet.cells) == 1 else "tree",
        )

    def end_pass(self, outcome: Outcome) -> None:
        self.log(outcome)
        self.announce, self.totals, self._summed = None, {}, {}

    def log(self, outcome: Outcome) -> None:
        if self.announce is None:
            return
        fields = {
            "interval": self._gate.interval,
            "pass": self.passes,
            "outcome": outcome,
            "probes": len(self.announce.probes),
            "cells": len(self.totals),
            "agents": sum(each.agents for each in self.totals.values()),
            "hosts": sum(each.hosts for each in self.totals.values()),
            "by_tree": sum(each.by_tree for each in self.totals.values()),
            "took_s": max((each.took_s for each in self._summed.values()), default=0.0),
        }
        log.info("pass", extra={"fields": fields})

    # Asking.

    def _begin_a_pass(self, standing: m.AuditStanding) -> m.Announce:
        fleet = self._fleet
        self._own_passes += 1
        self.rounds += SECRET_ROUNDS + 2  # a row goes to its root, and then to the cell
        newest_opened = max((each.pass_number for each in standing.openings), default=0)
        if standing.left_out:
            late = unpack_flags(standing.left_out, MAX_AGENTS)
            cells = map(fleet.cell, fleet.cells)
            self._too_late = {cell.cell_number: late[cell.agent_numbers] & cell.homes for cell in cells}
        new_homes = ((cell, rules.new_homes(fleet.cell(cell), standing.counted)) for cell in fleet.cells)
        self._new_homes = {cell: own for cell, own in new_homes if own.any()}
        so_far = [each.exact for each in standing.openings]
        blurred_left = rules.openings_left(so_far, fleet.limits, exact=False) if standing.may_blur else 0
        self.totals, self._summed = {}, {}
        self.announce = self.announcement(self._search.ladder(blurred_left), standing)
        self.passes = self.announce.number
        # The cells may have gone on with an earlier leader's pass. If it is the one that is due, it will do.
        is_the_first = self._own_passes == 1 and self.passes - 1 > newest_opened
        running = self._gate.running if is_the_first and not self._gate.has_new_orders else None
        if running and running == replace(self.announce, number=self.passes - 1, pass_id=running.pass_id):
            self.announce, self.passes = running, running.number
        if exact := standing.exact_pass:  # no other can be opened
            self.announce, self.passes = exact, exact.number
        return self.announce

    def _ask(self, announce: m.Announce, settled: Collection[int] = ()) -> None:
        """It asks each cell that has an agent left to take part. That may make it run a new plan."""
        whole, fewest_homes, requests = self._fleet, self._fewest_homes(), {}
        spare_s = timeouts.spare_s(self._tuning.silence_s, self._gate.deadline_s)
        hurry_at = self._resources.time.read() + min(timeouts.LONG_SILENCE, spare_s)
        missed = self._gate.generators_missed
        for cell in map(whole.cell, whole.cells):
            too_late = self._too_late.get(cell.cell_number)
            if cell.agent_count > (0 if too_late is None else too_late.sum()):
                requests[cell.cell_number] = m.Sum(
                    announce=announce,
                    version=cell.version,
                    homes_needed=fewest_homes - whole.home_count + cell.home_count,
                    hurry_at=hurry_at,
                    generators_out=self._gate.operator.generators_out,
                    too_late=b"" if too_late is None else to_bitmap(too_late),
                    generators_missed=missed,
                    among=self._among,
                )
        self._cells.ask(requests, settled)

    def _await_cells(self) -> Work[None]:
        """Returns once all have replied, but for those in an outage."""
        look_at = self._context.now()
        while not self._cells.have_replied():
            if self._context.now() >= look_at:
                look_at = self._context.now() + timeouts.LEADER_TICK_S
                self._take(self._cells.replies(m.Summed))
                if self._unanswered() <= self._in_an_outage:
                    return
            yield
        self._take(self._cells.replies(m.Summed))

    def _take(self, summed: dict[int, m.Summed]) -> None:
        cells = self._cells
        self._in_an_outage = cells.outages.cells(cells.states, cells.runners) & cells.asked.keys()
        self._summed, self._unproved = summed, set()
        self.totals = {
            cell: each.total for cell, each in summed.items() if each.total and self._has_any(cell)
        }

    def _unanswered(self) -> set[int]:
        return self._cells.asked.keys() - self._summed.keys()

    def _ask_the_auditor(self, announce: m.Announce) -> Work[dict[int, m.CellSum]]:
        sets = {cell: total.participants for cell, total in self.totals.items()}
        plans = {cell: total.plan for cell, total in self.totals.items()}
        request = m.AskCellSums(self._context.nonce(), announce.interval, announce, sets, plans)
        return (yield from self._auditor.answer(request, m.CellSums)).cells

    # Judging the answers.

    def _borne_out(self, announce: m.Announce) -> Work[dict[int, tuple[m.CellTotal, m.CellSum]]]:
        """Returns the totals that commit to what the auditor has from the proofs and its own seals.

        A cell goes on once any replica has checked its proofs, so this one gets a moment to catch up.
        """
        over_at = self._context.now() + timeouts.AUDITOR_ANSWERS_WITHIN_S
        sums = yield from self._ask_the_auditor(announce)
        while self.totals.keys() - sums.keys() and self._context.now() < over_at:
            yield from sleep(self._context, timeouts.LEADER_TICK_S)
            sums = yield from self._ask_the_auditor(announce)
        cells = {cell: (total, sums[cell]) for cell, total in self.totals.items() if cell in sums}
        if len(cells) < len(self.totals):
            self._auditor.prefer_another()
        claims: dict[tuple[int, int], tuple[Row, Commitment]] = {}
        false = set()
        for cell, (total, proved) in cells.items():
            rows = 1 + len(generators_among(self._fleet.cell(cell), self._participants(cell)))
            try:
                claims |= {(cell, at): each for at, each in enumerate(_claims(total, proved, rows, announce))}
            except Rejected:
                false.add(cell)
        for cell in sorted(false | {cell for cell, _ in false_rows(claims)}):
            self._cells.accuse(cell)
            del cells[cell]
        return cells

    def _has_any(self, cell: int) -> bool:
        total = self._summed[cell].total
        return total is not None and self._count(cell, total)[0] > 0

    def _count(self, cell: int, total: m.CellTotal) -> tuple[int, int]:
        if (key := (cell, total.participants)) not in self._counted:
            own = from_bitmap(total.participants, self._fleet.cell(cell).agents)
            homes = own & self._fleet.cell(cell).homes
            self._counted[key] = int(np.count_nonzero(own)), int(np.count_nonzero(homes))
        return self._counted[key]

    def _participants(self, cell: int) -> Flags:
        return from_bitmap(self.totals[cell].participants, self._fleet.cell(cell).agents)

    def _homes(self, cell: int) -> int:
        return self._count(cell, self.totals[cell])[1] if cell in self.totals else 0

    def _count_uncovered(self, cell: int, summed: m.Summed) -> int:
        """The first homes of a batch to start wait for their neighbours, and hold up nobody."""
        new = self._new_homes.get(cell, np.zeros(0, np.bool_))
        return max(0, summed.without_cover - int((new & from_bitmap(summed.uncovered, len(new))).sum()))

    def _fewest_homes(self) -> int:
        """The low share is only for homes that cells have done without. A late cell may yet bring its own."""
        yet_to_run = sum(
            int(np.count_nonzero(own & ~self._participants(cell) if cell in self.totals else own))
            for cell, own in self._new_homes.items()
        )
        usual = self._fleet.fewest_homes_at(self._gate.interval, yet_to_run)
        must_fall = self._may_fall and self._fleet.home_count - self._lacking() < usual
        return self._fleet.fewest_homes_at(self._gate.interval, yet_to_run, must_fall)

    def _lacking(self) -> int:
        """Returns how many homes of the cells that have answered, or can't, are in no total."""
        cells = self._summed.keys() | self._in_an_outage
        return sum(self._fleet.cell(cell).home_count - self._homes(cell) for cell in cells)

    def _objection(self, with_doubts: bool = True) -> Objection | None:
        evidence = [self._evidence(cell, with_doubts) for cell in self._cells.asked]
        return objection(evidence, self._fewest_homes(), self._fleet.home_count)

    def _evidence(self, number: int, with_doubts: bool) -> CellEvidence:
        cell, summed = self._fleet.cell(number), self._summed.get(number)
        without_cover = self._count_uncovered(number, summed) if summed else 0
        has_generators = cell.agent_count > cell.home_count
        doubts = summed.doubts if summed and with_doubts else m.Doubts()
        return CellEvidence(
            self._standing(number), has_generators, self._homes(number), without_cover, doubts
        )

    def _standing(self, cell: int) -> Standing:
        if (summed := self._summed.get(cell)) is None:
            return "in_an_outage" if cell in self._in_an_outage else "unanswered"
        if summed.has_failed or cell in self._unproved:
            return "false"
        return "in_doubt" if summed.in_doubt or self._has_just_lost_all(cell) else "whole"

    def _has_just_lost_all(self, number: int) -> bool:
        """So many hosts don't all fail by chance, so the way to them has, where no probe can see that."""
        cell = self._fleet.cell(number)
        lacks_all = number not in self.totals and self._summed[number].homes_at_most is not None
        return lacks_all and self._gate.hosts_last_counted(cell) >= _MANY_HOSTS

    def _mind_an_outage(self, began_at: float) -> None:
        """An outage lasts until the answers that end it. A cell that is still at work shows none."""
        self._cells.enough_homes = self._fewest_homes()
        self._lacked_homes |= self._fleet.home_count - self._lacking() < self._cells.enough_homes
        if self._lacked_homes and self._context.now() > began_at + timeouts.PAUSE_S:
            self._cells.outages.too_few_at = self._context.now()
        self._lacked_homes &= self._objection() is not None

    def _awaits_the_rest(self) -> bool:
        """An outage that began after it had held good totals has taken none of their homes."""
        way_back_s = self._resources.concentrator.route_to(0).way_back_s
        back_by = self._cells.outages.back_by(way_back_s, self._gate.deadline_at)
        return self._context.now() < back_by and self._may_grow() and not self._has_held

    def _may_grow(self) -> bool:
        return any(each.homes_at_most is not None for each in self._summed.values())

    def _is_given_up(self) -> bool:
        """Returns whether asking again can't help, and sets the `reason` if so.

        Hosts may have joined before the auditor lost its log. Only after another leader is that likely.
        """
        agents = sum(int(self._participants(cell).sum()) for cell in self.totals)
        allowed = max(1, _MAY_HAVE_ANOTHER_TOKEN * agents) if self._gate.inherited else agents
        if sum(each.with_another_token for each in self._summed.values()) > allowed:
            self.reason = "auditor_refused"
            return True
        most = [
            self._homes(c) if it.homes_at_most is None else it.homes_at_most for c, it in self._summed.items()
        ]
        has_hope = self._unanswered() or (self._may_grow() and sum(most) >= self._fewest_homes())
        if not has_hope and (reason := self._objection()):
            self.reason = reason
            return True
        return False

    def _note(self, reason: str | None) -> None:
        """The leader's links may be up and yet lead nowhere. Until a cell answers, only time is lacking."""
        if reason == "too_few_homes" != self.reason:
            self._resources.election.ping("host", "concentrator")
        if reason != "deadline" and self._summed:
            self.reason = reason or "deadline"

    def _hold_if_thin(self) -> Work[bool]:
        """If a pass lacks much of the fleet, another coordinator gets a moment to take over and do better.

        Returns whether this one can do better itself. That is once, and only if there is time for it.
        A concentrator's total counts as its whole cell, since any other coordinator would get the same.
        """
        election, now = self._resources.election, self._context.now()
        sizes = {cell: self._count(cell, total)[0] for cell, total in self.totals.items()}
        sizes |= {
            cell: self._fleet.cell(cell).agent_count
            for cell in sizes
            if self._cells.runners.get(cell, OWN) != OWN
        }
        taken_out = len(self._gate.operator.generators_out)  # no other coordinator would have those either
        agents = election.weighted(sum(sizes.values()) + taken_out, sizes.get(0, 0) + taken_out)
        needed_s = max(timeouts.LONGEST_HOLD_S, 2 * max(self._summed[cell].took_s for cell in sizes))
        hold_s = min(timeouts.LONGEST_HOLD_S, self._gate.deadline_at - needed_s - now)
        is_thin = agents < _HELD_BELOW_SHARE * self._fleet.agent_count
        if self._has_held or not is_thin or hold_s < timeouts.PING_ANSWER_S:
            return False

        def reaches_more() -> bool:
            return election.reach() > CLEARLY_MORE * agents

        self._has_held = True
        election.ping("host", "concentrator")
        yield from sleep(self._context, timeouts.PING_ANSWER_S)
        yield from sleep(self._context, hold_s - timeouts.PING_ANSWER_S, unless=reaches_more)
        return reaches_more()


def _claims(
    total: m.CellTotal, proved: m.CellSum, rows: int, announce: m.Announce
) -> list[tuple[Row, Commitment]]:
    """Returns each row with what it must commit to. Raises `Rejected` unless both name the same inputs."""
    inputs, seals = ([*map(Commitment.read, points)] for points in (proved.inputs, proved.seals))
    if inputs != [*map(Commitment.read, total.inputs)] or {len(total.rows), len(inputs), len(seals)} != {
        rows
    }:
        raise Rejected("other_inputs")
    return [(Row.read(total.rows[at], len(announce.probes)), inputs[at] + seals[at]) for at in range(rows)]

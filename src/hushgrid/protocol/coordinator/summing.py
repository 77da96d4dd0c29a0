"""Summing the fleet: one pass, until the cells' totals are proved and have enough homes.

Each cell deals with its own hosts. The leader only asks again, and a cell then does better if it can. So a
cell that moves, a crowd that comes back and an auditor that has lost its proofs all cost time, and no pass.
A late cell is left out, unless the fleet needs its homes or it has a generator: see `lateness`.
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
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap, to_bitmap
from hushgrid.market.search import Search
from hushgrid.market.units import Flags, Floats
from hushgrid.proof import Commitment, Row, false_rows
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.cell.patience import is_a_crowd
from hushgrid.protocol.coordinator.assignment import OWN
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.coordinator.election import CLEARLY_MORE
from hushgrid.protocol.coordinator.lateness import Lateness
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
_MAY_SIT_OUT = 0.005  # of the homes, for want of cover. It is all that promise 5 allows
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
        self._without_cover: dict[int, int] = {}
        """By cell, as it last said in this pass. That stands while it is asked again."""
        self._counted: dict[tuple[int, bytes], tuple[int, int]] = {}
        """By cell and bitmap: how many agents it has, and how many homes."""
        self._lateness = Lateness(resources, cells, gate)
        self._own_passes = 0
        self._crowd_had_s = 0.0
        """For how long a cell has waited in vain for a crowd, in an earlier pass."""
        self._has_held = self._may_fall = False
        self._lacked_homes = self._lacked_a_cell = False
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

    def run(self, standing: m.AuditStanding) -> Work[SealedTotals | None]:
        """Begins a pass, or asks for the totals again if the last has not been ended."""
        if self.announce is None and self._own_passes == self._tuning.max_passes:
            self.reason = "no_certificate"
            return None
        announce, began_at = self.announce or self._begin_a_pass(standing), self._context.now()
        were_all_proved, self._may_fall = True, standing.may_fall
        self._lateness.begin_a_pass()
        self._ask(announce, spent_s=self._crowd_had_s)
        yield from self._ask_the_auditor(announce)  # it refuses at once a pass that it would never open
        yield from self._await_cells(began_at)
        while not self._is_given_up():
            self._mind_an_outage(began_at)
            settled: Collection[int] = ()
            if not (self._shortfall() or self._awaits_the_rest()):
                self._resources.stopwatch.begin("checking")
                proved = yield from self._borne_out(announce)
                is_whole = len(proved) == len(self.totals)
                if were_all_proved and not is_whole:  # so a cell has time to send its proofs again
                    were_all_proved = False
                    self._lateness.start_again()
                self.totals = {cell: total for cell, (total, _) in proved.items()}
                settled = () if is_whole or self._shortfall() else proved
                is_good = not self._shortfall() and (
                    is_whole or self._context.now() >= self._lateness.late_at()
                )
                if is_good and (yield from self._hold_if_thin()):
                    self._lateness.start_again()  # or a cell that tries to do better would be lost whole
                elif is_good:
                    self.reason = "deadline"
                    self._cells.outage_at = -math.inf
                    self._lacked_a_cell = bool(self._unheard())
                    sealed = SealedTotals.of(self._fleet, announce, self._search.window, proved)
                    liars = {host: why for each in self._summed.values() for host, why in each.liars.items()}
                    return replace(sealed, liars=liars)
            else:
                self._lateness.start_again()  # likewise
            self._resources.stopwatch.begin("summing")
            self._note(self._shortfall())
            yield from sleep(self._context, timeouts.SUM_AGAIN_AFTER_S)
            if self._cells.replies(m.Summed).keys() <= self._summed.keys():  # a new answer is judged first
                self._ask(announce, settled)
            yield from self._await_cells(began_at)
        return None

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
        for cell, summed in self._summed.items():
            if is_a_crowd((homes := self._fleet.cell(cell).home_count) - self._homes(cell), homes):
                self._crowd_had_s = max(self._crowd_had_s, summed.took_s)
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
        self.totals, self._summed, self._without_cover = {}, {}, {}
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

    def _ask(self, announce: m.Announce, settled: Collection[int] = (), spent_s: float = 0.0) -> None:
        """It asks each cell that has an agent left to take part. That may make it run a new plan.

        An outage may have missed the last pass of some cells. They wait `spent_s` less for their crowds.
        """
        whole, fewest_homes, requests = self._fleet, self._fewest_homes(), {}
        now, time, usual_s = self._context.now(), self._resources.time.read(), self._hurry_s()
        late_at = self._lateness.late_at()
        missed = self._gate.generators_missed
        most_s = timeouts.SUMMING_SHARE * max(0.0, self._gate.deadline_at - now)
        for cell in map(whole.cell, whole.cells):
            too_late = self._too_late.get(cell.cell_number)
            if cell.agent_count > (0 if too_late is None else too_late.sum()):
                homes_needed = fewest_homes - whole.home_count + cell.home_count
                can_do_without = homes_needed <= 0 and cell.agent_count == cell.home_count
                hurry_s = max(0.0, usual_s - spent_s) if cell.agent_count == cell.home_count else usual_s
                due_in_s = late_at - now if can_do_without and late_at > now + hurry_s else most_s
                requests[cell.cell_number] = m.Sum(
                    announce=announce,
                    version=cell.version,
                    homes_needed=homes_needed,
                    hurry_at=time + hurry_s,
                    generators_out=self._gate.operator.generators_out,
                    too_late=b"" if too_late is None else to_bitmap(too_late),
                    due_after_s=max(0.0, min(due_in_s, most_s) - hurry_s),
                    generators_missed=missed,
                )
        self._cells.ask(requests, settled)

    def _hurry_s(self) -> float:
        """Returns how long a cell may now spend on waiting for hosts that are not there."""
        left_s = max(0.0, self._gate.deadline_at - self._context.now())
        return min(timeouts.HURRY_AFTER_S * self._tuning.silence_s, timeouts.SPARE_SHARE * left_s)

    def _await_cells(self, began_at: float) -> Work[None]:
        """Returns once all have replied, or the rest are late, or it is time to ask again.

        If enough cells took long, the rest get as long again, since they probably share the cause. No cell
        is asked again while the others may yet bring enough, since it would give up its total for a new plan.
        """
        now, replies, has_enough = self._context.now, -1, False
        ask_again_at = over_at = now() + self._hurry_s()
        look_at = now()
        while True:
            is_over = self._cells.have_replied()
            if is_over or now() >= min(look_at, over_at):
                summed, look_at = self._cells.replies(m.Summed), now() + timeouts.LEADER_TICK_S
                if is_over or len(summed) != replies:
                    replies = len(summed)
                    self._take(summed)
                    has_enough = not self._shortfall()
                    over_at = now() + min(now() - began_at, self._hurry_s()) if has_enough else ask_again_at
                self._lateness.tick()
                if has_enough or self._may_become_enough():
                    over_at = max(over_at, self._lateness.late_at())
                if is_over or now() >= over_at:
                    return
            yield

    def _may_become_enough(self) -> bool:
        unheard = sum(cell.home_count for cell in self._unheard())
        return bool(self.totals) and sum(map(self._homes, self.totals)) + unheard >= self._fewest_homes()

    def _take(self, summed: dict[int, m.Summed]) -> None:
        self._summed = summed
        self.totals = {
            cell: each.total for cell, each in summed.items() if each.total and self._has_any(cell)
        }
        self._without_cover |= {cell: self._count_uncovered(cell, each) for cell, each in summed.items()}

    @property
    def lacks_a_cell(self) -> bool:
        """Whether it has done without a cell that was late."""
        return self.announce is not None and self._lacked_a_cell

    def _unheard(self) -> list[Fleet]:
        return [self._fleet.cell(cell) for cell in self._cells.asked.keys() - self._summed.keys()]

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
        """Returns how many homes of the cells that have answered are in no total."""
        return sum(self._fleet.cell(cell).home_count - self._homes(cell) for cell in self._summed)

    def _shortfall(self) -> str | None:
        """Returns why the totals so far could not be opened."""
        if any(cell.agent_count > cell.home_count for cell in self._unheard()):
            return "deadline"
        homes, fewest_homes = sum(map(self._homes, self.totals)), self._fewest_homes()
        without_cover = sum(self._without_cover.values())
        if homes + without_cover >= fewest_homes and without_cover > _MAY_SIT_OUT * (homes + without_cover):
            return "too_little_cover"
        if self.totals and homes >= fewest_homes:
            return None
        is_false = self._gate.interval in self._cells.accused.values() or any(
            each.has_failed or (self._has_any(c) and c not in self.totals) for c, each in self._summed.items()
        )
        return "no_certificate" if is_false else "too_few_homes"

    def _mind_an_outage(self, began_at: float) -> None:
        """An outage lasts until the answers that end it. A cell that is still at work shows none."""
        self._cells.enough_homes = self._fewest_homes()
        self._lacked_homes |= self._fleet.home_count - self._lacking() < self._cells.enough_homes
        if self._lacked_homes and self._context.now() > began_at + timeouts.PAUSE_S:
            self._cells.outage_at = self._context.now()
        self._lacked_homes &= self._shortfall() is not None

    def _awaits_the_rest(self) -> bool:
        return self._context.now() < self._lateness.back_by() and self._may_grow()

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
        has_hope = self._unheard() or (self._may_grow() and sum(most) >= self._fewest_homes())
        if not has_hope and (shortfall := self._shortfall()):
            self.reason = shortfall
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

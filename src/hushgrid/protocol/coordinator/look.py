"""The look: a quick pass over the prompt homes of a tenth of the cells, and the generators.

Its blurred totals place the window, so that the whole fleet is summed once even if the price jumps. It asks
each cell once, and waits only until the auditor's rules are met. Nothing rests on it, so it checks no total
and saves nothing. If it fails or is slow, the pass goes ahead with the window around the last price.
"""

import logging
import math
from collections.abc import Iterable
from typing import Literal

import numpy as np

from hushgrid.consensus.members import generators_among
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap, to_bitmap
from hushgrid.market.look import Placing, ladder_of_a_look
from hushgrid.market.search import Search
from hushgrid.proof import Row
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.agent_lists import are_in
from hushgrid.protocol.auditor import looks
from hushgrid.protocol.coordinator.auditor_link import Refused
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.coordinator.resources import Resources
from hushgrid.protocol.coordinator.verdict import Gate
from hushgrid.protocol.opened import to_kw
from hushgrid.protocol.record import pack_flags
from hushgrid.protocol.work import Work, sleep
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

Outcome = Literal["placed", "too_few_homes", "too_slow", "refused"]
"""How a look ended. docs/look.md says what each means."""


def cells_to_look_at(fleet: Fleet, token: bytes) -> list[int]:
    """Returns none if they hold most of a fleet of very few cells, since a look would then save nothing."""
    drawn = looks.drawn_cells(fleet, token)
    return drawn if 2 * sum(fleet.cell(cell).home_count for cell in drawn) <= fleet.home_count else []


class Look:
    def __init__(self, resources: Resources, cells: Cells, gate: Gate, search: Search) -> None:
        self.ladder = ladder_of_a_look(search, gate.fleet.limits)
        self._resources = resources
        self._context = resources.context
        self._cells = cells
        self._gate = gate
        self._fleet = gate.fleet
        self._search = search
        self._began_at = self._context.now()
        self._allowed_s = _allowed_s(gate, resources.tuning.silence_s, self._began_at)
        """The cells have so long, and the auditor has what they leave and as long again."""
        self._over_at = self._began_at + self._allowed_s

    def run(self, announce: m.Announce, share: float) -> Work[None]:
        """`share` is what the auditor asks of the drawn cells' homes."""
        fleet, drawn = self._fleet, cells_to_look_at(self._fleet, announce.token)
        if not (drawn and announce.probes):
            return
        self._ask(announce, drawn, share)
        totals = yield from self._await_enough(looks.fewest_homes(fleet, drawn, share))
        summed_s = self._context.now() - self._began_at
        self._over_at += self._allowed_s
        try:
            outcome = totals if isinstance(totals, str) else (yield from self._place(announce, totals))
        except (Refused, Rejected) as error:
            log.warning("the look of interval %d could not be opened: %s", announce.interval, error)
            outcome = "refused"
        fields = {
            "interval": announce.interval,
            "outcome": outcome,
            "cells": drawn,
            "window": 1 + self._search.window.high - self._search.window.low,
            "summed_s": round(summed_s, 3),
            "took_s": round(self._context.now() - self._began_at, 3),
        }
        log.info("look", extra={"fields": fields})

    def _ask(self, announce: m.Announce, drawn: list[int], share: float) -> None:
        """A cell with generators must give a total, drawn or not. Any other gives up if it lacks homes."""
        hurry_at, requests = self._resources.time.read() + self._left_s(), {}
        for number in self._fleet.cells:
            cell = self._fleet.cell(number)
            if _has_generators(cell) or number in drawn:
                homes_needed = looks.fewest_homes(self._fleet, [number], share)
                requests[number] = m.Sum(
                    announce=announce,
                    version=cell.version,
                    homes_needed=0 if _has_generators(cell) else homes_needed,
                    hurry_at=hurry_at,
                    generators_out=self._gate.operator.generators_out,
                    too_late=b"" if number in drawn else to_bitmap(cell.homes),
                    generators_missed=self._gate.generators_missed,
                    prompt_only=True,
                )
        self._cells.ask(requests)

    def _await_enough(self, fewest_homes: int) -> Work[dict[int, m.CellTotal] | Outcome]:
        """Returns the totals as soon as they have enough homes, and each cell with generators has replied."""
        heard = -1
        while self._left_s() > 0:
            has_all = self._cells.have_replied()
            if len(replies := self._cells.replies(m.Summed)) != heard:
                heard, totals = len(replies), {cell: it.total for cell, it in replies.items() if it.total}
                unheard = map(self._fleet.cell, self._cells.asked.keys() - replies.keys())
                if not any(map(_has_generators, unheard)) and self._homes_in(totals) >= fewest_homes:
                    return totals
            if has_all:
                return "too_few_homes"
            yield
        return "too_slow"

    def _homes_in(self, totals: dict[int, m.CellTotal]) -> int:
        cells = ((self._fleet.cell(number), total.participants) for number, total in totals.items())
        return sum(int(np.count_nonzero(from_bitmap(own, cell.agents) & cell.homes)) for cell, own in cells)

    def _place(self, announce: m.Announce, totals: dict[int, m.CellTotal]) -> Work[Outcome]:
        """Raises `Refused`, or `Rejected` for a row of the wrong size."""
        fleet, auditor = self._fleet, self._resources.auditor
        participants, rows = self._added_up(announce, totals)
        homes = self._homes_in(totals)
        stands_for = max(homes, min(self._homes_expected(totals, homes), fleet.home_count))
        plans = {cell: total.plan for cell, total in totals.items()}
        sample = stands_for / homes, self._resources.past_looks
        placing = Placing(self._search, fleet.limits, fleet.home_count, *sample, self._gate.operator.bid)
        while prices := placing.next_prices(looks.MAX_OPENINGS):
            columns = [*map(announce.probes.index, prices)]
            about = announce.interval, announce, participants, plans, stands_for
            auditor.ask(m.AskLook(self._context.nonce(), *about, columns))
            yield from sleep(self._context, self._left_s(), unless=lambda: not auditor.waiting)
            if auditor.waiting:
                auditor.drop()
                return "too_slow"
            for column, seals in zip(columns, auditor.take(m.LookOpenings).totals, strict=False):
                total = looks.weighed(rows, column, homes, stands_for) - seals
                placing.opened(announce.probes[column], to_kw(total // homes))
        placing.move_the_window()
        return "placed"

    def _homes_expected(self, cells: Iterable[int], homes: int) -> int:
        """Returns as many as the last record has, or more if these cells have more `homes` than they had."""
        last = self._gate.previous
        if not (last and last.homes and last.lists):
            return self._fleet.home_count
        own = np.concatenate([cell.agent_numbers[cell.homes] for cell in map(self._fleet.cell, cells)])
        before = int(np.count_nonzero(are_in(last.lists.participants, own)))
        return max(last.homes, last.homes * homes // max(1, before))

    def _added_up(self, announce: m.Announce, totals: dict[int, m.CellTotal]) -> tuple[bytes, list[Row]]:
        """Returns the packed set, and the homes' row followed by the generators'."""
        probes, participants = len(announce.probes), np.zeros(self._fleet.agents, np.bool_)
        homes, generators = [], []
        for number, total in totals.items():
            cell = self._fleet.cell(number)
            participants[cell.agent_numbers] = own = from_bitmap(total.participants, cell.agents)
            if len(total.rows) != 1 + len(generators_among(cell, own)):
                raise Rejected("other_inputs")
            homes.append(Row.read(total.rows[0], probes))
            generators += [Row.read(row, probes) for row in total.rows[1:]]
        return pack_flags(participants), [Row.sum(probes, homes), *generators]

    def _left_s(self) -> float:
        return self._over_at - self._context.now()


def _allowed_s(gate: Gate, silence_s: float, now: float) -> float:
    """A look is worth half of the last clearing's time, since on busy machines a pass costs more too."""
    last = gate.previous
    worth_s = (last.committed_at - last.gate_closed_at) / 2 if last else math.inf
    return min(max(timeouts.A_LOOK * silence_s, worth_s), timeouts.SPARE_SHARE / 2 * (gate.deadline_at - now))


def _has_generators(cell: Fleet) -> bool:
    return cell.agent_count > cell.home_count

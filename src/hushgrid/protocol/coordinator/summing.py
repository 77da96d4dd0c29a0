"""Summing the fleet: passes, until one gives certified totals that the auditor may open.

The leader asks the cells who is ready. Each then runs its part of a pass, and this adds up what they give.
The totals are still sealed, so a pass can be dropped at any point, and that costs only time.
"""

import logging
import math
from collections import Counter
from typing import Literal

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.open_rounds import USUAL_FANOUT
from hushgrid.consensus.proof import is_inspected, seed_for
from hushgrid.consensus.receipts import hosts_of, unpack_names
from hushgrid.consensus.roll_call import MAY_SIT_OUT, MAY_SIT_OUT_AT_LAST
from hushgrid.fleet.graph import to_bitmap
from hushgrid.market.search import Search
from hushgrid.market.units import Ints, among
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.coordinator.election import CLEARLY_MORE
from hushgrid.protocol.coordinator.jobs import Work, before, sleep, until
from hushgrid.protocol.coordinator.resources import Resources
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.verdict import Gate
from hushgrid.protocol.record import unpack_agents
from hushgrid.protocol.signing import outlook_for
from hushgrid.protocol.wait import Wait

log = logging.getLogger(__name__)

WorthRepeating = Literal["hosts_back", "cell_unheard", "few_lack_cover"]
Outcome = m.Word | WorthRepeating | Literal["decided", "price_missed", "window_proven", "second_token"]
"""How a pass ended. docs/protocol.md says what each means."""
Ready = dict[int, m.Mustered]
"""By cell."""

_HELD_BELOW_SHARE = 0.6  # of the agents


class Summing:
    """Lasts for one interval, and is run again for each pass that is to be opened."""

    def __init__(self, resources: Resources, cells: Cells, gate: Gate, search: Search) -> None:
        self.reason = "deadline"
        """Why there are no totals, or what to record if time runs out."""
        self.passes = gate.passes_before
        self._announce: m.Announce | None = None
        """Of the pass that is running, or has yet to be ended."""
        self._summed: dict[int, m.Summed] = {}
        """By cell, of that pass."""
        self._canary_seals: Ints = np.empty(0, np.int64)
        self._weights = b""
        """Both are the auditor's, for that pass."""
        self._ended: Counter[Outcome] = Counter()
        """This leader's earlier passes. They decide how the next is run."""
        self._earlier_rounds = 0
        self._invited: Ready = {}
        self._took_s = 0.0
        """Both of the last pass that gave totals."""
        self._too_late: dict[int, bytes] = {}
        """By cell: the homes that the auditor would refuse, since sets only shrink."""
        self._gate = gate
        self._search = search
        self._resources = resources
        self._cells = cells
        self._context = resources.context
        self._fleet = gate.fleet
        self._tuning = resources.tuning

    @property
    def rounds(self) -> int:
        return self._earlier_rounds + max((each.rounds for each in self._summed.values()), default=0)

    @property
    def may_gossip(self) -> bool:
        is_whole = len(self._fleet.cells) == 1
        has_failed = any(
            self._gate.interval <= interval + timeouts.TREE_AFTER_GOSSIP_FOR
            for interval in self._resources.gossip_failed_in
        )
        return (
            self._tuning.consensus == "gossip" and is_whole and not has_failed and self._gossip_left_s() > 0
        )

    def cell_ratios(self, pass_id: int | None) -> dict[int, m.CellRatios]:
        """By the cell that has the fleet's reader."""
        announce = self._announce
        if announce is None or announce.reader is None or announce.pass_id != pass_id:
            return {}
        ratios = dict(total.ratio for total in self._totals().values() if total.ratio)
        return {self._fleet.cell_of(announce.reader): m.CellRatios(announce.pass_id, ratios)}

    def run(self, standing: m.AuditStanding, refused: SealedTotals | None) -> Work[SealedTotals | None]:
        """`refused` are totals that the auditor would not open, for a false receipt."""
        if refused:
            if isinstance(result := (yield from self._do_without_false_receipts(refused)), SealedTotals):
                return result
            self.end_pass(result)
        self.passes = max([self.passes, *(each.pass_number for each in standing.openings)])
        if standing.left_out:
            late = self._fleet.homes & among(self._fleet.agent_numbers, unpack_agents(standing.left_out))
            cells = map(self._fleet.cell, self._fleet.cells)
            self._too_late = {cell.cell_number: to_bitmap(late[cell.agent_numbers]) for cell in cells}
        forgive = False
        while self._ended.total() < self._tuning.max_passes:
            ready = yield from self._await_enough_hosts(forgive)
            result = yield from self._run_pass(standing, ready)
            if isinstance(result, SealedTotals):
                self.reason = "deadline"
                if (yield from self._hold_if_thin()):
                    result = yield from self._repeat(standing, result, "hosts_back")
                while why := self._why_repeat():
                    result = yield from self._repeat(standing, result, why, spare_s=self._took_s)
                return result
            retry_in_s, lost_most = self._retry_in_s(ready), self._a_cell_lost_most(ready)
            self.end_pass(result)
            thin_passes = self._ended["too_little_cover"]
            forgive = result == "too_few_answered"
            if result == "second_token":
                self.reason = "auditor_refused"
                return None
            if result == "too_few_answered":
                self._lack("too_few_homes")
                if retry_in_s and not (yield from self._await_newcomers(ready, retry_in_s)):
                    return None
            if result == "too_little_cover":
                self.reason = result
                # The dropped may be the missing cover, but backups step only over hosts off the roster.
                forgive = thin_passes % 2 == 0 and not lost_most
                pauses = min(thin_passes - 1, timeouts.LONGEST_MUSTER_PAUSE)  # neighbours may be restarting
                yield from sleep(self._context, pauses * timeouts.MUSTER_EVERY_S)
        self.reason = "no_certificate" if self.reason == "deadline" else self.reason
        return None

    def end_pass(self, outcome: Outcome) -> None:
        self.log(outcome)
        self._ended[outcome] += self._announce is not None
        newest = max([self.passes, *(each.newest_pass for each in self._summed.values())])
        self.passes = min(newest, self.passes + self._tuning.max_passes)
        self._earlier_rounds = self.rounds
        self._announce = None
        self._summed = {}

    def log(self, outcome: Outcome) -> None:
        if self._announce is None:
            return
        waits_s = (each.waits_s for each in self._summed.values() if each.waits_s)
        fields = {
            "interval": self._gate.interval,
            "pass": self.passes,
            "outcome": outcome,
            "probes": len(self._announce.probes),
            "cells": len(self._summed),
            "agents": self._count("staying"),
            "waits_s": max(waits_s, key=lambda waits: waits[-1][-1], default=[]),  # of the slowest cell
        }
        log.info("pass", extra={"fields": fields})

    # Before a pass.

    def _await_enough_hosts(self, forgive: bool) -> Work[Ready]:
        """After an outage hosts come back one by one, so do not start with the first few."""
        most_hosts, settled_at = math.inf, 0.0
        while True:
            ready = yield from self._ask_who_is_ready(forgive)
            hosts = sum(each.hosts for each in ready.values())
            if hosts > most_hosts:  # only more than ever, so none can put it off twice
                most_hosts, settled_at = hosts, self._context.now() + self._tuning.takeover_s
            if not hosts or sum(each.homes for each in ready.values()) < self._fleet.fewest_homes_at(
                self._gate.interval
            ):
                self._lack("too_few_homes")
            elif sum(each.agents for each in ready.values()) < min(2, self._fleet.agent_count):
                self.reason = "too_little_cover"
            elif not self._any_are_absent(ready) or self._context.now() >= settled_at:
                return ready
            most_hosts = most_hosts if most_hosts < math.inf else hosts
            forgive = True
            yield from sleep(self._context, timeouts.MUSTER_EVERY_S)

    def _await_newcomers(self, before: Ready, retry_in_s: float) -> Work[bool]:
        """Or the time to try stalled hosts again. False if neither can come."""
        retry_at = self._context.now() + retry_in_s
        while self._context.now() < retry_at:
            ready = yield from self._ask_who_is_ready(forgive=True)
            if any(_has_newcomers(before.get(cell), now) for cell, now in ready.items()):
                return True
            if retry_at >= self._gate.deadline_at and not self._any_are_absent(ready):
                return False
            yield from sleep(self._context, timeouts.MUSTER_EVERY_S)
        return True

    def _ask_who_is_ready(self, forgive: bool) -> Work[Ready]:
        terms, late, cells = (forgive, self._search.may_find_imbalance), self._too_late, self._fleet.cells
        self._cells.ask({cell: m.Muster(self._gate_of(cell), *terms, late.get(cell, b"")) for cell in cells})
        yield from until(self._cells.have_replied)
        return self._cells.replies(m.Mustered)

    def _any_are_absent(self, ready: Ready) -> bool:
        return len(ready) < len(self._fleet.cells) or any(each.absent_hosts for each in ready.values())

    def _lack(self, reason: str) -> None:
        """The leader's links may be up and yet lead nowhere."""
        if self.reason != reason:
            self._resources.election.ping("host", "concentrator")
        self.reason = reason

    def _gate_of(self, cell: int) -> m.CellGate:
        whole, own = self._fleet, self._fleet.cell(cell)
        return m.CellGate(
            interval=self._gate.interval,
            version=own.version,
            inherited=self._gate.inherited,
            homes_needed=whole.fewest_homes_at(self._gate.interval) - whole.home_count + own.home_count,
            agents_elsewhere=whole.agent_count - own.agent_count,
            generators_out=self._gate.operator.generators_out,
        )

    # A pass.

    def _run_pass(self, standing: m.AuditStanding, ready: Ready) -> Work[SealedTotals | Outcome]:
        """The cells begin at once, and get the auditor's seals on the canary when those have come."""
        self.passes += 1
        self._announce = announce = self._announcement(standing, ready)
        began_at, auditor = self._context.now(), self._resources.auditor
        cells = [cell for cell, each in ready.items() if each.hosts]
        self._cells.ask({cell: self._sum_for(cell, announce, began_at, None) for cell in cells})
        auditor.ask(m.AskCanarySeals(self._context.nonce(), announce.interval, announce))
        yield from until(lambda: self._hear_cells() or not auditor.waiting)
        if auditor.waiting:
            auditor.drop()
            return self._failure() or "overtaken"
        given = auditor.take(m.CanarySeals)
        seals = m.view(
            given.each + given.keys + given.digests, np.int64, 2 + bool(given.seed), self._fleet.agents
        )
        self._cells.ask(
            {cell: self._sum_for(cell, announce, began_at, seals, given.seed) for cell in self._cells.asked}
        )
        self._canary_seals, self._weights = seals[0], given.weights
        yield from self._await_totals(inspected=bool(given.seed))
        if failure := self._failure() or self._failure_of_the_sum():
            return failure
        if announce.fanout and any(each.has_ratio and not each.gossiped for each in self._totals().values()):
            log.warning("gossip did not converge, so the tree is used for now. A host may be far or slow")
            self._resources.gossip_failed_in.clear()
            self._resources.gossip_failed_in.add(announce.interval)
        self._invited, self._took_s = ready, self._context.now() - began_at
        return self._sealed(announce)

    def _do_without_false_receipts(self, refused: SealedTotals) -> Work[SealedTotals | Outcome]:
        """The auditor names their hosts, whose cells repair the same pass. So one home can't cost another."""
        announce, cells = refused.announce, self._cells
        if self._announce != announce:
            return "overtaken"  # the cells no longer have it
        cells.ask(dict.fromkeys(self._totals(), m.FoldByHost(announce.pass_id, self._weights)))
        yield from until(cells.have_replied)
        replies = cells.replies(m.Folded).items()
        folds = [each for cell, reply in replies for each in reply.folds if self._are_its_own(cell, each)]
        request = m.AskFalseReceipts(self._context.nonce(), announce.interval, announce, folds)
        named = yield from self._resources.auditor.answer(request, m.FalseReceipts)
        cells.ask(dict.fromkeys(cells.asked, m.SumWithout(announce.pass_id, named.hosts)))
        yield from self._await_totals(inspected=is_inspected(self._fleet))
        result = self._failure() or self._failure_of_the_sum() or self._sealed(announce)
        is_as_before = isinstance(result, SealedTotals) and result.folds == refused.folds
        return "failed_certificate" if is_as_before else result

    def _are_its_own(self, cell: int, folds: m.Folds) -> bool:
        """Or a concentrator could have the hosts of any other cell named, and left out."""
        named = unpack_names(folds.names)
        return named is not None and bool(np.isin(hosts_of(named), self._fleet.cell(cell).host_numbers).all())

    def _sealed(self, announce: m.Announce) -> SealedTotals | Outcome:
        window, totals = self._search.window, self._totals()
        sealed = SealedTotals.of(self._fleet, announce, window, totals, self._canary_seals, self._weights)
        if sealed and (sealed.is_damaged() or len(sealed.folds) < 2):
            return "failed_certificate"
        return sealed or "too_few_homes"

    def _announcement(self, standing: m.AuditStanding, ready: Ready) -> m.Announce:
        """After passes that heard too little, it has backup neighbours, more patience and more copies."""
        is_whole = len(self._fleet.cells) == 1
        so_far = [each.exact for each in standing.openings]
        blurred_left = rules.openings_left(so_far, self._fleet.limits, exact=False)
        probes = self._search.ladder(blurred_left).tolist()
        gossips = self.may_gossip and self._search.is_placed  # its ninety rounds are too dear for a guess
        readers = (each.reader for _, each in sorted(ready.items()) if each.reader is not None)
        silences = max(1, self._ended["too_little_cover"]) + self._ended["too_few_answered"]
        return m.Announce(
            interval=self._gate.interval,
            number=self.passes,
            pass_id=self._context.nonce(),
            version=self._fleet.version,
            gate_closed_at=self._gate.closed_at,
            off_roster=[],
            backups=self._ended["too_little_cover"] + self._ended["few_lack_cover"] > 0,
            probes=probes,
            fanout=(self._tuning.fanout or USUAL_FANOUT) if gossips else 0,
            silence_s=self._tuning.silence_s * min(silences, timeouts.MOST_SILENCE),
            token=standing.token,
            outlook=outlook_for(self._gate.interval, self._gate.previous, self._resources.membership).digest,
            reader=None if is_whole else next(readers),
            copies=min(max(1, self._ended["too_little_cover"]), m.MOST_COPIES),
        )

    def _sum_for(
        self, cell: int, announce: m.Announce, began_at: float, seals: Ints | None, seed: bytes = b""
    ) -> m.Sum:
        """`seals` are rows by agent: the sealed canary's, the keys for receipts, and any digests."""
        fleet = self._fleet.cell(cell)
        left_s = self._gate.deadline_at - self._context.now()
        share = max(0, cell - 1) / max(1, len(self._fleet.cells) - 2)
        return m.Sum(
            announce=replace(announce, cell_version=fleet.version if fleet.part else None),
            hurry_in_s=self._gossip_left_s(),
            deadline_in_s=min(left_s, self._cell_patience_s(inspected=bool(seed))) if cell else left_s,
            may_find_imbalance=self._search.may_find_imbalance,
            canary_seals=None if seals is None else seals[0, fleet.agent_numbers].tobytes(),
            keys=None if seals is None else seals[1, fleet.agent_numbers].tobytes(),
            begin_in_s=began_at - self._context.now() + share * self._tuning.spread_s,
            is_last_resort=self._is_last_resort(),
            seed=seed and seed_for(cell, seed),
            seal_digests=b"" if seals is None else seals[2:, fleet.agent_numbers].tobytes(),
        )

    def _is_last_resort(self) -> bool:
        return self._ended["too_little_cover"] >= m.MOST_COPIES

    def _gossip_left_s(self) -> float:
        return self._gate.began_at + timeouts.GOSSIP_SHARE * self._gate.deadline_s - self._context.now()

    def _cell_patience_s(self, inspected: bool) -> float:
        """A cell's slow hosts get their time out of this, so the cell and the leader must go by the same."""
        silence_s, left_s = self._tuning.silence_s, self._gate.deadline_at - self._context.now()
        longer_s = min(timeouts.INSPECTED_CELL_PATIENCE * silence_s, timeouts.INSPECTED_CELL_SHARE * left_s)
        return max(timeouts.CELL_PATIENCE * silence_s, longer_s if inspected else 0.0)

    def _await_totals(self, inspected: bool) -> Work[None]:
        """Cells but the first are waited for by the rule for hosts, with far more patience."""
        asked, now = self._cells.asked, self._context.now
        patience_s = self._cell_patience_s(inspected) + self._tuning.spread_s
        sizes = np.zeros(len(self._fleet.cells), np.int32)
        wait = Wait(now(), asked.keys() - {0}, sizes, 0.0, patience_s, math.inf)
        while not self._hear_cells() and (missing := asked.keys() - self._summed.keys()):
            for cell in wait.missing & self._summed.keys():
                wait.heard(cell, now())
            if 0 not in missing and now() > wait.late_at() + wait.full_patience_s:
                return
            yield

    def _hear_cells(self) -> bool:
        """Whether one has failed."""
        self._cells.have_replied()
        self._summed = self._cells.replies(m.Summed)
        return len(self._totals()) < len(self._summed)

    # After a pass.

    def _totals(self) -> dict[int, m.CellTotal]:
        results = ((cell, each.result) for cell, each in self._summed.items())
        return {cell: result for cell, result in results if isinstance(result, m.CellTotal)}

    def _count(self, field: str) -> int:
        return sum(getattr(each, field) for each in self._summed.values())

    def _failure(self) -> Outcome | None:
        """Some may have joined before the auditor lost its log. Only after another leader is that likely."""
        staying = self._count("staying")
        if self._count("with_another_token") > (
            max(1, MAY_SIT_OUT * staying) if self._gate.inherited else staying
        ):
            return "second_token"
        return next((each.result for each in self._summed.values() if isinstance(each.result, str)), None)

    def _failure_of_the_sum(self) -> Outcome | None:
        """Each cell has judged its own losses as if the others had had none."""
        if (
            self._count("answered_homes") < self._fleet.fewest_homes_at(self._gate.interval)
            or not self._summed
        ):
            return "too_few_answered"
        allowed = MAY_SIT_OUT * self._count("answered")
        if self._is_last_resort():
            allowed = max(allowed, MAY_SIT_OUT_AT_LAST * self._count("answered_homes"))
        return "too_little_cover" if self._count("sitting_out") > allowed else None

    def _retry_in_s(self, ready: Ready) -> float:
        """After too few answered. Stalled hosts get more tries, and a lost cell's hosts will come back."""
        any_stalled = any(each.any_stalled for each in self._summed.values())
        lost_a_cell = any(each.hosts and cell not in self._cells.asked for cell, each in ready.items())
        if lost_a_cell or not any_stalled:
            return 0.0 if lost_a_cell else math.inf
        pauses_s, tries = timeouts.RETRY_STALLED_AFTER_S, self._ended["too_few_answered"]
        if tries < len(pauses_s):
            return pauses_s[tries]
        # It waits for absent hosts until the deadline anyway, so then the pause goes on doubling.
        return pauses_s[-1] * 2.0 ** (tries + 1 - len(pauses_s)) if self._any_are_absent(ready) else math.inf

    def _a_cell_lost_most(self, ready: Ready) -> bool:
        """It drops such hosts only the second time, so the rest have yet to have a pass with backups."""
        return any(cell and 0 < 2 * each.staying < ready[cell].agents for cell, each in self._summed.items())

    def _hold_if_thin(self) -> Work[bool]:
        """If a pass lacks much of the fleet, another coordinator gets a moment to take over and do better.

        Returns whether this one can do better itself, once. Either needs time for a slower pass than this
        one was for the homes that answered. A better pass would not wait for the cells that did not.
        """
        election, now = self._resources.election, self._context.now()
        agents = election.weighted(
            self._count("staying"), self._summed[0].staying if 0 in self._summed else 0
        )
        with_homes = [each for each in self._summed.values() if each.answered_homes]
        took_s = max((each.waits_s[-1][-1] for each in with_homes), default=0.0)
        needed_s = max(timeouts.LONGEST_HOLD_S, 2 * (took_s + self._tuning.spread_s))
        hold_s = min(timeouts.LONGEST_HOLD_S, self._gate.deadline_at - needed_s - now)
        if agents >= _HELD_BELOW_SHARE * self._fleet.host_sizes.sum() or hold_s < timeouts.PING_ANSWER_S:
            return False

        def reaches_more() -> bool:
            return election.reach() > CLEARLY_MORE * agents

        election.ping("host", "concentrator")
        yield from sleep(self._context, timeouts.PING_ANSWER_S)
        yield from sleep(self._context, hold_s - timeouts.PING_ANSWER_S, unless=reaches_more)
        return reaches_more() and not self._ended["hosts_back"]

    def _why_repeat(self) -> WorthRepeating | None:
        """A home that an opened pass lacks is out for the interval. So healthy ones get another chance first.

        That is once for each reason, and only if it leaves time and passes to find the price as well.
        """
        left_s = self._gate.deadline_at - self._context.now()
        if left_s < 2 * self._took_s or 2 * self.passes >= self._tuning.max_passes:
            return None
        unheard = [self._invited[cell].hosts for cell, each in self._summed.items() if not each.staying]
        if max(unheard, default=0) > 1 and not self._ended["cell_unheard"]:  # one host alone may be stalled
            return "cell_unheard"
        return "few_lack_cover" if self._count("sitting_out") and not self._ended["few_lack_cover"] else None

    def _repeat(
        self, standing: m.AuditStanding, thin: SealedTotals, why: WorthRepeating, spare_s: float = 0.0
    ) -> Work[SealedTotals]:
        """One more pass. If it fails, or would leave less than `spare_s`, the thin one will do."""
        self.end_pass(why)

        def better() -> Work[SealedTotals | Outcome]:
            ready = yield from self._await_enough_hosts(forgive=why == "hosts_back")
            return (yield from self._run_pass(standing, ready))

        give_up_at = self._gate.deadline_at - max(spare_s, timeouts.SHARE_FOR_OPENING * self._gate.deadline_s)
        result = yield from before(self._context, give_up_at, better())
        if isinstance(result, SealedTotals):
            return result
        self._resources.auditor.drop()
        self.end_pass(result or "too_few_answered")
        return thin


def _has_newcomers(before: m.Mustered | None, now: m.Mustered) -> bool:
    return before is None or now.greeted > before.greeted or now.hosts > before.hosts

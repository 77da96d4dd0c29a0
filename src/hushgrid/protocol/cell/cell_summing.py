"""One cell's part in a pass, from its announcement to a certified total. `phases.CELL_MOVES` is its outline.

Each phase has one method, which is called once the hosts have replied. Whatever one host does is dealt with
here. The leader hears of a failure only if the whole fleet's pass must be run again.
"""

from collections.abc import Callable
from typing import ClassVar

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.proof import is_inspected
from hushgrid.consensus.roll_call import MAY_SIT_OUT, MAY_SIT_OUT_AT_LAST
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap, to_bitmap
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.cell_pass import CellPass
from hushgrid.protocol.cell.exchange import Exchange
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.phases import CELL_MOVES, CellPhase, Phases
from hushgrid.protocol.signing import is_ratio_of
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership

Graphs = Callable[[Fleet, tuple[int, ...], bytes], Graph]
"""Given the hosts and homes that backup neighbours step over."""

_BACKUPS_BEYOND = 0.1  # of the agents off the roster, or crashed
_BACKUPS_BEYOND_AMONG_HOMES = 1 / 3  # on their own hosts: eight neighbours do, and new ones cost handshakes


class CellSumming:
    def __init__(
        self,
        context: Context,
        membership: Membership,
        graphs: Graphs,
        roster: Roster,
        request: m.Sum,
        may_be_dialling: Callable[[int], bool],
    ) -> None:
        """It is announced at once."""
        self.phase = Phases(CELL_MOVES)
        self.summed: m.Summed | None = None
        self.canary_seals: Ints | None = None
        """By agent. The recovery and an inspection wait for them, since their keys come with them."""
        self._context = context
        self._membership = membership
        self._roster = roster
        self._fleet = fleet = roster.fleet
        self._usual_graph = graphs(fleet, (), b"")
        self._may_be_dialling = may_be_dialling
        self._hurry_at = context.now() + request.hurry_in_s
        self._may_find_imbalance = request.may_find_imbalance
        self._may_sit_out = MAY_SIT_OUT_AT_LAST if request.is_last_resort else MAY_SIT_OUT
        hosts = roster.invited()
        off_roster = sorted(fleet.carrying - hosts)
        share = _BACKUPS_BEYOND if len(fleet.carrying) < fleet.agent_count else _BACKUPS_BEYOND_AMONG_HOMES
        many = -1 if request.announce.backups else share * fleet.agent_count
        missing = roster.to_step_over(hosts)
        crashed = to_bitmap(missing) if missing.sum() > many else b""
        backups = bool(off_roster and (crashed or fleet.host_sizes[off_roster].sum() > many))
        announce = replace(request.announce, off_roster=off_roster, backups=backups, crashed=crashed)
        graph = graphs(fleet, *announce.stepped_over)
        self.exchange = Exchange(context, fleet, replace(request, announce=announce), hosts, roster.known)
        self.current = CellPass(graph, self.exchange)

    def take_seals(self, request: m.Sum) -> None:
        if request.canary_seals is not None and self.canary_seals is None:
            self.canary_seals = m.view(request.canary_seals, np.int64)
            self.current.keys = m.view(request.keys, np.int64) if request.keys else None
            self._challenge = request.seed, m.view(request.seal_digests, np.int64)
            if request.seed:  # the auditor may have taken long, and the leader's patience runs from now
                self.exchange.move_deadline(request.deadline_in_s)

    def advance(self) -> None:
        gossiping = self.phase.now is CellPhase.OPEN_ROUNDS and self.current.announce.consensus == "gossip"
        if gossiping and self._context.now() > self._hurry_at:
            self.exchange.hurry()
        while self.summed is None and self.exchange.is_complete():
            if self.phase.now in (CellPhase.INSPECTING, CellPhase.RECOVERING) and self.canary_seals is None:
                return
            self._WORK[self.phase.now](self)

    def do_without(self, hosts: list[int]) -> None:
        """Once it has a total. A repair finds another, which has no row of theirs."""
        assert self.canary_seals is not None
        self.summed = None
        self.current.take_back(hosts)
        if not self.current.repair:
            self.current.begin_repair(self.canary_seals)
        self.phase.enter(CellPhase.REPAIRING)

    def _call_the_roll(self) -> None:
        """Nothing has been revealed yet, so the pass may be dropped here."""
        roster, graph = self._roster, self.current.graph
        crashed = from_bitmap(self.current.announce.crashed, self._fleet)
        self._roll = roll = self.current.take_roll(
            roster.excluded | roster.too_late | crashed, self._usual_graph
        )
        self._sitting_out = 0
        if roster.seen_later_passes(self.exchange):
            return self._finish("overtaken")
        if roster.has_too_few_homes(roll.answered):
            return self._finish("too_few_answered")
        self._sitting_out = roster.sitting_out(graph, roll)
        if self._sitting_out > roster.may_sit_out(roll.answered, self._may_sit_out):
            return self._finish("too_little_cover")
        if roster.has_too_few_homes(roll.present):
            return self._finish("too_few_homes")
        if is_inspected(self._fleet):
            self._steps = [
                lambda: self.current.ask_for_commitments(*self._challenge),
                self.current.ask_for_proofs,
                self._open_the_rounds,
            ]
            return self.phase.enter(CellPhase.INSPECTING)
        self._open_the_rounds()

    def _inspect(self) -> None:
        self._steps.pop(0)()

    def _open_the_rounds(self) -> None:
        self.current.send_roll_call()
        self.phase.enter(CellPhase.OPEN_ROUNDS)

    def _take_reports(self) -> None:
        if (silent := self.current.begin_recovery() & self._fleet.generator).any():
            self._roster.exclude_generators(silent, self.exchange)
            return self._finish("generator_silent")  # it gave no row, so its setpoint can't be in a record
        self.phase.enter(CellPhase.RECOVERING)

    def _recover(self) -> None:
        """Or repair. Before each question, check that the total which it leads to may be opened."""
        more_to_ask = self.current.take_replies()
        if self._roster.has_too_few_homes(self.current.participants):
            return self._finish("too_few_homes")
        if self.current.stripped() > self._roster.may_sit_out(self.current.present):
            if self.current.repair and self.current.repair.has_evidence:
                self._roster.dropped |= self.current.offenders
            return self._finish("stripped_of_cover")
        if more_to_ask and any(map(self._may_be_dialling, self.exchange.reset)):
            return self._finish("links_reset")
        if more_to_ask:
            return self.current.ask()
        self.phase.enter(CellPhase.CERTIFYING)

    def _certify(self) -> None:
        assert self.canary_seals is not None
        signed = self.current.signed_ratio
        if signed and not is_ratio_of(signed[0], self.current.announce.pass_id, signed[1], self._membership):
            signed = None
        if total := self.current.certify(self.canary_seals, signed):
            is_back = self._may_find_imbalance and self._roster.welcome_back_generators(self.exchange)
            return self._finish("generator_back" if is_back else total)
        if self.current.repair:
            return self._finish("failed_certificate")
        self.current.begin_repair(self.canary_seals)
        self.phase.enter(CellPhase.REPAIRING)

    _WORK: ClassVar[dict[CellPhase, Callable[["CellSumming"], None]]] = {
        CellPhase.SECRET_ROUNDS: _call_the_roll,
        CellPhase.INSPECTING: _inspect,
        CellPhase.OPEN_ROUNDS: _take_reports,
        CellPhase.RECOVERING: _recover,
        CellPhase.CERTIFYING: _certify,
        CellPhase.REPAIRING: _recover,
    }

    def _finish(self, result: m.CellTotal | m.CellFailure) -> None:
        exchange, roll, sizes = self.exchange, self._roll, self._fleet.host_sizes
        bound = [host for host, refusal in exchange.refusals.items() if refusal.reason == "second_token"]
        self.phase.enter(CellPhase.SUMMED)
        self.summed = m.Summed(
            result=result,
            newest_pass=max(self._roster.seen_later_passes(exchange).values(), default=0),
            rounds=self.current.rounds,
            answered=int(roll.answered.sum()),
            answered_homes=int((roll.answered & self._fleet.homes).sum()),
            sitting_out=self._sitting_out,
            staying=int(sizes[sorted(exchange.staying)].sum()),
            with_another_token=int(sizes[bound].sum()),
            any_stalled=bool(exchange.gone or self._roster.dropped),
            waits_s=exchange.waits_s,
        )

"""Which hosts are invited to each pass of one interval.

A host that is given up on is left out of the rest of the interval, and gets a fresh chance in the next. So is
a home that was missing from a set that the auditor has opened, since sets only shrink.
"""

from collections import Counter
from collections.abc import Callable

import numpy as np

from hushgrid.consensus.roll_call import MAY_SIT_OUT, Roll
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags
from hushgrid.protocol.cell.cell_pass import CellPass
from hushgrid.protocol.cell.exchange import Exchange
from hushgrid.protocol.cell.slow_hosts import SlowHosts
from hushgrid.protocol.messages import PROVEN, CellGate, Complaint

_BEYOND_CHANCE = 1e-6
_MANY_EDGES = 24
_PASSES_LOST_TO_A_HOSTS_GENERATORS = 3  # then all are left out, or it could give them up one pass at a time
_EDGES_OF_A_CUT = 8  # most of a home's twelve. One that lacks cover by chance had few to lose
_MAY_BE_THE_PATH = ("silent", "disconnected", "refused")  # the last, if a record or a directory was lost


class Roster:
    def __init__(self, gate: CellGate, fleet: Fleet, ready: Callable[[], set[int]], known: SlowHosts) -> None:
        """`fleet` is the cell's, and `ready` gives its hosts that are connected and up to date."""
        self.gate = gate
        self.fleet = fleet
        self.known = known
        self._ready = ready
        self.offenders: dict[int, Complaint] = {}
        """The hosts that a repair has named, or whose generators have cost a pass."""
        self._taken_out: Flags = fleet.generator & np.isin(fleet.agent_numbers, gate.generators_out)
        self.excluded = self._taken_out.copy()
        self.too_late = np.zeros(fleet.agents, np.bool_)
        """The homes that were missing from an opened set."""
        self.late_hosts: set[int] = set()
        """Those that have no other agents."""
        self.crashed = np.zeros(fleet.agents, np.bool_)
        """The homes that were down in the last pass, on hosts that stayed."""
        self._edges_lost = np.zeros(fleet.hosts)
        """By host: unheard in earlier passes, at the agent that was most cut off in each."""
        self._passes_lost: Counter[int] = Counter()
        """By host, to its generators."""
        self.dropped: dict[int, Complaint] = {}
        self._has_lost_most = False
        self._reset_before: set[int] = set()
        self._renumbered_for: set[int] = set()
        self._welcomed_back: set[int] = set()

    @property
    def banned(self) -> set[int]:
        return {host for host, complaint in self.offenders.items() if complaint in PROVEN}

    def available(self) -> set[int]:
        return (self._ready() & self.fleet.carrying) - self.banned - self.late_hosts

    def invited(self) -> set[int]:
        return self.available() - self.dropped.keys()

    def keep_out(self, homes: Flags) -> None:
        self.too_late = homes
        self.late_hosts = set(self.fleet.carrying) - set(self.fleet.host[self.fleet.active & ~homes].tolist())

    def homes_on(self, hosts: list[int]) -> int:
        """That may still take part."""
        return int(np.isin(self.fleet.host[self.fleet.homes & ~self.too_late], hosts).sum())

    def to_step_over(self, hosts: set[int]) -> Flags:
        """The agents of these invited hosts that are not expected in the next pass."""
        return self.crashed | (self.too_late | self._taken_out & self.fleet.active) & np.isin(
            self.fleet.host, list(hosts)
        )

    def has_too_few_homes(self, agents: Flags) -> bool:
        return bool((agents & self.fleet.homes).sum() < self.gate.homes_needed)

    def may_sit_out(self, agents: Flags, share: float = MAY_SIT_OUT) -> float:
        """How many of these may be lost for want of cover. It is a share of the whole fleet, so that a few
        liars in one cell can't have everybody's pass run again.
        """
        return share * (int(agents.sum()) + self.gate.agents_elsewhere)

    def exclude(self, silent: Flags, exchange: Exchange) -> Flags:
        """Those that fell silent although their host stayed could do so in every pass. Returns them."""
        silent = silent & np.isin(self.fleet.host, list(exchange.staying))
        self.excluded |= silent
        return silent

    def exclude_generators(self, silent: Flags, exchange: Exchange) -> None:
        """They gave no row, so the pass is lost."""
        for host in np.unique(self.fleet.host[self.exclude(silent, exchange)]).tolist():
            self.offenders.setdefault(host, "no_generator_row")
            self._passes_lost[host] += 1
            if self._passes_lost[host] >= _PASSES_LOST_TO_A_HOSTS_GENERATORS:
                self.excluded |= self.fleet.generator & (self.fleet.host == host)

    def note_losses(self, ended: CellPass) -> None:
        """After a pass. A host whose link was reset, as when it restarts, is welcome back once.

        If a cell of homes has lost most of its hosts, its own path to them may have failed. So it blames only
        those that said why they left. But if that happens again while others stay, it blames them all: the
        others need backup neighbours, which step only over hosts that are not invited.
        """
        exchange = ended.exchange
        self.offenders |= ended.offenders
        self.crashed = ended.crashed & self.fleet.homes & np.isin(self.fleet.host, list(exchange.staying))
        if ended.repair:  # whoever showed nothing in it, although its host stayed, may be the liar
            host, shown = self.fleet.host, ended.repair.live
            silent = self.exclude(ended.present & ~shown, exchange)
            self.dropped |= dict.fromkeys(np.setdiff1d(host[silent], host[shown]).tolist(), "silent")
        lost = (exchange.given_up | (exchange.reset & self._reset_before)) - self.seen_later_passes(
            exchange
        ).keys()
        if self.fleet.cell_number and 2 * len(lost) > len(exchange.roster):
            if not (self._has_lost_most and exchange.staying):
                lost = {host for host in lost if exchange.gone[host] not in _MAY_BE_THE_PATH}
            self._has_lost_most = True
        self.dropped |= {host: exchange.gone[host] for host in lost & self._ready()}
        self._reset_before |= exchange.reset
        self._renumbered_for |= self.seen_later_passes(exchange).keys()

    def seen_later_passes(self, exchange: Exchange) -> dict[int, int]:
        """Hosts that have joined another leader's passes, and the newest number.

        Each is believed once, and only if there may have been another leader in this interval.
        """
        return {
            host: refusal.pass_number
            for host, refusal in exchange.refusals.items()
            if self.gate.inherited
            and refusal.reason == "replayed_announcement"
            and refusal.pass_number >= exchange.announce.number
            and host not in self._renumbered_for
        }

    def forgive(self) -> None:
        """There are too few without the dropped hosts. Those that can't help keep their complaint."""
        self.dropped = {
            host: why
            for host, why in self.dropped.items()
            if why == "missed_the_gate" or host in self.late_hosts
        }

    def recall_generators(self) -> None:
        """Those that used to report, and were given up on without having had more time."""
        for number in self.known.reported:
            if self.dropped.get(host := self.fleet.own_host.get(number, -1)) == "silent":
                del self.dropped[host]

    def welcome_back_generators(self, exchange: Exchange) -> bool:
        """Whether a host with a generator only missed the pass, and is here now. Each counts once."""
        missed = self.invited() - exchange.staying - exchange.given_up - self._welcomed_back
        back = {host for host in missed if self.fleet.host_sizes[host] > self.fleet.host_homes[host]}
        self._welcomed_back |= back
        return bool(back)

    def sitting_out(self, graph: Graph, roll: Roll) -> int:
        """How many lack cover. If too many do, the pass is run again, with backups and more patience.

        Those that are cut off from their neighbours do not count if their host has had such before, or one
        host could cost every pass. It is then dropped if that is so for most of its agents. Nor does a single
        home that has just restarted count: the pass is not run again for one that did not stay up.
        """
        fleet, lacks_cover = self.fleet, roll.answered & ~roll.present
        each_way = [np.bincount(end[roll.unheard], minlength=fleet.agents) for end in (graph.src, graph.dst)]
        unheard = np.add(*each_way) * lacks_cover
        cut_off = np.bincount(fleet.host[unheard > 0], minlength=fleet.hosts)
        if cut_off.any() and _is_beyond_chance(graph, roll, agent := int(unheard.argmax())):
            self._edges_lost[fleet.host[agent]] = _EDGES_OF_A_CUT
        not_counted = cut_off * (self._edges_lost >= _EDGES_OF_A_CUT)
        isolated = 2 * not_counted > np.bincount(fleet.host[roll.answered], minlength=fleet.hosts)
        self.dropped |= dict.fromkeys(np.flatnonzero(isolated).tolist(), "isolated")
        if isolated.any():  # it may be what the others lack, and the next pass steps over it
            not_counted *= isolated
        worst = np.zeros(fleet.hosts)  # one slow neighbour explains any number in one direction
        np.maximum.at(worst, fleet.host[unheard > 0], np.maximum(1, 2 * np.minimum(*each_way))[unheard > 0])
        self._edges_lost += worst
        restarted = [host for host in self._reset_before if fleet.host_sizes[host] == 1]
        not_counted[restarted] = np.bincount(fleet.host[lacks_cover], minlength=fleet.hosts)[restarted]
        return roll.sitting_out - int(not_counted.sum())


def _is_beyond_chance(graph: Graph, roll: Roll, agent: int) -> bool:
    """Whether it is alone on its host, and has more unheard edges than the others' losses can explain.

    Then not even its first pass counts. One late message can void all its edges in one direction, so the
    direction with fewer is what matters.
    """
    own = [int((end[roll.unheard] == agent).sum()) for end in (graph.src, graph.dst)]
    others_lost = len(roll.unheard) - sum(own)
    others_heard = np.count_nonzero(roll.counted)
    loss = (others_lost + 1) / (others_lost + others_heard + 2)
    alone_in_losing = min(own) > 0 and not others_lost and others_heard >= _MANY_EDGES
    unexplained = loss ** min(own) < _BEYOND_CHANCE or alone_in_losing
    return bool(unexplained and graph.fleet.host_sizes[graph.fleet.host[agent]] == 1)

"""Which hosts are invited to each pass of one interval.

A host that is given up on is left out of the rest of the interval, and gets a fresh chance in the next.
"""

from collections.abc import Callable

import numpy as np

from hushgrid.consensus.roll_call import MAY_SIT_OUT, Roll
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags
from hushgrid.protocol.coordinator.exchange import Exchange
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.coordinator.offenders import Offenders
from hushgrid.protocol.coordinator.verdict import Gate


class Roster:
    def __init__(self, gate: Gate, ready: Callable[[], set[int]]) -> None:
        """`ready` gives the hosts that are connected and up to date."""
        self._fleet = gate.fleet
        self._ready = ready
        self.suspected = gate.suspected
        self.offenders = Offenders(gate.fleet)
        self.dropped: dict[int, Complaint] = {}
        self._reset_before: set[int] = set()
        self._renumbered_for: set[int] = set()
        self._welcomed_back: set[int] = set()

    def available(self) -> set[int]:
        return (self._ready() & self._fleet.carrying) - self.offenders.banned

    def invited(self) -> set[int]:
        return self.available() - self.dropped.keys()

    def has_enough_homes(self, hosts: set[int]) -> bool:
        """An agent that is alone has no cover, unless it is the whole fleet."""
        fleet, listed = self._fleet, sorted(hosts)
        alone = fleet.host_sizes[listed].sum() < min(2, fleet.host_sizes.sum())
        return bool(hosts and not alone and fleet.host_homes[listed].sum() >= fleet.fewest_homes)

    def forgive(self) -> None:
        """There are too few without them."""
        self.dropped.clear()
        self.suspected = {}

    def note_losses(self, exchange: Exchange) -> None:
        """After a pass. A host whose link was reset, as when it restarts, is welcome back once."""
        lost = (exchange.given_up | (exchange.reset & self._reset_before)) - self.seen_later_passes(
            exchange
        ).keys()
        self.dropped |= {host: exchange.gone[host] for host in lost & self._ready()}
        self._reset_before |= exchange.reset
        self._renumbered_for |= self.seen_later_passes(exchange).keys()

    def seen_later_passes(self, exchange: Exchange) -> dict[int, int]:
        """Hosts that have joined another leader's passes, and the newest number. Each is believed once."""
        return {
            host: refusal.pass_number
            for host, refusal in exchange.refusals.items()
            if refusal.reason == "replayed_announcement"
            and refusal.pass_number >= exchange.announce.number
            and host not in self._renumbered_for
        }

    def hold_another_token(self, exchange: Exchange) -> bool:
        """Whether most agents joined this interval before the auditor lost its log."""
        bound = [host for host, refusal in exchange.refusals.items() if refusal.reason == "second_token"]
        sizes = self._fleet.host_sizes
        return bool(sizes[bound].sum() > sizes[sorted(exchange.staying)].sum())

    def welcome_back_generators(self, exchange: Exchange) -> bool:
        """Whether a host with a generator only missed the pass, and is here now. Each counts once."""
        missed = self.invited() - exchange.staying - exchange.given_up - self._welcomed_back
        back = {host for host in missed if self._fleet.host_sizes[host] > self._fleet.host_homes[host]}
        self._welcomed_back |= back
        return bool(back)

    def drop_the_isolated(self, graph: Graph, roll: Roll) -> None:
        """Hosts and agents that lack cover because they are cut off from their neighbours.

        Homes are not left out for what befell their neighbours: that interval is refused.
        """
        fleet = self._fleet
        bare = roll.answered & ~roll.present
        unheard = np.bincount(
            np.concatenate([graph.src[roll.unheard], graph.dst[roll.unheard]]), minlength=fleet.agents
        )
        cut_off = np.bincount(fleet.host[bare & (unheard > 0)], minlength=fleet.hosts)
        isolated: Flags = 2 * cut_off > np.bincount(fleet.host[roll.answered], minlength=fleet.hosts)
        self.dropped |= dict.fromkeys(np.flatnonzero(isolated).tolist(), "isolated")
        self.offenders.excluded |= bare & (2 * unheard > graph.degree) & ~isolated[fleet.host]


def is_too_thin(roll: Roll, spare_homes: int) -> bool:
    """Whether so many lack cover that the pass should be run again, with backups and a longer timeout."""
    return bool(roll.sitting_out > min(MAY_SIT_OUT * roll.answered.sum(), max(0, spare_homes)))

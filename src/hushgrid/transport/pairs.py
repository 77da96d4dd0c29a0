"""The links of a node that runs cells: sessions with their hosts, through each cell's own pair of brokers."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial

from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol.messages import Begin, Gossip
from hushgrid.protocol.route import DIRECT, Route
from hushgrid.transport.beacon import BrokerState, BrokerWatch
from hushgrid.transport.broker_links import BrokerLinks, brokers_of, check_credentials, credentials
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.peers import Events
from hushgrid.transport.revocations import GuardFeed, OfferedPages
from hushgrid.transport.route_check import RouteCheck
from hushgrid.transport.standby import Standby

_WATCH_EVERY_S_A_PAIR = 0.04  # so that a coordinator's work does not grow with the brokers


class Pairs:
    def __init__(
        self, loop: asyncio.AbstractEventLoop, config: NodeConfig, membership: FileMembership, events: Events
    ) -> None:
        check_credentials(config.keys)
        self._loop = loop
        self._config = config
        self._membership = membership
        self._events = events
        self.leads: Callable[[], bool] = lambda: False
        """While this is so, it sends its cells' beacons."""
        self._links: dict[int, BrokerLinks] = {}
        self._checks: dict[int, RouteCheck] = {}
        """Both are by pair."""
        self._pair_of: dict[Peer, int] = {}
        """By which each host last connected. One that has been moved may be on either of two."""
        self._told: set[Peer] = set()
        """Those of them that the node knows to be connected. The rest are of cells that it stands by for."""
        self._standby = Standby(config.peer)
        self._watches: dict[tuple[tuple[str, ...], int], BrokerWatch] = {}
        self._watched: object = None
        self._followed: object = None
        self._revoked = OfferedPages()
        self._stands_back = False
        self.serve([0] if config.role == "coordinator" else [])

    def serve(self, cells: Iterable[int], is_calm: bool = False, idle_until: float = 0.0) -> None:
        self._asked = [*cells], is_calm, idle_until
        run, standing_by = [] if self._stands_back else self._asked[0], self._standby.cells
        due = self._standby.review(self._membership.fleet, run, idle_until > 0, time.monotonic())
        by_pair = defaultdict(list)
        for cell in (*run, *self._standby.cells):
            by_pair[self._pair(cell)].append(cell)
        for pair in self._links.keys() - by_pair.keys():
            self._links[pair].serve([])
            self._links.pop(pair).close()
            self._checks.pop(pair).close()
        for pair, linked in by_pair.items():
            own = [cell for cell in linked if cell in run]
            if pair not in self._links:
                events = _PairEvents(self._events, self._pair_of, pair, self._tell)
                self._links[pair] = BrokerLinks(
                    self._loop, self._config, self._membership, events, cells=own or linked
                )
                self._links[pair].leads = lambda: self.leads()
            self._links[pair].serve(own, linked[len(own) :])
            self._links[pair].is_calm = is_calm
            self._links[pair].idle_until = idle_until
            self._check(pair)
        if due is not None:
            self._links[self._pair(due)].knock_at(due)
        if standing_by != self._standby.cells:
            for peer in [*self._pair_of]:
                self._tell(peer)

    def stand_back(self, stands_back: bool) -> None:
        """While that is so it serves no cell, since it would end the sessions of a copy of this node."""
        if stands_back != self._stands_back:
            self._stands_back = stands_back
            self.serve(*self._asked)

    @property
    def is_behind(self) -> bool:
        """Whether messages from its hosts are waiting to be read, or its own for a broker to take them."""
        return any(links.is_behind for links in self._links.values())

    def misses_a_broker(self) -> bool:
        return any(check.misses_a_broker() for check in self._checks.values())

    def route_to(self, cell: int) -> Route:
        """Probes pass the frames that wait for the line, so they don't show that hosts have had those."""
        if (check := self._checks.get(pair := self._pair(cell))) is None:
            return DIRECT
        route, links = check.route(), self._links[pair]
        return route._replace(
            sound_at=min(route.sound_at, links.outbox.congested_since()),
            is_cut=route.is_cut or links.keeps_losing_its_broker,
            hung_up_at=links.whereabouts.hung_up_at,
        )

    def is_congested(self, host: Peer) -> bool:
        pair = self._pair_of.get(host)
        return pair is not None and self._links[pair].outbox.congested_since() < math.inf

    def brokers(self) -> dict[str, BrokerState]:
        """By address. Only a coordinator knows."""
        return {at: state for watch in self._watches.values() for at, state in watch.states().items()}

    def cut_off(self) -> dict[int, str]:
        """By the brokers' guards. Only a coordinator knows."""
        return {host: why for watch in self._watches.values() for host, why in watch.cut_off().items()}

    def send(self, peer: Peer, frame: bytes) -> None:
        if (pair := self._pair_of.get(peer)) is not None:
            self._links[pair].send(peer, frame)

    def announced(self, message: Begin | Gossip) -> None:
        for links in self._links.values():
            links.announced(message)

    def prepare(self, peers: Iterable[Peer], callers: Iterable[Peer]) -> None:
        """It has no neighbours."""

    def hang_up(self, peer: Peer) -> None:
        for links in self._links.values():
            links.hang_up(peer)

    def tick(self) -> None:
        if self._config.role == "coordinator" and self._watched is not self._membership.directory:
            self._watch_every_pair()
        if self._standby.cells and self._followed is not self._membership.directory:
            self._followed = self._membership.directory
            for peer in self._pair_of.keys() - self._told:  # it may have moved to a cell that is run here
                self._tell(peer)
        for links in [*self._links.values()]:
            links.tick()
        for pair, links in self._links.items():
            (check := self._check(pair)).tick()
            if links.whereabouts.hung_up_at and check.is_unsound():  # its hosts may have had nowhere to dial
                links.whereabouts.hung_up_at.clear()
        for watch in self._watches.values():
            watch.tick(_WATCH_EVERY_S_A_PAIR * len(self._watches))

    def close(self) -> None:
        for links in self._links.values():
            links.close()
        for watch in self._watches.values():
            watch.close()
        for check in self._checks.values():
            check.close()

    def _tell(self, peer: Peer) -> None:
        """Tells the node of a host that has come or gone, or whose cell has."""
        cell, pair = self._membership.fleet.cell_of(peer.number), self._pair_of.get(peer)
        is_there = pair is not None and not (cell in self._standby.cells and pair == self._pair(cell))
        if is_there and peer not in self._told:
            self._told.add(peer)
            self._events.connected(peer)
        elif peer in self._told and not is_there:
            self._told.discard(peer)
            self._events.disconnected(peer)

    def _check(self, pair: int) -> RouteCheck:
        """Returns the check of a pair that it serves. That is a new one if its brokers have changed."""
        links = self._links[pair]
        if pair in self._checks and self._checks[pair].brokers != links.brokers:
            self._checks.pop(pair).close()
        if pair not in self._checks:
            keys = partial(credentials, self._config.keys)
            self._checks[pair] = RouteCheck(
                self._loop, links.me, links.brokers, keys, links.outbox.publish, links.whereabouts
            )
        return self._checks[pair]

    def _pair(self, cell: int) -> int:
        pairs = self._membership.directory.cell_pairs
        return pairs[cell] if pairs and not self._config.broker else 0

    def _watch_every_pair(self) -> None:
        self._watched = directory = self._membership.directory
        assert directory.index
        self._revoked.follow(directory.index, directory.parts.get)
        new_feed = partial(GuardFeed, me=peer_name(self._config.peer), pages=self._revoked)
        first_cells = dict.fromkeys(directory.brokers if not self._config.broker else (), -1)
        first_cells |= {
            brokers_of(self._config, directory, cell): cell for cell in reversed(directory.fleet.cells)
        }
        for unwanted in self._watches.keys() - first_cells.items():
            self._watches.pop(unwanted).close()
        for addresses, cell in first_cells.items() - self._watches.keys():
            keys = partial(credentials, self._config.keys)
            self._watches[addresses, cell] = BrokerWatch(self._loop, addresses, cell, keys, new_feed)


class _PairEvents:
    """Passes all on, but the end of a session that a newer one through another pair has replaced."""

    def __init__(
        self, events: Events, pair_of: dict[Peer, int], pair: int, tell: Callable[[Peer], None]
    ) -> None:
        self._events = events
        self._tell = tell
        self._pair_of = pair_of
        self._pair = pair
        self.frame, self.is_back = events.frame, events.is_back

    def connected(self, peer: Peer) -> None:
        self.disconnected(peer, self._pair_of.get(peer))
        self._pair_of[peer] = self._pair
        self._tell(peer)

    def disconnected(self, peer: Peer, pair: int | None = None) -> None:
        if self._pair_of.get(peer) == (self._pair if pair is None else pair):
            del self._pair_of[peer]
            self._tell(peer)

    def drop(self, reason: str, peer: Peer | None) -> None:
        self._events.drop(reason, peer)

    def used(self, peer: Peer, cpu_s: float) -> None:
        self._events.used(peer, cpu_s)

    def is_cut_off(self, peer: Peer) -> bool:
        return self._events.is_cut_off(peer)

"""Sending hosts one request each, and waiting until each has replied or is given up on.

A request or a reply may be lost. Each is followed by a tiny message that shows the loss to the other end, so
the usual cost is one round trip. If both are lost the host falls silent, and is polled.
"""

from collections import Counter
from collections.abc import Callable, Generator, Mapping
from typing import Any, TypeVar

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Graph
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.failure_detector import FailureDetector, Timeouts
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.coordinator.neighbourhood import by_neighbour, receivers_of
from hushgrid.protocol.world import World
from hushgrid.system.errors import Rejected

T = TypeVar("T")
Steps = Generator[None, None, T]
FromHost = m.Reply | m.Refusal | m.Progress | m.Recheck

_WATCH_EVERY_S = 0.02
_WATCH_EVERY_S_A_HOST = 1e-5
_HEARTBEATS_BEFORE_A_POLL = 1.25
_HEARTBEATS_BETWEEN_RESENDS = 0.25
_SOON_PUT_RIGHT = ("not_caught_up", "other_directory")  # what the host lacks is being sent again


class Exchange:
    """Lasts for one pass."""

    def __init__(
        self,
        world: World,
        graph: Graph,
        announce: m.Announce,
        columns: int,
        roster: set[int],
        timeouts: Timeouts,
    ) -> None:
        self.gone: dict[int, Complaint] = {}
        self.refusals: dict[int, m.Refusal] = {}
        self.waits_s: list[tuple[str, float, float]] = []
        """For each wait on the hosts: for what, and from when to when in the pass."""
        self._world = world
        self._graph = graph
        self._announce = announce
        self._roster = roster
        self._silence_s = timeouts.silence_s
        self._began_at = world.now()
        self._detector = FailureDetector(graph.fleet.host_sizes, columns, roster, timeouts, world.now())
        self._untold: list[int] = []
        self._awaited: dict[int, m.Request] = {}
        self._expected: tuple[m.Turn, type[m.Reply], Callable[[int, Any], None]] | None = None
        self._contact_at = np.zeros(graph.fleet.hosts)
        """When each host last spoke, or was polled."""
        self._resent_at: dict[int, float] = {}
        self._suspected = timeouts.suspected
        self._last_progress: dict[int, m.Progress] = {}
        self._accusations: Counter[int] = Counter()

    @property
    def given_up(self) -> set[int]:
        """Those that are gone although their link is up."""
        return {host for host, complaint in self.gone.items() if complaint != "disconnected"}

    def collect(
        self,
        requests: Mapping[int, m.Request],
        kind: type[m.Reply],
        enter: Callable[[int, Any], None],
        rounds: int = 0,
    ) -> Steps[None]:
        """`enter` gets each reply. `rounds` is how many the hosts must play before they can give it."""
        self._awaited = {host: request for host, request in requests.items() if host not in self.gone}
        if not self._awaited:
            return
        self._expected = m.turn_of(next(iter(requests.values()))), kind, enter
        self._resent_at.clear()
        self._send_requests(self._awaited)
        watched_at = self._world.now()
        self._detector.expect(self._awaited.keys(), watched_at, self._announce.timeout_s, rounds)
        self._contact_at[:] = watched_at
        from_s = watched_at - self._began_at
        every_s = max(_WATCH_EVERY_S, _WATCH_EVERY_S_A_HOST * self._graph.fleet.hosts)
        while self._awaited:
            yield
            if self._world.now() - watched_at >= every_s or not self._awaited:
                watched_at = self._world.now()
                for host, complaint in self._detector.give_up(watched_at):
                    self.lose(host, complaint)
                self._tell_gone()
                self._poll_the_silent()
        self.waits_s.append((kind.__name__, round(from_s, 3), round(self._world.now() - self._began_at, 3)))

    def receive(self, host: int, message: FromHost) -> None:
        if host not in self._awaited:
            if (
                host in self.gone
                and isinstance(message, m.Progress)
                and message.state in ("on_disk", "working")
            ):
                self._send(host, m.Gone(self._announce.pass_id, [host]))
            return
        assert self._expected
        turn, kind, enter = self._expected
        if isinstance(message, m.Refusal):
            self._refused(host, message)
        elif isinstance(message, m.Recheck):
            self._alive(host)
            self._send(host, message)
        elif isinstance(message, m.Progress):
            if message.turn == turn:
                self._progress(host, message)
        elif isinstance(message, kind) and getattr(message, "step", 0) == turn.step:
            try:
                enter(host, message)
            except (Rejected, m.Malformed):
                self.lose(host, "nonsense")
                raise
            self._detector.heard(host, self._world.now(), done=True)
            self._awaited.pop(host, None)
            self._last_progress.pop(host, None)

    def lose(self, host: int, complaint: Complaint) -> None:
        if host in self._roster and host not in self.gone:
            self._detector.heard(host, self._world.now(), done=True)
            self._awaited.pop(host, None)
            self.gone[host] = self._explained(host, complaint)
            self._untold.append(host)

    def _explained(self, host: int, complaint: Complaint) -> Complaint:
        """In the light of what the host last said that it was doing."""
        progress = self._last_progress.get(host)
        if progress and progress.state == "on_disk" and complaint in ("silent", "overdue", "slow_to_send"):
            return "bids_or_disk_hang"
        if progress and progress.waiting_for and complaint == "overdue" and host in self._suspected:
            return "kept_waiting"  # it needs its full timeout once, to learn that a link is dead
        return complaint

    def accuse(self, accuser: int, too_slow: list[int]) -> None:
        """Give up on a host that is too slow for most of those that it sends to. One's word is not enough."""
        if not too_slow:
            return
        senders = self._graph.fleet.host[self._graph.src[self._graph.into_host.of(accuser)]]
        for host in np.intersect1d(senders, too_slow).tolist():
            self._accusations[host] += 1
            witnesses = (receivers_of(self._graph, host) & self._roster) - self.gone.keys() - {host}
            if self._accusations[host] >= max(2, len(witnesses) // 2 + 1):
                self.lose(host, "slow_to_send")

    def _refused(self, host: int, refusal: m.Refusal) -> None:
        if refusal.reason in _SOON_PUT_RIGHT and self._world.now() - self._began_at < self._silence_s:
            return  # its silence will have it polled, and the announcement sent again
        self.refusals[host] = refusal
        self.lose(host, "refused")

    def _progress(self, host: int, progress: m.Progress) -> None:
        self._alive(host)
        self._last_progress[host] = progress
        if unaware_of := [other for other in progress.waiting_for if other in self.gone]:
            self._send(host, m.Gone(progress.pass_id, unaware_of))
        since_s = self._world.now() - self._resent_at.get(host, -np.inf)
        if (
            progress.state in ("missing", "answered")
            and since_s >= _HEARTBEATS_BETWEEN_RESENDS * self._announce.heartbeat_s
        ):
            self._resent_at[host] = self._world.now()
            if progress.state == "missing":
                self._send_requests({host: self._awaited[host]})
            else:
                self._send(host, m.Repeat(progress.pass_id, progress.turn))

    def _alive(self, host: int) -> None:
        self._contact_at[host] = self._world.now()
        self._detector.heard(host, self._world.now(), done=False)

    def _send_requests(self, requests: Mapping[int, m.Request]) -> None:
        """A request that goes to many hosts is encoded once."""
        audiences: dict[int, tuple[m.Request, list[Peer]]] = {}
        for host, request in requests.items():
            audiences.setdefault(id(request), (request, []))[1].append(Peer("host", host))
        for request, peers in audiences.values():
            self._world.send(peers, request)
        self._poll(list(requests), quiet=True)

    def _poll_the_silent(self) -> None:
        awaited = np.fromiter(self._awaited, np.int64)
        silent_s = self._world.now() - self._contact_at[awaited]
        silent = awaited[silent_s > _HEARTBEATS_BEFORE_A_POLL * self._announce.heartbeat_s]
        if len(silent):
            self._contact_at[silent] = self._world.now()
            self._poll(silent.tolist(), quiet=False)

    def _poll(self, hosts: list[int], quiet: bool) -> None:
        assert self._expected
        poll = m.Poll(self._announce.pass_id, self._expected[0], quiet)
        self._world.send([Peer("host", host) for host in hosts], poll)

    def _tell_gone(self) -> None:
        """Tell each host that it is given up on, and its neighbours."""
        untold, self._untold = self._untold, []
        for host in untold:
            self._send(host, m.Gone(self._announce.pass_id, [host]))
        for host, gone in sorted(by_neighbour(self._graph, untold).items()):
            if host in self._roster and host not in self.gone:
                self._send(host, m.Gone(self._announce.pass_id, gone))

    def _send(self, host: int, message: m.Message) -> None:
        self._world.send([Peer("host", host)], message)

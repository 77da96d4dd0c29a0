"""Sending hosts one request each, and waiting until each has replied or is given up on.

A request or a reply may be lost. Each is followed by a tiny message that shows the loss to the other end, so
the usual cost is one round trip. If both are lost the host falls silent, and is polled.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Graph
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.failure_detector import FailureDetector, Timeouts
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.coordinator.neighbourhood import by_neighbour, receivers_of
from hushgrid.protocol.step import Context
from hushgrid.system.errors import Rejected

FromHost = m.Reply | m.Refusal | m.Progress | m.Recheck

_SOON_PUT_RIGHT = ("not_caught_up", "other_directory")  # what the host lacks is being sent again


class Exchange:
    """Lasts for one pass."""

    def __init__(
        self,
        context: Context,
        graph: Graph,
        announce: m.Announce,
        columns: int,
        roster: set[int],
        limits: Timeouts,
    ) -> None:
        self.gone: dict[int, Complaint] = {}
        self.refusals: dict[int, m.Refusal] = {}
        self.waits_s: list[tuple[str, float, float]] = []
        """For each wait on the hosts: for what, and from when to when in the pass."""
        self._context = context
        self._graph = graph
        self.announce = announce
        self.roster = roster
        self._silence_s = limits.silence_s
        self._began_at = self._asked_at = self._detected_at = context.now()
        self._detector = FailureDetector(graph.fleet.host_sizes, columns, roster, limits, context.now())
        self._untold: list[int] = []
        self._awaited: dict[int, m.Request] = {}
        self._expected: tuple[m.Turn, type[m.Reply], Callable[[int, Any], None]] | None = None
        self._contact_at = np.zeros(graph.fleet.hosts)
        """When each host last spoke, or was polled."""
        self._resent_at: dict[int, float] = {}
        self._suspected = limits.suspected
        self._last_progress: dict[int, m.Progress] = {}
        self._accusations: Counter[int] = Counter()

    @property
    def given_up(self) -> set[int]:
        """Those that are gone although their link is up."""
        return {host for host, complaint in self.gone.items() if complaint != "disconnected"}

    @property
    def reset(self) -> set[int]:
        return self.gone.keys() - self.given_up

    @property
    def staying(self) -> set[int]:
        return self.roster - self.gone.keys()

    def begin(
        self,
        requests: Mapping[int, m.Request],
        kind: type[m.Reply],
        enter: Callable[[int, Any], None],
        rounds: int = 0,
    ) -> None:
        """`enter` gets each reply. `rounds` is how many the hosts must play before they can give it."""
        self._awaited = {host: request for host, request in requests.items() if host not in self.gone}
        if not self._awaited:
            return
        self._expected = m.turn_of(next(iter(requests.values()))), kind, enter
        self._resent_at.clear()
        self._send_requests(self._awaited)
        self._asked_at = self._detected_at = self._context.now()
        self._detector.expect(self._awaited.keys(), self._asked_at, self.announce.timeout_s, rounds)
        self._contact_at[:] = self._asked_at

    def is_complete(self) -> bool:
        """Whether every host has replied or is gone. Meanwhile it polls some, and gives up on others."""
        if self._expected is None:
            return True
        now = self._context.now()
        every_s = max(timeouts.DETECT_EVERY_S, timeouts.DETECT_EVERY_S_A_HOST * self._graph.fleet.hosts)
        if now - self._detected_at >= every_s or not self._awaited:
            self._detected_at = now
            for host, complaint in self._detector.give_up(now):
                self.lose(host, complaint)
            self._tell_gone()
            self._poll_the_silent()
        if self._awaited:
            return False
        kind = self._expected[1].__name__
        self.waits_s.append((kind, round(self._asked_at - self._began_at, 3), round(now - self._began_at, 3)))
        self._expected = None
        return True

    def receive(self, host: int, message: FromHost) -> None:
        if message.pass_id != self.announce.pass_id:
            return
        if host not in self._awaited:
            still_at_it = isinstance(message, m.Progress) and message.state in ("on_disk", "working")
            if still_at_it and host in self.gone:
                self._send(host, m.Gone(self.announce.pass_id, [host]))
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
            self._detector.heard(host, self._context.now(), done=True)
            self._awaited.pop(host, None)
            self._last_progress.pop(host, None)

    def lose(self, host: int, complaint: Complaint) -> None:
        if host in self.roster and host not in self.gone:
            self._detector.heard(host, self._context.now(), done=True)
            self._awaited.pop(host, None)
            self.gone[host] = self._explained(host, complaint)
            self._untold.append(host)

    def _explained(self, host: int, complaint: Complaint) -> Complaint:
        """In the light of what the host last said that it was doing."""
        progress = self._last_progress.get(host)
        too_soon_to_tell = (
            complaint == "silent" and self._context.now() - self._asked_at < self.announce.timeout_s
        )
        on_disk = progress is not None and progress.state == "on_disk" and not too_soon_to_tell
        if on_disk and complaint in ("silent", "overdue", "slow_to_send"):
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
            witnesses = (receivers_of(self._graph, host) & self.roster) - self.gone.keys() - {host}
            if self._accusations[host] >= max(2, len(witnesses) // 2 + 1):
                self.lose(host, "slow_to_send")

    def _refused(self, host: int, refusal: m.Refusal) -> None:
        if refusal.reason in _SOON_PUT_RIGHT and self._context.now() - self._began_at < self._silence_s:
            return  # its silence will have it polled, and the announcement sent again
        self.refusals[host] = refusal
        match refusal.reason:
            case "missed_the_gate" | "gate_not_closed" | "second_token" | "no_seal_key":
                self.lose(host, refusal.reason)
            case _:
                self.lose(host, "refused")

    def _progress(self, host: int, progress: m.Progress) -> None:
        self._alive(host)
        self._last_progress[host] = progress
        if unaware_of := [other for other in progress.waiting_for if other in self.gone]:
            self._send(host, m.Gone(progress.pass_id, unaware_of))
        since_s = self._context.now() - self._resent_at.get(host, -np.inf)
        if (
            progress.state in ("missing", "answered")
            and since_s >= timeouts.HEARTBEATS_BETWEEN_RESENDS * self.announce.heartbeat_s
        ):
            self._resent_at[host] = self._context.now()
            if progress.state == "missing":
                self._send_requests({host: self._awaited[host]})
            else:
                self._send(host, m.Repeat(progress.pass_id, progress.turn))

    def _alive(self, host: int) -> None:
        self._contact_at[host] = self._context.now()
        self._detector.heard(host, self._context.now(), done=False)

    def _send_requests(self, requests: Mapping[int, m.Request]) -> None:
        """A request that goes to many hosts is encoded once."""
        audiences: dict[int, tuple[m.Request, list[Peer]]] = {}
        for host, request in requests.items():
            audiences.setdefault(id(request), (request, []))[1].append(Peer("host", host))
        for request, peers in audiences.values():
            self._context.send(peers, request)
        self._poll(list(requests), quiet=True)

    def _poll_the_silent(self) -> None:
        awaited = np.fromiter(self._awaited, np.int64)
        silent_s = self._context.now() - self._contact_at[awaited]
        silent = awaited[silent_s > timeouts.HEARTBEATS_BEFORE_A_POLL * self.announce.heartbeat_s]
        if len(silent):
            self._contact_at[silent] = self._context.now()
            self._poll(silent.tolist(), quiet=False)

    def _poll(self, hosts: list[int], quiet: bool) -> None:
        assert self._expected
        poll = m.Poll(self.announce.pass_id, self._expected[0], quiet)
        self._context.send([Peer("host", host) for host in hosts], poll)

    def _tell_gone(self) -> None:
        """Tell each host that it is given up on, and its neighbours."""
        untold, self._untold = self._untold, []
        for host in untold:
            self._send(host, m.Gone(self.announce.pass_id, [host]))
        for host, gone in sorted(by_neighbour(self._graph, untold).items()):
            if host in self.roster and host not in self.gone:
                self._send(host, m.Gone(self.announce.pass_id, gone))

    def _send(self, host: int, message: m.Message) -> None:
        self._context.send([Peer("host", host)], message)

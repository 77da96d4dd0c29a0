"""A home's sessions: whom it calls, and how it answers stray packets, as the product's `Contact` does."""

import random

from hushgrid.transport.contact import FIRST_RETRY_S, LONGEST_RETRY_S, RETRY_GROWTH
from hushgrid.transport.session import HELLO, KNOCK, PART, RESET, SESSION_ID, WELCOME
from hushgrid_testbed.cluster.roster import Enrolled

from .box import Box
from .broker import Broker
from .cell import Cell
from .compiled import native
from .handshakes import Handshake, Handshakes, keys_of


class Contacts:
    __slots__ = ("_box", "_broker", "_calls", "_enrolled", "_handshakes", "_retry_s", "cell", "servers")

    def __init__(
        self, box: Box, broker: Broker, cell: Cell, enrolled: Enrolled, handshakes: Handshakes
    ) -> None:
        self.servers: list[int] = []
        """Those that it has a session with."""
        self._box = box
        self._broker = broker
        self.cell = cell
        self._enrolled = enrolled
        self._handshakes = handshakes
        self._calls: dict[int, tuple[Handshake, list[bytes]]] = {}
        """By peer: a hello that has had no welcome, and the frames that wait for it."""
        self._retry_s: float | None = None
        """None while no retry is booked."""

    def send_once_called(self, neighbour: int, frame: bytes) -> None:
        if neighbour not in self._calls or not self._calls[neighbour][1]:
            self._call(neighbour)
            self._keep_trying()
        self._calls[neighbour][1].append(frame)

    def speak_first(self, *, is_setting_up: bool) -> None:
        """The home has just connected to a broker. While a run is set up, it need not wait for a beacon."""
        heard = self.cell.last_heard
        for peer in {*self._to_call(), *self.servers, *([heard] if heard and is_setting_up else [])}:
            self._show_life_or_call(peer)
        for peer in self._callers():
            native.say(self._box.seat, peer, KNOCK)
        self._keep_trying()

    def hear_beacon(self, server: int) -> None:
        self.cell.last_heard = server
        if server not in self.servers:
            self._show_life_or_call(server)

    def hear(self, peer: int, packet: bytes) -> bool:
        """Returns whether it has brought up a session with a server. Raises `Rejected`."""
        kind, named, seat = packet[:1], packet[SESSION_ID], self._box.seat
        if kind == PART:
            native.say(seat, peer, RESET + named)
        elif kind == HELLO and peer >= 0:
            answer = self._handshakes.answer(self._enrolled, peer, packet)
            native.add_session(seat, peer, False, answer.id, *keys_of(answer))
            native.say(seat, peer, answer.greeting)
        elif kind == WELCOME and peer in self._calls and self._calls[peer][0].id == named:
            self._take_welcome(peer, packet)
            return peer < 0
        elif kind == RESET:
            self._end(peer, named)
        elif kind == KNOCK:
            self.cell.last_heard = min(peer, 0) or self.cell.last_heard
            self._show_life_or_call(peer)
        return False

    def _take_welcome(self, peer: int, welcome: bytes) -> None:
        self._handshakes.take_welcome(self._enrolled, self._calls[peer][0], welcome)
        handshake, frames = self._calls.pop(peer)
        if not self._calls:
            self._calls = {}  # an emptied one stays large
        native.add_session(self._box.seat, peer, True, handshake.id, *keys_of(handshake))
        for frame in (b"", *frames):
            native.seal(self._box.seat, peer, frame)
        if peer < 0:
            self.servers.append(peer)
            self._say_where_it_is(peer)

    def _end(self, peer: int, named: bytes) -> None:
        seat = self._box.seat
        if native.session_id(seat, peer, False) == named:
            native.end_session(seat, peer, False)
        elif native.session_id(seat, peer, True) == named:
            native.end_session(seat, peer, True)
            if peer < 0:
                self.servers.remove(peer)
            if peer in self._to_call():
                self._call(peer)
                self._keep_trying()

    def _show_life_or_call(self, peer: int) -> None:
        if not native.seal(self._box.seat, peer, b""):
            self._call(peer)
            self._keep_trying()
        elif peer < 0:
            self._say_where_it_is(peer)

    def _say_where_it_is(self, server: int) -> None:
        if move := self._broker.own_move():
            native.say(self._box.seat, server, move.packet())

    def _call(self, peer: int) -> None:
        if peer not in self._calls:
            self._calls[peer] = self._handshakes.call(self._enrolled, peer), []
        native.say(self._box.seat, peer, self._calls[peer][0].greeting)

    def _keep_trying(self) -> None:
        if self._retry_s is None:
            self._retry_in(FIRST_RETRY_S)

    def _retry_in(self, seconds: float) -> None:
        self._retry_s = seconds
        self._box.later(seconds * random.uniform(0.5, 1.0), self._retry, RETRY_GROWTH * seconds)

    def _retry(self, next_s: float) -> None:
        """It stops after a while, since a peer that comes back speaks first itself."""
        silent = [peer for peer in self._callers() if not native.session_id(self._box.seat, peer, False)]
        for peer in silent:
            native.say(self._box.seat, peer, KNOCK)
        for peer in self._calls:
            self._call(peer)
        self._retry_s = None
        if (silent or self._calls) and next_s <= LONGEST_RETRY_S:
            self._retry_in(next_s)

    def _to_call(self) -> list[int]:
        return [*self.cell.neighbours(self._enrolled.number, is_sent=True), *self.cell.servers_to_call]

    def _callers(self) -> list[int]:
        return self.cell.neighbours(self._enrolled.number, is_sent=False)

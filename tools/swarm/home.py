"""One of the swarm's homes, from one start to the next crash. native/hearing.h has its usual answers."""

import logging
import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace
from typing import Protocol, cast

import msgspec

from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.names import peer_name
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.releases import SPOKEN
from hushgrid.protocol.signing import hello_statement, sign_as_host, summary_of
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected
from hushgrid.system.release import RELEASE
from hushgrid_testbed.cluster.roster import Enrolled

from .box import Box
from .broker import Broker
from .cell import Cell
from .compiled import native
from .contacts import Contacts
from .handshakes import Handshakes
from .journal import Journal
from .keys import differ_in_keys, packed_keys
from .peers import peer_of

log = logging.getLogger("hushgrid.swarm")


class Street(Protocol):
    """What a home has in common with all the others in its process."""

    handshakes: Handshakes
    journal: Journal

    def switch_off(self, seat: int) -> None: ...

    @property
    def cell_after(self) -> Callable[[Cell, bytes], Cell]:
        """It returns what a home holds once it has been sent a directory."""


@dataclass(slots=True)
class Lasting:
    """What outlives a crash."""

    cell: Cell
    enrolled: Enrolled
    broker: Broker


class Home:
    __slots__ = ("_awaits_the_head", "_contacts", "_street", "box", "lasting")

    def __init__(self, street: Street, box: Box, lasting: Lasting) -> None:
        self.box = box
        self.lasting = lasting
        self._street = street
        self._contacts = Contacts(box, lasting.broker, lasting.cell, lasting.enrolled, street.handshakes)
        self._awaits_the_head = True
        lasting.broker.start(box)

    @property
    def is_starting(self) -> bool:
        """While a run is set up, that lasts until a server has welcomed it. So none is ever flooded."""
        has_started = self.lasting.broker.is_up if self._next_interval else self._contacts.servers
        return bool(self.box.life and not has_started)

    @property
    def _next_interval(self) -> int:
        return int(self._street.journal.next_interval[self.box.seat])

    def hear(self, kind: int, peer: int, data: bytes) -> None:
        try:
            self._hear(kind, peer, data)
        except Rejected as why:
            fields = {"node": f"host-{self.lasting.enrolled.number}", "peer": peer_name(peer_of(peer))}
            log.warning("dropped a message: %s", why, extra={"fields": fields})

    def _hear(self, kind: int, peer: int, data: bytes) -> None:
        broker, contacts = self.lasting.broker, self._contacts
        if kind == native.FRAME:
            (self._from_a_neighbour if peer >= 0 else self._from_a_server)(peer, m.decode(data))
        elif kind == native.PACKET:
            if contacts.hear(peer, data):
                self._ask_for_the_head(peer, timeouts.ASK_THE_HEAD_AGAIN_S)
        elif kind == native.UNSENT and peer >= 0:  # one for a server is lost
            contacts.send_once_called(peer, data)
        elif kind == native.BEACON:
            broker.hear_beacon(data)
            contacts.hear_beacon(peer)
        elif kind == native.OPENED:
            broker.log_in()
        elif kind == native.PONG:
            broker.hear_pong(partial(contacts.speak_first, is_setting_up=not self._next_interval))
        elif kind == native.LOST:
            broker.leave(data.decode(errors="replace"))

    def _from_a_neighbour(self, neighbour: int, message: m.Message) -> None:
        if isinstance(message, m.AskClock):
            self._send(neighbour, m.Clock(message.asked_at, time.time()))

    def _from_a_server(self, server: int, message: m.Message) -> None:
        """It fails on a kind that it does not know, so that a new one can't go unplayed."""
        if isinstance(message, m.Masses):
            ratio = m.Ratio(message.pass_id, Mass.sum(map(Mass.read, message.cells)).to_bytes())
            native.hear(self.box.seat, self.lasting.enrolled.number, m.encode(ratio))
        elif isinstance(message, m.Summon):
            self.box.once_saved(self._say_hello, server, message)
        elif isinstance(message, m.NewDirectory):
            self._adopt(self._street.cell_after(self.lasting.cell, message.signed))
            self.box.once_saved(self._acknowledge, server)
        elif isinstance(message, m.SignedHead):
            self._awaits_the_head = False
        elif not isinstance(message, m.SignedTime):
            raise NotImplementedError(f"the swarm can't answer a {type(message).__name__}")

    def _adopt(self, new: Cell) -> None:
        lasting, old, seat = self.lasting, self.lasting.cell, self.box.seat
        if new is old:
            return None
        if not new.fleet.size_of(lasting.enrolled.number):
            return self._street.switch_off(seat)
        if differ_in_keys(lasting.enrolled.number, old.directory, new.directory):
            native.give_keys(seat, packed_keys(lasting.enrolled, new.directory))
        native.adopt(seat, new.handle)
        lasting.cell = lasting.broker.cell = self._contacts.cell = new
        if (new.fleet.cell_number, new.brokers) != (old.fleet.cell_number, old.brokers):
            lasting.broker.leave("its directory has moved it")
        return None

    def _send(self, peer: int, message: m.Message) -> None:
        native.send(self.box.seat, peer, m.encode(message))

    def _standing(self, server: int) -> m.Acted:
        return cast(m.Acted, m.decode(native.standing(self.box.seat, server)))

    def _acknowledge(self, server: int) -> None:
        self._send(server, self._standing(server))

    def _say_hello(self, server: int, summons: m.Summon) -> None:
        excerpt, last_pass = native.last_seen(self.box.seat)
        head = excerpt.record if excerpt else None
        lacked = [head.body] if head and head.interval >= summons.next_interval else []
        said = summons.nonce, self._standing(server), head.hash if head else None, lacked, RELEASE, SPOKEN
        running_s = time.monotonic() - self.box.started_at
        hello = m.Hello(*said, *last_pass, None, head is not None, keeps_seeds=True, running_s=running_s)
        if summons.spell is not None:
            certificate = self.lasting.enrolled.certificate
            signer = SimpleNamespace(sign=partial(native.sign, self.box.seat), certificate=certificate)
            signed = sign_as_host(hello_statement(summons.spell, summary_of(hello)), cast(Membership, signer))
            hello = msgspec.structs.replace(hello, signed=signed)
        self._send(server, hello)

    def _ask_for_the_head(self, server: int, wait_s: float) -> None:
        """It stops once it has told its devices anything, and so has a copy of that."""
        if self._awaits_the_head and server in self._contacts.servers and not self._standing(server).copy:
            self._send(server, m.AskHead(random.getrandbits(63), 0))
            longer_s = min(timeouts.RESEND_GROWTH * wait_s, timeouts.LONGEST_RESEND_S)
            self.box.later(wait_s, self._ask_for_the_head, server, longer_s)

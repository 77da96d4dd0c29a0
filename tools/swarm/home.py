"""One of the swarm's homes, from one start to the next crash. It answers as the product's `Device` does."""

import logging
import math
import os
import random
import time
from dataclasses import dataclass
from functools import partial
from typing import Protocol, cast

import msgspec
import numpy as np

from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.names import peer_name
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.copies import copy_sizes
from hushgrid.protocol.receipts import codes_of
from hushgrid.protocol.record import Record
from hushgrid.protocol.releases import SPOKEN
from hushgrid.protocol.signing import hello_statement, sign_as_host, summary_of
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected
from hushgrid.system.release import RELEASE
from hushgrid_testbed.field.churn import Churn
from hushgrid_testbed.field.frame_faults import FrameFaults

from .box import Box
from .broker import Broker
from .cell import Cell, Excerpt
from .compiled import native
from .contacts import Contacts
from .handshakes import Handshakes
from .journal import Journal
from .keys import Keys
from .own_price import OwnPrice
from .passes import Passes
from .peers import peer_of

_NONCE_BYTES = 12
_SEALED_SETPOINTS = os.urandom(copy_sizes(1)[0] - _NONCE_BYTES)

log = logging.getLogger("hushgrid.swarm")


class Street(Protocol):
    """What a home has in common with all the others in its process."""

    churn: Churn
    frame_faults: FrameFaults[tuple[Contacts, int]]
    handshakes: Handshakes
    journal: Journal
    fresh_for_s: float
    has_a_period: bool


@dataclass(slots=True)
class Lasting:
    """All of a home that outlives a crash: who it is, its handicaps, and what its journal would hold."""

    cell: Cell
    keys: Keys
    broker: Broker
    save_s: float
    down_s: float
    """What its line adds to each packet that it is sent."""
    stall_s: float
    """It stops for so long at each `Begin`."""
    head: Record | None
    has_followed: bool = False
    """It moved to a fresh setpoint on its newest record."""
    last_pass: tuple[int, int, float] = (0, 0, 0.0)
    """Its interval, its number and its gate."""


class Home:
    __slots__ = (
        "_awaits_the_head", "_commit_at", "_contacts", "_copy_nonce", "_last_commit", "_life", "_own_price",
        "_passes", "_stalled_for", "_street", "box", "lasting",
    )  # fmt: skip

    def __init__(self, street: Street, box: Box, lasting: Lasting) -> None:
        self.box = box
        self.lasting = lasting
        self._street = street
        self._contacts = Contacts(box, lasting.cell, lasting.keys, street.handshakes)
        self._passes = Passes(box, lasting.cell, lasting.keys, send := self._send)
        self._own_price = OwnPrice(box, lasting.cell, send, self._note_price)
        self._life = random.getrandbits(63)
        self._awaits_the_head = True
        self._copy_nonce = b""
        """Empty until it has told its devices anything."""
        self._last_commit: tuple[int, bool, int] | None = None
        self._commit_at = 0.0
        self._stalled_for: int | None = None
        lasting.broker.start(box)

    def crash(self, *, reset: bool) -> None:
        """It lets go of its parts, which refer back to it, so that no collector need look for them."""
        self.box.crash(reset=reset)
        del self._passes, self._own_price

    @property
    def is_starting(self) -> bool:
        """While a run is set up, that lasts until a server has welcomed it. So none is ever flooded."""
        has_started = self.lasting.broker.is_up if self.lasting.head else self._contacts.servers
        return self.box.is_up and not has_started

    @property
    def next_interval(self) -> int:
        return self.lasting.head.interval + 1 if self.lasting.head else 0

    def take_event(self, kind: int, peer: int, data: bytes) -> None:
        lasting = self.lasting
        if kind == native.OPENED:
            lasting.broker.log_in()
        elif kind == native.PONG:
            lasting.broker.hear_pong(partial(self._contacts.speak_first, is_setting_up=not lasting.head))
        elif kind == native.LOST:
            lasting.broker.leave(data.decode(errors="replace"))
        elif lasting.down_s or lasting.stall_s:
            self.box.later(lasting.down_s, self._hear, kind, peer, data)
        else:
            self._hear(kind, peer, data)

    def _hear(self, kind: int, peer: int, data: bytes) -> None:
        try:
            if kind == native.FRAME and peer >= 0:
                self._from_a_neighbour(peer, m.decode(data))
            elif kind == native.FRAME:
                self._street.churn.overhear(message := m.decode(data))
                if self.box.is_up:
                    self._from_a_server(peer, message)
            elif kind == native.BEACON:
                self.lasting.broker.hear_beacon(data)
                self._contacts.hear_beacon(peer)
            elif self._contacts.hear(peer, data):
                self._ask_for_the_head(peer, timeouts.ASK_THE_HEAD_AGAIN_S)
        except Rejected as why:
            fields = {"node": f"host-{self.lasting.keys.number}", "peer": peer_name(peer_of(peer))}
            log.warning("dropped a message: %s", why, extra={"fields": fields})

    def _from_a_neighbour(self, neighbour: int, message: m.Message) -> None:
        if isinstance(message, m.Branch):
            self._passes.hear_branch(message)
        elif isinstance(message, m.Ratio):
            self._own_price.hear(message)
        elif isinstance(message, m.Seed):
            self._passes.hear_seed(neighbour, message)
        elif isinstance(message, m.AskClock):
            self._send(neighbour, m.Clock(message.asked_at, time.time()))

    def _from_a_server(self, server: int, message: m.Message) -> None:
        """It fails on a kind that it does not know, so that a new one can't go unplayed."""
        if isinstance(message, (m.Echo, m.Ping)):
            self._send(server, message)
        elif isinstance(message, m.Begin):
            self._begin(server, message)
        elif isinstance(message, m.Ask):
            self._passes.hear_ask(server, message)
        elif isinstance(message, m.Commit):
            self._follow(server, message)
        elif isinstance(message, m.Prepare):
            self.lasting.cell.bids(self.next_interval)  # so that they are not read after the gate
            self._passes.prepare(server, message)
        elif isinstance(message, m.GateClosed):
            if self.box.has_a_slow_disk and message.interval == self.next_interval:
                self.box.save_the_bid(message.interval)
        elif isinstance(message, m.Out):
            self._passes.hear_out(message)
        elif isinstance(message, m.Masses):
            self._own_price.hear(m.Ratio(message.pass_id, Mass.sum(map(Mass.read, message.cells)).to_bytes()))
        elif isinstance(message, m.Summon):
            self.box.once_saved(self._say_hello, server, message)
        elif isinstance(message, m.NewDirectory) and self.lasting.cell.holds(message.signed):
            self.box.once_saved(self._acknowledge, server)
        elif isinstance(message, m.SignedHead):
            self._awaits_the_head = False
        elif not isinstance(message, m.SignedTime):
            raise NotImplementedError(f"the swarm can't answer a {type(message).__name__}")

    def _send(self, peer: int, message: m.Message) -> None:
        frame, street = m.encode(message), self._street
        street.churn.count(self.lasting.keys.number, len(frame))
        street.frame_faults.send((self._contacts, peer), frame, peer >= 0)

    def _begin(self, server: int, begin: m.Begin) -> None:
        lasting, announce = self.lasting, begin.announce
        if lasting.stall_s and begin.plan != self._stalled_for:
            self._stalled_for = begin.plan
            self.box.stall(lasting.stall_s)
        if self._street.has_a_period and self.box.has_a_slow_disk:  # its own clock has closed the gate
            self.box.save_the_bid(announce.interval, ago_s=max(0.0, time.time() - announce.gate_closed_at))
        if self._passes.join(server, begin, self.next_interval):
            lasting.last_pass = announce.interval, announce.number, announce.gate_closed_at
            self._own_price.expect(begin)

    # Records.

    def _follow(self, server: int, commit: m.Commit) -> None:
        same, now = (server, commit.newest, hash(tuple(commit.records))), time.monotonic()
        if same == self._last_commit and now < self._commit_at + timeouts.SAME_COMMIT_S:
            return
        self._last_commit, self._commit_at = same, now
        for body in commit.records if commit.life == self._life else ():
            excerpt = self.lasting.cell.excerpt(body)
            if excerpt.record.interval >= self.next_interval:
                self._act(server, excerpt, is_newest=commit.newest and body is commit.records[-1])
        self.box.once_saved(self._acknowledge, server)

    def _act(self, server: int, excerpt: Excerpt, is_newest: bool) -> None:
        lasting, record, now = self.lasting, excerpt.record, time.time()
        took_part = lasting.keys.number not in excerpt.left_out
        is_in_time = now < record.gate_closed_at + self._street.fresh_for_s
        follows = took_part and is_in_time and record.status == "fresh"
        lasting.head, lasting.has_followed = record, follows and is_newest
        self._street.journal.note_act(self.box.seat, record, follows, now if is_newest else math.nan)
        if is_newest:
            self._awaits_the_head, self._copy_nonce = False, random.randbytes(_NONCE_BYTES)
        self.box.save()
        self._passes.end_the_interval()
        self._own_price.take_record(server, excerpt, took_part)

    def _note_price(self, interval: int, price: float) -> None:
        self._street.journal.note_price(self.box.seat, interval, price)

    def _acknowledge(self, server: int) -> None:
        self._send(server, self._standing(server))

    def _standing(self, server: int) -> m.Acted:
        lasting, keys, now = self.lasting, self.lasting.keys, time.time()
        agents, receipts = np.array([keys.number], np.int32), b""
        if lasting.head and lasting.has_followed and peer_of(server).role == "concentrator":
            receipts = codes_of([keys.seal_key], lasting.head.hash, agents)
        return m.Acted(
            life=self._life,
            uptime_s=time.monotonic(),
            clock=now,
            gate_clock=now,
            version=lasting.cell.fleet.version,
            next_interval=self.next_interval,
            idle=b"" if lasting.has_followed else agents.tobytes(),
            damaged=0,
            contradiction=None,
            price_check=self._own_price.to_tell,
            copy=self._copy_nonce and self._copy_nonce + _SEALED_SETPOINTS,
            receipts=receipts,
        )

    # Starting.

    def _say_hello(self, server: int, summons: m.Summon) -> None:
        head = self.lasting.head
        lacked = [head.body] if head and head.interval >= summons.next_interval else []
        said = summons.nonce, self._standing(server), head.hash if head else None, lacked, RELEASE, SPOKEN
        hello = m.Hello(*said, *self.lasting.last_pass, is_head_signed=head is not None)
        if summons.spell is not None:
            statement = hello_statement(summons.spell, summary_of(hello))
            signed = sign_as_host(statement, cast(Membership, self.lasting.keys))
            hello = msgspec.structs.replace(hello, signed=signed)
        self._send(server, hello)

    def _ask_for_the_head(self, server: int, wait_s: float) -> None:
        if self._awaits_the_head and server in self._contacts.servers:
            self._send(server, m.AskHead(random.getrandbits(63), 0))
            longer_s = min(timeouts.RESEND_GROWTH * wait_s, timeouts.LONGEST_RESEND_S)
            self.box.later(wait_s, self._ask_for_the_head, server, longer_s)

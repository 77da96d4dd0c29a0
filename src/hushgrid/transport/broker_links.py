"""A node's links through a pair of brokers: its connection, and a `Contact` for each of its peers.

While no limit is running for any peer, a one-home host wakes only to see that the beacon has come.
"""

import asyncio
import logging
import math
import ssl
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from hushgrid.fleet.broker_access import (
    BROKER_AUTHORITY_FILE,
    ENROLMENT,
    GUARD,
    MOST_SUBSCRIPTIONS,
    TOKEN_FILE,
    beacon_subject,
    sparse_beacon_subject,
    subject,
    subscriptions_allowed,
)
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import possible_neighbours
from hushgrid.fleet.names import Peer, parse_peer, peer_name
from hushgrid.protocol.messages import Begin, Gossip
from hushgrid.protocol.timeouts import PREPARE_AHEAD_S
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.transport.beacon import (
    BEACON_EVERY_S,
    BEACONS,
    LEAVES_WITHIN_S,
    LEFT,
    OVERDUE_S,
    Beacon,
    BrokerTrial,
    SparseBeacons,
    WayBack,
)
from hushgrid.transport.byte_limit import ByteLimit
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.contact import Contact, RateLimit
from hushgrid.transport.hand_over import HandOver
from hushgrid.transport.hellos import Hellos
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.nats import NatsClient, NewClient, trusting
from hushgrid.transport.outbox import Outbox
from hushgrid.transport.peers import REPORT_EVERY_CPU_S, REVIEW_EVERY_S, Events, may_be_enrolled, objection
from hushgrid.transport.queue_group import QueueGroup
from hushgrid.transport.route_check import MOST_REDIAL_S
from hushgrid.transport.session import Session, caller_holds_records
from hushgrid.transport.sizes import SMALL_FIELDS_BYTES
from hushgrid.transport.stopwatch import Stopwatch
from hushgrid.transport.whereabouts import Move, Whereabouts

CONNECTED = "connected to a broker"

_REDIAL_WITHIN_S_A_HOST = 0.001  # of a home's cell. Half the homes of five cells dial, at 1 ms of work each
_ALERT_AHEAD_S = LEAVES_WITHIN_S + MOST_REDIAL_S  # so a host that misses a beacon then is back to prepare
_STRANGERS = 50  # hosts that are not neighbours are heeded, together, like so many and one for each agent
_SPARE_SUBSCRIPTIONS = 64  # new ones start before old ones end
_FEW_HOSTS = 100  # about as many as one home may have for neighbours
_NAMES_SENDERS_FOR_S = 3600.0  # after a message whose sender it could not tell
_WITH_REPLY_SUBJECTS = -1  # in place of a host's number: such messages share one limit on bytes
_READING_S = 2e-6  # what a message has cost before its sender is known
_READING_S_A_BYTE = 2e-9

log = logging.getLogger(__name__)


def brokers_of(config: NodeConfig, directory: Directory, cell: int) -> tuple[str, ...]:
    return config.broker or directory.brokers_of(cell)


def credentials(keys: Path) -> tuple[ssl.SSLContext, str]:
    authorities, token = (
        (keys / name).read_text(errors="replace") for name in (BROKER_AUTHORITY_FILE, TOKEN_FILE)
    )
    if not (authorities and authorities.isascii()):
        raise OSError(f"{BROKER_AUTHORITY_FILE} holds no certificate")
    return trusting(authorities), token.strip()


def check_credentials(keys: Path) -> None:
    try:
        credentials(keys)
    except OSError as error:
        files = f"{TOKEN_FILE} and {BROKER_AUTHORITY_FILE}"
        raise BadInput(f"{keys}: a broker takes {files}; copy them again: {error}") from error


@lru_cache(maxsize=64)  # a beacon's comes again and again
def _sender_in(subject: bytes) -> Peer | None:
    try:
        return parse_peer(subject.rpartition(b".")[2].decode())
    except ValueError:
        return None


class Reach(NamedTuple):
    """How far a host gets towards the market."""

    failure: str | None
    """Why it last lost a broker, unless it is connected to one now."""
    hears_the_market: bool


class BrokerLinks:
    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        config: NodeConfig,
        membership: FileMembership,
        events: Events,
        new_client: NewClient = NatsClient,
        cells: Sequence[int] = (0,),
    ) -> None:
        """`cells` are those that a coordinator or a concentrator serves, all on one pair."""
        self._loop = loop
        self._cells = cells
        self._standing_by: Sequence[int] = ()
        """Further cells, with whose hosts it only keeps sessions."""
        self.config = config
        self.me = config.peer
        self.membership = membership
        self.events = events
        self._contacts: dict[Peer, Contact] = {}
        self._by_subject: dict[bytes, Contact] = {}
        self._prepared: set[Peer] = set()
        self._callers: set[Peer] = set()
        self._shut_out: set[Peer] = set()
        self._too_loud: set[Peer] = set()
        """Those of them whose messages the broker must not deliver."""
        self._names_senders_until = -math.inf
        """By the monotonic clock."""
        self._may_become_neighbours: set[Peer] | None = None
        self._strangers = RateLimit()
        self._byte_limit = ByteLimit(runs_cells=self.me.runs_cells)
        self._stopwatch = Stopwatch()
        self._hellos = Hellos(loop, lambda contact, hello: self._at_its_cost(contact, contact.answer, hello))
        self._failures: dict[str, str] = {}
        self._group = QueueGroup(config.data_dir, is_host=self.me.role == "host")
        self._followed: dict[int, Fleet] = {}
        """The cells that it serves, as they were when it last went through their hosts."""
        self._hand_over = None
        if self.me.role == "coordinator":
            self._hand_over = HandOver(membership, self._ask_enrolment, lambda why: events.drop(why, None))
        self._tended: set[Contact] = set()
        """Those for which a limit is running."""
        self._tend_at = math.inf
        """None of them is due sooner."""
        self._timer: asyncio.TimerHandle | None = None
        self._resting = True
        """The next tick may be far off."""
        self._online_at = time.monotonic()
        self._review_at = -math.inf
        """By the wall clock: when the first certificate of any session ends, or sooner."""
        check_credentials(config.keys)
        if self.me.role == "host":
            self._cells = [membership.fleet.cell_number]
        self._client = new_client(loop, *self._brokers(), partial(credentials, config.keys), self)
        self._client.on_reply_subject = self._hear_reply_subject
        self._client.on_return = self._broker_is_back
        self.now = self._client.clock.now
        self.outbox = Outbox(self._client)
        self.trial = BrokerTrial(self._client, may_rest=self.me.role == "host")
        self.leads: Callable[[], bool] = lambda: False
        """While this is so, it sends its cells' beacons."""
        self.is_calm = False
        self.idle_until = 0.0
        """Both are as in `World.serve`."""
        self._way_back = WayBack(self._client)
        self.whereabouts = Whereabouts(self._hosts_served, self._first_broker_of)
        self._beacon_at = 0.0
        self._beacons_sent: Counter[int] = Counter()
        self._sparse_beacons_sent: Counter[int] = Counter()
        """Both are by cell, on this connection."""
        self._sparse = SparseBeacons()
        self._hears_few = False
        """It is subscribed to the sparse beacons."""
        self._hears_the_market_until = -math.inf
        self._follow_directory()
        self._review()

    def reach(self) -> Reach:
        """Any thread may call this."""
        failure = "; ".join(f"{address}: {why}" for address, why in self._failures.copy().items())
        return Reach(failure or None, time.monotonic() < self._hears_the_market_until)

    @property
    def is_behind(self) -> bool:
        return self._client.is_behind

    @property
    def keeps_losing_its_broker(self) -> bool:
        return self._client.keeps_falling_silent

    def serve(self, cells: Sequence[int], standing_by: Sequence[int] = ()) -> None:
        """Lets go of the hosts of any others that it served."""
        if ([*cells], [*standing_by]) == ([*self._cells], [*self._standing_by]):
            return
        fleet, linked = self.membership.fleet, [*cells, *standing_by]
        given_up = {*self._linked} - {*linked}
        for peer, contact in list(self._contacts.items()):
            if not linked or fleet.cell_of(peer.number) in given_up:
                self._forget(contact)
        if linked:
            if cells != self._cells:
                self._beacon_at, self._sparse = 0.0, SparseBeacons()
            self._cells, self._standing_by = cells, standing_by
            self._follow_directory()
            self._subscribe()

    def knock_at(self, cell: int) -> None:
        """Has those of its hosts that have lost their sessions call again."""
        for peer, contact in self._contacts.items():
            if contact.answered and self.membership.fleet.cell_of(peer.number) == cell:
                contact.speak_first()

    def send(self, peer: Peer, frame: bytes) -> None:
        if self._reviewed is not self.membership.directory:
            self._follow_directory()
        if contact := self._contacts.get(peer) or self._contact(peer):
            contact.send(frame)

    def announced(self, message: Begin | Gossip) -> None:
        self._byte_limit.announced(message)

    def expect_a_pass(self) -> None:
        """The whole market would wait for a generator, so its host watches its broker until the gate."""
        if self._has_a_generator:
            self.outbox.watch(PREPARE_AHEAD_S)
            self._tick_soon()

    def prepare(self, peers: Iterable[Peer], callers: Iterable[Peer]) -> None:
        """Keep sessions with the hosts that this one sends to, and hears from. Replaces the last call's."""
        self._prepared = set(peers)
        self._callers = set(callers)
        if self._names_senders:  # its token may not have had room for every possible neighbour
            self._review_at = -math.inf
        for contact in filter(None, map(self._contact, {*self._contacts, *self._prepared, *self._callers})):
            contact.retry()
        self._tick_soon()

    def hang_up(self, peer: Peer) -> None:
        """On a host that is cut off. The broker stops delivering its messages until it no longer is."""
        self.ignore(peer)
        self._stop_delivery(peer)

    def ignore(self, peer: Peer) -> None:
        """Skips the messages of a host that is cut off. That costs the broker nothing, until they flood."""
        if contact := self._contacts.get(peer):
            contact.shut_out()
        if contact or self.me.role == "host":
            self._shut_out.add(peer)
            self._review_at = min(self._review_at, time.time() + REVIEW_EVERY_S)

    def tick(self) -> None:
        """It books its own ticks. Call it too, if the directory or `leads` may have changed."""
        self.outbox.tick()
        due_in_s = self._client.tick()
        if (
            self._reviewed is not self.membership.directory
            or time.time() >= self._review_at
            or not all(map(self.events.is_cut_off, self._shut_out))
        ):
            self._review()
        if not self._client.up:
            return
        self._online_at = time.monotonic()
        now, leads = self.now(), self._sends_beacons
        self._tend_those_due(now)
        if leads and now >= self._beacon_at:
            self._send_beacon()
        due_in_s = min(due_in_s, self.trial.tick(leads=leads))
        self._choose_beacons()
        is_busy = self._tended or self._shut_out or self.outbox.speaks_for_many or self.outbox.is_watching
        self._tick_in(TICK_S if is_busy else max(TICK_S, due_in_s))

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._hellos.close()
        for contact in self._contacts.values():
            contact.say_goodbye()
        self._client.close()

    # The contacts' side.

    def tend_later(self, contact: Contact) -> None:
        if contact.tend_at == math.inf:
            self._tended.discard(contact)
        else:
            self._tended.add(contact)
            self._tend_at = min(self._tend_at, contact.tend_at)
            self._tick_soon()

    def keeps_calling(self, peer: Peer) -> bool:
        return peer in self._prepared or (peer.role == "coordinator" and self._coordinators_run_it)

    def expects_a_call(self, peer: Peer) -> bool:
        if self.me.runs_cells:
            return self.membership.fleet.cell_of(peer.number) in self._linked and peer not in self._hellos
        return peer in self._callers

    def take_hello(self, contact: Contact, hello: bytes) -> None:
        if self.me.runs_cells:
            self._hellos.add(contact, hello)
        else:
            contact.answer(hello)

    def has_time_for(self, peer: Peer, kind: bytes) -> bool:
        """Neighbours and servers are few. The others share a limit, or they could add up to a flood."""
        if peer.runs_cells or peer in self._prepared or peer in self._callers:
            return True
        hosts = _STRANGERS + self.membership.fleet.size_of(self.me.number)
        return self._strangers.allows(kind, self.now(), hosts)

    def objection(self, session: Session) -> str | None:
        if session.credential is None:
            return None
        self._review_at = min(self._review_at, session.credential.expires_at)
        return objection(self.membership.directory, session.credential)

    def own_move(self) -> Move | None:
        alive_at = self._client.left_alive_at
        return None if alive_at is None else Move(self._client.server, time.monotonic() - alive_at)

    def note_move(self, peer: Peer, move: Move | None) -> None:
        if move is None:
            self.whereabouts.forget(peer.number)
        elif self.membership.fleet.cell_of(peer.number) in self._followed:
            self.whereabouts.note_move(peer.number, move, time.monotonic(), self.brokers)

    # The client's side.

    def broker_up(self, address: str) -> None:
        log.info(CONNECTED, extra={"fields": {"address": address}})
        self._failures.clear()
        self._group.connected()
        self._beacons_sent.clear()
        self._sparse_beacons_sent.clear()
        self._sparse = SparseBeacons()
        if time.monotonic() - self._online_at > self.config.limits.silence_s:
            for session in (session for contact in self._contacts.values() for session in contact.sessions):
                self.outbox.forget(session)
        for contact in self._contacts.values():
            contact.speak_first()
        self._beacon_at = 0.0
        self._tick_in(TICK_S)
        self.broker_has_room()

    def _broker_is_back(self, was_quicker: bool) -> None:
        """It was only slow. New subscriptions, and a word to each peer, would make it slower.

        If it has outrun a login at the other, late beacons are no reason to go there either.
        """
        log.info(CONNECTED, extra={"fields": {"address": self._client.server}})
        self._failures.clear()
        self._group.go_back()
        self._subscribe()
        if was_quicker:
            self.trial.passed()
        self._tick_in(TICK_S)

    def broker_down(self, address: str, why: str) -> None:
        self.events.drop("no_broker", None)
        if self._timer and not self._failures:
            self._online_at = time.monotonic()
        if self._failures.get(address) != why:
            log.warning("can't use a broker", extra={"fields": {"address": address, "error": why}})
        self._failures[address] = why
        self._group.disconnected()
        self.trial.disconnected()
        self._subscribe()

    def broker_has_room(self) -> None:
        self.outbox.send_what_fits()

    def broker_message(self, subject: bytes, payload: bytes) -> None:
        contact = self._by_subject.get(subject) or self._hear_from_no_contact(subject, payload)
        if contact is None:
            return
        self.whereabouts.hung_up_at.pop(contact.peer.number, None)
        if contact.peer not in self._too_loud:  # much of its flood may be on the way, and must cost little
            self._count(contact.peer, payload, contact.limit_bytes)
        self._at_its_cost(contact, contact.receive, payload)

    def _at_its_cost(self, contact: Contact, take: Callable[[bytes], None], packet: bytes) -> None:
        if contact.is_shut_out:
            return
        self._stopwatch.start()
        try:
            take(packet)
        except Rejected as refusal:
            self.events.drop(refusal.args[0], contact.peer)
        took_s = self._stopwatch.cpu_s()
        contact.unreported_cpu_s += took_s + _READING_S + _READING_S_A_BYTE * len(packet)
        if contact.unreported_cpu_s > REPORT_EVERY_CPU_S:
            used_s, contact.unreported_cpu_s = contact.unreported_cpu_s, 0.0
            self.events.used(contact.peer, used_s)

    def _hear_from_no_contact(self, subject: bytes, payload: bytes) -> Contact | None:
        """Deals with the message, unless it is a peer's first. Then it returns that peer's new contact."""
        if subject.startswith(BEACONS):
            self._hear_beacon(subject, payload)
        elif self._hand_over and subject == self._subject_from(ENROLMENT):
            self._hand_over.hear(payload)
        elif subject == self._subject_from(GUARD):
            if payload.startswith(LEFT) and self.me.runs_cells:  # all else is for a `BrokerWatch`
                with suppress(msgspec.DecodeError):
                    self._note_left(msgspec.json.decode(payload[len(LEFT) :], type=list[int]))
        elif contact := self._sender(subject):
            return contact
        else:
            if stranger := _sender_in(subject):
                self._count(stranger, payload, SMALL_FIELDS_BYTES)
                self.membership.note_unlisted(stranger, caller_holds_records(payload))
            self.events.drop("unknown_peer", None)
        return None

    def _note_left(self, hosts: list[int]) -> None:
        for host in hosts:
            if (contact := self._contacts.get(Peer("host", host))) and contact.answered:
                self.whereabouts.hung_up_at[host] = time.monotonic()
                contact.may_have_left()

    def _count(self, peer: Peer, packet: bytes, frame_limit_bytes: int) -> None:
        if peer.role != "host":
            return
        if not self._byte_limit.allows(peer.number, len(packet), frame_limit_bytes, self.now()):
            self.events.drop("too_many_bytes", peer)
            self._stop_delivery(peer)

    def _stop_delivery(self, peer: Peer) -> None:
        if peer in self._shut_out and peer not in self._too_loud:
            self._too_loud.add(peer)
            self._subscribe()

    def _hear_reply_subject(self, subject: bytes | None, size: int) -> None:
        """No node sends one. If it hides its sender, a subscription for each sender shows the next one's.

        A host lets a few go by, or one small message to each home would swamp the brokers with subscriptions.
        """
        is_few = self._byte_limit.allows(_WITH_REPLY_SUBJECTS, size, SMALL_FIELDS_BYTES, self.now())
        if is_few and self.me.role == "host":
            return self.events.drop("reply_subject", None)
        self.events.drop("reply_subject", _sender_in(subject) if subject else None)
        if subject is None and time.monotonic() >= self._names_senders_until:
            self._names_senders_until = time.monotonic() + _NAMES_SENDERS_FOR_S
            self._review()
        return None

    def _hear_beacon(self, subject: bytes, payload: bytes) -> None:
        if self._reviewed is not self.membership.directory:  # it may have moved to another cell
            self._follow_directory()
        if self.trial.has_rested:  # its next tick may be later than this beacon allows
            self._tick_soon()
        if not self._sends_beacons:
            self.trial.heard_beacon(subject, payload)
            self._choose_beacons()
        self._hears_the_market_until = time.monotonic() + self.trial.rest_s + OVERDUE_S
        if self.me.role == "host" and (contact := self._sender(subject)):
            contact.hear_beacon(sender_is_new=self.trial.sender_is_new)
            if self.trial.is_calm_at(first := self._first_broker()):
                self._way_back.offer(first)

    def _tend_those_due(self, now: float) -> None:
        if now >= self._tend_at:
            for contact in [each for each in self._tended if each.tend_at <= now]:
                contact.tend()
            self._tend_at = min((each.tend_at for each in self._tended), default=math.inf)

    def _tick_soon(self) -> None:
        if self._resting and self._client.up:
            self._tick_in(TICK_S)

    def _tick_in(self, seconds: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = self._loop.call_later(seconds, self.tick)
        self._resting = seconds > TICK_S
        self._client.clock.run_for(seconds)

    def _forget(self, contact: Contact) -> None:
        for session in contact.sessions:
            contact.end(session)
        self._tended.discard(contact)
        self._hellos.discard(contact.peer)
        self.whereabouts.forget(contact.peer.number)
        self.whereabouts.hung_up_at.pop(contact.peer.number, None)
        del self._contacts[contact.peer], self._by_subject[self._subject_from(peer_name(contact.peer))]

    @property
    def _linked(self) -> list[int]:
        return [*self._cells, *self._standing_by]

    @property
    def _sends_beacons(self) -> bool:
        return bool(self._cells) and self.leads()

    def _send_beacon(self) -> None:
        """Its own broker is of use while most of its cells' agents are connected."""
        is_calm, may_rest_s = self.is_calm, self.idle_until - _ALERT_AHEAD_S - time.monotonic()
        is_sparse, rest_s = self._sparse.beat(self.now(), may_rest_s)
        streams = [(sparse_beacon_subject, self._sparse_beacons_sent)] if is_sparse else []
        for subject_of, sent in [*streams, (beacon_subject, self._beacons_sent)]:
            for cell in self._cells:
                sent[cell] += 1
                beacon = msgspec.msgpack.encode(Beacon(self._client.server, sent[cell], is_calm, rest_s))
                self.outbox.publish(subject_of(cell, peer_name(self.me)).encode(), beacon)
        self._beacon_at = self.now() + BEACON_EVERY_S
        fleet = self.membership.fleet
        hosts = [peer.number for peer, contact in self._contacts.items() if contact.answered]
        cells = [*map(fleet.cell, self._cells)]
        if sum(2 * cell.sizes_of(hosts).sum() - cell.agent_count for cell in cells) >= 0:
            self.trial.passed()
        if is_calm:
            self._way_back.offer(self._first_broker())

    def _sender(self, subject: bytes) -> Contact | None:
        peer = _sender_in(subject)
        return peer and self._contact(peer)

    def _contact(self, peer: Peer) -> Contact | None:
        """None for a node that this one has no business with."""
        contact, me = self._contacts.get(peer), self.me
        if contact or peer == me or peer.role == "auditor" or "host" not in (peer.role, me.role):
            return contact
        if not may_be_enrolled(self.membership.directory, peer):
            return None
        contact = self._contacts[peer] = Contact(self, peer)
        contact.is_shut_out = peer in self._shut_out
        self._by_subject[self._subject_from(peer_name(peer))] = contact
        return contact

    def _subject_from(self, sender: str) -> bytes:
        return subject(sender, peer_name(self.me)).encode()

    def _review(self) -> None:
        """Hold every session against the directory and the date."""
        if self._reviewed is not self.membership.directory:
            self._follow_directory()
        self._shut_out = set(filter(self.events.is_cut_off, self._shut_out))
        self._too_loud &= self._shut_out
        self._review_at = time.time() + REVIEW_EVERY_S if self._shut_out or self._names_senders else math.inf
        for contact in list(self._contacts.values()):
            contact.is_shut_out = contact.peer in self._shut_out
            for session in contact.sessions:
                if reason := self.objection(session):
                    self.events.drop(reason, contact.peer)
                    contact.end(session)
        self._subscribe()

    def _ask_enrolment(self, question: bytes) -> None:
        self._client.publish(subject(peer_name(self.me), ENROLMENT).encode(), question)

    def _follow_directory(self) -> None:
        self._reviewed = directory = self.membership.directory
        self._review_at = -math.inf  # so that the next tick does the rest
        self._may_become_neighbours = None
        self._tick_soon()
        fleet, me = directory.fleet, self.me
        served = {cell: fleet.cell(cell) for cell in self._linked} if me.runs_cells else {}
        unchanged = {cell for cell, own in served.items() if self._followed.get(cell) is own}
        self._followed = served
        self.whereabouts.note_other_hosts()
        for peer, contact in list(self._contacts.items()):
            if unchanged and peer.number < fleet.hosts and fleet.cell_of(peer.number) in unchanged:
                continue
            contact.follow_directory()
            if not may_be_enrolled(directory, contact.peer):
                self._forget(contact)
        own = None if me.runs_cells else fleet.own_host.get(me.number)
        self._has_a_generator = own is not None and bool(fleet.host_sizes[own] > fleet.host_homes[own])
        self.outbox.speaks_for_many = me.runs_cells or fleet.size_of(me.number) > 1
        redial_s = min(_REDIAL_WITHIN_S_A_HOST * len(fleet.host_numbers), MOST_REDIAL_S)
        self._client.redial_within_s = (
            0.0 if self.outbox.speaks_for_many or self._has_a_generator else redial_s
        )
        self._coordinators_run_it = not (fleet.cell_number and self.membership.concentrators)
        if me.runs_cells:
            peers = [
                Peer("host", host) for cell in served.keys() - unchanged for host in served[cell].host_numbers
            ]
        else:
            self._cells = [fleet.cell_number]
            peers = [Peer("coordinator", number) for number in range(len(directory.coordinators))]
        for peer in peers:
            self._contact(peer)
        self.brokers, first = self._brokers()
        self._client.use(self.brokers, first)

    def _brokers(self) -> tuple[tuple[str, ...], int]:
        """Returns its pair, and the place of the one to dial first."""
        brokers = brokers_of(self.config, self.membership.directory, self._linked[0])
        first = self._first_broker()
        return brokers, brokers.index(first) if first in brokers else self.me.number

    def _first_broker(self) -> str:
        """Returns that of most of its cells. Cell 0 has none, since its leader may be anywhere."""
        held = self.membership.directory.cells
        firsts = [
            first
            for cell in self._cells or self._standing_by
            if cell
            for first in held[cell].roll.brokers[:1]
        ]
        return max(firsts, key=firsts.count, default="")

    def _first_broker_of(self, host: int) -> str:
        cell = self.membership.fleet.cell_of(host)
        firsts = self.membership.directory.cells[cell].roll.brokers if cell else ()
        return firsts[0] if firsts else self.brokers[host % len(self.brokers)]

    def _hosts_served(self) -> Iterator[int]:
        cells = (cell for number, cell in self._followed.items() if number in self._cells)
        return (cell.host_numbers[host] for cell in cells for host in cell.carrying)

    @property
    def _names_senders(self) -> bool:
        """A wildcard can't leave a sender out, so while one is too loud the others are named one by one."""
        return bool(self._too_loud) or time.monotonic() < self._names_senders_until

    def _subscribe(self) -> None:
        senders = self._senders() if self._names_senders else ["*"]
        inboxes = {b"%b %b" % (self._subject_from(sender), self._group.name) for sender in senders}
        is_local = self.trial.wants_few and not self._hears_few  # it is at the broker of the beacons' sender
        self._hears_few = self.trial.wants_few
        beacons = (sparse_beacon_subject if self._hears_few else beacon_subject)(self._linked[0], "*")
        self._client.subscribe_to({beacons.encode(), *inboxes}, may_cross_a_route=not is_local)

    def _choose_beacons(self) -> None:
        if self._hears_few != self.trial.wants_few:
            self._subscribe()

    def _senders(self) -> list[str]:
        """If its token allows too few subscriptions even for its neighbours, it hears everyone."""
        runners = {Peer("concentrator", number) for number in self.membership.concentrators}
        runners |= {peer for peer in self._contacts if peer.role != "host"}
        needed = (runners | self._prepared | self._callers) - self._shut_out
        wanted = {*self._contacts, *self._possible_senders()} - needed - self._shut_out
        names = [*map(peer_name, [*needed, *sorted(wanted)])]
        if self.me.role != "host":
            return [*names, GUARD, ENROLMENT] if self._hand_over else [*names, GUARD]
        most = MOST_SUBSCRIPTIONS
        with suppress(OSError):
            most = subscriptions_allowed(credentials(self.config.keys)[1])
        most -= _SPARE_SUBSCRIPTIONS
        return names[:most] if len(needed) <= most else ["*"]

    def _possible_senders(self) -> set[Peer]:
        """Not a whole cell, or one flooder could have each of its homes subscribe thousands of times."""
        if self._may_become_neighbours is None:
            fleet = self.membership.fleet
            if self.me.runs_cells:
                hosts: Iterable[int] = range(fleet.hosts if 2 * fleet.hosts <= MOST_SUBSCRIPTIONS else 0)
            elif fleet.hosts <= _FEW_HOSTS:
                hosts = range(fleet.hosts)
            else:
                hosts = possible_neighbours(fleet, fleet.own_host.get(self.me.number, -1))
            self._may_become_neighbours = {Peer("host", fleet.host_numbers[host]) for host in hosts}
        return self._may_become_neighbours

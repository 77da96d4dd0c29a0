"""A broker's *guard*: a small process beside each NATS server, which cuts off revoked tokens and floods.

NATS has no rate limit, and limits connections only for a whole account. But it tells its system account of
each connection, and says on request which have sent most. So the guard keeps a debt for each host's token,
and has the server revoke one whose debt passes its limit. That takes no restart, and holds at this server
alone. The limits grow with the agents that the token names, and are far lower for an invitation's token.

That list costs the server a visit to every connection. So the guard asks for it only as the server's totals
grow. In between it reads the last lists' connections one by one, so that their next burst counts in full.

A host that does not read may be the victim of a flood, and one with many connections may be on a bad line.
So those only lose a connection, and can dial again at once.

The coordinators tell it which tokens the authority has revoked, and it has the server refuse them. There may
be more than a server can be told of. So the guard also closes any connection that such a token makes, and
from then on puts that one first.

A server that reloads goes back to the list in its config. So the guard keeps that file up to date, and tells
the server again whenever it lets in a user that it was told to refuse.

It also tells those who run cells which hosts have left. Nobody else may learn when a home is away.
"""

import asyncio
import contextlib
import functools
import itertools
import json
import logging
import ssl
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

from hushgrid.fleet.broker_access import (
    BROKER_AUTHORITY_FILE,
    GUARD,
    MOST_REFUSED,
    QUEUE_GROUPS,
    GuardAccess,
    beacon_subject,
    guard_subject,
    new_queue_group,
    numbers_in,
    subject,
)
from hushgrid.fleet.broker_servers import GUARD_KEY_FILE
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.system import tcp
from hushgrid.transport.beacon import LEFT
from hushgrid.transport.budget import Offence
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.nats import NatsClient
from hushgrid.transport.revocations import RevokedTokens, write_refusing_config

CUT_OFF = "cut off a host"
REPLY_SUBJECT = "a token sends reply subjects, which can close the route: revoke it"
SHUT_OUT = "shut out a revoked token"
CUT_OFF_FOR_S = 3600.0
INVITED = -1
"""In place of a host's number, for the holder of an invitation."""

# Debts are in messages. A home sends some 25 in a pass, and 3,000 in the widest gossip.
_MESSAGES_A_SECOND = 5_000
_LIMIT_S = 5.0  # of that rate
_BYTES_AS_A_MESSAGE = 4096
_INVITED_MESSAGE_AS_MESSAGES = 500
_CONNECTION_AS_MESSAGES = 1000  # for each agent, so that any host may dial five times a second
_MOST_UNREAD_BYTES = 16 << 20
_UNREAD_BYTES_AN_AGENT = 1 << 20
_BUSIEST = 16
_NAMED_AT_ONCE = 256  # with their tokens, they fit the largest message that a client takes
_LEFT_AT_ONCE = 10_000  # likewise
_BEYOND_ALL = 1 << 30
_LOOK_EVERY_S = 0.25
_LOOK_EVERY_S_A_CONNECTION = 1e-4  # of which the server needs about a twentieth to answer
_LIST_LOST_AFTER_S = 10.0
_READ_EVERY_S = _LIMIT_S / 2
_ORDERS = {
    "msgs_from": (_MESSAGES_A_SECOND * _LIMIT_S, 10),
    "bytes_from": (_MESSAGES_A_SECOND * _LIMIT_S * _BYTES_AS_A_MESSAGE, 10 * _BYTES_AS_A_MESSAGE),
    "pending": (_MOST_UNREAD_BYTES, 4 * _BYTES_AS_A_MESSAGE),
}
"""By a list's order: the limit of one home, and about what a connection adds to that total in a clearing."""
_REPLIES = "guard"
_RUNNERS: tuple[Role, ...] = ("coordinator", "concentrator")

log = logging.getLogger(__name__)


class Reading(NamedTuple):
    """What the server says of one connection of a host."""

    connection: int
    user: str
    host: int
    agents: int
    messages: int = 0
    sent_bytes: int = 0
    unread_bytes: int = 0


class Cut(NamedTuple):
    host: int
    offence: Offence
    until: float


@dataclass
class _Account:
    debt: float = 0.0
    charged_at: float = 0.0
    connections: dict[int, tuple[float, float]] = field(default_factory=dict)
    """Oldest first: what each had sent when it was last read, and when that was."""


class Debts:
    """The guard's rules. No I/O. Each method yields the connections that the server must close.

    `now` is when the server spoke, or a guard that was paused would take an hour's news for a second's.
    That clock may jump, and a jump either way counts as time that has passed.
    """

    def __init__(self) -> None:
        self._accounts: defaultdict[str, _Account] = defaultdict(_Account)
        self.cut_off: dict[str, Cut] = {}
        """By user."""

    def connected(self, reading: Reading, now: float) -> Iterator[int]:
        connections = self._accounts[reading.user].connections
        connections.setdefault(reading.connection, (0.0, now))
        if len(connections) > QUEUE_GROUPS:
            del connections[oldest := next(iter(connections))]
            yield oldest
        messages = _CONNECTION_AS_MESSAGES * reading.agents
        yield from self._charge(reading, messages, "opening too many connections", now)

    def read(self, reading: Reading, now: float) -> Iterator[int]:
        """Only the busiest are read, so the last reading may be days old. Then only a few seconds count."""
        connections = self._accounts[reading.user].connections
        sent = reading.messages + reading.sent_bytes / _BYTES_AS_A_MESSAGE
        if reading.host == INVITED:
            sent *= _INVITED_MESSAGE_AS_MESSAGES
        before, before_at = connections.get(reading.connection, (sent, now))
        connections[reading.connection] = max(sent, before), now
        if reading.unread_bytes > _MOST_UNREAD_BYTES + _UNREAD_BYTES_AN_AGENT * reading.agents:
            yield reading.connection
        recent_share = _LIMIT_S / max(_LIMIT_S, abs(now - before_at))
        yield from self._charge(reading, max(0.0, sent - before) * recent_share, "flooding", now)

    def disconnected(self, reading: Reading, now: float) -> Iterator[int]:
        yield from self.read(reading, now)
        del self._accounts[reading.user].connections[reading.connection]

    def forgive(self, now: float) -> None:
        self.cut_off = {user: cut for user, cut in self.cut_off.items() if now < cut.until}

    def _charge(self, reading: Reading, messages: float, offence: Offence, now: float) -> Iterator[int]:
        account, rate = self._accounts[reading.user], _MESSAGES_A_SECOND * reading.agents
        account.debt = max(0.0, account.debt - rate * abs(now - account.charged_at)) + messages
        account.charged_at = now
        if account.debt > rate * _LIMIT_S:
            account.debt = 0.0
            self.cut_off.setdefault(reading.user, Cut(reading.host, offence, now + CUT_OFF_FOR_S))
        if reading.user in self.cut_off:
            yield from list(account.connections)


def order_due(
    totals: dict[str, int], when_listed: dict[str, int], connections: int, unlisted_s: float
) -> str | None:
    """Returns the order whose total has grown most since its last list, if that is worth another.

    It is once a single home could be over its limit. Within a few seconds of any other list, a large server
    must also have carried as much as a clearing.
    """
    connections *= unlisted_s < _LIMIT_S
    grown = {
        order: abs(totals[order] - when_listed.get(order, 0)) / max(limit, usual * connections)
        for order, (limit, usual) in _ORDERS.items()
    }
    return max(grown, key=grown.__getitem__) if max(grown.values()) >= 1 else None


class Guard:
    """It has one connection to hear and steer the server, and one to talk with the coordinators."""

    def __init__(self, loop: asyncio.AbstractEventLoop, config_path: Path) -> None:
        config = json.loads(config_path.read_bytes())
        self._config_path = config_path
        self._name: str = config["server_name"]
        self._access = access = GuardAccess(config, (config_path.parent / GUARD_KEY_FILE).read_bytes())
        # It dials its own machine, which the certificate may know by another name.
        context = ssl.create_default_context(cafile=config_path.parent / BROKER_AUTHORITY_FILE)
        context.check_hostname = False
        tcp.tune_tls(context)
        address = [config["listen"].replace("0.0.0.0:", "127.0.0.1:")]
        self._system = NatsClient(loop, address, 0, lambda: (context, access.system_token()), self)
        self._fleet = NatsClient(
            loop, address, 0, lambda: (context, access.fleet_token()), _Inbox(self._hear_coordinator)
        )
        self._revoked = RevokedTokens(self._fleet, access, config_path.parent)
        beacons = b"%b %b" % (beacon_subject("*", "*").encode(), new_queue_group())
        self._fleet.subscribe_to({*self._revoked.inboxes, beacons})
        self._fleet.on_reply_subject = lambda subject, _: _warn_of_a_reply_subject(subject)
        self._replies = f"{_REPLIES}.{self._name}"
        events = (f"$SYS.ACCOUNT.{access.account}.{event}" for event in ("CONNECT", "DISCONNECT"))
        self._system.subscribe_to({subject.encode() for subject in (self._replies, *events)})
        self._debts = Debts()
        self._refused: dict[str, int | None] = {}
        """The users that the server was last told to refuse, each with any date that spares later tokens."""
        self._has_let_one_in = False
        """Whether one of those has connected since the last look."""
        self._caught: dict[str, int | None] = {}
        """The revoked users that have connected, the latest last, each with any date that ends that.

        A home that the board has forgotten joins again as the same user, with a later token.
        """
        self._to_refuse: list[str] = []
        """The latest of those at the last look, so that many cost the server one change."""
        self._left: set[int] = set()
        """The hosts that have closed or lost a connection since the last look."""
        self._server_id = ""
        self._users: dict[int, str] = {}
        self._tags: dict[int, dict[str, int]] = {}
        self._has_named_all = False
        self._whose: dict[int, Reading | None] = {}
        """By connection. Naming all their users would cost the server a signature check for each."""
        self._connections = 0
        self._ask_again_at = 0.0
        """While a list is awaited. More of them would only hold up a revocation."""
        self._orders = itertools.cycle(_ORDERS)
        self._order = ""
        """Of the last list that it asked for."""
        self._totals_when_listed: dict[str, int] = {}
        self._busiest: dict[str, list[int]] = {}
        """Both are by order."""
        self._listed_at = self._read_at = 0.0
        self._awaits_totals = False
        self._invited: set[int] = set()
        """The connections of invitations, whose limits are too low to show in the totals."""

    async def run_while(self, is_wanted: Callable[[], bool]) -> None:
        look_at = 0.0
        while is_wanted():
            self._system.tick()
            self._fleet.tick()
            if self._system.up and not self._has_named_all:
                self._has_named_all = True
                self._list(offset=_BEYOND_ALL, limit=_NAMED_AT_ONCE)
            if self._revoked.tick():
                self._close({each for each in self._users if self._catch(each)})
            if (now := time.monotonic()) >= look_at:
                look_at = now + max(_LOOK_EVERY_S, _LOOK_EVERY_S_A_CONNECTION * self._connections)
                self._look()
            await asyncio.sleep(TICK_S)
        self._system.close()
        self._fleet.close()

    def broker_up(self, address: str) -> None:
        log.info("guarding", extra={"fields": {"address": address}})

    def broker_down(self, address: str, why: str) -> None:
        log.debug("can't reach the server", extra={"fields": {"error": why}})
        if not self._system.up:  # it will miss events, and the server may start afresh
            self._has_named_all = False
            self._refused.clear()
            self._users.clear()
            self._tags.clear()
            self._whose.clear()
            self._invited.clear()

    def broker_has_room(self) -> None:
        """If a revocation is lost, each connection of that host is still closed as it comes."""

    def broker_message(self, subject: bytes, payload: bytes) -> None:
        """The pair's other server sends its events too."""
        said = json.loads(payload)
        if said["server"]["name"] != self._name:
            return
        self._server_id = said["server"]["id"]
        now = datetime.fromisoformat(said["server"]["time"]).timestamp()
        closing: set[int] = set()
        if "client" in said:
            closing.update(self._hear_event(said, subject.endswith(b".CONNECT"), now))
        if "data" in said:
            closing.update(self._hear_list(said["data"], now))
        if "statsz" in said:
            self._hear_totals(said["statsz"])
        self._close(closing)

    def _hear_coordinator(self, subject: bytes, payload: bytes) -> None:
        self._revoked.hear(subject, payload)

    def _close(self, connections: set[int]) -> None:
        if connections:
            self._update_refused()  # first, since a flooded server takes its time over each request
        for connection in connections:
            self._ask(f"$SYS.REQ.SERVER.{self._server_id}.KICK", {"cid": connection})

    def _note(self, connection: int, user: str, tags: list[str] | None) -> Iterator[int]:
        """Notes whose a connection is, and yields it if that token is revoked."""
        self._users[connection] = user
        self._tags[connection] = numbers_in(tags or ())
        self._whose[connection] = reading = _reading(connection, user, self._tags[connection])
        if reading and reading.host == INVITED:
            self._invited.add(connection)
        if self._catch(connection):
            yield connection

    def _catch(self, connection: int) -> bool:
        user, date = self._users[connection], self._revoked.outdated_by(self._tags[connection])
        if not (user in self._revoked or date):
            return False
        if user not in self._caught:
            reading = self._whose[connection]
            log.warning(SHUT_OUT, extra={"fields": {"peer": _name(reading.host) if reading else "a server"}})
        self._caught.pop(user, None)
        self._caught[user] = date and max(date, int(time.time()) + 1)  # a token may be newer than it says
        return True

    def _hear_event(self, event: dict[str, Any], is_new: bool, now: float) -> Iterator[int]:
        client, sent = event["client"], event.get("sent", {})
        self._has_let_one_in |= is_new and client.get("user") in self._refused
        yield from self._note(client["id"], client.get("user", ""), client.get("tags"))
        reading = self._whose[client["id"]]
        if not is_new:
            del self._whose[client["id"]], self._users[client["id"]], self._tags[client["id"]]
            self._invited.discard(client["id"])
        if reading and not is_new and reading.host != INVITED:
            self._left.add(reading.host)
        if reading:
            reading = reading._replace(messages=sent.get("msgs", 0), sent_bytes=sent.get("bytes", 0))
            yield from (self._debts.connected if is_new else self._debts.disconnected)(reading, now)

    def _hear_list(self, listed: dict[str, Any], now: float) -> Iterator[int]:
        if listed.get("limit") == _BUSIEST:
            self._connections, self._ask_again_at = listed["total"], 0.0
            self._busiest[self._order] = [each["cid"] for each in listed.get("connections", [])]
        if listed.get("limit") == _NAMED_AT_ONCE and (end := min(listed["offset"], listed["total"])):
            # It goes from the newest to the oldest, so that none is skipped when others close meanwhile.
            self._list(offset=max(0, end - _NAMED_AT_ONCE), limit=_NAMED_AT_ONCE, auth=True)
        for each in listed.get("connections", []):
            connection = each["cid"]
            if user := each.get("authorized_user"):
                yield from self._note(connection, user, each.get("tags"))
            if reading := self._whose.get(connection):
                sizes = {"sent_bytes": each["in_bytes"], "unread_bytes": each["pending_bytes"]}
                yield from self._debts.read(reading._replace(messages=each["in_msgs"], **sizes), now)

    def _hear_totals(self, stats: dict[str, Any]) -> None:
        self._connections, self._awaits_totals = stats["connections"], False
        carried = stats["received"]["msgs"], stats["received"]["bytes"], stats["sent"]["bytes"]
        totals = dict(zip(_ORDERS, carried, strict=True))
        unlisted_s = time.monotonic() - self._listed_at
        order = order_due(totals, self._totals_when_listed, self._connections, unlisted_s)
        if order and self._list_the_busiest(order):
            self._totals_when_listed[order] = totals[order]

    def _list(self, **wanted: Any) -> None:
        self._ask_this_server("CONNZ", wanted)

    def _list_the_busiest(self, order: str) -> bool:
        """Returns False, and does nothing, while another list is awaited."""
        if is_free := (now := time.monotonic()) >= self._ask_again_at:
            self._order, self._listed_at, self._ask_again_at = order, now, now + _LIST_LOST_AFTER_S
            self._list(sort=order, limit=_BUSIEST)
        return is_free

    def _ask_this_server(self, topic: str, wanted: dict[str, Any]) -> None:
        self._ask(f"$SYS.REQ.SERVER.PING.{topic}", wanted | {"server_name": self._name, "exact_match": True})

    def _look_for_floods(self) -> None:
        """A server that has not given its totals since the last look may be flooded."""
        if self._awaits_totals or self._invited:
            self._list_the_busiest(next(self._orders))
            self._awaits_totals = False
            return
        self._ask_this_server("STATSZ", {})
        self._awaits_totals = True
        if (now := time.monotonic()) >= self._read_at + _READ_EVERY_S:
            self._read_at = now
            for connection in filter(self._whose.get, set[int]().union(*self._busiest.values())):
                self._list(cid=connection)

    def _look(self) -> None:
        if self._system.up:
            self._look_for_floods()
        self._debts.forgive(time.time())
        self._to_refuse = [*itertools.islice(reversed(self._caught), MOST_REFUSED)]
        self._update_refused(again=self._has_let_one_in)
        self._has_let_one_in = False
        if named := {cut.host: cut.offence for cut in self._debts.cut_off.values() if cut.host != INVITED}:
            self._fleet.publish(guard_subject(self._name).encode(), json.dumps(named).encode())
        if self._left:
            self._tell_who_left()

    def _tell_who_left(self) -> None:
        left = [self._left.pop() for _ in range(min(len(self._left), _LEFT_AT_ONCE))]
        for peer in {
            Peer(role, tags[role]) for tags in self._tags.values() for role in _RUNNERS if role in tags
        }:
            inbox = subject(GUARD, peer_name(peer))
            self._fleet.publish(inbox.encode(), LEFT + json.dumps(left).encode())

    def _ask(self, subject: str, request: dict[str, Any]) -> None:
        self._system.publish(f"{subject} {self._replies}".encode(), json.dumps(request).encode())

    def _update_refused(self, again: bool = False) -> None:
        cut_off = self._debts.cut_off
        refused = {
            user: None if user in cut_off or user in self._revoked else self._caught.get(user)
            for user in [*cut_off, *self._to_refuse, *self._revoked.foremost][:MOST_REFUSED]
        }
        if (refused == self._refused and not again) or not self._system.up:
            return
        for user in (refused.keys() - self._refused.keys()) & cut_off.keys():
            fields = {"peer": _name(cut_off[user].host), "reason": cut_off[user].offence}
            log.warning(CUT_OFF, extra={"fields": fields | {"for_s": CUT_OFF_FOR_S}})
        self._refused = refused
        accounts = self._access.accounts(refused, {user: date for user, date in refused.items() if date})
        update = f"$SYS.REQ.ACCOUNT.{self._access.account}.CLAIMS.UPDATE"
        self._system.publish(update.encode(), accounts[self._access.account].encode())
        with contextlib.suppress(OSError):  # it then learns of a reload from the first that gets in
            write_refusing_config(self._config_path, accounts)


class _Inbox:
    """The owner of a connection of which only the messages matter."""

    def __init__(self, hear: Callable[[bytes, bytes], None]) -> None:
        self._hear = hear

    def broker_message(self, subject: bytes, payload: bytes) -> None:
        self._hear(subject, payload)

    def broker_up(self, address: str) -> None:
        """The guard's other connection reports on the server."""

    def broker_down(self, address: str, why: str) -> None:
        """The guard's other connection reports on the server."""

    def broker_has_room(self) -> None:
        """All that is sent on it is repeated."""


@functools.lru_cache
def _warn_of_a_reply_subject(subject: bytes | None) -> None:
    """Does so once. If the sender is hidden here, the guard of its own server names it."""
    if subject:
        sender = subject.rpartition(b".")[2].decode(errors="replace")
        log.warning(REPLY_SUBJECT, extra={"fields": {"peer": sender}})


def _name(host: int) -> str:
    return "an invitation" if host == INVITED else f"host-{host}"


def _reading(connection: int, user: str, numbers: dict[str, int]) -> Reading | None:
    """Returns None unless the numbers in its tags are a host's or an invitation's."""
    if "invitation" in numbers:
        return Reading(connection, user, INVITED, 1)
    return Reading(connection, user, numbers["host"], numbers["agents"]) if "host" in numbers else None

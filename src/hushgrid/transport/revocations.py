"""How the directory's pages of revoked tokens get from the coordinators to the brokers' guards.

    coordinator -> guard    DIGEST and the hash of its pages' versions, at each change and every few seconds
    guard -> coordinator    the versions of its own pages, if they have another hash
    coordinator -> guard    PAGE and one page, for each that is newer

Every coordinator does this at every broker, leading or not, and remembers nothing of any guard. So what is
lost is sent again, and a guard with an old or empty disk catches up. The enrolment service does the same, so
the operator can't keep a revocation from a guard. A guard takes only a signed page that is
newer than its own, so a coordinator can neither revoke a token nor revive one.
"""

import contextlib
import heapq
import json
import logging
import math
import time
from collections.abc import Mapping
from functools import lru_cache
from pathlib import Path

import msgspec

from hushgrid.fleet.broker_access import (
    ENROLMENT,
    GUARD,
    MOST_REFUSED,
    GuardAccess,
    key_in,
    subject,
    user_named,
)
from hushgrid.fleet.directory import BadDirectory
from hushgrid.fleet.directory.bundle import Find
from hushgrid.fleet.directory.index import DirectoryIndex
from hushgrid.fleet.directory.parts import hash_of
from hushgrid.fleet.directory.revoked_tokens import (
    OF_THE_CHARTER,
    Place,
    RevokedHosts,
    date_for,
    open_page,
    unchecked_page,
)
from hushgrid.fleet.directory.roll import decode_keys
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system.errors import Rejected
from hushgrid.system.files import replace_file
from hushgrid.system.kept_file import KeptFile
from hushgrid.transport.nats import NatsClient

DIGEST, PAGE = b"D", b"P"
KEPT_FILE = "revoked-tokens.signed"
REFUSING_FILE = "revoked-tokens.conf"
TOOK_REVOCATIONS = "took revoked tokens"

_OFFER_EVERY_S = 5.0
_BATCH_BYTES = 1 << 19  # a client drops what is published beyond a backlog of twice that
_MOST_COORDINATORS = 256

Pages = dict[Place, tuple[int, bytes]]
"""Each page's version, and the signed page."""

log = logging.getLogger(__name__)


def write_refusing_config(config: Path, accounts: Mapping[str, str]) -> Path:
    """Writes and returns a config that is the given one but for these accounts, which list the revoked.

    A server that runs on it refuses them from its start, and after a reload, without waiting for its guard.
    """
    text = (
        f"include {json.dumps(config.name, ensure_ascii=False)}\nresolver_preload: {json.dumps(accounts)}\n"
    )
    replace_file(refusing := config.with_name(REFUSING_FILE), text.encode(), durable=False)
    return refusing


def _versions(pages: Pages) -> bytes:
    return msgspec.msgpack.encode(sorted((place, version) for place, (version, _) in pages.items()))


def _by_place(signed_pages: tuple[bytes, ...]) -> Pages:
    pages = zip(map(unchecked_page, signed_pages), signed_pages, strict=True)
    return {page.place: (page.version, signed) for page, signed in pages}


class OfferedPages:
    """The pages of a whole directory."""

    def __init__(self) -> None:
        self.offer = b""
        """It is empty while there are no pages."""
        self._pages: Pages = {}
        self._by_keys: dict[bytes, Pages] = {}
        self.answer = lru_cache(maxsize=4)(self._answer)  # hundreds of guards ask the same

    def follow(self, index: DirectoryIndex, find: Find) -> None:
        """Reads only those cells whose keys have changed."""
        known, self._by_keys = self._by_keys, {}
        self._pages = _by_place(index.revoked_tokens)
        for row in index.cells:
            if row.keys not in known:
                keys = find(row.keys)  # the register may have moved on
                known[row.keys] = _by_place(decode_keys(keys).revoked_tokens if keys else ())
            self._by_keys[row.keys] = known[row.keys]
            self._pages |= known[row.keys]
        self.offer = DIGEST + hash_of(_versions(self._pages)) if self._pages else b""
        self.answer.cache_clear()

    def _answer(self, versions: bytes) -> list[bytes]:
        """Returns the messages for a guard. If it lacks more than these, the last makes it ask again."""
        try:
            held = dict(msgspec.msgpack.decode(versions, type=list[tuple[Place, int]]))
        except msgspec.DecodeError:
            return []
        messages: list[bytes] = []
        size = 0
        for place, (version, signed) in self._pages.items():
            if size > _BATCH_BYTES:
                return [*messages, self.offer]
            if version > held.get(place, -1):
                messages.append(PAGE + signed)
                size += len(signed)
        return messages


class GuardFeed:
    """The offering side of the exchange, on its connection to one broker."""

    def __init__(self, client: NatsClient, me: str, pages: OfferedPages) -> None:
        self.inbox = subject(GUARD, me).encode()
        self._subject = subject(me, GUARD).encode()
        self._client = client
        self._pages = pages
        self._offered = b""
        self._offer_at = -math.inf

    def tick(self) -> None:
        offer = self._pages.offer if self._client.up else b""
        if offer and (offer != self._offered or time.monotonic() >= self._offer_at):
            self._client.publish(self._subject, offer)
            self._offer_at = time.monotonic() + _OFFER_EVERY_S
        self._offered = offer

    def hear(self, versions: bytes) -> None:
        for message in self._pages.answer(versions):
            self._client.publish(self._subject, message)


class KeptPages:
    """A broker's pages. They are kept in its folder, so that they hold as soon as it starts."""

    def __init__(self, access: GuardAccess, folder: Path) -> None:
        self.pages: Pages = {}
        self.file = KeptFile(folder / KEPT_FILE)
        self._access = access
        self._urgency = dict.fromkeys(map(key_in, access.revoked_in_config), (False, 0))
        """By user: whether it is a server, and the version of the page that first listed it."""
        self._revoked_before: dict[str, int] = {}
        self._revoked_hosts: set[RevokedHosts] = set()
        self.file.load(self._read)

    def __contains__(self, user: str) -> bool:
        return key_in(user) in self._urgency

    def __len__(self) -> int:
        return len(self._urgency)

    def outdated_by(self, tags: Mapping[str, int]) -> int | None:
        """Returns the date that revokes a token with these tags, if one does. One tag names its node."""
        before = max((self._revoked_before.get(f"{tag}-{n}", 0) for tag, n in tags.items()), default=0)
        if "host" in tags:
            before = max(before, date_for(Peer("host", tags["host"]), self._revoked_hosts))
        return before if 0 < tags.get("signed", 0) < before else None

    def foremost(self) -> list[str]:
        """Returns as many users as a server can be told to refuse: servers, and then the newest."""
        return [*map(user_named, heapq.nlargest(MOST_REFUSED, self._urgency, self._urgency.__getitem__))]

    def take(self, signed: bytes) -> bool:
        """Returns whether it is news. Raises `BadDirectory`."""
        page = open_page(signed, self._access.operator)
        if page.place in self.pages and page.version <= self.pages[page.place][0]:
            return False
        self.pages[page.place] = page.version, signed
        for user in page.users:
            self._urgency.setdefault(user, (page.place.cell == OF_THE_CHARTER, page.version))
        for node, at in page.revoked_before:
            self._revoked_before[node] = max(at, self._revoked_before.get(node, 0))
        self._revoked_hosts.update(page.revoked_hosts)
        return True

    def save(self) -> None:
        self.file.save(msgspec.msgpack.encode([signed for _, signed in self.pages.values()]))

    def _read(self, path: Path) -> None:
        try:
            for signed in msgspec.msgpack.decode(path.read_bytes(), type=list[bytes]):
                self.take(signed)
        except (msgspec.DecodeError, BadDirectory) as error:
            raise Rejected(str(error)) from error


class RevokedTokens:
    """A guard's side of the exchange."""

    def __init__(self, client: NatsClient, access: GuardAccess, folder: Path) -> None:
        self._client = client
        self._kept = KeptPages(access, folder)
        self.foremost = self._kept.foremost()
        self._has_news = False
        self._to_ask: set[bytes] = set()
        self._digest = hash_of(_versions(self._kept.pages))
        # A wildcard would also match hosts, which may write to any name.
        names = [peer_name(Peer("coordinator", number)) for number in range(_MOST_COORDINATORS)]
        names.append(ENROLMENT)
        self._reply_to = {subject(name, GUARD).encode(): subject(GUARD, name).encode() for name in names}
        self.inboxes = set(self._reply_to)
        self.outdated_by = self._kept.outdated_by

    def __contains__(self, user: str) -> bool:
        return user in self._kept

    def hear(self, sent_on: bytes, message: bytes) -> None:
        kind, body = message[:1], message[1:]
        if sent_on not in self.inboxes:
            return
        if kind == DIGEST and body != self._digest:
            self._to_ask.add(self._reply_to[sent_on])
        elif kind == PAGE:
            with contextlib.suppress(BadDirectory):
                self._has_news |= self._kept.take(body)

    def tick(self) -> bool:
        """Returns whether any page has come since the last call."""
        kept = self._kept
        while self._to_ask:
            self._client.publish(self._to_ask.pop(), _versions(kept.pages))
        if not self._has_news:
            kept.file.retry()
            return False
        self._has_news = False
        self._digest, self.foremost = hash_of(_versions(kept.pages)), kept.foremost()
        kept.save()
        fields = {"version": max(version for version, _ in kept.pages.values()), "tokens": len(kept)}
        log.info(TOOK_REVOCATIONS, extra={"fields": fields})
        return True

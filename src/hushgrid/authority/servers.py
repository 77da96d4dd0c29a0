"""All in the register that is not a host's: the market's rules, the chain, the servers and their keys."""

import bisect
import secrets
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority import sites
from hushgrid.authority.certificates import Issued
from hushgrid.authority.notes import IndexNotes, OtherKey
from hushgrid.fleet.authority import Authority
from hushgrid.fleet.broker_servers import server_name
from hushgrid.fleet.directory import NO_INTERVAL, RecordKey
from hushgrid.fleet.directory.charter import Charter
from hushgrid.fleet.directory.index import DirectoryIndex
from hushgrid.fleet.ledger_access import CLIENTS_FILES, serial_at
from hushgrid.fleet.names import Credential, Peer, Role, parse_peer, peer_name
from hushgrid.system.errors import BadInput

S = TypeVar("S", bound=msgspec.Struct)

SERVER_ROLES: tuple[Role, ...] = ("auditor", "concentrator", "coordinator")
_SALT_BYTES = 16
_MOST_FORGOTTEN_KEYS = 16  # of one node, that no directory has listed


class Servers:
    """It edits the charter, and the index but for its cells."""

    def __init__(self, authority: Authority, charter: Charter, index: DirectoryIndex) -> None:
        self._authority = authority
        self._signed = charter, index
        self.charter = charter
        self.index = index

    @property
    def changed(self) -> bool:
        return (self.charter, self.index) != self._signed

    @property
    def as_signed(self) -> "Servers":
        """Returns them as they were before this change."""
        return Servers(self._authority, *self._signed)

    @property
    def notes(self) -> IndexNotes:
        return msgspec.msgpack.decode(self.index.notes, type=IndexNotes)

    def change_charter(self, **changes: Any) -> None:
        self.charter = _checked(self.charter, changes)

    def change_index(self, **changes: Any) -> None:
        self.index = _checked(self.index, changes)

    def change_notes(self, **changes: Any) -> None:
        self.change_index(notes=msgspec.msgpack.encode(_checked(self.notes, changes)))

    # Addresses.

    def addresses(self, role: Role) -> tuple[str, ...]:
        operators = {"coordinator": self.charter.coordinators, "concentrator": self.index.concentrators}
        return {"auditor": self.charter.auditor.replicas, **operators}[role]

    def nodes(self, role: Role) -> list[Peer]:
        """Leaves out retired concentrators, which have no address."""
        return [Peer(role, number) for number, address in enumerate(self.addresses(role)) if address]

    def has_address(self, address: str) -> bool:
        return any(address in each for each in (*map(self.addresses, SERVER_ROLES), *self.index.brokers))

    def set_address(self, peer: Peer, address: str) -> None:
        """The next number adds a server."""
        before = self.addresses(peer.role)
        addresses = (*before[: peer.number], address, *before[peer.number + 1 :])
        match peer.role:
            case "concentrator":
                self.change_index(concentrators=addresses)
            case "coordinator":
                no_keys = ((),) * (len(addresses) - len(before))
                self.change_charter(coordinators=addresses, record_keys=self.charter.record_keys + no_keys)
            case _:
                self.change_charter(auditor=self.charter.auditor._replace(replicas=addresses))
                if not before:
                    self.add_auditor_key()

    def brokers_of(self, pair: int) -> range:
        """Returns their numbers, which run on through all the pairs."""
        pairs = self.index.brokers
        first = sum(map(len, pairs[:pair]))
        return range(first, first + len(pairs[pair]))

    def set_pair(self, pair: int, addresses: Sequence[str]) -> None:
        """A server that stays keeps its site, whatever its number becomes. A new one gets a vacant site."""
        pairs, known = self.index.brokers, dict(self.index.sites)
        before = zip(pairs[pair], self.brokers_of(pair), strict=True) if pair < len(pairs) else ()
        site_of = {address: known.get(server_name(number)) for address, number in before}
        vacant = (site for address, site in site_of.items() if address not in addresses)
        self.change_index(brokers=(*pairs[:pair], tuple(addresses), *pairs[pair + 1 :]))
        for address, number in zip(addresses, self.brokers_of(pair), strict=True):
            if site := site_of.get(address) or next(vacant, None):
                self.place({server_name(number): site})

    @property
    def usable_pairs(self) -> list[int]:
        waiting = self.notes.waiting_pairs
        return [pair for pair in range(len(self.index.brokers)) if pair not in waiting]

    # Sites.

    def groups(self) -> list[sites.Group]:
        """An etcd's members go by their endpoints, and a majority of them is needed."""
        groups = [sites.Group(f"the {role}s", [*map(peer_name, self.nodes(role))]) for role in SERVER_ROLES]
        for pair in range(len(self.index.brokers)):
            groups.append(sites.Group(f"pair {pair}'s brokers", [*map(server_name, self.brokers_of(pair))]))
        chain = self.charter.chain
        for title, place in (("ledger", chain.ledger), ("auditor's log", chain.log)) if chain else ():
            members = place.endpoints if place else ()
            groups.append(sites.Group(f"the {title}'s members", members, len(members) // 2 + 1))
        return groups

    def check_sites(self, revoked: Iterable[Peer]) -> None:
        """Gives every server a site. It refuses a change that makes the market depend on one more site.

        Revoked servers count neither before nor after. So a thief is cut off, whatever that leaves.
        """
        self.place(sites.placed(self.groups(), dict(self.index.sites)))
        names = {*map(peer_name, revoked)}
        before, after = (
            [*sites.stops(each.groups(), dict(each.index.sites), names)] for each in (self.as_signed, self)
        )
        if stops := [stop for stop in after if stop not in before]:
            raise BadInput(
                f"nothing was signed, because one site's loss would stop the market: {'; '.join(stops)}"
            )

    def place(self, site_of: Mapping[str, str]) -> None:
        self.change_index(sites=tuple(sorted({**dict(self.index.sites), **site_of}.items())))

    # Keys that sign records.

    @property
    def auditor_key(self) -> Ed25519PrivateKey:
        """Returns the newest."""
        return self._authority.auditor_key(len(self.charter.auditor.record_keys) - 1, self.notes.auditor_salt)

    def add_auditor_key(self) -> None:
        """Seals change at once. An old key may still countersign, until it is revoked."""
        auditor, salt = self.charter.auditor, secrets.token_bytes(_SALT_BYTES)
        if not auditor.replicas:
            raise BadInput("no auditor is enrolled; add one with `hushgrid enroll DIR auditor`")
        self.change_charter(
            auditor=auditor.with_key(self._authority.auditor_key(len(auditor.record_keys), salt))
        )
        self.change_notes(auditor_salt=salt)

    def revoke_auditor_keys(self, last_interval: int) -> None:
        """All but the newest may countersign nothing after `last_interval`."""
        auditor = self.charter.auditor
        if len(auditor.record_keys) < 2:
            raise BadInput("the auditor has had only one key; replace it first")
        *older, newest = auditor.record_keys
        keys = (*(key.ending_by(last_interval) for key in older), newest)
        self.change_charter(auditor=auditor._replace(record_keys=keys))

    def add_record_key(self, coordinator: int, key: bytes) -> None:
        keys = list(self.charter.record_keys)
        keys[coordinator] += (RecordKey(key),)
        self.change_charter(record_keys=tuple(keys))

    def end_record_keys(self, which: Callable[[RecordKey], bool], last_interval: int) -> None:
        """Those of the coordinators' keys may sign nothing after `last_interval`."""
        keys = self.charter.record_keys
        ended = (tuple(key.ending_by(last_interval) if which(key) else key for key in own) for own in keys)
        self.change_charter(record_keys=tuple(ended))

    def end_chain(self) -> None:
        """The next one counts its intervals from 0 again, so a key that has ended may sign none of them.

        A countersignature names no chain, so the auditor gets a new key.
        """
        self.end_record_keys(lambda key: key.last_interval is not None, NO_INTERVAL)
        self.change_charter(lowered_share=None)
        self.add_auditor_key()
        self.revoke_auditor_keys(NO_INTERVAL)

    # Certificates.

    def has_revoked(self, serial: int) -> bool:
        place = bisect.bisect_left(self.charter.revoked, serial)
        return self.charter.revoked[place : place + 1] == (serial,)

    def refuses(self, credential: Credential) -> bool:
        """Returns whether a server's certificate is revoked, by its serial number or by its date."""
        revoked_before = dict(self.charter.revoked_before).get(peer_name(credential.peer), 0)
        return self.has_revoked(credential.serial) or credential.signed_at < revoked_before

    def revoke(self, serials: Iterable[int], dates: Mapping[str, int]) -> None:
        """Also revokes whatever was signed for each of these nodes before its date, known here or not."""
        known = dict(self.charter.revoked_before)
        known |= {node: at for node, at in dates.items() if at > known.get(node, 0)}
        revoked = tuple(sorted({*self.charter.revoked, *serials}))
        self.change_charter(revoked=revoked, revoked_before=tuple(sorted(known.items())))

    def list_keys(self, certificates: Sequence[Issued]) -> None:
        """Lists when each coordinator's newest key expires, and the other servers' keys."""
        standing = [each for each in certificates if not self.has_revoked(each.serial)]
        others: dict[bytes, OtherKey] = {}
        for each in standing:
            if parse_peer(each.node).role != "coordinator":
                others.setdefault(each.key, OtherKey(each.node, each.key, each.serial))
        self.change_notes(other_keys=tuple(others.values()))
        ends = (
            max((each.expires_at for each in standing if own and each.key == own[-1].public), default=0.0)
            for own in self.charter.record_keys
        )
        self.change_index(keys_expire_at=tuple(ends))
        self._list_etcd_keys(standing)

    # Keys to etcd.

    def etcd_serial(self, peer: Peer, key: bytes) -> int | None:
        """Returns that of the key to etcd that goes with this one of the node's own, if any does."""
        own = self.notes.keys_in_order.get(peer_name(peer), ())
        return serial_at(self.charter, peer_name(peer), own.index(key)) if key in own else None

    def allow_for_forgotten_keys(self) -> None:
        gap = (b"",) * _MOST_FORGOTTEN_KEYS
        self.change_notes(keys_in_order={node: own + gap for node, own in self._keys_in_order().items()})

    def _keys_in_order(self) -> dict[str, tuple[bytes, ...]]:
        """Returns those in the notes, followed by any others that the directory lists as current."""
        notes = self.notes
        current = [(each.node, each.public) for each in notes.other_keys]
        for number, own in enumerate(self.charter.record_keys):
            node = peer_name(Peer("coordinator", number))
            current += [(node, key.public) for key in own if key.last_interval is None]
        in_order = notes.keys_in_order
        for node, key in current:
            if parse_peer(node).role in CLIENTS_FILES and key not in in_order.setdefault(node, ()):
                in_order[node] += (key,)
        return in_order

    def _list_etcd_keys(self, standing: Sequence[Issued]) -> None:
        """A forgotten key may be the one that its node uses, so it ends only with all those before it."""
        in_order, keys = self._keys_in_order(), {each.key for each in standing}
        ended = (
            (node, place)
            for node, own in in_order.items()
            for place, key in enumerate(own)
            if keys.isdisjoint([key] if key else own[:place])
        )
        self.change_notes(keys_in_order=in_order)
        self.change_charter(ended_etcd_keys=tuple(ended))


def _checked(value: S, changes: dict[str, Any]) -> S:
    try:
        return type(value)(**msgspec.structs.asdict(value) | changes)
    except ValueError as error:
        raise BadInput(str(error)) from error

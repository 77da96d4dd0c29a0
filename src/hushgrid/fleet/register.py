"""The enrolment authority's books: the newest directory, and every certificate that it has issued.

Each change is made in memory and saved as one file, before anything is handed out. So a refused change
leaves nothing behind, and no certificate exists that can't be revoked. A key belongs to one node for
ever, and a key whose certificates are all revoked is never certified again.

The directory lists one exchange key for a host: that of its oldest certificate that stands. So a new key
takes over only when the old is revoked, by which time the host has it.

Hosts get their cells as the change is saved, by a lot that nobody can foresee.

A register that was restored from a backup can be behind the nodes. `recover` brings it up to date. For that
the directory lists every key that is certified, and every invitation that has been used. It may still have
forgotten a renewal, so a node's certificates are revoked by their date too.

The file holds a checksum: with one wrong digit in a serial number, a revocation would miss.
"""

import dataclasses
import hashlib
import secrets
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self, get_args

import msgspec
import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import (
    MOST_CERTIFICATE_DAYS,
    Authority,
    PublicKeys,
    certificate_pem,
    counter_of,
    key_pem,
    signed_at,
)
from hushgrid.fleet.cells import divide
from hushgrid.fleet.chain_listing import ChainListing, age_of
from hushgrid.fleet.directory import (
    CELL_HOSTS,
    FORMAT,
    MAX_AGENTS,
    NO_INTERVAL,
    BadDirectory,
    Directory,
    OtherKey,
    RecordKey,
    open_directory,
    sign_cells,
    sign_directory,
)
from hushgrid.fleet.exchange import NO_KEY
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import AUTHORITY_FILE, holder_of, public_key, read_authority, read_key_of
from hushgrid.fleet.invitations import is_an_invitations
from hushgrid.fleet.names import Peer, Role, parse_peer, peer_name
from hushgrid.market.units import Floats, Index
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file, write_key
from hushgrid.system.forks import map_in_forks

AUTHORITY_KEY_FILE = "authority.key"
REGISTER_FILE = "register.json"
_SALT_BYTES = 16
_COUNTERS_A_VERSION = 1 << 24
"""Counters keep up with the directory's version, which `recover` raises. So a restored authority's next
certificate follows those that it has forgotten."""
_SERIAL = ">u8"


class Issued(msgspec.Struct, frozen=True, omit_defaults=True):
    node: str
    serial: int
    key: bytes
    expires_at: float
    exchange_key: bytes = b""
    """Left out if it is not known, so that checksums from before format 3 still hold."""
    signed_at: int = 0
    """Likewise, before format 8."""
    counter: int = 0
    """Likewise, if the certificate has none."""


class _Saved(msgspec.Struct):
    issued: list[Issued]
    directory: bytes
    sha256: str | None = None
    """Of `issued`. A register with a directory in format 1 has none."""


class Register:
    def __init__(self, authority: Authority, directory: Directory, issued: list[Issued]) -> None:
        self.authority = authority
        self.directory = directory
        self.issued = issued
        self.signed_last = directory

    @classmethod
    def create(
        cls,
        price_floor: float,
        price_cap: float,
        min_homes: int,
        min_share: float,
        cell_hosts: int = CELL_HOSTS,
    ) -> Self:
        """Draws the seed that fixes the neighbour graph for good."""
        if not 1 <= min_homes <= MAX_AGENTS:
            raise BadInput(f"the least number of homes must be from 1 to {MAX_AGENTS}, not {min_homes}")
        if not 2 <= cell_hosts <= CELL_HOSTS:
            raise BadInput(f"a cell can have from 2 to {CELL_HOSTS} hosts, not {cell_hosts}")
        none, flags = np.empty(0, np.int32), np.empty(0, np.bool_)
        rules = price_floor, price_cap, min_homes
        fleet = Fleet(0, secrets.token_bytes(32), *rules, 0, none, flags, flags, none, min_share=min_share)
        try:
            return cls(Authority.create(), Directory(fleet, (), (), (), cell_hosts=cell_hosts), [])
        except ValueError as error:
            raise BadInput(str(error)) from error

    @classmethod
    def load(cls, folder: Path) -> Self:
        certificate = read_authority(folder)
        authority = Authority(read_key_of(certificate, folder / AUTHORITY_KEY_FILE), certificate)
        try:
            saved = msgspec.json.decode((folder / REGISTER_FILE).read_bytes(), type=_Saved)
            directory = open_directory(saved.directory, authority.key.public_key())
            if directory.format > 1 and saved.sha256 != _checksum(saved.issued):
                raise ValueError("its list of certificates is damaged")
        except (OSError, ValueError, msgspec.DecodeError, BadDirectory) as error:
            raise BadInput(f"{folder / REGISTER_FILE}: {error}; restore it from a backup") from error
        return cls(authority, directory, saved.issued)

    @property
    def changed(self) -> bool:
        """Whether `save` will make a new version of the directory."""
        return self.directory is not self.signed_last

    def upgrade(self, handed_out: Iterable[x509.Certificate], keys: Iterable[PublicKeys]) -> None:
        """From an older format. If that had no exchange keys, only hosts whose `keys` are at hand get one."""
        if self.directory.format == 1:
            self._upgrade_format_1(handed_out)
        known = {key.signing.public_bytes_raw(): key.exchange for key in keys}
        self.issued = [
            msgspec.structs.replace(issued, exchange_key=known.get(issued.key, issued.exchange_key))
            for issued in self.issued
        ]
        self.directory = dataclasses.replace(self.directory, format=FORMAT)
        self._list_exchange_keys()

    def _upgrade_format_1(self, handed_out: Iterable[x509.Certificate]) -> None:
        """It had no checksum, and did not note when a key was revoked.

        So the register is checked against the certificates `handed_out`, and such a key may sign nothing.
        """
        for certificate in handed_out:
            if (issued := msgspec.structs.replace(_entry(certificate), signed_at=0)) not in self.issued:
                raise BadInput(f"{REGISTER_FILE} lacks {issued.node}'s certificate; restore it from a backup")
        keys = tuple(tuple(RecordKey(key.public) for key in own) for own in self.directory.record_keys)
        self.directory = dataclasses.replace(self.directory, record_keys=keys)
        self._end_revoked_keys(self.issued, NO_INTERVAL)

    def recover(
        self, held: Sequence[Directory], found: Iterable[x509.Certificate], last_interval: int
    ) -> list[Peer]:
        """Go on from the newest directory that nodes hold, and learn of certificates issued since a backup.

        No revocation is undone, whichever directory has it. Any other change that the nodes lack is dropped,
        so certificates for keys that their directory does not list as current are revoked. Returns whose.

        At least one must be whole. One cell's gives only its revocations, and a version to stay above. Every
        cell is signed anew, since its hosts may hold a later version than the whole directory knows of.
        """
        every = [*held, self.directory]
        self.directory = newest_whole(held)
        self.change_fleet(version=max(directory.fleet.version for directory in every))
        revoked = {serial for directory in every for serial in directory.revoked}
        unlisted: list[Issued | OtherKey] = [one for one in self.issued if not self._is_listed(one)]
        unlisted += [key for key in self.directory.other_keys if parse_peer(key.node).role == "host"]
        unlisted = [one for one in unlisted if one.serial not in revoked]
        revoked |= {issued.serial for issued in unlisted}
        self.issued = [issued for issued in self.issued if self._is_enrolled(issued.node)]
        self.directory = dataclasses.replace(self.directory, revoked=frozenset(revoked), signed_cells=())
        for directory in every:
            self._revoke_before(directory.revoked_before)
        self._learn(sorted(found, key=lambda each: (counter_of(each), each.not_valid_before_utc)))
        before = self.directory.revoked_before
        revoked |= {one.serial for one in self.issued if 0 < one.signed_at < before.get(one.node, 0)}
        self.directory = dataclasses.replace(self.directory, revoked=frozenset(revoked))
        for directory in every:
            self.directory = self.directory.with_key_ends_of(directory)
        in_use = {
            key.public for own in self.directory.record_keys for key in own if key.last_interval is None
        }
        self._end_revoked_keys([one for one in self.issued if one.key in in_use], last_interval)
        if any(key.last_interval is not None for key in self.directory.auditor.record_keys[-1:]):
            self._add_auditor_key()
        return sorted({parse_peer(one.node) for one in unlisted})

    def without_certificate(self) -> list[Peer]:
        """Nodes whose key is in use, but has no certificate here. `revoke` could not cut them off."""
        directory = self.directory
        known = {key for issued in self.issued for key in (issued.key, issued.exchange_key)} | {NO_KEY}
        hosts = [
            Peer("host", n) for n in range(directory.fleet.hosts) if directory.exchange_key(n) not in known
        ]
        coordinators = [
            Peer("coordinator", number)
            for number, keys in enumerate(directory.record_keys)
            if any(key.last_interval is None and key.public not in known for key in keys)
        ]
        others = self.nodes("auditor") + self.nodes("concentrator")
        serials = directory.revoked | {issued.serial for issued in self.issued}
        renewed = {parse_peer(key.node) for key in directory.other_keys if key.serial not in serials}
        others = [peer for peer in others if peer in renewed or not self.certificates(peer)]
        return hosts + coordinators + others

    def renewed_unseen(self, held: Directory) -> list[Peer]:
        """Nodes whose key `held` uses, though it has revoked all of the key's certificates that are here."""
        standing = {issued.key for issued in self.issued if issued.serial not in held.revoked}
        in_use = {key.public for own in held.record_keys for key in own if key.last_interval is None}
        in_use |= set(map(held.exchange_key, range(held.fleet.hosts))) - {NO_KEY}
        superseded = (issued for issued in self.issued if issued.key not in standing)
        return [parse_peer(one.node) for one in superseded if in_use & {one.key, one.exchange_key}]

    def nodes(self, role: Role) -> list[Peer]:
        """But for retired concentrators, which have no address."""
        addresses = enumerate(self.directory.addresses(role))
        return [Peer(role, number) for number, address in addresses if address or role != "concentrator"]

    def without_standing_certificate(self) -> list[Peer]:
        directory = self.directory
        standing = {issued.node for issued in self.issued if issued.serial not in directory.revoked}
        nodes = (peer for role in get_args(Role) for peer in self.nodes(role))
        return [peer for peer in nodes if peer_name(peer) not in standing]

    def drop_unknown_keys(self, last_interval: int) -> None:
        """A host whose key has no standing certificate here can't seal, and such a coordinator can't sign.

        A serial number that only the directory knows is revoked, since no later command could name it.
        """
        serials = {key.serial for key in self.directory.other_keys}
        serials.update(np.frombuffer(self.directory.used_invitations, _SERIAL).tolist())
        serials.difference_update(issued.serial for issued in self.issued)
        self.directory = dataclasses.replace(self.directory, revoked=self.directory.revoked | serials)
        standing = [issued for issued in self.issued if issued.serial not in self.directory.revoked]
        known = {key for issued in standing for key in (issued.key, issued.exchange_key)}
        listed = map(self.directory.exchange_key, range(self.directory.fleet.hosts))
        exchange_keys = b"".join(key if key in known else NO_KEY for key in listed)
        record_keys = tuple(
            tuple(
                key if key.public in known or key.last_interval is not None else key.ending_by(last_interval)
                for key in own
            )
            for own in self.directory.record_keys
        )
        self.directory = dataclasses.replace(
            self.directory, exchange_keys=exchange_keys, record_keys=record_keys
        )

    def _is_enrolled(self, name: str) -> bool:
        return self.directory.address(parse_peer(name)) is not None

    def _is_listed(self, issued: Issued) -> bool:
        """Whether the directory has its key as that node's current one. It has none for a replica."""
        if not self._is_enrolled(issued.node):
            return False
        match parse_peer(issued.node):
            case Peer("host", number):
                return issued.exchange_key in (b"", self.directory.exchange_key(number))
            case Peer("coordinator", number):
                return RecordKey(issued.key) in self.directory.record_keys[number]
        return True

    def _learn(self, found: Iterable[x509.Certificate]) -> None:
        """A certificate does not show its exchange key, so a host's is taken to be the listed one.

        Each goes before any of its node's that is newer.
        """
        known: defaultdict[str, list[Issued]] = defaultdict(list)
        for issued in self.issued:
            known[issued.node].append(issued)
        serials = {issued.serial for issued in self.issued}
        exchange_keys = {issued.key: issued.exchange_key for issued in reversed(self.issued)}
        keyless = {peer for peer in self.without_certificate() if peer.role == "host"}
        for new in map(_entry, found):
            if new.serial in serials or not self._is_enrolled(new.node):
                continue
            peer = parse_peer(new.node)
            if new.key not in exchange_keys and peer in keyless and new.serial not in self.directory.revoked:
                keyless.remove(peer)
                exchange_keys[new.key] = self.directory.exchange_key(peer.number)
            serials.add(new.serial)
            exchange_key = exchange_keys.setdefault(new.key, b"")
            later = next((one for one in known[new.node] if _is_newer(one, new)), None)
            place = self.issued.index(later) if later else len(self.issued)
            self.issued.insert(place, msgspec.structs.replace(new, exchange_key=exchange_key))

    def save(self, folder: Path) -> bytes:
        """Returns the signed directory, which has a new version if it has changed."""
        if not (folder / REGISTER_FILE).exists():
            write_key(folder / AUTHORITY_KEY_FILE, key_pem(self.authority.key))
            replace_file(folder / AUTHORITY_FILE, certificate_pem(self.authority.certificate))
        if self.changed:
            self._list_expiry()
            self._list_certificates()
            self.change_fleet(version=self.directory.fleet.version + 1)
            directory = dataclasses.replace(
                self.directory, revoked_hosts=self._revoked_hosts(), signed_at=time.time()
            )
            directory = divide(directory, np.random.default_rng(secrets.randbits(256)))
            self.signed_last = self.directory = sign_cells(directory, self.authority.key)
        signed = sign_directory(self.directory, self.authority.key)
        saved = _Saved(self.issued, signed, _checksum(self.issued))
        replace_file(folder / REGISTER_FILE, msgspec.json.encode(saved))
        return signed

    def _revoked_hosts(self) -> dict[int, int]:
        revoked = (issued for issued in self.issued if issued.serial in self.directory.revoked)
        holders = {issued.serial: parse_peer(issued.node) for issued in revoked}
        hosts = {serial: peer.number for serial, peer in holders.items() if peer.role == "host"}
        return self.directory.revoked_hosts | hosts

    def certificates(self, peer: Peer) -> list[Issued]:
        """Oldest first."""
        self._require(peer)
        name = peer_name(peer)
        return [issued for issued in self.issued if issued.node == name]

    def revoked_before_expiry(self, now: float) -> list[int]:
        """Serial numbers. After `recover`, some may be of certificates that are not known here."""
        expired = {issued.serial for issued in self.issued if issued.expires_at <= now}
        return sorted(self.directory.revoked - expired)

    def newest_certificates(self) -> dict[str, Issued]:
        return {issued.node: issued for issued in self.issued}

    def add_node(self, role: Role, address: str | None) -> Peer:
        """Only a host that uses a broker can do without an address."""
        if address is not None:
            self._check_address(address)
        others = self.directory.addresses(role)
        self.directory = self.directory.with_addresses(role, (*others, address or ""))
        if role == "auditor" and not others:
            self._add_auditor_key()
        return Peer(role, len(others))

    def add_hosts(self, count: int, homes: int, rating_kw: float) -> list[Peer]:
        """With no addresses, and so many homes on each. They are all one cohort."""
        if min(count, homes) < 1 or count * homes > MAX_AGENTS - self.directory.fleet.agents:
            raise BadInput(f"give at least one host, of at least one home, and {MAX_AGENTS} agents at most")
        first = self.directory.fleet.hosts
        self.directory = self.directory.with_addresses("host", self.directory.hosts + ("",) * count)
        hosts = np.arange(first, first + count, dtype=np.int32)
        self.rate(self._add_cohort(hosts.repeat(homes), count * homes), rating_kw)
        return [Peer("host", number) for number in range(first, first + count)]

    def place_pair(self, pair: int, addresses: Sequence[str]) -> None:
        """Of brokers: a new one, or other addresses for one that is listed."""
        pairs = self.directory.brokers
        for address in set(addresses).difference(*pairs[pair : pair + 1]):
            self._check_address(address)
        pairs = (*pairs[:pair], tuple(addresses), *pairs[pair + 1 :])
        self.directory = dataclasses.replace(self.directory, brokers=pairs)

    def retire_concentrator(self, peer: Peer) -> None:
        """It keeps its number, with no address and no certificate."""
        self.revoke(self.certificates(peer), NO_INTERVAL)
        self._set_address(peer, "")

    def move(self, peer: Peer, address: str) -> None:
        self._require(peer)
        self._check_address(address)
        self._set_address(peer, address)

    def _set_address(self, peer: Peer, address: str) -> None:
        addresses = list(self.directory.addresses(peer.role))
        addresses[peer.number] = address
        self.directory = self.directory.with_addresses(peer.role, tuple(addresses))

    @property
    def auditor_key(self) -> Ed25519PrivateKey:
        """The newest."""
        return self.authority.auditor_key(
            len(self.directory.auditor.record_keys) - 1, self.directory.auditor_salt
        )

    def replace_auditor_key(self) -> None:
        """Seals change at once. The old key may still countersign, until it is revoked."""
        self._require(Peer("auditor", 0))
        self._add_auditor_key()

    def revoke_auditor_keys(self, last_interval: int) -> None:
        """All but the newest may countersign nothing after `last_interval`."""
        self._require(Peer("auditor", 0))
        *older, newest = self.directory.auditor.record_keys
        if not older:
            raise BadInput("the auditor has had only one key; replace it first")
        keys = (*(key.ending_by(last_interval) for key in older), newest)
        auditor = self.directory.auditor._replace(record_keys=keys)
        self.directory = dataclasses.replace(self.directory, auditor=auditor)

    def list_chain(self, chain: ChainListing) -> None:
        if chain != self.directory.chain:
            self.directory = dataclasses.replace(self.directory, chain=chain)

    def end_chain(self) -> None:
        """The next one counts its intervals from 0 again, so a key that has ended may sign none of them.

        A countersignature names no chain, so the auditor gets a new key.
        """
        keys = tuple(
            tuple(key if key.last_interval is None else key.ending_by(NO_INTERVAL) for key in own)
            for own in self.directory.record_keys
        )
        self.directory = dataclasses.replace(self.directory, record_keys=keys)
        self.replace_auditor_key()
        self.revoke_auditor_keys(NO_INTERVAL)

    def _add_auditor_key(self) -> None:
        auditor = self.directory.auditor
        salt = secrets.token_bytes(_SALT_BYTES)
        key = self.authority.auditor_key(len(auditor.record_keys), salt)
        self.directory = dataclasses.replace(self.directory, auditor=auditor.with_key(key), auditor_salt=salt)

    def add_agents(self, host: Peer, homes: int, generators: int) -> range:
        """One new cohort, with no ratings yet: the homes, then the generators. Returns their numbers."""
        self._require(host)
        fleet, count = self.directory.fleet, homes + generators
        if host.role != "host":
            raise BadInput("only hosts carry agents")
        if min(homes, generators) < 0 or not 0 < count <= MAX_AGENTS - fleet.agents:
            raise BadInput(f"give --homes or --generators: from 1 to {MAX_AGENTS - fleet.agents} in all")
        return self._add_cohort(np.full(count, host.number, np.int32), homes)

    def _add_cohort(self, hosts: Index, homes: int) -> range:
        """`hosts` has each new agent's. The first so many are homes."""
        fleet, count = self.directory.fleet, len(hosts)
        cohort = int(fleet.cohort[-1]) + 1 if fleet.agents else 0
        self.change_fleet(
            host=np.append(fleet.host, hosts),
            generator=np.append(fleet.generator, np.arange(count) >= homes),
            active=np.append(fleet.active, np.ones(count, np.bool_)),
            cohort=np.append(fleet.cohort, np.full(count, cohort, np.int32)),
            rating_kw=np.append(self.rating_kw, np.full(count, np.inf)),
        )
        return range(fleet.agents, fleet.agents + count)

    def agents_of(self, host: Peer) -> Index:
        self._require(host)
        if host.role != "host":
            raise BadInput("only hosts carry agents")
        return self.directory.fleet.agents_of(host.number)

    def retire(self, agents: Index) -> None:
        active = self.directory.fleet.active.copy()
        active[agents] = False
        self.change_fleet(active=active)

    @property
    def rating_kw(self) -> Floats:
        """By agent. Infinite for one that has no rating."""
        fleet = self.directory.fleet
        return np.full(fleet.agents, np.inf) if fleet.rating_kw is None else fleet.rating_kw

    def rate(self, agents: Index | range, rating_kw: float) -> None:
        ratings_kw = self.rating_kw.copy()
        ratings_kw[agents] = rating_kw
        self.change_fleet(rating_kw=ratings_kw)

    def issue(self, peer: Peer, keys: PublicKeys, days: float) -> x509.Certificate:
        return self.issue_all({peer: keys}, days)[0]

    def issue_all(
        self, requests: Mapping[Peer, PublicKeys], days: float, serials: Mapping[Peer, int] | None = None
    ) -> list[x509.Certificate]:
        self._check_requests(requests)
        if not 0 < days <= MOST_CERTIFICATE_DAYS:
            raise BadInput(f"a certificate can last up to {MOST_CERTIFICATE_DAYS} days, not {days:g}")

        counters = {issued.node: issued.counter for issued in self.issued}
        least = self.directory.fleet.version * _COUNTERS_A_VERSION

        def certify(peer: Peer) -> tuple[bytes, Issued]:
            serial, revoked = (serials or {}).get(peer), self.directory.auditor.revoked_keys
            earliest = self.directory.revoked_before.get(peer_name(peer), 0)
            key, counter = requests[peer].signing, max(least, counters.get(peer_name(peer), 0)) + 1
            certificate = self.authority.issue(peer, key, days, serial, revoked, earliest, counter)
            return certificate_pem(certificate), _entry(certificate, requests[peer].exchange)

        certified = map_in_forks(certify, list(requests))
        for peer, (_, issued) in zip(requests, certified, strict=True):
            if peer.role == "coordinator" and all(issued.key != earlier.key for earlier in self.issued):
                record_keys = list(self.directory.record_keys)
                record_keys[peer.number] += (RecordKey(issued.key),)
                self.directory = dataclasses.replace(self.directory, record_keys=tuple(record_keys))
            self.issued.append(issued)
        self._list_exchange_keys()
        self._list_certificates()
        if any(peer.role == "coordinator" for peer in requests):
            self._list_expiry()
        return [x509.load_pem_x509_certificate(pem) for pem, _ in certified]

    def _check_requests(self, requests: Mapping[Peer, PublicKeys]) -> None:
        holders = {issued.key: issued.node for issued in self.issued}
        standing = {issued.key for issued in self.issued if issued.serial not in self.directory.revoked}
        revoked = holders.keys() - standing
        for peer, keys in requests.items():
            self._require(peer)
            raw, name = keys.signing.public_bytes_raw(), peer_name(peer)
            if holders.setdefault(raw, name) != name:
                raise BadInput(f"that key is {holders[raw]}'s; {name} needs a key of its own")
            if raw in revoked:
                raise BadInput(
                    f"that key of {name} is revoked; renew with --new-key, or with a --csr for a new one"
                )

    def revoke(self, certificates: list[Issued], last_interval: int) -> None:
        """A coordinator's key that is left with no certificate may sign nothing after `last_interval`."""
        revoked = self.directory.revoked | {issued.serial for issued in certificates}
        self.directory = dataclasses.replace(self.directory, revoked=revoked)
        for node in {issued.node for issued in certificates}:
            spared = (one.signed_at for one in self.issued if one.node == node and one.serial not in revoked)
            dates = [one.signed_at for one in self.issued if one.node == node]
            latest = max(int(time.time()), self.directory.revoked_before.get(node, 0), *dates)
            self._revoke_before({node: min(spared, default=latest + 1)})
        self._end_revoked_keys(certificates, last_interval)
        self._list_exchange_keys()

    def _revoke_before(self, dates: Mapping[str, int]) -> None:
        known = self.directory.revoked_before
        later = {node: at for node, at in dates.items() if at > known.get(node, 0)}
        self.directory = dataclasses.replace(self.directory, revoked_before=known | later)

    def hosts_without_exchange_key(self) -> list[Peer]:
        """Those that were enrolled before format 3, are not revoked, and have sent no request since."""
        directory = self.directory
        hosts = (Peer("host", n) for n in range(directory.fleet.hosts) if directory.exchange_key(n) == NO_KEY)
        standing = {issued.node for issued in self.issued if issued.serial not in directory.revoked}
        return [host for host in hosts if peer_name(host) in standing]

    def _list_exchange_keys(self) -> None:
        standing: dict[int, bytes] = {}
        for issued in self.issued:
            peer = parse_peer(issued.node)
            if peer.role == "host" and standing.get(peer.number, NO_KEY) == NO_KEY:
                usable = issued.exchange_key and issued.serial not in self.directory.revoked
                standing[peer.number] = issued.exchange_key if usable else NO_KEY
        hosts = range(self.directory.fleet.hosts)
        listed = b"".join(standing.get(host) or self.directory.exchange_key(host) for host in hosts)
        if listed != self.directory.exchange_keys:
            self.directory = dataclasses.replace(self.directory, exchange_keys=listed)

    def _list_certificates(self) -> None:
        """What no other field would tell a restored authority. A renewal of a key changes nothing."""
        directory, others = self.directory, dict[bytes, OtherKey]()
        standing = [issued for issued in self.issued if issued.serial not in directory.revoked]
        for issued in standing:
            role, number = parse_peer(issued.node)
            is_next = role == "host" and issued.exchange_key not in (b"", directory.exchange_key(number))
            if is_next or role in ("auditor", "concentrator"):
                others.setdefault(issued.key, OtherKey(issued.node, issued.key, issued.serial))
        keys = tuple(others.values())
        used = np.array([one.serial for one in standing if is_an_invitations(one.serial)], _SERIAL).tobytes()
        if (keys, used) != (directory.other_keys, directory.used_invitations):
            self.directory = dataclasses.replace(directory, other_keys=keys, used_invitations=used)

    def _list_expiry(self) -> None:
        """Of each coordinator's newest key. One that has no standing certificate here counts as expired."""
        newest = [own[-1].public if own else None for own in self.directory.record_keys]
        ends = dict.fromkeys(newest, 0.0)
        for issued in self.issued:
            if issued.key in ends and issued.serial not in self.directory.revoked:
                ends[issued.key] = max(ends[issued.key], issued.expires_at)
        if (listed := tuple(ends[key] for key in newest)) != self.directory.keys_expire_at:
            self.directory = dataclasses.replace(self.directory, keys_expire_at=listed)

    def _end_revoked_keys(self, certificates: list[Issued], last_interval: int) -> None:
        concerned = {issued.key for issued in certificates}

        def ended(key: RecordKey) -> RecordKey:
            if key.public in concerned and self._is_revoked(key.public):
                return key.ending_by(last_interval)
            return key

        keys = tuple(tuple(map(ended, own)) for own in self.directory.record_keys)
        self.directory = dataclasses.replace(self.directory, record_keys=keys)

    def _is_revoked(self, key: bytes) -> bool:
        return all(issued.serial in self.directory.revoked for issued in self.issued if issued.key == key)

    def change_fleet(self, **changes: Any) -> None:
        fleet = dataclasses.replace(self.directory.fleet, **changes)
        try:
            self.directory = dataclasses.replace(self.directory, fleet=fleet)
        except ValueError as error:
            raise BadInput(str(error)) from error

    def _require(self, peer: Peer) -> None:
        if self.directory.address(peer) is None:
            raise BadInput(f"{peer_name(peer)} is not enrolled; `hushgrid enroll DIR list` shows who is")

    def _check_address(self, address: str) -> None:
        try:
            host, _ = parse_address(address)
        except ValueError as error:
            raise BadInput(str(error)) from error
        if host in ("0.0.0.0", "::"):
            raise BadInput(f"{address} can't be dialled; give the address at which others reach the node")
        if address in self.directory.every_address:
            raise BadInput(f"another node is at {address} already; `hushgrid enroll DIR list` shows which")


def newest_whole(held: Iterable[Directory]) -> Directory:
    wholes = (directory for directory in held if not directory.fleet.part)
    return max(wholes, key=lambda directory: (age_of(directory.chain), directory.fleet.version))


def _is_newer(one: Issued, other: Issued) -> bool:
    """Two with no counter have only their dates, and one that has not come is a fast clock's."""
    if one.counter != other.counter:
        return one.counter > other.counter
    return other.signed_at < one.signed_at <= time.time()


def _entry(certificate: x509.Certificate, exchange_key: bytes = b"") -> Issued:
    key = public_key(certificate).public_bytes_raw()
    expires_at = certificate.not_valid_after_utc.timestamp()
    at = signed_at(certificate)
    return Issued(
        holder_of(certificate),
        certificate.serial_number,
        key,
        expires_at,
        exchange_key,
        at,
        counter_of(certificate),
    )


def _checksum(issued: list[Issued]) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(issued)).hexdigest()

"""The enrolment authority's books: the newest directory, and every certificate that it has issued.

Each change is made in memory and saved as one file, before anything is handed out. So a refused change
leaves nothing behind, and no certificate exists that can't be revoked. A key belongs to one node for
ever, and a key whose certificates are all revoked is never certified again.

The directory lists one exchange key for a host: that of its oldest certificate that stands. So a new key
takes over only when the old is revoked, by which time the host has it.

The file holds a checksum: with one wrong digit in a serial number, a revocation would miss.
"""

import dataclasses
import hashlib
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import Authority, PublicKeys, certificate_pem, key_pem
from hushgrid.fleet.directory import (
    FORMAT,
    MAX_AGENTS,
    NO_INTERVAL,
    BadDirectory,
    Directory,
    RecordKey,
    open_directory,
    sign_directory,
)
from hushgrid.fleet.exchange import NO_KEY
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import AUTHORITY_FILE, holder_of, public_key, read_authority, read_key_of
from hushgrid.fleet.names import Peer, Role, parse_peer, peer_name
from hushgrid.market.units import Floats, Index
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file

_KEY_FILE = "authority.key"
REGISTER_FILE = "register.json"


class Issued(msgspec.Struct, frozen=True, omit_defaults=True):
    node: str
    serial: int
    key: bytes
    expires_at: float
    exchange_key: bytes = b""
    """Left out if it is not known, so that checksums from before format 3 still hold."""


class _Saved(msgspec.Struct):
    issued: list[Issued]
    directory: bytes
    sha256: str | None = None
    """Of `issued`. A register with a directory in format 1 has none."""


class Register:
    def __init__(self, authority: Authority, directory: Directory, issued: list[Issued]) -> None:
        self.authority = authority
        self.directory = directory
        self._issued = issued
        self._saved = directory

    @classmethod
    def create(cls, price_floor: float, price_cap: float, min_homes: int, min_share: float) -> Self:
        """Draws the seed that fixes the neighbour graph for good."""
        if not 1 <= min_homes <= MAX_AGENTS:
            raise BadInput(f"the least number of homes must be from 1 to {MAX_AGENTS}, not {min_homes}")
        none, flags = np.empty(0, np.int32), np.empty(0, np.bool_)
        rules = price_floor, price_cap, min_homes
        fleet = Fleet(0, secrets.token_bytes(32), *rules, 0, none, flags, flags, none, min_share=min_share)
        try:
            return cls(Authority.create(), Directory(fleet, (), (), ()), [])
        except ValueError as error:
            raise BadInput(str(error)) from error

    @classmethod
    def load(cls, folder: Path) -> Self:
        certificate = read_authority(folder)
        authority = Authority(read_key_of(certificate, folder / _KEY_FILE), certificate)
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
        return self.directory is not self._saved

    def upgrade(self, handed_out: Iterable[x509.Certificate], keys: Iterable[PublicKeys]) -> None:
        """From an older format, which had no exchange keys. Only hosts whose `keys` are at hand get one."""
        if self.directory.format == 1:
            self._upgrade_format_1(handed_out)
        known = {key.signing.public_bytes_raw(): key.exchange for key in keys}
        self._issued = [
            msgspec.structs.replace(issued, exchange_key=known.get(issued.key, b""))
            for issued in self._issued
        ]
        self.directory = dataclasses.replace(self.directory, format=FORMAT)
        self._list_exchange_keys()

    def _upgrade_format_1(self, handed_out: Iterable[x509.Certificate]) -> None:
        """It had no checksum, and did not note when a key was revoked.

        So the register is checked against the certificates `handed_out`, and such a key may sign nothing.
        """
        for certificate in handed_out:
            if (issued := _entry(certificate)) not in self._issued:
                raise BadInput(f"{REGISTER_FILE} lacks {issued.node}'s certificate; restore it from a backup")
        keys = tuple(tuple(RecordKey(key.public) for key in own) for own in self.directory.record_keys)
        self.directory = dataclasses.replace(self.directory, record_keys=keys)
        self._end_revoked_keys(self._issued, NO_INTERVAL)

    def save(self, folder: Path) -> bytes:
        """Returns the signed directory, which has a new version if it has changed."""
        if not (folder / REGISTER_FILE).exists():
            replace_file(folder / _KEY_FILE, key_pem(self.authority.key), private=True)
            replace_file(folder / AUTHORITY_FILE, certificate_pem(self.authority.certificate))
        if self.changed:
            self._change_fleet(version=self.directory.fleet.version + 1)
            self._saved = self.directory
        signed = sign_directory(self.directory, self.authority.key)
        saved = _Saved(self._issued, signed, _checksum(self._issued))
        replace_file(folder / REGISTER_FILE, msgspec.json.encode(saved))
        return signed

    def certificates(self, peer: Peer) -> list[Issued]:
        """Oldest first."""
        self._require(peer)
        name = peer_name(peer)
        return [issued for issued in self._issued if issued.node == name]

    def revoked_before_expiry(self, now: float) -> list[int]:
        """Serial numbers."""
        revoked = self.directory.revoked
        return [
            issued.serial for issued in self._issued if issued.serial in revoked and issued.expires_at > now
        ]

    def newest_certificates(self) -> dict[str, Issued]:
        return {issued.node: issued for issued in self._issued}

    def add_node(self, role: Role, address: str | None) -> Peer:
        """Only a host that uses a broker can do without an address."""
        if address is not None:
            self._check_address(address)
        others = self.directory.addresses(role)
        self.directory = self.directory.with_addresses(role, (*others, address or ""))
        if role == "auditor" and not others:
            self._add_auditor_key()
        return Peer(role, len(others))

    def move(self, peer: Peer, address: str) -> None:
        self._require(peer)
        self._check_address(address)
        addresses = list(self.directory.addresses(peer.role))
        addresses[peer.number] = address
        self.directory = self.directory.with_addresses(peer.role, tuple(addresses))

    @property
    def auditor_key(self) -> Ed25519PrivateKey:
        """The newest."""
        return self.authority.auditor_key(len(self.directory.auditor.record_keys) - 1)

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

    def _add_auditor_key(self) -> None:
        auditor = self.directory.auditor
        key = self.authority.auditor_key(len(auditor.record_keys))
        self.directory = dataclasses.replace(self.directory, auditor=auditor.with_key(key))

    def add_agents(self, host: Peer, homes: int, generators: int) -> range:
        """One new cohort, with no ratings yet: the homes, then the generators. Returns their numbers."""
        self._require(host)
        fleet, count = self.directory.fleet, homes + generators
        if host.role != "host":
            raise BadInput("only hosts carry agents")
        if min(homes, generators) < 0 or not 0 < count <= MAX_AGENTS - fleet.agents:
            raise BadInput(f"give --homes or --generators: from 1 to {MAX_AGENTS - fleet.agents} in all")
        cohort = int(fleet.cohort[-1]) + 1 if fleet.agents else 0
        self._change_fleet(
            host=np.append(fleet.host, np.full(count, host.number, np.int32)),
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
        self._change_fleet(active=active)

    @property
    def rating_kw(self) -> Floats:
        """By agent. Infinite for one that has no rating."""
        fleet = self.directory.fleet
        return np.full(fleet.agents, np.inf) if fleet.rating_kw is None else fleet.rating_kw

    def rate(self, agents: Index | range, rating_kw: float) -> None:
        ratings_kw = self.rating_kw.copy()
        ratings_kw[agents] = rating_kw
        self._change_fleet(rating_kw=ratings_kw)

    def require_share(self, min_share: float) -> None:
        self._change_fleet(min_share=min_share)

    def issue(self, peer: Peer, keys: PublicKeys, days: float) -> x509.Certificate:
        self._require(peer)
        raw, name = keys.signing.public_bytes_raw(), peer_name(peer)
        earlier = [issued for issued in self._issued if issued.key == raw]
        if earlier and earlier[0].node != name:
            raise BadInput(f"that key is {earlier[0].node}'s; every node needs a key of its own")
        if earlier and self._is_revoked(raw):
            raise BadInput(
                f"that key of {name} is revoked; renew with --new-key, or with a --csr for a new one"
            )
        if not 0 < days <= 3650:
            raise BadInput(f"a certificate can last up to 3650 days, not {days:g}")
        certificate = self.authority.issue(peer, keys.signing, days)
        self._issued.append(_entry(certificate, keys.exchange))
        self._list_exchange_keys()
        if peer.role == "coordinator" and not earlier:
            record_keys = list(self.directory.record_keys)
            record_keys[peer.number] += (RecordKey(raw),)
            self.directory = dataclasses.replace(self.directory, record_keys=tuple(record_keys))
        return certificate

    def revoke(self, certificates: list[Issued], last_interval: int) -> None:
        """A coordinator's key that is left with no certificate may sign nothing after `last_interval`."""
        revoked = self.directory.revoked | {issued.serial for issued in certificates}
        self.directory = dataclasses.replace(self.directory, revoked=revoked)
        self._end_revoked_keys(certificates, last_interval)
        self._list_exchange_keys()

    def hosts_without_exchange_key(self) -> list[Peer]:
        """Those that were enrolled before format 3, are not revoked, and have sent no request since."""
        standing = {parse_peer(one.node) for one in self._issued if one.serial not in self.directory.revoked}
        hosts = sorted(peer for peer in standing if peer.role == "host")
        return [host for host in hosts if self.directory.exchange_key(host.number) == NO_KEY]

    def _list_exchange_keys(self) -> None:
        standing: dict[int, bytes] = {}
        for issued in self._issued:
            peer = parse_peer(issued.node)
            if peer.role == "host" and standing.get(peer.number, NO_KEY) == NO_KEY:
                usable = issued.exchange_key and issued.serial not in self.directory.revoked
                standing[peer.number] = issued.exchange_key if usable else NO_KEY
        hosts = range(self.directory.fleet.hosts)
        listed = b"".join(standing.get(host) or self.directory.exchange_key(host) for host in hosts)
        if listed != self.directory.exchange_keys:
            self.directory = dataclasses.replace(self.directory, exchange_keys=listed)

    def _end_revoked_keys(self, certificates: list[Issued], last_interval: int) -> None:
        concerned = {issued.key for issued in certificates}

        def ended(key: RecordKey) -> RecordKey:
            if key.public in concerned and self._is_revoked(key.public):
                return key.ending_by(last_interval)
            return key

        keys = tuple(tuple(map(ended, own)) for own in self.directory.record_keys)
        self.directory = dataclasses.replace(self.directory, record_keys=keys)

    def _is_revoked(self, key: bytes) -> bool:
        return all(issued.serial in self.directory.revoked for issued in self._issued if issued.key == key)

    def _change_fleet(self, **changes: Any) -> None:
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


def _entry(certificate: x509.Certificate, exchange_key: bytes = b"") -> Issued:
    key = public_key(certificate).public_bytes_raw()
    expires_at = certificate.not_valid_after_utc.timestamp()
    return Issued(holder_of(certificate), certificate.serial_number, key, expires_at, exchange_key)


def _checksum(issued: list[Issued]) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(issued)).hexdigest()

"""The enrolment authority's books: the newest directory, and every certificate that it has issued.

Each change is made in memory and saved as one file, before anything is handed out. So a refused change
leaves nothing behind, and no certificate exists that can't be revoked. A key belongs to one node for
ever, and a key whose certificates are all revoked is never certified again.
"""

import dataclasses
import secrets
from pathlib import Path
from typing import Literal, Self

import msgspec
import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.consensus.fleet import Fleet
from hushgrid.market.errors import BadInput
from hushgrid.market.units import Index
from hushgrid.wire.authority import Authority, certificate_pem, key_pem
from hushgrid.wire.directory import MAX_AGENTS, BadDirectory, Directory, open_directory, sign_directory
from hushgrid.wire.files import replace_file
from hushgrid.wire.identity import AUTHORITY_FILE, read_certificate, read_key
from hushgrid.wire.names import parse_address, peer_name
from hushgrid.wire.world import Peer

_KEY_FILE = "authority.key"
REGISTER_FILE = "register.json"


class Issued(msgspec.Struct, frozen=True):
    node: str
    serial: int
    key: bytes
    expires_at: float


class _Saved(msgspec.Struct):
    issued: list[Issued]
    directory: bytes


class Register:
    def __init__(self, authority: Authority, directory: Directory, issued: list[Issued]) -> None:
        self.authority = authority
        self.directory = directory
        self._issued = issued
        self._saved = directory

    @classmethod
    def create(cls, price_floor: float, price_cap: float, min_homes: int) -> Self:
        """Draws the seed that fixes the neighbour graph for good."""
        if not 1 <= min_homes <= MAX_AGENTS:
            raise BadInput(f"the least number of homes must be from 1 to {MAX_AGENTS}, not {min_homes}")
        none, flags = np.empty(0, np.int32), np.empty(0, np.bool_)
        fleet = Fleet(
            0, secrets.token_bytes(32), price_floor, price_cap, min_homes, 0, none, flags, flags, none
        )
        try:
            return cls(Authority.create(), Directory(fleet, (), (), ()), [])
        except ValueError as error:
            raise BadInput(str(error)) from error

    @classmethod
    def load(cls, folder: Path) -> Self:
        authority = Authority(read_key(folder / _KEY_FILE), read_certificate(folder / AUTHORITY_FILE))
        try:
            saved = msgspec.json.decode((folder / REGISTER_FILE).read_bytes(), type=_Saved)
            return cls(authority, open_directory(saved.directory, authority.key.public_key()), saved.issued)
        except (OSError, msgspec.DecodeError, BadDirectory) as error:
            raise BadInput(f"{folder / REGISTER_FILE}: {error}; restore it from a backup") from error

    def save(self, folder: Path) -> bytes:
        """Returns the signed directory, which has a new version if it has changed."""
        if not (folder / REGISTER_FILE).exists():
            replace_file(folder / _KEY_FILE, key_pem(self.authority.key), private=True)
            replace_file(folder / AUTHORITY_FILE, certificate_pem(self.authority.certificate))
        if self.directory is not self._saved:
            fleet = dataclasses.replace(self.directory.fleet, version=self.directory.fleet.version + 1)
            self.directory = self._saved = dataclasses.replace(self.directory, fleet=fleet)
        signed = sign_directory(self.directory, self.authority.key)
        replace_file(folder / REGISTER_FILE, msgspec.json.encode(_Saved(self._issued, signed)))
        return signed

    def certificates(self, peer: Peer) -> list[Issued]:
        """Oldest first."""
        self._require(peer)
        name = peer_name(peer)
        return [issued for issued in self._issued if issued.node == name]

    def newest_certificates(self) -> dict[str, Issued]:
        return {issued.node: issued for issued in self._issued}

    def add_node(self, role: Literal["host", "coordinator"], address: str) -> Peer:
        old = self.directory
        self._check_address(address)
        if role == "host":
            fleet = dataclasses.replace(old.fleet, hosts=old.fleet.hosts + 1)
            self.directory = dataclasses.replace(old, fleet=fleet, hosts=(*old.hosts, address))
            return Peer(role, len(old.hosts))
        self.directory = dataclasses.replace(
            old, coordinators=(*old.coordinators, address), record_keys=(*old.record_keys, ())
        )
        return Peer(role, len(old.coordinators))

    def move(self, peer: Peer, address: str) -> None:
        self._require(peer)
        self._check_address(address)
        old = self.directory
        addresses = list(old.hosts if peer.role == "host" else old.coordinators)
        addresses[peer.number] = address
        if peer.role == "host":
            self.directory = dataclasses.replace(old, hosts=tuple(addresses))
        else:
            self.directory = dataclasses.replace(old, coordinators=tuple(addresses))

    def add_agents(self, host: Peer, homes: int, generators: int) -> range:
        """One new cohort: the homes, then the generators. Returns their numbers."""
        self._require(host)
        fleet, count = self.directory.fleet, homes + generators
        if host.role != "host":
            raise BadInput("only hosts carry agents")
        if min(homes, generators) < 0 or not 0 < count <= MAX_AGENTS - fleet.agents:
            raise BadInput(f"give --homes or --generators: from 1 to {MAX_AGENTS - fleet.agents} in all")
        cohort = int(fleet.cohort[-1]) + 1 if fleet.agents else 0
        grown = dataclasses.replace(
            fleet,
            host=np.append(fleet.host, np.full(count, host.number, np.int32)),
            generator=np.append(fleet.generator, np.arange(count) >= homes),
            active=np.append(fleet.active, np.ones(count, np.bool_)),
            cohort=np.append(fleet.cohort, np.full(count, cohort, np.int32)),
        )
        self.directory = dataclasses.replace(self.directory, fleet=grown)
        return range(fleet.agents, grown.agents)

    def agents_of(self, host: Peer) -> Index:
        self._require(host)
        if host.role != "host":
            raise BadInput("only hosts carry agents")
        return self.directory.fleet.agents_of(host.number)

    def retire(self, agents: Index) -> None:
        fleet = self.directory.fleet
        active = fleet.active.copy()
        active[agents] = False
        self.directory = dataclasses.replace(self.directory, fleet=dataclasses.replace(fleet, active=active))

    def issue(self, peer: Peer, key: Ed25519PublicKey, days: float) -> x509.Certificate:
        self._require(peer)
        raw, name = key.public_bytes_raw(), peer_name(peer)
        earlier = [issued for issued in self._issued if issued.key == raw]
        if earlier and earlier[0].node != name:
            raise BadInput(f"that key is {earlier[0].node}'s; every node needs a key of its own")
        if earlier and all(issued.serial in self.directory.revoked for issued in earlier):
            raise BadInput(
                f"that key of {name} is revoked; renew with --new-key, or with a --csr for a new one"
            )
        if not 0 < days <= 3650:
            raise BadInput(f"a certificate can last up to 3650 days, not {days:g}")
        certificate = self.authority.issue(peer, key, days)
        expires_at = certificate.not_valid_after_utc.timestamp()
        self._issued.append(Issued(name, certificate.serial_number, raw, expires_at))
        if peer.role == "coordinator" and not earlier:
            keys = list(self.directory.record_keys)
            keys[peer.number] += (raw,)
            self.directory = dataclasses.replace(self.directory, record_keys=tuple(keys))
        return certificate

    def revoke(self, certificates: list[Issued]) -> None:
        revoked = self.directory.revoked | {issued.serial for issued in certificates}
        self.directory = dataclasses.replace(self.directory, revoked=revoked)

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
        if address in self.directory.hosts + self.directory.coordinators:
            raise BadInput(f"another node is at {address} already; `hushgrid enroll DIR list` shows which")

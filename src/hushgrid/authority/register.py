"""The enrolment authority's books: the newest directory, and every certificate that it has issued.

Each change is made in memory and saved as a whole, before anything is handed out. So a refused change
leaves nothing behind, and no certificate exists that can't be revoked. A key belongs to one node for
ever, and a key whose certificates are all revoked is never certified again.

A register that was restored from a backup may have forgotten a renewal, even after its `recovery`. So a
node's certificates are revoked by their date too.
"""

import dataclasses
import secrets
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority import publishing, storage
from hushgrid.authority.certificates import Certificates, Issued
from hushgrid.fleet.authority import MOST_CERTIFICATE_DAYS, Authority, PublicKeys, certificate_pem
from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.fleet.directory import CELL_HOSTS, MAX_AGENTS, NO_INTERVAL, Directory, RecordKey
from hushgrid.fleet.directory.flat import FlatDirectory, encode_directory, sign_directory
from hushgrid.fleet.directory.splitting import publish
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.market.units import Floats, Index
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput
from hushgrid.system.forks import map_in_forks

_SALT_BYTES = 16
_COUNTERS_A_VERSION = 1 << 24
"""Counters keep up with the directory's version, which `recover` raises. So a restored authority's next
certificate follows those that it has forgotten."""


class Register:
    def __init__(
        self,
        authority: Authority,
        directory: FlatDirectory,
        issued: Certificates,
        published: Directory | None = None,
    ) -> None:
        self.authority = authority
        self.directory = directory
        self.issued = issued
        self.signed_last = directory
        self._published = published
        self.is_of_an_older_release = published is None

    @property
    def published(self) -> Directory:
        """Returns the directory that was saved last, in the parts that nodes get."""
        last = self._published
        if last is None or last.fleet.version != self.signed_last.fleet.version:
            notes = encode_directory(dataclasses.replace(self.signed_last, signed_cells=()))
            last = self._published = publish(self.signed_last, self.authority.key, last, notes)
        return last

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
            return cls(
                Authority.create(), FlatDirectory(fleet, (), (), (), cell_hosts=cell_hosts), Certificates()
            )
        except ValueError as error:
            raise BadInput(str(error)) from error

    @classmethod
    def load(cls, folder: Path) -> Self:
        return cls(*storage.load(folder))

    @property
    def changed(self) -> bool:
        """Whether `save` will make a new version of the directory."""
        return self.directory is not self.signed_last

    def save(self, folder: Path) -> Directory:
        """Returns the signed directory, which has a new version if it has changed."""
        if self.changed:
            self.directory = publishing.next_version(self.directory, self.issued, self.authority.key)
            self.signed_last = self.directory
        signed = sign_directory(self.directory, self.authority.key)
        storage.save(folder, self.authority, signed, self.issued, self.published)
        return self.published

    def change_fleet(self, **changes: Any) -> None:
        fleet = dataclasses.replace(self.directory.fleet, **changes)
        try:
            self.directory = dataclasses.replace(self.directory, fleet=fleet)
        except ValueError as error:
            raise BadInput(str(error)) from error

    # Nodes.

    def nodes(self, role: Role) -> list[Peer]:
        """But for retired concentrators, which have no address."""
        addresses = enumerate(self.directory.addresses(role))
        return [Peer(role, number) for number, address in addresses if address or role != "concentrator"]

    def brokers_of(self, pair: int) -> range:
        """Returns their numbers, which run on through all the pairs."""
        pairs = self.directory.brokers
        first = sum(map(len, pairs[:pair]))
        return range(first, first + len(pairs[pair]))

    def add_node(self, role: Role, address: str | None) -> Peer:
        """Only a host that uses a broker can do without an address."""
        if address is not None:
            self._check_address(address)
        others = self.directory.addresses(role)
        self.directory = self.directory.with_addresses(role, (*others, address or ""))
        if role == "auditor" and not others:
            self.add_auditor_key()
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

    # The auditor's key, and the chain.

    @property
    def auditor_key(self) -> Ed25519PrivateKey:
        """The newest."""
        return self.authority.auditor_key(
            len(self.directory.auditor.record_keys) - 1, self.directory.auditor_salt
        )

    def replace_auditor_key(self) -> None:
        """Seals change at once. The old key may still countersign, until it is revoked."""
        self._require(Peer("auditor", 0))
        self.add_auditor_key()

    def revoke_auditor_keys(self, last_interval: int) -> None:
        """All but the newest may countersign nothing after `last_interval`."""
        self._require(Peer("auditor", 0))
        *older, newest = self.directory.auditor.record_keys
        if not older:
            raise BadInput("the auditor has had only one key; replace it first")
        keys = (*(key.ending_by(last_interval) for key in older), newest)
        auditor = self.directory.auditor._replace(record_keys=keys)
        self.directory = dataclasses.replace(self.directory, auditor=auditor)

    def add_auditor_key(self) -> None:
        auditor = self.directory.auditor
        salt = secrets.token_bytes(_SALT_BYTES)
        key = self.authority.auditor_key(len(auditor.record_keys), salt)
        self.directory = dataclasses.replace(self.directory, auditor=auditor.with_key(key), auditor_salt=salt)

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

    # Agents.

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

    # Certificates.

    def certificates(self, peer: Peer) -> list[Issued]:
        """Oldest first."""
        self._require(peer)
        return self.issued.of_node(peer_name(peer))

    def revoked_before_expiry(self, now: float) -> list[int]:
        """Serial numbers. After `recover`, some may be of certificates that are not known here."""
        expired = {issued.serial for issued in self.issued if issued.expires_at <= now}
        return sorted(self.directory.revoked - expired)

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
            return certificate_pem(certificate), Issued.of(certificate, requests[peer].exchange)

        certified = map_in_forks(certify, list(requests))
        for peer, (_, issued) in zip(requests, certified, strict=True):
            if peer.role == "coordinator" and not self.issued.with_key(issued.key):
                record_keys = list(self.directory.record_keys)
                record_keys[peer.number] += (RecordKey(issued.key),)
                self.directory = dataclasses.replace(self.directory, record_keys=tuple(record_keys))
            self.issued.add(issued)
        self.directory = publishing.with_exchange_keys(self.directory, self.issued)
        self.directory = publishing.with_other_keys(self.directory, self.issued)
        if any(peer.role == "coordinator" for peer in requests):
            self.directory = publishing.with_expiry(self.directory, self.issued)
        return [x509.load_pem_x509_certificate(pem) for pem, _ in certified]

    def _check_requests(self, requests: Mapping[Peer, PublicKeys]) -> None:
        holders: dict[bytes, str] = {}
        for peer, keys in requests.items():
            self._require(peer)
            raw, name = keys.signing.public_bytes_raw(), peer_name(peer)
            earlier = self.issued.with_key(raw)
            if holders.setdefault(raw, earlier[-1].node if earlier else name) != name:
                raise BadInput(f"that key is {holders[raw]}'s; {name} needs a key of its own")
            if earlier and self._is_revoked(raw):
                raise BadInput(
                    f"that key of {name} is revoked; renew with --new-key, or with a --csr for a new one"
                )

    def revoke(self, certificates: list[Issued], last_interval: int) -> None:
        """A coordinator's key that is left with no certificate may sign nothing after `last_interval`."""
        revoked = self.directory.revoked | {issued.serial for issued in certificates}
        self.directory = dataclasses.replace(self.directory, revoked=revoked)
        for node in {issued.node for issued in certificates}:
            own = self.issued.of_node(node)
            spared = (one.signed_at for one in own if one.serial not in revoked)
            dates = [one.signed_at for one in own]
            latest = max(int(time.time()), self.directory.revoked_before.get(node, 0), *dates)
            self.revoke_before({node: min(spared, default=latest + 1)})
        self.end_revoked_keys(certificates, last_interval)
        self.directory = publishing.with_exchange_keys(self.directory, self.issued)

    def revoke_before(self, dates: Mapping[str, int]) -> None:
        """Revokes whatever was signed for each of these nodes before its date, known here or not."""
        known = self.directory.revoked_before
        later = {node: at for node, at in dates.items() if at > known.get(node, 0)}
        self.directory = dataclasses.replace(self.directory, revoked_before=known | later)

    def end_revoked_keys(self, certificates: Iterable[Issued], last_interval: int) -> None:
        """Ends each coordinator's key among these that has no standing certificate left."""
        concerned = {issued.key for issued in certificates}

        def ended(key: RecordKey) -> RecordKey:
            if key.public in concerned and self._is_revoked(key.public):
                return key.ending_by(last_interval)
            return key

        keys = tuple(tuple(map(ended, own)) for own in self.directory.record_keys)
        self.directory = dataclasses.replace(self.directory, record_keys=keys)

    def _is_revoked(self, key: bytes) -> bool:
        return all(issued.serial in self.directory.revoked for issued in self.issued.with_key(key))

"""The enrolment authority's books: the newest directory, and every certificate that it has issued.

Each change is saved as a whole with the rolls that it alters, before anything is handed out. So a refused
change leaves nothing behind, and no certificate exists that can't be revoked. A key belongs to one node for
ever, and a key whose certificates are all revoked is never certified again.

A register that was restored from a backup may have forgotten a renewal, even after its `recovery`. So a
node's certificates are revoked by their date too.
"""

import contextlib
import secrets
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
import numpy as np
from cryptography import x509

from hushgrid.authority import later_fields
from hushgrid.authority.account_rows import AccountRows
from hushgrid.authority.certificates import Certificates, Issued
from hushgrid.authority.hosts import Hosts
from hushgrid.authority.members import Members
from hushgrid.authority.notes import IndexNotes
from hushgrid.authority.servers import SERVER_ROLES, Servers
from hushgrid.authority.storage import Store, load_authority, save_authority
from hushgrid.fleet.authority import MOST_CERTIFICATE_DAYS, Authority, PublicKeys, certificate_pem
from hushgrid.fleet.directory import CELL_HOSTS, MAX_AGENTS, NO_INTERVAL, Directory
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.directory.charter import Charter, open_charter
from hushgrid.fleet.directory.drafts import Draft, sign_next
from hushgrid.fleet.directory.held import open_bundle
from hushgrid.fleet.directory.index import DirectoryIndex, open_index
from hushgrid.fleet.directory.revoked_tokens import date_for
from hushgrid.fleet.directory.roll import decode_keys, open_roll
from hushgrid.fleet.exchange import NO_KEY
from hushgrid.fleet.names import Peer, Role, parse_peer, peer_name
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput
from hushgrid.system.forks import map_in_forks

_COUNTERS_A_VERSION = 1 << 24
"""Counters keep up with the directory's version, which `recover` raises. So a restored authority's next
certificate follows those that it has forgotten."""


class Newcomer(NamedTuple):
    """A home that joins by invitation."""

    invitation: int
    key: bytes
    exchange_key: bytes
    rating_kw: float
    for_host: int | None = None
    """The host that it takes over, if it is a new box in an enrolled home."""


class Register:
    def __init__(self, authority: Authority, store: Store) -> None:
        """It is of no use until it has been given a directory, as `create`, `load` and `go_on_from` do."""
        self.authority = authority
        self.store = store
        self.issued = Certificates(store)
        self.accounts = AccountRows(store, authority)
        self.signed_index = b""
        self._public = authority.key.public_key()
        self._directory: Directory | None = None
        self._has_later_fields = False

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
        check_min_homes(min_homes)
        if not 2 <= cell_hosts <= CELL_HOSTS:
            raise BadInput(f"a cell can have from 2 to {CELL_HOSTS} hosts, not {cell_hosts}")
        try:
            charter = Charter(
                seed=secrets.token_bytes(32),
                price_floor=float(price_floor),
                price_cap=float(price_cap),
                min_homes=min_homes,
                min_share=float(min_share),
            )
        except ValueError as error:
            raise BadInput(str(error)) from error
        register = cls(Authority.create(), Store.new())
        register._begin(charter, DirectoryIndex(notes=msgspec.msgpack.encode(IndexNotes(cell_hosts))))
        register.hosts.cells[0] = Members.nobody(0)
        return register

    @classmethod
    def load(cls, folder: Path) -> Self:
        register = cls(load_authority(folder), Store.open(folder))
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(register.store.close)
            register._read()
            on_failure.pop_all()
        return register

    def go_on_from(self, directory: Directory, version: int) -> None:
        """Keeps only certificates and accounts.

        The next version follows `version`, and signs every part anew.
        """
        self.store.rows("delete from versions")
        self.store.put(directory.bundle())
        self._read()
        self.hosts.note_all()
        self.version = version
        self._signs_all = True
        self.store.note("later_fields", None)  # that directory may be newer

    def _read(self) -> None:
        with self.store.unchanging(), self.store.naming_damage():
            if not isinstance(signed_index := self.store.fact("index"), bytes):
                raise self.store.damaged("it has no directory")
            self.signed_index = signed_index
            index = open_index(signed_index, self._public)
            self._begin(open_charter(self._part(index.charter), self._public), index)

    def _begin(self, charter: Charter, index: DirectoryIndex) -> None:
        def open_cell(cell: int) -> Members:
            row = index.cells[cell]
            roll = open_roll(self._part(row.roll), self._public)
            return Members.of(roll, decode_keys(self._part(row.keys)), charter.fees)

        self.servers = Servers(self.authority, charter, index)
        self.hosts = Hosts(self.store, self.servers, open_cell)
        self.version = index.version
        """Of the directory that was signed last."""
        self._signs_all = False

    def _part(self, name: bytes) -> bytes:
        if (part := self.store.part(name)) is None:
            raise self.store.damaged("it lacks a part of its directory")
        return part

    @property
    def changed(self) -> bool:
        """Whether `save` will make a new version of the directory."""
        return self.servers.changed or bool(self.hosts.cells.changed) or self.accounts.changed

    def put_back_later_fields(self) -> None:
        """Undoes, once, what an earlier release has dropped since this one last signed."""
        if not self._has_later_fields:
            later_fields.put_back(self.store, self.servers, self.hosts)
            self._has_later_fields = True

    def sign(self) -> None:
        """Makes the next version of the directory, if anything has changed. It is not yet on the disk."""
        servers, hosts = self.servers, self.hosts
        if not self.changed:
            return
        self.put_back_later_fields()
        servers.check_sites(self.revoked_servers())
        servers.change_notes(cell_sizes=tuple(each.size for each in hosts.cells.outlines))
        servers.change_notes(accounts_changes=self.accounts.noted_after(servers.notes.accounts_changes))
        servers.change_index(signed_at=time.time(), sample=hosts.sample())
        unconfirmed = max(0, self.version - (self.store.fact("confirmed_version") or 0))
        draft = Draft(servers.charter, servers.index, hosts.drafts())
        last_index = b"" if self._signs_all else self.signed_index
        outdated = {row.roll for cell, row in enumerate(servers.index.cells) if cell in hosts.cells.grown}

        def last_part(name: bytes) -> bytes | None:
            """Comparing a roll with its draft is slow, so one that is sure to differ is left out."""
            return None if name in outdated else self.store.part(name)

        try:
            self.store.put(
                sign_next(self.authority.key, draft, self.version + 1, last_index, last_part, unconfirmed)
            )
        except ValueError as error:
            raise BadInput(str(error)) from error
        self._read()
        self.hosts.cells.opened.update(hosts.cells.opened)
        later_fields.keep(self.store, self.servers, self.hosts, hosts.cells.changed)

    def save(self, folder: Path) -> None:
        """Saves all of a change or none of it. The first also writes the authority's key."""
        self.sign()
        if self.store.path is None:
            save_authority(folder, self.authority)
        self.store.commit(folder)

    # What was signed last.

    @property
    def directory(self) -> Directory:
        """Returns it as a server holds it. That reads every cell, so no join may ask for it."""
        with self.store.unchanging(), self.store.naming_damage():
            signed_index = self.store.fact("index")
            if self._directory is None or self._directory.signed_index != signed_index:
                self._directory = open_bundle(Bundle(signed_index), self._public, self._directory, self._part)
        return self._directory

    def bundle_for(self, cell: int) -> bytes:
        """Returns what that cell's hosts hold."""
        index = self.servers.index
        if not index.is_divided:
            return Bundle(self.signed_index, tuple(map(self._part, index.hashes))).encode()
        return Bundle(parts=(self._part(index.charter), self._part(index.cells[cell].roll))).encode()

    # Nodes.

    def count(self, role: Role) -> int:
        """Returns how many such nodes were ever enrolled."""
        return self.hosts.count if role == "host" else len(self.servers.addresses(role))

    def is_enrolled(self, peer: Peer) -> bool:
        return peer.number < self.count(peer.role)

    def require(self, peer: Peer) -> None:
        if not self.is_enrolled(peer):
            raise BadInput(f"{peer_name(peer)} is not enrolled; `hushgrid enroll DIR list` shows who is")

    def require_host(self, peer: Peer) -> None:
        self.require(peer)
        if peer.role != "host":
            raise BadInput("only hosts carry agents")

    def add_server(self, role: Role, address: str) -> Peer:
        self._check_address(address)
        peer = Peer(role, len(self.servers.addresses(role)))
        self.servers.set_address(peer, address)
        return peer

    def place_pair(self, pair: int, addresses: Sequence[str], is_waiting: bool) -> None:
        """Adds a pair of brokers, or gives a listed one other addresses."""
        servers = self.servers
        pairs, waiting = servers.index.brokers, {*servers.notes.waiting_pairs} - {pair}
        for address in set(addresses).difference(*pairs[pair : pair + 1]):
            self._check_address(address)
        servers.set_pair(pair, addresses)
        servers.change_notes(waiting_pairs=tuple(sorted(waiting | {pair} if is_waiting else waiting)))
        self.hosts.spread(pair)

    def retire_concentrator(self, peer: Peer) -> None:
        """It keeps its number, with no address and no certificate."""
        self.revoke(self.certificates(peer), NO_INTERVAL)
        self.servers.set_address(peer, "")

    def move(self, peer: Peer, address: str) -> None:
        self.require(peer)
        self._check_address(address)
        if peer.role == "host":
            self.hosts.move(peer.number, address)
        else:
            self.servers.set_address(peer, address)

    def _check_address(self, address: str) -> None:
        try:
            host, _ = parse_address(address)
        except ValueError as error:
            raise BadInput(str(error)) from error
        if host in ("0.0.0.0", "::"):
            raise BadInput(f"{address} can't be dialled; give the address at which others reach the node")
        if self.servers.has_address(address) or self.hosts.has_address(address):
            raise BadInput(f"another node is at {address} already; `hushgrid enroll DIR list` shows which")

    # Certificates.

    def certificates(self, peer: Peer) -> list[Issued]:
        """Returns them oldest first."""
        self.require(peer)
        return self.issued.of_node(peer)

    def is_revoked(self, issued: Issued) -> bool:
        role, number = parse_peer(issued.node)
        if role == "host" and (number, issued.serial) in self.hosts.cells[self.hosts.cell_of(number)].revoked:
            return True
        return self.servers.has_revoked(issued.serial)

    def revoked_servers(self) -> set[Peer]:
        """Returns those that are still listed, though every certificate of theirs is revoked."""
        listed = (peer for role in SERVER_ROLES for peer in self.servers.nodes(role))
        return {
            peer for peer in listed if (own := self.issued.of_node(peer)) and all(map(self.is_revoked, own))
        }

    @property
    def revoked_auditor_keys(self) -> int:
        """Returns how many a new certificate names. Its host seals nothing until it has a newer one."""
        hold = self.servers.notes.last_hold if self.store.fact("held_back") else None
        return hold.revoked_auditor_keys if hold else self.servers.as_signed.charter.auditor.revoked_keys

    def hosts_without_exchange_key(self) -> list[Peer]:
        """Returns those enrolled before format 3, are not revoked, and have sent no request since."""
        keyless = (
            Peer("host", host)
            for cell, own in self.hosts.by_cell(
                self.issued.hosts_with_one_that_lacks_an_exchange_key()
            ).items()
            for host, key in zip(own, self.hosts.cells[cell].exchange_keys(own), strict=True)
            if key == NO_KEY
        )
        return sorted(peer for peer in keyless if not all(map(self.is_revoked, self.issued.of_node(peer))))

    def admit(self, newcomers: Sequence[Newcomer], expires_at: float) -> list[Issued]:
        """Gives each a host. Its certificate is signed from its row whenever it asks for one.

        A host that is taken over loses its other certificates in the same change, so it never has two boxes.
        """
        hosts = {each.for_host: each for each in newcomers if each.for_host is not None}
        taken_over = [Peer("host", host) for host in hosts]
        if replaced := [issued for peer in taken_over for issued in self.certificates(peer)]:
            self.revoke(replaced, NO_INTERVAL)
        if homes := [each for each in newcomers if each.for_host is None]:
            hosts.update(
                zip(self.hosts.add(np.array([each.rating_kw for each in homes]), 1), homes, strict=True)
            )
        dates = self._revoked_before([Peer("host", host) for host in hosts])
        now, joins = int(time.time()), {}
        counter = max([self.version * _COUNTERS_A_VERSION, *(issued.counter for issued in replaced)]) + 1
        for host, (serial, key, exchange_key, *_) in hosts.items():
            name = peer_name(Peer("host", host))
            joins[host] = Issued(
                name, serial, key, expires_at, exchange_key, max(now, dates.get(name, 0)), counter
            )
        self.issued.add(joins.values())
        for cell, own in self.hosts.by_cell(hosts).items():
            new_hosts = [host for host in own if hosts[host].for_host is None]
            members = self.hosts.cells[cell]
            self.hosts.cells[cell] = members.with_joins({host: joins[host] for host in own}, new_hosts)
        return [*joins.values()]

    def issue_all(self, requests: Mapping[Peer, PublicKeys], days: float) -> list[x509.Certificate]:
        self._check_requests(requests)
        if not 0 < days <= MOST_CERTIFICATE_DAYS:
            raise BadInput(f"a certificate can last up to {MOST_CERTIFICATE_DAYS} days, not {days:g}")
        least, dates = self.version * _COUNTERS_A_VERSION, self._revoked_before(requests)
        counters = {
            peer: max([least, *(one.counter for one in self.issued.of_node(peer))]) for peer in requests
        }
        revoked_keys = self.revoked_auditor_keys

        def certify(peer: Peer) -> tuple[bytes, Issued]:
            keys, earliest = requests[peer], dates.get(peer_name(peer), 0)
            made = self.authority.issue(
                peer, keys.signing, days, None, revoked_keys, earliest, counters[peer] + 1
            )
            return certificate_pem(made), Issued.of(made, keys.exchange)

        certified = map_in_forks(certify, list(requests))
        for peer, (_, issued) in zip(requests, certified, strict=True):
            if peer.role == "coordinator" and not self.issued.with_key(issued.key):
                self.servers.add_record_key(peer.number, issued.key)
        self.issued.add(issued for _, issued in certified)
        self.list_keys([*requests])
        return [x509.load_pem_x509_certificate(pem) for pem, _ in certified]

    def _check_requests(self, requests: Mapping[Peer, PublicKeys]) -> None:
        holders: dict[bytes, str] = {}
        for peer, keys in requests.items():
            self.require(peer)
            raw, name = keys.signing.public_bytes_raw(), peer_name(peer)
            earlier = self.issued.with_key(raw)
            if holders.setdefault(raw, earlier[-1].node if earlier else name) != name:
                raise BadInput(f"that key is {holders[raw]}'s; {name} needs a key of its own")
            if earlier and all(map(self.is_revoked, earlier)):
                raise BadInput(
                    f"that key of {name} is revoked; renew with --new-key, or with a --csr for a new one"
                )

    def list_keys(self, peers: Sequence[Peer]) -> None:
        """Brings the directory into line with the certificates of these nodes, and of every server."""
        self.hosts.list_keys((peer.number for peer in peers if peer.role == "host"), self.issued)
        self.servers.list_keys(self.issued.of_servers())

    def revoke(self, certificates: list[Issued], last_interval: int) -> None:
        """A coordinator's key that is left with no certificate may sign nothing after `last_interval`."""
        self.list_as_revoked({issued.serial: issued.node for issued in certificates}, {})
        peers = sorted({parse_peer(issued.node) for issued in certificates})
        before = self._revoked_before(peers)
        for peer in peers:
            name, own = peer_name(peer), self.issued.of_node(peer)
            spared = (one.signed_at for one in own if not self.is_revoked(one))
            latest = max(int(time.time()), before.get(name, 0), *(one.signed_at for one in own))
            self.list_as_revoked({}, {name: min(spared, default=latest + 1)})
        self.end_revoked_keys(certificates, last_interval)
        self.list_keys(peers)

    def list_as_revoked(self, holders: Mapping[int, str | None], dates: Mapping[str, int]) -> None:
        """Takes nodes by serial number, and dates by node. An enrolled host's are news only to its cell."""
        peers = {name: parse_peer(name) for name in (*holders.values(), *dates) if name}
        hosts = {
            name: peer.number
            for name, peer in peers.items()
            if peer.role == "host" and self.is_enrolled(peer)
        }
        self.hosts.revoke(
            [(hosts[name], serial) for serial, name in holders.items() if name in hosts],
            {hosts[name]: at for name, at in dates.items() if name in hosts},
        )
        self.servers.revoke(
            [serial for serial, name in holders.items() if name not in hosts],
            {name: at for name, at in dates.items() if name not in hosts},
        )

    def end_revoked_keys(self, certificates: Iterable[Issued], last_interval: int) -> None:
        """Ends each coordinator's key among these that has no standing certificate left."""
        ended = {one.key for one in certificates if all(map(self.is_revoked, self.issued.with_key(one.key)))}
        self.servers.end_record_keys(lambda key: key.public in ended, last_interval)

    def _revoked_before(self, peers: Collection[Peer]) -> dict[str, int]:
        """Returns dates by name, which include those of these nodes."""
        dates = dict(self.servers.charter.revoked_before)
        for cell in self.hosts.by_cell(peer.number for peer in peers if peer.role == "host"):
            for host, at in self.hosts.cells[cell].revoked_before.items():
                name = peer_name(Peer("host", host))
                dates[name] = max(at, dates.get(name, 0))
        for peer in peers if (ranges := self.servers.charter.revoked_hosts) else ():
            dates[peer_name(peer)] = max(date_for(peer, ranges), dates.get(peer_name(peer), 0))
        return dates


def check_min_homes(min_homes: int) -> None:
    if not 1 <= min_homes <= MAX_AGENTS:
        raise BadInput(f"the least number of homes must be from 1 to {MAX_AGENTS}, not {min_homes}")

"""Brings a register that was restored from a backup up to date, from the directories that nodes hold."""

import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from hushgrid.authority.accounts import Accounts, merged
from hushgrid.authority.certificates import Issued
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.members import Members
from hushgrid.authority.notes import IndexNotes, OtherKey
from hushgrid.authority.older_formats import directory_of, with_ratings_of
from hushgrid.authority.register import Register
from hushgrid.authority.servers import SERVER_ROLES
from hushgrid.fleet.authority import counter_of
from hushgrid.fleet.chain_listing import age_of
from hushgrid.fleet.directory import FORMAT, NO_INTERVAL, BadDirectory, Directory, RecordKey
from hushgrid.fleet.directory.files import read_directory
from hushgrid.fleet.directory.older_formats import open_flat
from hushgrid.fleet.directory.parts import hash_of
from hushgrid.fleet.directory.revoked_tokens import RevokedHosts, date_for
from hushgrid.fleet.exchange import NO_KEY
from hushgrid.fleet.identity import CERTIFICATE_FILE, read_issued
from hushgrid.fleet.names import Peer, parse_peer, peer_name, peer_names
from hushgrid.system.errors import BadInput
from hushgrid.transport.membership import KEPT_FILE


class Recovered(NamedTuple):
    version: int
    """The highest that a node held."""
    unlisted: list[Peer]
    """The nodes that had a certificate for a key that no directory lists. It is now revoked."""
    has_new_auditor_key: bool
    cut_off: list[Peer]
    """The nodes that are left with no standing certificate."""
    forgotten: list[Peer]
    """The hosts whose certificates were given, though no directory has them. They are now revoked."""


def recover(
    deployment: Deployment, directories: Sequence[Path], certificates: Sequence[Path], drop_unknown: bool
) -> Recovered:
    """Uses these files, besides the nodes that answer and the certificates in the nodes' folders.

    It goes on from their newest whole directory, or from a later one in this folder that was made from it.
    One cell's gives only its revocations, and a version to stay above. No revocation is undone, whichever
    directory has it. Any other change that conflicts with the nodes' is dropped, and certificates for keys
    that are not listed as current are revoked.
    """
    register = deployment.register
    register.store.check()
    answers = deployment.enquiry(deployment.listening).fetch(register.store.part)
    held = [*answers.values(), *(_read_directory(register, path) for path in directories)]
    if all(directory.fleet.part for directory in held):
        lacking = "a host holds only its own cell's directory" if held else "no node answered"
        raise BadInput(f"{lacking}; copy a coordinator's {KEPT_FILE} here, and give it as --directory")
    own = [*filter(None, (register.directory, deployment.last_written()))]
    newest, every = _furthest_from(_newest_whole(held), own, register), [*held, *own]
    last_interval = deployment.last_closed_interval(newest.chain)
    paths = [*deployment.folders.handed_out(), *certificates]
    found = [read_issued(path, register.authority.certificate) for path in paths]
    found.sort(key=lambda each: (counter_of(each), each.not_valid_before_utc))

    whole_until = _whole_until(register, newest)
    _go_on_from(newest, max(directory.fleet.version for directory in every), deployment)
    books = _Books(register)
    for directory in every:
        books.keep_revocations_of(directory)
    stolen = register.servers.charter.stolen_keys
    unlisted = books.revoke_unlisted()
    books.learn(map(Issued.of, found))
    books.revoke_by_date(last_interval)
    unknown = {*books.without_certificate(), *books.renewed_unseen(newest)}
    if unknown and not drop_unknown:
        raise BadInput(
            f"nothing was signed. These nodes were certified after the backup, and could never be revoked: "
            f"{peer_names(sorted(unknown))}. Copy the {CERTIFICATE_FILE} of each here, and give them as "
            "--certificate. For one that can't be had, add --drop-unknown"
        )
    books.drop_unknown_keys(last_interval)
    register.servers.allow_for_forgotten_keys()
    superseded = register.servers.charter.revoked_keys - stolen
    register.servers.change_charter(superseded_keys=tuple(sorted(superseded)))
    if register.accounts.all() and (directories or not deployment.have_missed_nothing(answers, whole_until)):
        _note_lost_accounts(register, whole_until)
        register.store.note("whole_accounts", None)
    auditor_keys = register.servers.charter.auditor.record_keys
    if needs_auditor_key := any(key.last_interval is not None for key in auditor_keys[-1:]):
        register.servers.add_auditor_key()
        deployment.touch(*deployment.nodes("auditor"))
    version = max(directory.fleet.version for directory in held)
    cut_off = books.without_standing_certificate()
    given = [Issued.of(read_issued(path, register.authority.certificate)) for path in certificates]
    forgotten = _retire_forgotten_hosts(deployment, given)
    _revoke_unseen_joins(register)
    return Recovered(version, unlisted, needs_auditor_key, cut_off, forgotten)


def _whole_until(register: Register, newest: Directory) -> float:
    """Returns the time up to which the register and that directory are sure to have every account's change.

    A version that was signed since the restore says nothing of the time before. A plain copy can't tell
    which those are, so it goes by its last change to an account.
    """
    store, signed_at = register.store, newest.index.signed_at if newest.index else time.time()
    if (backed_up := store.fact("backed_up_version")) is None:
        notes = msgspec.msgpack.decode(newest.index.notes, type=IndexNotes) if newest.index else None
        return notes.accounts_changes[-1].made_at if notes and notes.accounts_changes else signed_at
    backed_up_at = float(store.fact("backed_up_at") or 0)
    return backed_up_at if register.version > backed_up else max(signed_at, backed_up_at)


def _retire_forgotten_hosts(deployment: Deployment, given: list[Issued]) -> list[Peer]:
    """Keeps their numbers from being given again. Their agents and exchange keys are lost."""
    register = deployment.register
    holders = {each: parse_peer(each.node) for each in given}
    holders = {
        each: peer for each, peer in holders.items() if peer.role == "host" and not register.is_enrolled(peer)
    }
    if holders:
        count = max(holders.values()).number + 1 - register.hosts.count
        for host in register.hosts.add(np.ones(count), 1):  # any rating will do for a retired home
            register.hosts.retire(register.hosts.agents_of(host))
        register.issued.add(holders)
        register.revoke([*holders], NO_INTERVAL)
    return sorted({*holders.values()})


def _revoke_unseen_joins(register: Register) -> None:
    """Until the next hand-over only the auditor knows of a join, and its disk may have been lost too.

    So whatever was signed until now for any further host's number is revoked, before other homes get those.
    A forgotten home shows its invitation again, and gets a new certificate.
    """
    earlier = register.servers.charter.revoked_hosts
    latest = max([int(time.time()), *(each.before for each in earlier)])
    own = RevokedHosts(register.hosts.count, latest + 1)
    kept = (each for each in earlier if each.first < own.first)
    register.servers.change_charter(revoked_hosts=(*kept, own))


def _furthest_from(newest: Directory, own: list[Directory], register: Register) -> Directory:
    """Returns the last of these that has all that `newest` has. The register knows each of its versions."""
    if register.store.hash_of_version(newest.fleet.version) == hash_of(newest.signed_index):
        newest = register.directory
    for directory in own:
        if directory.descends_from(newest):
            newest = directory
    return newest


def _go_on_from(newest: Directory, version: int, deployment: Deployment) -> None:
    """Takes up that directory, with what its notes say of the accounts and of a change that must wait."""
    register, store = deployment.register, deployment.register.store
    own, own_until = register.servers.notes, register.servers.index.signed_at
    register.go_on_from(newest, version)
    notes = register.servers.notes
    if notes.last_hold and notes.last_hold != own.last_hold:
        store.note("held_back", notes.last_hold.version)
    if notes.settled_months != own.settled_months:  # so they are newer than the register's
        store.note("settled_months", None)
    if deployment.held_back:  # their new key may not have left the disk that was lost
        deployment.touch(*deployment.nodes("auditor"))
    lost_from = register.accounts.catch_up(own.accounts_changes, notes.accounts_changes, own_until, merged)
    Accounts(register).index_ratings(Accounts(register).all())
    if lost_from is not None:
        _note_lost_accounts(register, lost_from)
    store.note("was_recovered", True)
    store.note("backed_up_version", None)
    store.note("confirmed_version", version)


def _note_lost_accounts(register: Register, lost_from: float) -> None:
    store = register.store
    store.note("accounts_lack_from", int(min(lost_from, store.fact("accounts_lack_from") or lost_from)))


def _read_directory(register: Register, path: Path) -> Directory:
    key = register.authority.key
    try:
        directory = read_directory(path, key.public_key())
        if directory.format < FORMAT and not directory.fleet.part:
            flat = with_ratings_of(register.directory.fleet, open_flat(path.read_bytes(), key.public_key()))
            return directory_of(flat, key, register.issued)
    except (OSError, BadDirectory) as error:
        raise BadInput(f"{path}: can't use it as a directory: {error}") from error
    return directory


class _Books:
    """The whole register, read into memory. Each change is made here, and in the register too."""

    def __init__(self, register: Register) -> None:
        self._register = register
        self._servers = register.servers
        self._record_keys = register.servers.charter.record_keys
        self._issued = list(register.issued)
        self._revoked: set[int] = set()
        self._revoked_before: dict[str, int] = {}
        self._concerned: set[Peer] = set()
        """The nodes whose certificates have changed."""
        self._listed: dict[int, bytes] = {}
        """Each host's exchange key."""
        for members in self._cells():
            self._listed.update(members.hosts[["number", "key"]].tolist())

    def keep_revocations_of(self, directory: Directory) -> None:
        holders: dict[int, str | None] = dict.fromkeys(directory.revoked)
        for cell in directory.cells.values():
            holders |= {serial: peer_name(Peer("host", host)) for host, serial in cell.roll.revoked}
        self._register.list_as_revoked(holders, directory.revoked_before)
        self._revoked |= directory.revoked
        for name, at in directory.revoked_before.items():
            self._revoked_before[name] = max(at, self._revoked_before.get(name, 0))
        self._servers.charter = self._servers.charter.with_key_ends_of(directory.charter)

    def revoke_unlisted(self) -> list[Peer]:
        """Revokes the certificates for keys that are not listed as current, and returns whose they are."""
        unlisted: list[Issued | OtherKey] = [one for one in self._issued if not self._is_listed(one)]
        unlisted += [key for members in self._cells() for key in members.next_keys]
        gone = {one.node for one in unlisted if not self._register.is_enrolled(parse_peer(one.node))}
        for name in gone:
            self._register.issued.replace_those_of(parse_peer(name), ())
        self._issued = [one for one in self._issued if one.node not in gone]
        return self._revoke(unlisted)

    def learn(self, found: Iterable[Issued]) -> None:
        """Learns of the joins that the cells note, and of these certificates.

        A certificate does not show its exchange key, so a host's is taken to be the listed one.
        """
        serials = {one.serial for one in self._issued}
        for one in (one for members in self._cells() for one in members.joined if one.serial not in serials):
            self._add(one)
            serials.add(one.serial)
        exchange_keys = {one.key: one.exchange_key for one in reversed(self._issued)}
        keyless = {peer for peer in self.without_certificate() if peer.role == "host"}
        for new in found:
            peer = parse_peer(new.node)
            if new.serial in serials or not self._register.is_enrolled(peer):
                continue
            if new.key not in exchange_keys and peer in keyless and new.serial not in self._revoked:
                keyless.remove(peer)
                exchange_keys[new.key] = self._listed[peer.number]
            serials.add(new.serial)
            self._add(msgspec.structs.replace(new, exchange_key=exchange_keys.setdefault(new.key, b"")))

    def revoke_by_date(self, last_interval: int) -> None:
        """Lists the serial numbers of those that a date revokes, and ends the keys that have none left."""
        ranges = self._servers.charter.revoked_hosts

        def date_of(node: str) -> int:
            return max(self._revoked_before.get(node, 0), date_for(parse_peer(node), ranges))

        self._revoke(one for one in self._issued if 0 < one.signed_at < date_of(one.node))
        in_use = _keys_in_use(self._servers.charter.record_keys)
        self._register.end_revoked_keys([one for one in self._issued if one.key in in_use], last_interval)

    def without_certificate(self) -> list[Peer]:
        """Returns the nodes whose key is in use, but has no certificate here. `revoke` would miss them."""
        servers, known = self._servers, _keys_of(self._issued) | {NO_KEY}
        hosts = [Peer("host", host) for host, key in self._listed.items() if key not in known]
        record_keys = enumerate(servers.charter.record_keys)
        coordinators = [Peer("coordinator", n) for n, own in record_keys if not _keys_in_use([own]) <= known]
        serials = self._revoked | {one.serial for one in self._issued}
        renewed = {parse_peer(key.node) for key in servers.notes.other_keys if key.serial not in serials}
        others = servers.nodes("auditor") + servers.nodes("concentrator")
        others = [peer for peer in others if peer in renewed or not self._register.certificates(peer)]
        return hosts + coordinators + others

    def renewed_unseen(self, held: Directory) -> list[Peer]:
        """Returns the nodes whose key `held` uses, though it has revoked all its certificates here."""
        standing = {one.key for one in self._issued if one.serial not in held.revoked}
        in_use = _keys_in_use(held.record_keys) | set(self._listed.values()) - {NO_KEY}
        superseded = (one for one in self._issued if one.key not in standing)
        return [parse_peer(one.node) for one in superseded if in_use & {one.key, one.exchange_key}]

    def drop_unknown_keys(self, last_interval: int) -> None:
        """A host whose key has no standing certificate here can't seal, and such a coordinator can't sign.

        A serial number that only the directory knows is revoked, since no later command could name it.
        """
        holders = {key.serial: key.node for key in self._servers.notes.other_keys}
        for members in self._cells():
            invited = members.hosts[["number", "invitation"]].tolist()
            holders |= {serial: peer_name(Peer("host", host)) for host, serial in invited if serial}
        unknown = holders.keys() - {one.serial for one in self._issued}
        self._revoke(OtherKey(holders[serial], b"", serial) for serial in unknown)
        known, hosts = _keys_of(self._standing()), self._register.hosts
        keyless = (host for host, key in self._listed.items() if key not in known)
        for cell, own in hosts.by_cell(keyless).items():
            hosts.cells[cell] = hosts.cells[cell].with_exchange_keys(dict.fromkeys(own, NO_KEY))
        self._servers.end_record_keys(
            lambda key: key.last_interval is None and key.public not in known, last_interval
        )
        self._register.list_keys([*filter(self._register.is_enrolled, self._concerned)])

    def without_standing_certificate(self) -> list[Peer]:
        standing = {one.node for one in self._standing()}
        nodes = [Peer("host", host) for host in range(self._register.hosts.count)]
        nodes += [peer for role in SERVER_ROLES for peer in self._servers.nodes(role)]
        return [peer for peer in nodes if peer_name(peer) not in standing]

    def _cells(self) -> Iterator[Members]:
        cells = self._register.hosts.cells
        return (cells[number] for number in range(len(cells)))

    def _standing(self) -> Iterator[Issued]:
        return (one for one in self._issued if one.serial not in self._revoked)

    def _revoke(self, certificates: Iterable[Issued | OtherKey]) -> list[Peer]:
        """Returns the holders of those that still stood."""
        holders = {one.serial: one.node for one in certificates if one.serial not in self._revoked}
        self._register.list_as_revoked(holders, {})
        self._revoked.update(holders)
        peers = set(map(parse_peer, holders.values()))
        self._concerned |= peers
        return sorted(peers)

    def _add(self, new: Issued) -> None:
        """It goes before any of its node's that is newer."""
        own = self._register.issued.of_node(peer := parse_peer(new.node))
        own.insert(next((place for place, one in enumerate(own) if _is_newer(one, new)), len(own)), new)
        self._register.issued.replace_those_of(peer, own)
        self._issued.append(new)
        self._concerned.add(peer)

    def _is_listed(self, issued: Issued) -> bool:
        """Returns whether the directory has its key as that node's current one. It has none for a replica."""
        if not self._register.is_enrolled(peer := parse_peer(issued.node)):
            return False
        match peer:
            case Peer("host", number):
                return issued.exchange_key in (b"", self._listed[number])
            case Peer("coordinator", number):
                return RecordKey(issued.key) in self._record_keys[number]
        return True


def _keys_of(certificates: Iterable[Issued]) -> set[bytes]:
    return {key for one in certificates for key in (one.key, one.exchange_key)}


def _keys_in_use(record_keys: Iterable[Iterable[RecordKey]]) -> set[bytes]:
    return {key.public for own in record_keys for key in own if key.last_interval is None}


def _newest_whole(held: Iterable[Directory]) -> Directory:
    wholes = (directory for directory in held if not directory.fleet.part)
    return max(wholes, key=lambda directory: (age_of(directory.chain), directory.fleet.version))


def _is_newer(one: Issued, other: Issued) -> bool:
    """Two with no counter have only their dates, and one that has not come is a fast clock's."""
    if one.counter != other.counter:
        return one.counter > other.counter
    return other.signed_at < one.signed_at <= time.time()

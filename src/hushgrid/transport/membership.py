"""The real `Membership`: this node's identity, and the newest directory that it has seen.

A node starts from the newer of the directory that it was given and the one kept on its own disk, and
never goes back. If the disk is full the directory is adopted all the same, and saved when there is room.
It refuses a genuine directory that conflicts with its own, and raises an alarm.
It does not run under a directory whose timetable, ledger or log is not that of its config.
A host hears of directories only through its brokers, and a coordinator hears only from hosts that it lists.
So when those change, each keeps a spare copy beside its keys or its config, in case its `data_dir` is lost.

A new key, its certificate and the directory that lists it may arrive in any order, with restarts in between.
So a node keeps a copy of the last key that the directory listed. A coordinator signs records with that one,
and a host seals with it.
"""

import contextlib
import functools
import logging
import time
from collections import deque
from collections.abc import Mapping, Sequence
from pathlib import Path
from weakref import WeakValueDictionary

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.fleet.daily_secret import DailySecret
from hushgrid.fleet.directory import (
    END_OF_TIME,
    BadDirectory,
    ConflictingDirectory,
    Directory,
    NewerDirectory,
    RecordKey,
    open_directory,
)
from hushgrid.fleet.directory.bundle import Bundle, Find, is_bundle
from hushgrid.fleet.directory.files import PARTS_FOLDER, parts_beside, write_bundle
from hushgrid.fleet.directory.held import LacksParts, two_with_one_version
from hushgrid.fleet.directory.index import open_index
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import CERTIFICATE_FILE, KEY_FILE, Identity
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol.releases import SPOKEN, why_it_cannot_serve
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.files import Watch
from hushgrid.system.kept_file import KeptFile
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE, NodeConfig
from hushgrid.transport.fetching import Fetcher
from hushgrid.transport.offer import Offer

KEPT_FILE = "adopted-directory.signed"
SPARE_FILE = "spare-directory.signed"
COUNTERSIGNATURE_CONTEXT = b"hushgrid countersignature 1\0"
KEPT_KEY_FILE = "adopted.key"
SIGNATURE_CONTEXT = b"hushgrid record 1\0"  # the same key signs TLS handshakes, which never start like this
_RECENT_DIRECTORIES = 4

log = logging.getLogger(__name__)


class ListedKeys:
    """Checks signatures against a directory."""

    def __init__(self, directory: Directory) -> None:
        self.directory = directory

    def verify(self, coordinator: int, interval: int, data: bytes, signature: bytes) -> bool:
        keys = self.directory.record_keys
        if not 0 <= coordinator < len(keys):
            return False
        in_use = self.directory.keys_in_use(coordinator, time.time())
        own = in_use if interval == END_OF_TIME else keys[coordinator]
        return _signed_by_any(own, interval, SIGNATURE_CONTEXT + self.directory.label + data, signature)

    def verify_auditor(self, interval: int, data: bytes, signature: bytes) -> bool:
        keys = self.directory.auditor.record_keys
        return _signed_by_any(keys, interval, COUNTERSIGNATURE_CONTEXT + data, signature)


class FileMembership(ListedKeys):
    def __init__(self, config: NodeConfig, *, direct: bool = True) -> None:
        """`direct` is as for `Identity`."""
        self._config = config
        self._read_identity = functools.partial(
            Identity, config.keys, config.peer, direct=direct, protocols=SPOKEN
        )
        self._write = functools.partial(write_bundle, find=self.part)
        self._kept_directory = KeptFile(config.data_dir / KEPT_FILE, write=self._write)
        self._kept_key = KeptFile(config.data_dir / KEPT_KEY_FILE, private=True)
        self._daily_secret = DailySecret(config.keys)
        self.fetcher = Fetcher(self.part)
        self._recent: deque[Mapping[bytes, bytes]] = deque(maxlen=_RECENT_DIRECTORIES)
        """The parts of a server's last few directories, which others may still be fetching."""
        self.holds_records = False
        self.was_counted = False
        self._revoked_by_version = 0
        self._highest_caller = self._highest_holder = -1
        """Of the hosts that were turned away as unlisted, and of those among them that hold records."""
        self._directory_watch = Watch(config.directory)
        self._keys_watch = Watch(config.keys / KEY_FILE, config.keys / CERTIFICATE_FILE)
        self.identity, self._listed = self._first_identities()
        try:
            self.directory = self._open(config.directory.read_bytes(), None, parts_beside(config.directory))
        except LacksParts as error:
            raise BadInput(f"{config.directory}: {error}; copy the folder {PARTS_FOLDER} too") from error
        except (OSError, BadDirectory) as error:
            raise BadInput(f"{config.directory}: can't use it as the directory: {error}") from error
        self._agreed: tuple[ExchangeKey, bytes, bytes | None] | None = None
        """The two keys that last gave a seal key, and that key."""
        self.seal_key_since = 0
        self.conflict: str | None = None
        """Why a directory of the authority's was refused, until a newer one is adopted."""
        self.must_stop: str | None = None
        """Why the node can't go on under the newest directory, which it has kept for its next start."""
        self._spare_paths = [config.keys / SPARE_FILE]
        if config.source:
            self._spare_paths.append(config.source.with_name(SPARE_FILE))
        for path in self._spare_paths:
            with contextlib.suppress(OSError, Rejected):
                self.directory = self._if_newer(self.read_genuine(path)) or self.directory
        given, self._fallback_contacts = self.directory, self._contacts
        """Those that it would have without its `data_dir`."""
        kept = self._kept_directory.load(self.read_genuine)
        self.directory = kept or given
        with contextlib.suppress(Rejected):
            self.directory = self._if_newer(given) or self.directory
        self._offer = Offer(config.data_dir, self.read_genuine)
        if self.directory.address(config.peer) is None:
            raise BadInput(f"{config.directory}: it does not list {peer_name(config.peer)}; get a newer one")
        if config.role != "host" and (why := why_it_cannot_serve(self.directory.fleet)):
            raise BadInput(f"{config.directory}: {why}")
        if self.directory.format == 1 and self.directory.revoked:
            log.warning("the directory is too old to say which keys are revoked; get a newer one")
        if (
            self.directory is not kept and self.directory.parts
        ):  # the given file may be overwritten with one that conflicts
            self._kept_directory.save(self.signed)
        if problem := self._wrong_settings(self.directory):
            raise BadInput(problem)
        self._keep_spare()
        self._keep_listed_key()

    @property
    def fleet(self) -> Fleet:
        return self.directory.fleet

    @property
    def auditors(self) -> int:
        return len(self.directory.auditor.replicas)

    @property
    def concentrators(self) -> list[int]:
        return self.directory.concentrators_in_service

    @property
    def revoked_keys(self) -> frozenset[bytes]:
        return self.directory.revoked_keys

    @property
    def signed(self) -> bytes:
        return self.directory.announcement

    def signed_for(self, cell: int, held_version: int = -1) -> bytes:
        return self.directory.for_hosts(cell, held_version)

    def part(self, name: bytes) -> bytes | None:
        """Returns the part with this hash, of any directory that is at hand."""
        offered = self._offer.directory
        for parts in (
            self.directory.parts,
            self.fetcher.parts,
            offered.parts if offered else {},
            *self._recent,
        ):
            if name in parts:
                return parts[name]
        return None

    def to_fetch(self, signed: bytes) -> list[bytes]:
        """Returns the hashes of all the parts of a newer index, if this server lacks any of them."""
        if self._config.role == "host" or signed == self.signed:
            return []
        try:
            bundle = Bundle.decode(signed)
            index = open_index(bundle.index, self.identity.authority)
        except BadDirectory:
            return []
        if bundle.parts or index.version <= self.fleet.version:
            return []
        return [] if all(map(self.part, index.hashes)) else index.hashes

    def note_index(self, signed: bytes) -> None:
        """Takes one that `to_fetch` has passed. A coordinator that it revokes is given none of its parts."""
        index = open_index(Bundle.decode(signed).index, self.identity.authority)
        if self._config.number in index.revoked_coordinators:
            self._revoked_by_version = max(self._revoked_by_version, index.version)

    def note_unlisted(self, caller: Peer, holds_records: bool) -> None:
        if caller.role == "host":
            self._highest_caller = max(self._highest_caller, caller.number)
            if holds_records:
                self._highest_holder = max(self._highest_holder, caller.number)

    @property
    def unlisted_holds_records(self) -> bool:
        return self._highest_holder >= self.fleet.hosts

    @property
    def unlisted_caller(self) -> int | None:
        return self._highest_caller if self._highest_caller >= self.fleet.hosts else None

    @property
    def key_problem(self) -> str | None:
        copy_keys = f"copy the newest {KEY_FILE} and {CERTIFICATE_FILE} to {self._config.keys}"
        if (
            self.directory.has_revoked(self.identity.credential)
            or self._revoked_by_version > self.fleet.version
        ):
            return f"its certificate is revoked; {copy_keys}"
        if self._listed is None or not self._is_current(self._listed):
            return (
                "the directory lists none of its keys as current; "
                f"copy the newest {DIRECTORY_FILE} to {self._config.directory}, and {copy_keys}"
            )
        if self._lists_a_revoked_auditor_key:
            return (
                "its certificate says that the auditor's key in its directory is revoked; "
                f"copy the newest {DIRECTORY_FILE} to {self._config.directory}"
            )
        return None

    @property
    def _lists_a_revoked_auditor_key(self) -> bool:
        return 0 < len(self.directory.auditor.record_keys) <= self.identity.revoked_auditor_keys

    def adopt(self, signed: bytes) -> None:
        if signed not in (self.signed, _NOTHING):
            self._adopt_from(signed, self.part)

    def take_offer(self, signed: bytes) -> None:
        """Raises `Rejected` or `OSError` unless the authority's directory is kept, or is no news."""
        with contextlib.suppress(_Outdated):
            directory = self._open_genuine(signed, self.part, self._offer.directory)
            if directory.fleet.version > self.fleet.version and directory.parts:
                self._offer.take(directory)

    def waiting_offer(self) -> bytes:
        """Returns its announcement, unless it conflicts. A restored authority must not go on from such."""
        offered = self._offer.directory
        return offered.announcement if offered and not offered.conflict_with(self.directory) else b""

    def offer_revokes(self, peer: Peer) -> bool:
        return peer.role == "coordinator" and self._offer.revokes(peer.number, self.directory)

    def read_genuine(self, path: Path) -> Directory:
        """Raises `OSError` or `Rejected`."""
        return self._open_genuine(path.read_bytes(), parts_beside(path))

    def _adopt_from(self, signed: bytes, find: Find) -> None:
        try:
            directory = self._open_genuine(signed, find)
        except _Outdated as outdated:
            if outdated.version == self.fleet.version:
                self._refuse(two_with_one_version(outdated.version))
        else:
            self._adopt(directory)

    def _adopt(self, directory: Directory) -> None:
        if self.must_stop or not self._if_newer(directory):
            return
        if not directory.parts:
            raise Rejected("directory_of_an_older_release")
        if directory.index:
            self._recent.append(directory.parts)
        self.must_stop = self._why_not_go_on(directory)
        if self.must_stop:
            self._kept_directory.save(directory.announcement)
            raise Rejected("other_chain")
        seal_key = self.seal_key if self._config.role == "host" else None
        self.directory, self.conflict = directory, None
        log.info("adopted a directory", extra={"fields": {"version": self.fleet.version}})
        self._kept_directory.save(self.signed)
        self._keep_spare()
        self._keep_listed_key()
        if seal_key is None or seal_key != self.seal_key:
            self.seal_key_since = self.fleet.version
        if (offered := self._offer.directory) and offered.fleet.version <= directory.fleet.version:
            self._offer.forget()

    def daily_secrets(self, now: float) -> list[bytes]:
        return self._daily_secret.at(now)

    def sign(self, data: bytes) -> bytes:
        """A coordinator's signature is held against the directory, and a host's against its certificate."""
        if self._config.role != "coordinator":
            return self.identity.key.sign(SIGNATURE_CONTEXT + data)
        return (self._listed or self.identity).key.sign(SIGNATURE_CONTEXT + self.directory.label + data)

    @property
    def seal_key(self) -> bytes | None:
        if self._listed is None or not self._is_current(self._listed) or self._lists_a_revoked_auditor_key:
            return None
        if self.identity.credential.expires_at < time.time():
            return None  # an altered operator would let it go on, and keep it from its next certificate
        exchange, auditors = self._listed.exchange_key, self.directory.auditor.exchange_key
        if self._agreed is None or self._agreed[:2] != (exchange, auditors):
            self._agreed = exchange, auditors, exchange.seal_key(auditors, self._config.number)
        return self._agreed[2]

    @property
    def proof_secret(self) -> bytes:
        return (self._listed or self.identity).exchange_key.secret

    def exchange_key_of(self, host_number: int) -> bytes:
        return self.directory.exchange_key(host_number)

    @property
    def certificate(self) -> bytes:
        return self.identity.certificate

    def verify_host(
        self, host: int, certificate: bytes, data: bytes, signature: bytes, must_stand: bool = True
    ) -> bool:
        match self.identity.vouched_for(certificate, Peer("host", host)):
            case (credential, key) if _signed_by(key, SIGNATURE_CONTEXT + data, signature):
                has_lapsed = credential.expires_at < time.time() or self.directory.has_revoked(credential)
                return not (must_stand and has_lapsed)
        return False

    def refresh(self) -> None:
        """Pick up a directory or a certificate that has been put in place since the last call."""
        self._kept_directory.retry()
        self._kept_key.retry()
        self.fetcher.tick()
        try:
            if self._directory_watch.changed():
                self._adopt_from(self._config.directory.read_bytes(), parts_beside(self._config.directory))
            if self._offer.is_due(self.directory):
                offered = self._offer.directory
                try:
                    if offered:
                        self._adopt(offered)
                finally:
                    self._offer.forget()
            if self._keys_watch.changed():
                self.identity = self._read_identity()
                log.info(
                    "loaded a certificate", extra={"fields": {"serial": self.identity.credential.serial}}
                )
                self._keep_listed_key()
        except (OSError, Rejected, BadInput) as error:
            log.warning("ignored a new directory or certificate", extra={"fields": {"error": str(error)}})

    def _first_identities(self) -> tuple[Identity, Identity | None]:
        """The one to use, and the kept one.

        The kept one is set aside only if the given one works. Otherwise the fault may lie in what they
        share: the config, the authority's certificate or the machine.
        """
        try:
            given = self._read_identity()
        except BadInput as error:
            try:
                kept = self._read_identity(self._config.data_dir / KEPT_KEY_FILE)
            except BadInput:
                raise error from None
            log.error("going on with the previous key", extra={"fields": {"error": str(error)}})
            return kept, kept
        return given, self._kept_key.load(self._read_identity)

    @property
    def _contacts(self) -> object:
        """A host's brokers, or how many hosts a coordinator has."""
        return {"host": self.directory.brokers, "coordinator": self.fleet.hosts}.get(self._config.role)

    def _keep_spare(self) -> None:
        if self._contacts == self._fallback_contacts or not self.directory.parts:
            return
        for path in self._spare_paths:
            try:
                self._write(path, self.signed)
            except OSError as error:
                failure = str(error)
            else:
                self._fallback_contacts = self._contacts
                return
        log.warning(
            "the %s have changed, and it would not find them if its data_dir were lost; "
            "copy the newest %s to %s",
            "brokers" if self._config.role == "host" else "hosts",
            DIRECTORY_FILE,
            self._config.directory,
            extra={"fields": {"error": failure}},
        )

    def _keep_listed_key(self) -> None:
        if not self._is_current(self.identity):
            log.warning("the directory does not list %s as current, so only links use it yet", KEY_FILE)
        elif self._listed is None or self._listed.pem != self.identity.pem:
            self._listed = self.identity
            self._kept_key.save(self.identity.pem)

    def _is_current(self, identity: Identity) -> bool:
        match self._config.peer:
            case Peer("host", number):
                return self.directory.lists_exchange_key(number, identity.exchange_key.public)
            case Peer("coordinator", number):
                key = RecordKey(identity.key.public_key().public_bytes_raw())
                return key in self.directory.record_keys[number]
        return True  # an auditor's own key serves only its links

    def _open(self, signed: bytes, held: Directory | None, find: Find) -> Directory:
        """A host of a divided fleet keeps only its own cell's parts, and no other node can do with those."""
        me, authority = self._config.peer, self.identity.authority
        directory = _opened(signed, authority, held, find)
        if directory.fleet.part and (me.role != "host" or directory.address(me) is None):
            raise BadDirectory(
                f"it is that of cell {directory.fleet.part.cell}, which {peer_name(me)} is not in"
            )
        if me.role == "host" and directory.cell_pairs and directory.address(me) is not None:
            return directory.of_cell(directory.fleet.cell_of(me.number))
        return directory

    def _wrong_settings(self, directory: Directory) -> str | None:
        if directory.chain is None or not (wrong := self._config.differences_from(directory.chain)):
            return None
        return (
            f"{self._config.source or CONFIG_FILE}: {'; '.join(wrong)}. Correct the file or, if the "
            f"authority has signed a change since version {directory.fleet.version}, copy the newest "
            f"{DIRECTORY_FILE} here. See the runbook, under 'The chain'"
        )

    def _why_not_go_on(self, newer: Directory) -> str | None:
        if problem := self._wrong_settings(newer):
            return problem
        is_new = newer.chain_number != self.directory.chain_number
        return "the authority has begun a new chain; start this node again" if is_new else None

    def _if_newer(self, directory: Directory) -> Directory | None:
        if conflict := directory.conflict_with(self.directory):
            self._refuse(conflict)
        return directory if directory.fleet.version > self.fleet.version else None

    def _refuse(self, conflict: str) -> None:
        if conflict != self.conflict:
            log.error("refused a directory: %s; the authority must run `enroll DIR recover`", conflict)
        self.conflict = conflict
        raise ConflictingDirectory("conflicting_directory")

    def _open_genuine(self, signed: bytes, find: Find, nearest: Directory | None = None) -> Directory:
        """It parses only the parts that differ from `nearest`, or else from the adopted directory."""
        try:
            directory = self._open(signed, nearest or self.directory, find)
        except LacksParts as error:
            is_news = error.version > self.fleet.version
            raise Rejected("incomplete_directory") if is_news else _Outdated(error.version) from error
        except NewerDirectory as error:
            raise Rejected("newer_directory") from error
        except BadDirectory as error:
            raise Rejected("forged_directory") from error
        if directory.fleet.seed != self.fleet.seed:
            raise Rejected("redrawn_graph")
        return directory


class _Outdated(Rejected):
    """An index that is no newer than the node's own, so its parts are not worth fetching."""

    def __init__(self, version: int) -> None:
        super().__init__("incomplete_directory")
        self.version = version


_NOTHING = Bundle().encode()
"""What a node announces while its directory is of an older release. It gets a newer one in return."""
_in_use: WeakValueDictionary[tuple[bytes, bytes, bytes], Directory] = WeakValueDictionary()


def _opened(signed: bytes, authority: Ed25519PublicKey, held: Directory | None, find: Find) -> Directory:
    """Nodes that share a process share one copy. What a charter alone opens to depends on the held roll."""
    lacks_roll = held and not held.index and is_bundle(signed) and len(Bundle.decode(signed).parts) == 1
    key = signed, authority.public_bytes_raw(), held.fleet.digest if held and lacks_roll else b""
    if (directory := _in_use.get(key)) is None:
        directory = _in_use[key] = open_directory(signed, authority, held, find)
    return directory


def _signed_by_any(keys: Sequence[RecordKey], interval: int, data: bytes, signature: bytes) -> bool:
    return any(key.covers(interval) and _signed_by(key.public, data, signature) for key in reversed(keys))


@functools.lru_cache(maxsize=256)  # a record is checked several times over, and an hour's at a start
def _signed_by(key: bytes, data: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, data)
    except InvalidSignature:
        return False
    return True

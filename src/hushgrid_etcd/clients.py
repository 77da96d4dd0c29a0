"""Whom a member's etcd lets in: its own clients, and the coordinators or replicas that are not revoked.

Members learn of a revocation from the authority's file, from a charter that any client posts, or from each
other. They keep it beside that file as well as in `data_dir`, since no coordinator runs while a ledger
is rebuilt. etcd checks a certificate only as a connection is made, so it must then be restarted.
It reads the list anew for each, so a member that waits for its turn to restart already refuses new ones.
"""

import base64
import logging
import socket
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, NamedTuple

import httpx
import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding

from hushgrid.fleet.authority import certificate_pem
from hushgrid.fleet.directory import BadDirectory, NewerDirectory
from hushgrid.fleet.directory.opening import charter_in
from hushgrid.fleet.identity import public_key, read_certificate
from hushgrid.fleet.ledger_access import CLIENTS_FILES, DIRECTORIES, revoked_in, revoked_serials, written_at
from hushgrid.fleet.names import Role
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid_etcd.config import MemberConfig

_TRUSTED_FILE = "trusted-clients.crt"
_REVOKED_FILE = "revoked-clients.crl"
_WATCH_AGAIN_S = 0.25
_QUIET_WATCH_S = 30.0
_LIST_STANDS_S = 86_400.0  # an older list of revoked keys starts no empty cluster
_DATE_OWN_LIST_EVERY_S = 3600.0

log = logging.getLogger("hushgrid.etcd")


class ClientFiles(NamedTuple):
    trusted: Path
    revoked: Path


class Clients:
    def __init__(self, config: MemberConfig) -> None:
        self._ca_file = config.ca_file
        self._files = ClientFiles(config.data_dir / _TRUSTED_FILE, config.data_dir / _REVOKED_FILE)
        self._lock = threading.Lock()
        self._issuer: x509.Certificate | None = None
        self._watch: socket.socket | None = None
        self.revoked: frozenset[str] = frozenset()
        """Serial numbers, in hex."""
        self.shut_out: frozenset[str] = frozenset()
        """Those that were revoked when etcd was started last."""
        self._listed: frozenset[str] = frozenset()
        self._kept_at = 0.0
        """The date of its own list, which is as good as the authority's of that date."""
        self._role = _role_of_clients(config)
        if self._ca_file and (path := self._ca_file.with_name(CLIENTS_FILES[self._role])).exists():
            self._issuer = read_certificate(path)
            self.learn(revoked_in(path.read_bytes()))
            for copy in (self._files.revoked, path.with_name(_REVOKED_FILE)):
                with suppress(OSError, ValueError):  # then the other members say
                    kept = x509.load_pem_x509_crl(copy.read_bytes())
                    self.learn(f"{each.serial_number:x}" for each in kept)
                    self._kept_at = kept.last_update_utc.timestamp()

    @property
    def has_news(self) -> bool:
        """For the etcd that runs."""
        return self._issuer is not None and self.revoked != self.shut_out

    @property
    def issuer_pem(self) -> str | None:
        return certificate_pem(self._issuer).decode() if self._issuer else None

    def learn(self, serials: Iterable[str]) -> None:
        with self._lock:
            self.revoked = self.revoked.union(serials)

    def require_a_recent_list(self) -> None:
        """In an empty cluster, nothing else may tell of a revocation before a thief has written."""
        if self._ca_file is None or self._issuer is None:
            return
        path = self._ca_file.with_name(CLIENTS_FILES[self._role])
        self.learn(revoked_in(listed := path.read_bytes()))
        if min(abs(time.time() - at) for at in (written_at(listed), self._kept_at)) > _LIST_STANDS_S:
            raise Unavailable(
                f"every member's disk is empty, and {path} may lack a revocation, since by this machine's "
                "clock it was not written within a day. Run `hushgrid enroll DIR list` at the authority, "
                "and copy that file here again"
            )

    def keep_list_recent(self) -> None:
        """While it serves, it hears of every revocation. So the loss of `data_dir` needs no new file."""
        if self._issuer is not None and abs(time.time() - self._kept_at) > _DATE_OWN_LIST_EVERY_S:
            self._keep_list()

    def write_files(self) -> ClientFiles | None:
        """For an etcd that is about to start. None if it has only the ledger's own clients."""
        if self._ca_file is None or self._issuer is None:
            return None
        replace_file(self._files.trusted, self._ca_file.read_bytes() + certificate_pem(self._issuer))
        self._write_list()
        self.shut_out = self._listed
        return self._files

    def refuse_new_connections(self) -> None:
        if self.revoked != self._listed:
            self._write_list()

    def _write_list(self) -> None:
        assert self._issuer is not None
        revoked = self.revoked
        replace_file(self._files.revoked, _revocation_list(self._issuer, revoked))
        self._listed = revoked
        if revoked:
            self._keep_list()

    def _keep_list(self) -> None:
        assert self._issuer is not None and self._ca_file is not None
        self._kept_at = time.time()
        listed = _revocation_list(self._issuer, self.revoked)
        try:
            replace_file(self._ca_file.with_name(_REVOKED_FILE), listed)
        except OSError as error:  # the folder may be read-only
            log.warning(
                "only `data_dir` has the revocations: keep %s current (%s)", CLIENTS_FILES[self._role], error
            )

    def watch(self, client: httpx.Client, own_url: Callable[[], str]) -> None:
        """A watch sees every directory that is posted, even if a thief deletes it at once."""

        def keep_watching() -> None:
            while True:
                with suppress(httpx.HTTPError, OSError, ValueError, msgspec.DecodeError, Unavailable):
                    self._watch_once(client, own_url())
                time.sleep(_WATCH_AGAIN_S)

        if self._issuer is not None:
            threading.Thread(target=keep_watching, name="ledger-revocations", daemon=True).start()

    def interrupt_watch(self) -> None:
        """An etcd that is told to stop waits for its watches to end before it passes on the lead."""
        if self._watch is not None:
            with suppress(OSError):
                socket.socket.shutdown(
                    self._watch, socket.SHUT_RDWR
                )  # beneath TLS, which the reader is using

    def _watch_once(self, client: httpx.Client, url: str) -> None:
        keys = {"key": encoded(DIRECTORIES), "range_end": encoded(f"{DIRECTORIES}~")}
        request = {"create_request": keys}
        with client.stream("POST", f"{url}/v3/watch", json=request, timeout=_QUIET_WATCH_S) as answers:
            self._watch = answers.extensions["network_stream"].get_extra_info("socket")
            for line in answers.iter_lines():
                result = msgspec.json.decode(line).get("result", {})
                if result.get("created"):
                    with suppress(Unavailable):  # a thief can post more than etcd lists in time
                        self._read(Gateway(client, [url]).call("kv/range", keys).get("kvs", []))
                if result.get("canceled"):
                    return
                self._read(event["kv"] for event in result.get("events", []))

    def _read(self, posted: Iterable[Any]) -> None:
        assert self._issuer is not None
        for found in posted:
            try:
                signed = base64.b64decode(found.get("value", ""))
                charter = charter_in(signed, public_key(self._issuer))
            except NewerDirectory as error:
                log.error("can't tell which clients are revoked, from a directory: %s", error)
            except BadDirectory:
                continue
            else:
                self.learn(revoked_serials(charter, self._role))


def _role_of_clients(config: MemberConfig) -> Role:
    """It goes by which of the authority's files lies beside the member's certificates."""
    ca_file = config.ca_file
    roles = [role for role, name in CLIENTS_FILES.items() if ca_file and ca_file.with_name(name).exists()]
    if len(roles) > 1:
        names = " and ".join(CLIENTS_FILES.values())
        raise BadInput(f"{names} both lie beside {ca_file}; keep only that of this etcd's clients")
    return roles[0] if roles else "coordinator"


def _revocation_list(issuer: x509.Certificate, serials: Iterable[str]) -> bytes:
    """etcd reads only its serial numbers, so any key may sign it."""
    now = datetime.fromtimestamp(time.time(), UTC)
    builder = x509.CertificateRevocationListBuilder().issuer_name(issuer.subject)
    builder = builder.last_update(now).next_update(max(now, issuer.not_valid_after_utc))
    for serial in sorted(serials):
        entry = x509.RevokedCertificateBuilder().serial_number(int(serial, 16)).revocation_date(now)
        builder = builder.add_revoked_certificate(entry.build())
    return builder.sign(Ed25519PrivateKey.generate(), None).public_bytes(Encoding.PEM)

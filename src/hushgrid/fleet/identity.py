"""A node's own key and certificate, and the TLS settings that go with them.

Both ends of every link show a certificate from the enrolment authority, and nothing else is trusted.
Sessions are never resumed, so each link checks expiry and revocation afresh.
"""

import ssl
from collections.abc import Iterable
from datetime import UTC, datetime
from functools import lru_cache
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.exceptions import InternalError, InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from hushgrid.fleet.authority import certificate_pem, date_of, key_pem, revoked_auditor_keys, signed_at
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.names import Credential, Peer, parse_peer, peer_name
from hushgrid.system import tcp
from hushgrid.system.errors import BadInput

KEY_FILE = "node.key"
CERTIFICATE_FILE = "node.crt"
AUTHORITY_FILE = "authority.crt"
AUDITOR_KEY_FILE = "auditor.key"
HOLDS_RECORDS = "hushgrid-holds-records"
"""A host says this in each handshake, so that even a server whose directory lacks it gets to know."""
SPEAKS = "hushgrid-speaks-"
"""A protocol's number follows. A server's handshake with the auditor picks the newest that both speak."""


class Identity:
    def __init__(
        self,
        folder: Path,
        peer: Peer,
        copy: Path | None = None,
        *,
        direct: bool = True,
        protocols: Iterable[int] = (),
    ) -> None:
        """With a `copy` of some identity's `pem`, the key and the certificate come from that file.

        Only a node with `direct` links gets TLS settings, which are larger than all the rest.
        """
        key_file = copy or folder / KEY_FILE
        certificate_file = copy or folder / CERTIFICATE_FILE
        authority = read_authority(folder)
        certificate = read_issued(certificate_file, authority)
        holder = holder_of(certificate)
        if holder != peer_name(peer):
            raise BadInput(f"{certificate_file}: it is {holder}'s, but the config is {peer_name(peer)}'s")
        self.key = read_key_of(certificate, key_file)
        self.exchange_key = ExchangeKey(self.key)
        self.authority = public_key(authority)
        self._issuer = authority.public_bytes(Encoding.DER)
        self._genuine: dict[Peer, tuple[bytes, Credential, bytes]] = {}
        """By peer: the last genuine certificate that it showed, so that a pass need not read it again."""
        self.certificate = certificate.public_bytes(Encoding.DER)
        self.credential = _credential(peer, certificate)
        self.revoked_auditor_keys = revoked_auditor_keys(certificate)
        self.pem = key_pem(self.key) + certificate_pem(certificate)
        files = certificate_file, key_file, folder / AUTHORITY_FILE
        if direct:
            self.answering = tls_context(ssl.PROTOCOL_TLS_SERVER, *files)
            self.dialling = tls_context(ssl.PROTOCOL_TLS_CLIENT, *files)
            self.answering.num_tickets = 0
            spoken = [f"{SPEAKS}{each}" for each in sorted(protocols, reverse=True)]
            self.answering.set_alpn_protocols([HOLDS_RECORDS, *spoken])
            if peer.runs_cells:
                self.dialling.set_alpn_protocols(spoken)

    def vouched_for(self, certificate: bytes, peer: Peer) -> tuple[Credential, bytes] | None:
        """Another node's credential and raw key, if this node's authority issued it that DER certificate.

        Revocation and expiry are for the caller to check.
        """
        if peer not in self._genuine or self._genuine[peer][0] != certificate:
            if (vouched := vouched_for(self._issuer, certificate, peer)) is None:
                return None
            self._genuine[peer] = certificate, *vouched
        return self._genuine[peer][1:]


@lru_cache(maxsize=256)  # nodes that share a process all check the same concentrators and reader
def vouched_for(issuer: bytes, certificate: bytes, peer: Peer) -> tuple[Credential, bytes] | None:
    try:
        issued = x509.load_der_x509_certificate(certificate)
        if not _is_issued(certificate, issuer) or holder_of(issued) != peer_name(peer):
            return None
        return _credential(peer, issued), public_key(issued).public_bytes_raw()
    except (ValueError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion):
        return None


@lru_cache(maxsize=64)  # a node that starts reads both its own and the authority's twice
def _is_issued(certificate: bytes, issuer: bytes) -> bool:
    issued = x509.load_der_x509_certificate(certificate)
    try:
        issued.verify_directly_issued_by(x509.load_der_x509_certificate(issuer))
    except (ValueError, InvalidSignature, UnsupportedAlgorithm):
        return False
    return True


def read_credential(certificate: dict[str, Any]) -> Credential:
    """From `ssl`'s form of a peer's certificate. Raises `ValueError` if it names no node."""
    subject = dict(part for group in certificate["subject"] for part in group)
    expires_at = ssl.cert_time_to_seconds(certificate["notAfter"])
    peer, serial = parse_peer(subject.get("commonName", "")), int(certificate["serialNumber"], 16)
    date = date_of(ssl.cert_time_to_seconds(certificate["notBefore"]), subject.get("dnQualifier"))
    return Credential(peer, serial, expires_at, date)


def is_the_authority(certificate: dict[str, Any]) -> bool:
    """Of the certificates that TLS accepts, only the authority's own names itself as its issuer."""
    return bool(certificate["subject"] == certificate["issuer"])


def read_authority(folder: Path) -> x509.Certificate:
    return read_issued(folder / AUTHORITY_FILE, read_certificate(folder / AUTHORITY_FILE))


def read_issued(path: Path, issuer: x509.Certificate) -> x509.Certificate:
    """A certificate that `issuer` has signed. The signature shows any damage."""
    certificate = read_certificate(path)
    if not _is_issued(certificate.public_bytes(Encoding.DER), issuer.public_bytes(Encoding.DER)):
        raise BadInput(
            f"{path}: it is damaged, or was not issued by this deployment's authority; copy it again"
        )
    return certificate


def read_certificate(path: Path) -> x509.Certificate:
    try:
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        public_key(certificate)
    except (OSError, ValueError, UnsupportedAlgorithm, x509.InvalidVersion) as error:
        raise BadInput(f"{path}: can't read a certificate from it: {error}") from error
    return certificate


def read_key_of(certificate: x509.Certificate, path: Path) -> Ed25519PrivateKey:
    """Any 32 bytes are a key, so only the certificate can show that it is damaged."""
    key = read_key(path)
    if key.public_key() != certificate.public_key():
        raise BadInput(f"{path}: it is not the key of its certificate, or is damaged; copy both again")
    return key


def read_key(path: Path) -> Ed25519PrivateKey:
    try:
        key = load_pem_private_key(path.read_bytes(), None)
    except (OSError, ValueError, TypeError, UnsupportedAlgorithm, InternalError) as error:
        raise BadInput(f"{path}: can't read a private key from it: {error}") from error
    if not isinstance(key, Ed25519PrivateKey):
        raise BadInput(f"{path}: it must be an Ed25519 key")
    return key


def holder_of(certificate: x509.Certificate) -> str:
    names = certificate.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
    return ",".join(str(name.value) for name in names)


def public_key(certificate: x509.Certificate) -> Ed25519PublicKey:
    key = certificate.public_key()
    if not isinstance(key, Ed25519PublicKey):
        raise ValueError("it is not for an Ed25519 key")
    return key


def date_problem(certificate: bytes, wall_s: float) -> str | None:
    """A clock that is far out keeps a node from every link, so nobody can tell it that."""
    issued, now = x509.load_der_x509_certificate(certificate), datetime.fromtimestamp(wall_s, UTC)
    if now < issued.not_valid_before_utc:
        return f"this machine's clock says {now:%Y-%m-%d}, before its certificate was issued; set it, by NTP"
    if now > issued.not_valid_after_utc:
        return (
            f"this machine's clock says {now:%Y-%m-%d}, after its certificate's end; "
            "set it, by NTP, or renew the certificate"
        )
    return None


def _credential(peer: Peer, certificate: x509.Certificate) -> Credential:
    expires_at = certificate.not_valid_after_utc.timestamp()
    return Credential(peer, certificate.serial_number, expires_at, signed_at(certificate))


def tls_context(
    protocol: int, certificate_file: Path, key_file: Path, authority_file: Path
) -> ssl.SSLContext:
    try:
        context = ssl.SSLContext(protocol)
        tcp.tune_tls(context)
    except (ssl.SSLError, ValueError) as error:
        raise BadInput(
            f"this Python can't set up TLS 1.3 with {ssl.OPENSSL_VERSION} ({error}); use another Python"
        ) from error
    context.check_hostname = False  # links check the node's name instead, whatever address it is at
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    try:
        context.load_cert_chain(certificate_file, key_file)
        context.load_verify_locations(authority_file)
    except OSError as error:
        files = f"{certificate_file}, {key_file}, {authority_file}"
        raise BadInput(f"TLS can't use one of {files}: {error}") from error
    return context

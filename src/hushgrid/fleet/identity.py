"""A node's own key and certificate, and the TLS settings that go with them.

Both ends of every link show a certificate from the enrolment authority, and nothing else is trusted.
Sessions are never resumed, so each link checks expiry and revocation afresh.
"""

import ssl
from pathlib import Path
from typing import Any, NamedTuple

from cryptography import x509
from cryptography.exceptions import InternalError, InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from hushgrid.fleet.authority import certificate_pem, key_pem
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.names import Peer, parse_peer, peer_name
from hushgrid.system import tcp
from hushgrid.system.errors import BadInput

KEY_FILE = "node.key"
CERTIFICATE_FILE = "node.crt"
AUTHORITY_FILE = "authority.crt"
AUDITOR_KEY_FILE = "auditor.key"


class Credential(NamedTuple):
    """What a certificate that has been verified says about its holder."""

    peer: Peer
    serial: int
    expires_at: float


class Identity:
    def __init__(self, folder: Path, peer: Peer, copy: Path | None = None) -> None:
        """With a `copy` of some identity's `pem`, the key and the certificate come from that file."""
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
        self._issuer = authority
        self.certificate = certificate.public_bytes(Encoding.DER)
        self.credential = _credential(peer, certificate)
        self.pem = key_pem(self.key) + certificate_pem(certificate)
        files = certificate_file, key_file, folder / AUTHORITY_FILE
        try:
            self.answering = _context(ssl.PROTOCOL_TLS_SERVER, *files)
            self.dialling = _context(ssl.PROTOCOL_TLS_CLIENT, *files)
        except OSError as error:
            raise BadInput(f"TLS can't use one of {', '.join(map(str, files))}: {error}") from error
        self.answering.num_tickets = 0

    def vouched_for(self, certificate: bytes, peer: Peer) -> tuple[Credential, Ed25519PublicKey] | None:
        """Another node's credential and key, if this node's authority issued it that DER certificate."""
        try:
            issued = x509.load_der_x509_certificate(certificate)
            issued.verify_directly_issued_by(self._issuer)
            return (
                (_credential(peer, issued), public_key(issued))
                if holder_of(issued) == peer_name(peer)
                else None
            )
        except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
            return None


def read_credential(certificate: dict[str, Any]) -> Credential:
    """From `ssl`'s form of a peer's certificate. Raises `ValueError` if it names no node."""
    subject = dict(part for group in certificate["subject"] for part in group)
    expires_at = ssl.cert_time_to_seconds(certificate["notAfter"])
    return Credential(
        parse_peer(subject.get("commonName", "")), int(certificate["serialNumber"], 16), expires_at
    )


def read_authority(folder: Path) -> x509.Certificate:
    return read_issued(folder / AUTHORITY_FILE, read_certificate(folder / AUTHORITY_FILE))


def read_issued(path: Path, issuer: x509.Certificate) -> x509.Certificate:
    """A certificate that `issuer` has signed. The signature shows any damage."""
    certificate = read_certificate(path)
    try:
        certificate.verify_directly_issued_by(issuer)
    except (ValueError, InvalidSignature, UnsupportedAlgorithm) as error:
        raise BadInput(
            f"{path}: it is damaged, or was not issued by this deployment's authority; copy it again"
        ) from error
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
    return certificate.subject.rfc4514_string().removeprefix("CN=")


def public_key(certificate: x509.Certificate) -> Ed25519PublicKey:
    key = certificate.public_key()
    if not isinstance(key, Ed25519PublicKey):
        raise ValueError("it is not for an Ed25519 key")
    return key


def _credential(peer: Peer, certificate: x509.Certificate) -> Credential:
    return Credential(peer, certificate.serial_number, certificate.not_valid_after_utc.timestamp())


def _context(protocol: int, certificate_file: Path, key_file: Path, authority_file: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    tcp.tune_tls(context)
    context.check_hostname = False  # links check the node's name instead, whatever address it is at
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    context.load_cert_chain(certificate_file, key_file)
    context.load_verify_locations(authority_file)
    return context

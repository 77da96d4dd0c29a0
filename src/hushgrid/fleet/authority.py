"""The enrolment authority: the one key that can say who a node is.

It is not the operator's key. Whoever holds it can pose as any neighbour, so it never goes on a node. A
certificate's common name is the node's name, which binds its role and number, and no node's certificate
can sign another. The auditor's key is derived from it, so one backup restores both.
"""

import ipaddress
import secrets
import time
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import NamedTuple, Self

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hushgrid.fleet.exchange import KEY_BYTES, ExchangeKey, derived_key
from hushgrid.fleet.names import Peer, peer_name

CERTIFICATE_DAYS = 365
MOST_CERTIFICATE_DAYS = 3650
MOST_DRAWN_SERIAL = 1 << 62
"""The serial numbers above it are those of invitations."""
_AUTHORITY_DAYS = 30 * 365
_SERVICE_DAYS = 10 * 365
BACKDATED = timedelta(days=30)  # so that a node whose clock is behind accepts a new certificate
_EXCHANGE_KEY = x509.ObjectIdentifier("2.25.20677990579973558600570563496176297512")  # a UUID: ITU-T X.667
_REVOKED_AUDITOR_KEYS = x509.ObjectIdentifier("2.25.131366114164187132993872721578714245355")
_COUNTER = x509.ObjectIdentifier("2.25.108071066877722005187876630257729848398")


class PublicKeys(NamedTuple):
    """What the authority needs to know of a node's key."""

    signing: Ed25519PublicKey
    exchange: bytes = b""
    """Empty if it is not known. Only a host needs one."""

    @classmethod
    def of(cls, key: Ed25519PrivateKey) -> Self:
        return cls(key.public_key(), ExchangeKey(key).public)


@dataclass(frozen=True)
class Authority:
    key: Ed25519PrivateKey
    certificate: x509.Certificate

    @classmethod
    def create(cls) -> Self:
        return cls.of(Ed25519PrivateKey.generate())

    @classmethod
    def of(cls, key: Ed25519PrivateKey, title: str = "authority") -> Self:
        """The name follows from the key, so any two certificates made for one key serve alike."""
        name = f"hushgrid {title} {key.public_key().public_bytes_raw()[:4].hex()}"
        builder = certificate_builder(name, _name(name), key.public_key(), _AUTHORITY_DAYS)
        builder = builder.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        builder = builder.add_extension(_key_usage(signs_certificates=True), critical=True)
        return cls(key, builder.sign(key, None))

    def issue(
        self,
        peer: Peer,
        key: Ed25519PublicKey,
        days: float = CERTIFICATE_DAYS,
        serial: int | None = None,
        revoked_auditor_keys: int = 0,
        earliest: int = 0,
        counter: int = 0,
    ) -> x509.Certificate:
        """An operator can keep a directory from a host for ever, but not its next certificate.

        It counts as signed no sooner than `earliest`, since a revocation may cover all before that.
        A fast clock may have dated that far ahead, so it goes into the name, and does not delay the start.
        The `counter` orders a node's certificates, whatever the clock said.
        """
        both_ends = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        builder = certificate_builder(peer_name(peer), self.certificate.subject, key, days, serial, earliest)
        builder = builder.add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        builder = builder.add_extension(_key_usage(signs_certificates=False), critical=True)
        builder = builder.add_extension(both_ends, critical=False).add_extension(issuer, critical=False)
        if revoked_auditor_keys and peer.role == "host":
            builder = builder.add_extension(_number(_REVOKED_AUDITOR_KEYS, revoked_auditor_keys, 4), False)
        if counter:
            builder = builder.add_extension(_number(_COUNTER, counter, 8), False)
        return builder.sign(self.key, None)

    def issue_to_service(
        self, name: str, key: Ed25519PublicKey, host: str | None, serial: int | None = None
    ) -> x509.Certificate:
        """For a program that knows its peers by address, as etcd and NATS do. A mere client has no `host`."""
        builder = certificate_builder(name, self.certificate.subject, key, _SERVICE_DAYS, serial)
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        uses = [ExtendedKeyUsageOID.CLIENT_AUTH, *([ExtendedKeyUsageOID.SERVER_AUTH] if host else [])]
        builder = builder.add_extension(issuer, False).add_extension(x509.ExtendedKeyUsage(uses), False)
        if host:
            builder = builder.add_extension(x509.SubjectAlternativeName([_known_as(host)]), False)
        return builder.sign(self.key, None)

    def auditor_key(self, number: int, salt: bytes = b"") -> Ed25519PrivateKey:
        """The auditor's first key is number 0, and the one that replaces it number 1."""
        return self.derived_key(b"auditor key 1 number %d" % number + salt)

    def derived_key(self, purpose: bytes) -> Ed25519PrivateKey:
        return derived_key(self.key, purpose)


def key_pem(key: Ed25519PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def certificate_pem(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def request_pem(key: Ed25519PrivateKey) -> bytes:
    """A signing request. It only proves that the node holds the key: the authority chooses the name."""
    exchange_key = x509.UnrecognizedExtension(_EXCHANGE_KEY, ExchangeKey(key).public)
    builder = x509.CertificateSigningRequestBuilder().subject_name(_name("hushgrid node"))
    request = builder.add_extension(exchange_key, critical=False).sign(key, None)
    return request.public_bytes(serialization.Encoding.PEM)


def requested_keys(pem: bytes) -> PublicKeys:
    request = x509.load_pem_x509_csr(pem)
    key = request.public_key()
    if not isinstance(key, Ed25519PublicKey) or not request.is_signature_valid:
        raise ValueError("the request must be for an Ed25519 key, and signed by that key")
    extensions = {extension.oid: extension.value.public_bytes() for extension in request.extensions}
    if len(exchange_key := extensions.get(_EXCHANGE_KEY, b"")) != KEY_BYTES:
        raise ValueError("it has no exchange key; upgrade hushgrid on the node, and make the request again")
    return PublicKeys(key, exchange_key)


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _known_as(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.rstrip("."))


def certificate_builder(
    name: str,
    issuer: x509.Name,
    key: Ed25519PublicKey,
    days: float,
    serial: int | None = None,
    earliest: int = 0,
) -> x509.CertificateBuilder:
    now = datetime.fromtimestamp(time.time(), UTC)
    dated = [x509.NameAttribute(NameOID.DN_QUALIFIER, str(earliest))] if earliest > now.timestamp() else []
    subject = x509.Name([*_name(name), *dated])
    builder = x509.CertificateBuilder().subject_name(subject).issuer_name(issuer).public_key(key)
    builder = builder.not_valid_before(now - BACKDATED).not_valid_after(now + timedelta(days=days))
    builder = builder.add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    return builder.serial_number(serial or 1 + secrets.randbelow(MOST_DRAWN_SERIAL))


def revoked_auditor_keys(certificate: x509.Certificate) -> int:
    """How many of the auditor's keys, from the first on, were revoked when it was signed."""
    return _number_in(certificate, _REVOKED_AUDITOR_KEYS)


def counter_of(certificate: x509.Certificate) -> int:
    """A node's later certificate has a higher one. It is zero in those of earlier releases."""
    return _number_in(certificate, _COUNTER)


def _number(name: x509.ObjectIdentifier, value: int, size: int) -> x509.UnrecognizedExtension:
    return x509.UnrecognizedExtension(name, bytes([4, size]) + value.to_bytes(size))  # octets, in DER


def _number_in(certificate: x509.Certificate, name: x509.ObjectIdentifier) -> int:
    found = (one.value for one in certificate.extensions if one.oid == name)
    return next((int.from_bytes(value.public_bytes()[2:]) for value in found), 0)


def date_of(valid_from: float, qualifier: str | bytes | None) -> int:
    """When a certificate counts as signed, by its start or the qualifier in its name. In Unix seconds."""
    return int(qualifier or valid_from + BACKDATED.total_seconds())


def signed_at(certificate: x509.Certificate) -> int:
    qualifiers = (each.value for each in certificate.subject.get_attributes_for_oid(NameOID.DN_QUALIFIER))
    return date_of(certificate.not_valid_before_utc.timestamp(), next(qualifiers, None))


def lifetime_s(certificate: x509.Certificate) -> float:
    """From when it was signed."""
    return (certificate.not_valid_after_utc - certificate.not_valid_before_utc - BACKDATED).total_seconds()


def _key_usage(*, signs_certificates: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=signs_certificates,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )

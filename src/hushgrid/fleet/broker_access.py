"""Who may use the broker, and for what: NATS's operator, account and user JWTs.

A node may publish only as itself, and read only its own inbox. That is written once for each role, in a
scoped signing key of the account, and a node's token gives no more than its name. It keeps nodes from
disturbing each other. No secret and no answer rests on it, since the broker itself is not trusted.

Tokens are bearer tokens: otherwise a node would sign whatever challenge a broker chose. All keys are derived
from the authority's, so its backup covers them.
"""

import base64
import binascii
import hashlib
import json
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import Authority, certificate_pem
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.system.files import replace_file

TOKEN_FILE = "broker.jwt"
BROKER_AUTHORITY_FILE = "broker-authority.crt"
MAX_PAYLOAD_BYTES = 1 << 18
MOST_SUBSCRIPTIONS = 2048
"""Of one connection of a host."""

_UNLIMITED = -1
_END_OF_TIME = 1 << 40
"""A revocation holds for tokens that were issued before its time."""
_SUBSCRIPTIONS: dict[Role, int] = {"host": MOST_SUBSCRIPTIONS, "coordinator": _UNLIMITED}
_OPERATOR, _ACCOUNT, _USER = 14 << 3, 0, 20 << 3  # the first byte of an nkey


def subject(sender: str, receiver: str) -> str:
    return f"hushgrid.{receiver}.{sender}"


class BrokerAccess:
    def __init__(self, authority: Authority, revoked: Iterable[int] = ()) -> None:
        """A token goes with a certificate, and is `revoked` with it, by its serial number."""
        self._derived_key = authority.derived_key
        self._revoked = sorted(revoked)
        self.authority = Authority.of(authority.derived_key(b"broker authority"))
        """The one that certifies servers."""
        self._operator = authority.derived_key(b"broker operator")
        self._account = authority.derived_key(b"broker account")
        self._signing = {role: authority.derived_key(f"broker {role}s".encode()) for role in _SUBSCRIPTIONS}
        self.account = _nkey(_ACCOUNT, self._account)

    def operator_jwt(self) -> str:
        claims = {"sub": _nkey(_OPERATOR, self._operator), "name": "hushgrid"}
        return _jwt(_OPERATOR, self._operator, claims, {"type": "operator"})

    def account_jwt(self) -> str:
        scopes = [
            {"kind": "user_scope", "key": _nkey(_ACCOUNT, key), "role": role, "template": _template(role)}
            for role, key in self._signing.items()
        ]
        limits = dict.fromkeys(("subs", "data", "payload", "conn"), _UNLIMITED)
        revocations = {self._user(serial): _END_OF_TIME for serial in self._revoked}
        account = {"type": "account", "limits": limits, "signing_keys": scopes, "revocations": revocations}
        return _jwt(_OPERATOR, self._operator, {"sub": self.account, "name": "hushgrid"}, account)

    def write_token(
        self, folder: Path, peer: Peer, serial: int, expires_at: float, *, durable: bool = True
    ) -> None:
        """With what the node needs to know a server by."""
        replace_file(
            folder / TOKEN_FILE, self.token(peer, serial, expires_at).encode(), durable=durable, private=True
        )
        if not (folder / BROKER_AUTHORITY_FILE).exists():  # a deployment may have put its own there
            pem = certificate_pem(self.authority.certificate)
            replace_file(folder / BROKER_AUTHORITY_FILE, pem, durable=durable)

    def token(self, peer: Peer, serial: int, expires_at: float) -> str:
        """The name goes into subjects, where `*` would match everyone's, so it is only taken as a `Peer`."""
        claims = {"sub": self._user(serial), "name": peer_name(peer), "exp": int(expires_at)}
        limits = dict.fromkeys(("subs", "data", "payload"), 0)  # a scoped user may have none of its own
        details = {"type": "user", "issuer_account": self.account, **limits}
        return _jwt(_ACCOUNT, self._signing[peer.role], claims, details)

    def _user(self, serial: int) -> str:
        return _nkey(_USER, self._derived_key(f"broker user {serial}".encode()))


def _template(role: Role) -> dict[str, Any]:
    return {
        "pub": {"allow": [subject("{{name()}}", "*")]},
        "sub": {"allow": [subject("*", "{{name()}}")]},
        "subs": _SUBSCRIPTIONS[role],
        "data": _UNLIMITED,
        "payload": _UNLIMITED,
        "bearer_token": True,
        "allowed_connection_types": ["STANDARD"],
    }


def _nkey(kind: int, key: Ed25519PrivateKey) -> str:
    """How NATS spells a public key."""
    body = bytes([kind]) + key.public_key().public_bytes_raw()
    return base64.b32encode(body + binascii.crc_hqx(body, 0).to_bytes(2, "little")).decode()


def _jwt(kind: int, issuer: Ed25519PrivateKey, claims: dict[str, Any], details: dict[str, Any]) -> str:
    body = {**claims, "iss": _nkey(kind, issuer), "iat": int(time.time()), "nats": {**details, "version": 2}}
    body["jti"] = hashlib.sha256(json.dumps(body).encode()).hexdigest()
    header = {"typ": "JWT", "alg": "ed25519-nkey"}
    signed = b".".join(_base64(json.dumps(part).encode()) for part in (header, body))
    return (signed + b"." + _base64(issuer.sign(signed))).decode()


def _base64(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")

"""Who may use the broker, and for what: NATS's operator, account and user JWTs.

A node's token lets it publish only as itself and never to itself, and read only its own inbox and the
cells' beacons. It keeps nodes from disturbing each other. No secret and no answer rests on it, since the
broker is not trusted. An invitation's token reaches only the enrolment service.

What a member writes must not close the route between two servers, and NATS 2.15 lets it in two ways. A
carriage return in a reply subject is misread there, unless the message is for a queue group. So whatever a
member can publish to is read only in queue groups. And a message's line names every group that wants it, and
has a limit. So a member can't choose the names of groups. Hosts read beacons in no group, so each guard
reads them in one. A burst can still do it, so whoever sends a reply subject is named.

Tokens are bearer tokens: otherwise a node would sign whatever challenge a broker chose. All keys are derived
from the authority's, so its backup covers them.

Each server also trusts one key of its own, its guard's, with which that can revoke tokens there and nowhere
else. So a server's config lists no member and no revocation, and never changes. See `transport.guard`.
"""

import base64
import binascii
import hashlib
import json
import secrets
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.fleet.authority import Authority, certificate_pem
from hushgrid.fleet.broker_keys import operator_key, user_key
from hushgrid.fleet.graph import BACKUPS, LAYERS
from hushgrid.fleet.invitations import invited_name
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.system.files import replace_file

TOKEN_FILE = "broker.jwt"
BROKER_AUTHORITY_FILE = "broker-authority.crt"
MAX_PAYLOAD_BYTES = 1 << 18
MOST_SUBSCRIPTIONS = 2048
"""Of one connection of a host of one agent."""
QUEUE_GROUPS = 8
"""A host reads its inbox only in one of so many queue groups. A server makes one copy of a message for each
group, where it would make one for each subscription, and NATS can't limit a host's connections."""
ENROLMENT = "enrolment"
"""The enrolment service's name."""
GUARD = "guard"
"""The name that all guards share."""
MOST_REFUSED = 2000
"""So many revoked users fit the one message that updates a server's account."""
MOST_REQUEST_BYTES = 2048
"""Of a message to that service."""

_SUBSCRIPTIONS_AN_AGENT = 2 * LAYERS * (1 + BACKUPS)  # one for each host that may become its neighbour
_MOST_SUBSCRIPTIONS_OF_ANY_HOST = 8192  # twice the hosts of the largest usual cell
_UNLIMITED = -1
_END_OF_TIME = 1 << 40
"""A revocation holds for tokens that were issued before its time."""
_OPERATOR, _ACCOUNT, _USER = 14 << 3, 0, 20 << 3  # the first byte of an nkey
_BEARER = {
    "type": "user",
    "subs": _UNLIMITED,
    "data": _UNLIMITED,
    "payload": _UNLIMITED,
    "bearer_token": True,
    "allowed_connection_types": ["STANDARD"],
}


def subject(sender: str, receiver: str) -> str:
    return f"hushgrid.{receiver}.{sender}"


def beacon_subject(cell: int | str, runner: str) -> str:
    return f"hushgrid.all.{cell}.{runner}"


def sparse_beacon_subject(cell: int, runner: str) -> str:
    return beacon_subject(f"{cell}-sparse", runner)


def request_subject(sender: str) -> str:
    return f"{ENROLMENT}.request.{sender}"


def answer_subject(receiver: str) -> str:
    return f"{ENROLMENT}.answer.{receiver}"


def renewal_inbox(host: str) -> str:
    """With its queue group."""
    return f"{answer_subject(host)} 0"


def new_queue_group() -> bytes:
    """For one connection of a node that is not a host, which then gets every message."""
    return secrets.token_hex(8).encode()


def subscriptions_allowed(token: str) -> int:
    """By a host's token."""
    try:
        return int(_claims(token)["nats"]["subs"])
    except (ValueError, LookupError, TypeError):
        return MOST_SUBSCRIPTIONS


def numbers_in(tags: Iterable[str]) -> dict[str, int]:
    """Reads a token's tags, which the authority has signed."""
    return {name: int(number) for name, _, number in (tag.partition(":") for tag in tags)}


def guard_subject(server: str) -> str:
    """On which a guard names the hosts that it has cut off."""
    return beacon_subject(GUARD, server)


def key_in(nkey: str) -> bytes:
    """Returns the public key that NATS spells so."""
    return base64.b32decode(nkey)[1:-2]


def user_named(key: bytes) -> str:
    """Returns a user's public key as NATS spells it."""
    return _spelt(_USER, key)


class BrokerAccess:
    def __init__(self, authority: Authority) -> None:
        self._key = authority.key
        self._derived_key = authority.derived_key
        self.authority = Authority.of(authority.derived_key(b"broker authority"))
        """The one that certifies servers."""
        self._operator = operator_key(authority.key)
        self._account = authority.derived_key(b"broker account")
        self.account = _nkey(_ACCOUNT, self._account)

    def guard_key(self, address: str) -> Ed25519PrivateKey:
        return self._derived_key(f"broker guard {address}".encode())

    def server_settings(self, address: str, pair: int) -> dict[str, Any]:
        """Whom that server trusts. The servers of a pair must share their system account."""
        guard = self.guard_key(address)
        system = _nkey(_ACCOUNT, self._derived_key(f"broker system {pair}".encode()))
        operator = {"type": "operator", "signing_keys": [_nkey(_OPERATOR, guard)], "system_account": system}
        claims = {"sub": _nkey(_OPERATOR, self._operator), "name": "hushgrid"}
        return {
            "operator": _jwt(_OPERATOR, self._operator, claims, operator),
            "system_account": system,
            "resolver": "MEMORY",
            "resolver_preload": {
                self.account: _account_jwt(self._operator, self.account, guard, {}),
                system: _account_jwt(self._operator, system, guard, {}),
            },
        }

    def write_token(
        self,
        folder: Path,
        peer: Peer,
        serial: int,
        expires_at: float,
        agents: int = 1,
        durable: bool = True,
        signed_at: int = 0,
    ) -> None:
        """With what the node needs to know a server by."""
        token = self.token(peer, serial, expires_at, agents, signed_at)
        replace_file(folder / TOKEN_FILE, token.encode(), durable=durable, private=True)
        if not (folder / BROKER_AUTHORITY_FILE).exists():  # a deployment may have put its own there
            pem = certificate_pem(self.authority.certificate)
            replace_file(folder / BROKER_AUTHORITY_FILE, pem, durable=durable)

    def token(self, peer: Peer, serial: int, expires_at: float, agents: int, signed_at: int = 0) -> str:
        """The name goes into subjects, where `*` would match everyone's, so it is only taken as a `Peer`.

        A guard's limits on a host are for so many `agents`. The date `signed_at` is its certificate's.
        """
        claims = {"sub": self._user(serial), "name": peer_name(peer), "exp": int(expires_at)}
        agents = max(1, agents)
        tags = [f"{peer.role}:{peer.number}", f"agents:{agents}", f"signed:{signed_at}"]
        rights = _rights(peer.role, peer_name(peer), agents)
        return _jwt(_ACCOUNT, self._account, claims, rights | {"tags": tags})

    def invitation_token(self, number: int, expires_at: float) -> str:
        """Its user is not that of the home's token, so misusing a copy of it can't get the home cut off."""
        name = invited_name(number)
        rights = {
            "pub": {"allow": [request_subject(name)]},
            "sub": {"allow": _in_no_group_of_its_choice(answer_subject(name))},
            "subs": 1,
            "payload": MOST_REQUEST_BYTES,
            "tags": [f"invitation:{number}"],
        }
        claims = {"sub": self._user(name), "name": name, "exp": int(expires_at)}
        return _jwt(_ACCOUNT, self._account, claims, _BEARER | rights)

    def enrolment_token(self) -> str:
        rights = {
            "pub": {"allow": [answer_subject("*"), subject(ENROLMENT, "*")]},
            "sub": {"allow": [request_subject("*"), subject("*", ENROLMENT)]},
        }
        claims = {"sub": self._user(ENROLMENT), "name": ENROLMENT}
        return _jwt(_ACCOUNT, self._account, claims, _BEARER | rights)

    def _user(self, serial: int | str) -> str:
        return user_named(user_key(self._key, serial))


class GuardAccess:
    """What a guard signs with its key. `config` is its server's."""

    def __init__(self, config: Mapping[str, Any], key: bytes) -> None:
        self._key = Ed25519PrivateKey.from_private_bytes(key)
        self._system: str = config["system_account"]
        self.account: str = next(each for each in config["resolver_preload"] if each != self._system)
        self._accounts: Mapping[str, str] = config["resolver_preload"]
        self.operator = Ed25519PublicKey.from_public_bytes(key_in(_claims(config["operator"])["sub"]))
        self.revoked_in_config = [*_claims(config["resolver_preload"][self.account])["nats"]["revocations"]]
        """Only the config of an earlier release names any."""

    def system_token(self) -> str:
        return self._token(self._system)

    def fleet_token(self) -> str:
        return self._token(self.account)

    def account_jwt(self, revoked: Iterable[str], before: Mapping[str, int] = {}) -> str:
        """Returns the account with just these users revoked. A date in `before` spares a later token."""
        dates = {user: before[user] - 1 if user in before else _END_OF_TIME for user in revoked}
        return _account_jwt(self._key, self.account, self._key, dates)

    def accounts(self, revoked: Iterable[str], before: Mapping[str, int] = {}) -> dict[str, str]:
        """Returns the server's `resolver_preload`, with these users revoked."""
        return {**self._accounts, self.account: self.account_jwt(revoked, before)}

    def _token(self, account: str) -> str:
        claims = {"sub": _nkey(_USER, self._key), "name": GUARD}
        return _jwt(_ACCOUNT, self._key, claims, _BEARER | {"issuer_account": account})


def _account_jwt(
    issuer: Ed25519PrivateKey, account: str, guard: Ed25519PrivateKey, revoked: dict[str, int]
) -> str:
    details = {
        "type": "account",
        "limits": dict.fromkeys(("subs", "data", "payload", "conn"), _UNLIMITED),
        "revocations": revoked,
        "signing_keys": [_nkey(_ACCOUNT, guard)],
    }
    return _jwt(_OPERATOR, issuer, {"sub": account, "name": "hushgrid"}, details)


def _rights(role: Role, me: str, agents: int) -> dict[str, Any]:
    inbox = subject("*", me)
    groups = [f"{inbox} {group}" for group in range(QUEUE_GROUPS)]
    inboxes = [*groups, renewal_inbox(me)] if role == "host" else [inbox]
    also = request_subject(me) if role == "host" else beacon_subject("*", me)
    subscriptions = MOST_SUBSCRIPTIONS + _SUBSCRIPTIONS_AN_AGENT * (agents - 1)
    return _BEARER | {
        "pub": {"allow": [subject(me, "*"), also], "deny": [subject(me, me)]},
        "sub": {"allow": [*inboxes, *_in_no_group_of_its_choice(beacon_subject("*", "*"))]},
        "subs": min(subscriptions, _MOST_SUBSCRIPTIONS_OF_ANY_HOST) if role == "host" else _UNLIMITED,
    }


def _in_no_group_of_its_choice(readable: str) -> list[str]:
    """The right to read a subject covers every queue group, unless another right names one."""
    return [readable, f"{readable} unused"]


def _claims(token: str) -> Any:
    return json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))


def _nkey(kind: int, key: Ed25519PrivateKey) -> str:
    return _spelt(kind, key.public_key().public_bytes_raw())


def _spelt(kind: int, public: bytes) -> str:
    """Returns a public key as NATS spells it."""
    body = bytes([kind]) + public
    return base64.b32encode(body + binascii.crc_hqx(body, 0).to_bytes(2, "little")).decode()


def _jwt(kind: int, issuer: Ed25519PrivateKey, claims: dict[str, Any], details: dict[str, Any]) -> str:
    body = {**claims, "iss": _nkey(kind, issuer), "iat": int(time.time()), "nats": {**details, "version": 2}}
    body["jti"] = hashlib.sha256(json.dumps(body).encode()).hexdigest()
    header = {"typ": "JWT", "alg": "ed25519-nkey"}
    signed = b".".join(_base64(json.dumps(part).encode()) for part in (header, body))
    return (signed + b"." + _base64(issuer.sign(signed))).decode()


def _base64(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")

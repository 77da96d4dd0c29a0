"""The `[http]` table of a coordinator's or an auditor's config, and the tokens in it.

A token is 256 random bits, shown once. The config keeps only its SHA-256, so reading the config grants
nothing. A slow password hash would add nothing, because there is no dictionary to try.
"""

import hashlib
import hmac
import re
import secrets
import zlib
from collections.abc import Iterable
from ipaddress import ip_address
from pathlib import Path
from typing import Annotated, Any, Literal
from urllib.parse import urlsplit

import msgspec

from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.system.errors import BadInput

Role = Literal["operator", "viewer", "meter", "metrics", "openadr"]
"""An operator may do everything. A viewer only looks, and is not told which homes are away. A meter posts
readings and prices. The others reach one feed each."""
_NAMED = re.compile(
    r"market|(generator|host|cell|concentrator|auditor|coordinator|substation)-(0|[1-9][0-9]*)|\S+:[0-9]+"
)
_Url = Annotated[str, msgspec.Meta(pattern=r"^[!-~]{1,2000}\Z")]
_Kilowatts = Annotated[float, msgspec.Meta(ge=0, le=MAX_AGENT_KW)]


class Token(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    name: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}\Z")]
    """Who holds it. For OpenADR this is the client id, and the token is the client secret."""
    role: Role
    sha256: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
    crc32: int | None = None
    """Of the other three, so that a damaged entry is not taken for another token."""

    def __post_init__(self) -> None:
        if self.crc32 not in (None, _crc32(self.name, self.role, self.sha256)):
            raise ValueError(f"the token {self.name} is damaged or edited; delete it, and make another")


class VenConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The `[http.ven]` table: the supplier's OpenADR 3 server, whose events are called here."""

    url: _Url
    client_id: str
    client_secret: str
    program_id: str
    guard_kw: _Kilowatts
    cap_kw: _Kilowatts | None = None
    """The cap of an event that names none."""
    limit_unit: Literal["KW"] | None = None
    """The unit of an import limit that names none, for a supplier that does not show its program."""
    token_url: _Url | None = None
    """Without it, `auth/token` under `url`."""
    scope: str | None = None
    ca_file: str | None = None
    """PEM, relative to the config's folder. Without it, the system's authorities are trusted."""
    poll_s: Annotated[float, msgspec.Meta(ge=1, le=3600)] = 30.0

    def __post_init__(self) -> None:
        for url in filter(None, (self.url, self.token_url)):
            parts = urlsplit(url)
            is_private = parts.scheme == "https" or (parts.scheme == "http" and _is_loopback(parts.hostname))
            if not (is_private and parts.hostname and parts.port != 0):
                raise ValueError(f"{url} must begin with https:// and a host, since a secret is sent there")


class HttpConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    listen: str = "127.0.0.1:8480"
    """HOST:PORT. Without a host, loopback."""
    # Gains: nobody on the network can read or alter this link (not measured). Off because it needs a
    # certificate, and the default address is loopback. Any other address needs it, or a proxy. It has
    # no journal entry of its own; this part's is journal/design/console.md.
    cert_file: str | None = None
    """PEM, relative to the config's folder. With `key_file` it turns TLS on."""
    key_file: str | None = None
    # Gains: a proxy on another machine, or in another container, can hold the certificate. Off because the
    # link from that proxy is in the clear. Turn it on if nothing else can reach `listen` or read that link.
    # See journal/design/console.md.
    behind_tls_proxy: bool = False
    currency: str | None = None
    """ISO 4217, for the OpenADR feed."""
    # Gains: members see the price and the auditor's warnings with no token (nothing to measure). Off because
    # anybody who can reach this address then can. The board turns it on. See journal/design/pages.md.
    members_page: bool = False
    """Only an auditor serves it."""
    tokens: Annotated[tuple[Token, ...], msgspec.Meta(max_length=1000)] = ()
    names: dict[str, Annotated[str, msgspec.Meta(min_length=1, max_length=80)]] = {}
    """What the page calls things."""
    ven: VenConfig | None = None

    def __post_init__(self) -> None:
        host, _ = split_listen(self.listen)
        if (self.cert_file is None) != (self.key_file is None):
            raise BadInput("[http] needs both cert_file and key_file for TLS, or neither")
        if not (self.is_reached_by_tls or _is_loopback(host)):
            raise BadInput(
                f"tokens would cross the network in the clear to {self.listen}. Listen on 127.0.0.1, or set "
                "cert_file and key_file. If only a proxy with TLS can reach it, set behind_tls_proxy = true"
            )
        if len({token.name for token in self.tokens}) < len(self.tokens):
            raise BadInput("[http] has two tokens with one name; rename or remove one")
        if odd := [key for key in self.names if not _NAMED.fullmatch(key)]:
            raise BadInput(
                f"[http.names] can't name {odd[0]!r}; write market, a broker's HOST:PORT, or generator-N, "
                "substation-N, host-N, cell-N, concentrator-N, auditor-N or coordinator-N"
            )

    @property
    def is_reached_by_tls(self) -> bool:
        return self.cert_file is not None or self.behind_tls_proxy

    @property
    def url(self) -> str:
        """Where a browser on this machine finds the console."""
        host, port = split_listen(self.listen)
        host = {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host)
        return f"{'https' if self.cert_file else 'http'}://{f'[{host}]' if ':' in host else host}:{port}"

    def link(self, secret: str) -> str:
        """A link that signs a browser in. The console swaps its token for a cookie."""
        return f"{self.url}/?token={secret}"


def parse_http(table: dict[str, Any] | None, path: Path) -> HttpConfig:
    """The `[http]` table of the config at `path`."""
    if table is None:
        raise BadInput(f"{path}: has no [http] table; `hushgrid token {path} NAME` adds one")
    try:
        return msgspec.convert(table, HttpConfig)
    except msgspec.ValidationError as error:
        raise BadInput(f"{path}: [http]: {str(error).replace('`$.', '`')}") from error
    except BadInput as error:
        raise BadInput(f"{path}: {error}") from error


def split_listen(listen: str) -> tuple[str, int]:
    host, _, port = listen.rpartition(":")
    if not (port.isascii() and port.isdigit() and len(port) <= 5 and 0 < int(port) < 65536):
        raise BadInput(f"cannot listen on {listen!r}; write HOST:PORT, such as 127.0.0.1:8480")
    return host.strip("[]") or "127.0.0.1", int(port)


def mint_token(name: str, role: Role) -> tuple[str, Token]:
    """A new secret to hand to its holder, and the entry to put in `HttpConfig.tokens`."""
    secret = "hg_" + secrets.token_urlsafe(32)
    digest = _digest(secret)
    return secret, Token(name, role, digest, _crc32(name, role, digest))


def find_token(tokens: Iterable[Token], secret: str) -> Token | None:
    """Compares with every entry, in constant time."""
    digest = _digest(secret)
    matches = [token for token in tokens if hmac.compare_digest(token.sha256, digest)]
    return matches[0] if matches else None


def _is_loopback(host: str | None) -> bool:
    """No name but `localhost` counts, since any other may come to mean another address."""
    try:
        return ip_address(host or "").is_loopback
    except ValueError:
        return host is not None and host.lower() == "localhost"


def _crc32(name: str, role: Role, sha256: str) -> int:
    return zlib.crc32(f"{name} {role} {sha256}".encode(errors="replace"))


def _digest(secret: str) -> str:
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()

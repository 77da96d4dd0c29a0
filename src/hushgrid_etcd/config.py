"""A ledger member's TOML file. Every member's file lists the same members in the same order."""

import ipaddress
from pathlib import Path
from typing import Annotated

import msgspec

MEMBER_NAME = "hushgrid ledger member"
"""The common name of every member's certificate. Only such a certificate may speak Raft."""

EVERY_INTERFACE = "0.0.0.0"
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class Address(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: str
    client_port: Port = 2379
    peer_port: Port = 2380
    status_port: Port = 2381
    founding_port: Port = 2382
    """Takes the client port's place while this member founds the cluster. Never give it to a client."""

    @property
    def ports(self) -> tuple[int, ...]:
        return self.client_port, self.peer_port, self.status_port, self.founding_port


class MemberConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    number: int
    members: tuple[Address, ...]
    data_dir: Path = Path("data")
    ca_file: Path | None = None
    """With the next two, turns on mutual TLS on every port."""
    cert_file: Path | None = None
    key_file: Path | None = None
    listen: str | None = None
    """The IP address to bind. By default this member's `host`, or every interface if that is a name."""
    election_ms: Annotated[int, msgspec.Meta(ge=500, le=50_000)] = 500
    """How long the members wait for a silent etcd leader. At least five times their round trip."""
    quota_gib: Annotated[float, msgspec.Meta(gt=0, le=100)] = 8.0

    def __post_init__(self) -> None:
        if len(self.members) != 3:
            raise ValueError(f"`members` must list three members, not {len(self.members)}")
        if not 0 <= self.number < len(self.members):
            raise ValueError("`number` must be this member's place in `members`, from 0")
        ports = [(member.host, port) for member in self.members for port in member.ports]
        if len(set(ports)) != len(ports):
            raise ValueError("`members` uses a port twice")
        if len({self.ca_file is None, self.cert_file is None, self.key_file is None}) > 1:
            raise ValueError("TLS needs all of `ca_file`, `cert_file` and `key_file`")
        if self.listen is not None and not is_ip_address(self.listen):
            raise ValueError(f"`listen` must be an IP address, not {self.listen!r}")

    @property
    def address(self) -> Address:
        return self.members[self.number]

    @property
    def bind(self) -> str:
        return self.listen or (self.address.host if is_ip_address(self.address.host) else EVERY_INTERFACE)

    def url(self, host: str, port: int) -> str:
        scheme = "https" if self.ca_file else "http"
        return f"{scheme}://[{host}]:{port}" if ":" in host else f"{scheme}://{host}:{port}"

    @property
    def peer_urls(self) -> list[str]:
        return [self.url(member.host, member.peer_port) for member in self.members]

    @property
    def client_urls(self) -> list[str]:
        return [self.url(member.host, member.client_port) for member in self.members]


def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True

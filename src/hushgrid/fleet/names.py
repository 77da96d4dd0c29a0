"""How nodes are named in certificates, configs and on the command line."""

import re
from collections.abc import Iterable
from typing import Literal, NamedTuple, cast

_NAME = re.compile(r"(host|coordinator|auditor|concentrator)-(0|[1-9][0-9]{0,8})")
_MOST_NAMED = 1000

Role = Literal["host", "coordinator", "auditor", "concentrator"]


class Peer(NamedTuple):
    role: Role
    number: int

    @property
    def runs_cells(self) -> bool:
        return self.role in ("coordinator", "concentrator")


class Credential(NamedTuple):
    """What a certificate that has been verified says about its holder."""

    peer: Peer
    serial: int
    expires_at: float
    signed_at: int


def peer_name(peer: Peer) -> str:
    return f"{peer.role}-{peer.number}"


def parse_peer(name: str) -> Peer:
    match = _NAME.fullmatch(name)
    if match is None:
        raise ValueError(f"{name!r} is not a node's name, such as host-3 or coordinator-0")
    return Peer(cast(Role, match[1]), int(match[2]))


def peer_names(peers: Iterable[Peer]) -> str:
    """Returns a list for a message, which is cut short if it is very long."""
    names = [*map(peer_name, peers)]
    more = f" and {len(names) - _MOST_NAMED:,} more" if len(names) > _MOST_NAMED else ""
    return ", ".join(names[:_MOST_NAMED]) + more

"""How nodes are named in certificates, configs and on the command line."""

import re
from typing import Literal, NamedTuple

_NAME = re.compile(r"(host|coordinator)-(0|[1-9][0-9]{0,8})")


class Peer(NamedTuple):
    role: Literal["host", "coordinator"]
    number: int


def peer_name(peer: Peer) -> str:
    return f"{peer.role}-{peer.number}"


def parse_peer(name: str) -> Peer:
    match = _NAME.fullmatch(name)
    if match is None:
        raise ValueError(f"{name!r} is not a node's name, such as host-3 or coordinator-0")
    return Peer("host" if match[1] == "host" else "coordinator", int(match[2]))

"""How nodes and their addresses are spelled in certificates, configs and on the command line."""

import re

from hushgrid.wire.world import Peer

_NAME = re.compile(r"(host|coordinator)-(0|[1-9][0-9]{0,8})")
_ADDRESS = re.compile(r"(?:\[([0-9A-Fa-f:.]+)\]|([A-Za-z0-9_.-]{1,253})):([0-9]{1,5})")


def peer_name(peer: Peer) -> str:
    return f"{peer.role}-{peer.number}"


def parse_peer(name: str) -> Peer:
    match = _NAME.fullmatch(name)
    if match is None:
        raise ValueError(f"{name!r} is not a node's name, such as host-3 or coordinator-0")
    return Peer("host" if match[1] == "host" else "coordinator", int(match[2]))


def parse_address(address: str) -> tuple[str, int]:
    match = _ADDRESS.fullmatch(address)
    if match is None or not 0 < int(match[3]) < 65536:
        raise ValueError(
            f"{address!r} is not an address, such as 10.0.0.5:7400, grid.example:7400 or [::1]:7400"
        )
    return match[1] or match[2], int(match[3])

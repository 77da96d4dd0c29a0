"""What holds for a node's peers whichever way they are reached: over direct links, or through a broker."""

import time
from typing import Protocol

from hushgrid.fleet.directory import Directory
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import Credential
from hushgrid.fleet.names import Peer, Role
from hushgrid.transport.config import NodeConfig

ANSWERS: dict[Role, Role] = {"host": "host", "coordinator": "host", "auditor": "coordinator"}
"""By a node's role, the only role that may call it."""
REVIEW_EVERY_S = 10.0
REPORT_EVERY_CPU_S = 0.002  # most messages cost far less, and are not worth a report each

_BASE_FRAME_BYTES = 64 << 20
_FRAME_BYTES_A_HOSTED_AGENT = 320 << 10  # in a recovery, twenty running sums of the whole price grid
_FRAME_BYTES_AN_ENROLLED_AGENT = 16  # a directory, or records' lists of who was left out
_MAX_FRAME_BYTES = 2**31 - 1


class Events(Protocol):
    def frame(self, peer: Peer, frame: bytes | memoryview) -> None: ...

    def connected(self, peer: Peer) -> None: ...

    def disconnected(self, peer: Peer) -> None: ...

    def drop(self, reason: str, peer: Peer | None) -> None: ...

    def used(self, peer: Peer, cpu_s: float) -> None:
        """The thread spent so long on what came from this peer."""

    def is_cut_off(self, peer: Peer) -> bool: ...


def frame_limit_bytes(config: NodeConfig, fleet: Fleet, peer: Peer) -> int:
    """The same at both ends."""
    hosts = [end.number for end in (peer, config.peer) if end.role == "host"]
    limit = _BASE_FRAME_BYTES + _FRAME_BYTES_AN_ENROLLED_AGENT * fleet.agents
    limit += _FRAME_BYTES_A_HOSTED_AGENT * int(fleet.host_sizes[hosts].max(initial=0))
    return config.limits.frame_bytes or min(limit, _MAX_FRAME_BYTES)


def objection(directory: Directory, credential: Credential) -> str | None:
    """Why a genuine certificate does not count now."""
    if credential.serial in directory.revoked:
        return "revoked"
    if credential.expires_at < time.time():
        return "expired"
    return "unknown_peer" if directory.address(credential.peer) is None else None

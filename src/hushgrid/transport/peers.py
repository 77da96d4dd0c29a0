"""What holds for a node's peers whichever way they are reached: over direct links, or through a broker."""

import time
from typing import Protocol

from hushgrid.fleet.directory import Directory
from hushgrid.fleet.names import Credential, Peer, Role
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.sizes import largest_frame_bytes

ANSWERS: dict[Role, list[Role]] = {
    "host": ["host"],
    "coordinator": ["host"],
    "auditor": ["coordinator", "concentrator"],
    "concentrator": ["coordinator"],
}
"""By a node's role, the only roles that may dial it. Through a broker, only hosts call."""
REVIEW_EVERY_S = 10.0
REPORT_EVERY_CPU_S = 0.002  # most messages cost far less, and are not worth a report each
QUEUE_BYTES = 64 << 20
"""Of frames that wait to be sent to one peer, beyond the largest that it may be sent."""
PROOFS_QUEUE_BYTES = 2 << 30
"""The same for an auditor: it holds the proofs of 50,000 homes on the whole grid."""
_MOST_UNLISTED = 256  # or a broker could make up names until a host ran out of memory


class Events(Protocol):
    def frame(self, peer: Peer, frame: bytes | memoryview) -> None: ...

    def connected(self, peer: Peer) -> None: ...

    def is_back(self, peer: Peer) -> None:
        """A host has shown the node that runs its cell that it is there, as it does at a new broker."""

    def disconnected(self, peer: Peer) -> None: ...

    def drop(self, reason: str, peer: Peer | None) -> None: ...

    def used(self, peer: Peer, cpu_s: float) -> None:
        """The thread spent so long on what came from this peer."""

    def is_cut_off(self, peer: Peer) -> bool: ...


def frame_limit_bytes(config: NodeConfig, membership: FileMembership, sender: Peer, receiver: Peer) -> int:
    are_brokered_hosts = sender.role == receiver.role == "host" and (
        config.broker or membership.directory.brokers
    )
    directory_bytes = 0 if are_brokered_hosts else len(membership.signed)
    return config.limits.frame_bytes or largest_frame_bytes(
        membership.fleet, directory_bytes, sender, receiver
    )


def objection(directory: Directory, credential: Credential) -> str | None:
    """Why a genuine certificate does not count now."""
    if directory.has_revoked(credential):
        return "revoked"
    if credential.expires_at < time.time():
        return "expired"
    return None if may_be_enrolled(directory, credential.peer) else "unknown_peer"


def may_be_enrolled(directory: Directory, peer: Peer) -> bool:
    """A coordinator or a concentrator goes by its certificate, as it brings the directory that lists it."""
    if peer.runs_cells:
        return peer.number < len(directory.addresses(peer.role)) + _MOST_UNLISTED
    return directory.address(peer) is not None

"""A virtual authority, which publishes new directories while a cluster runs.

A directory travels as its version, so only the protocol's own messages can spread it.
"""

import dataclasses
from collections.abc import Sequence

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid_testbed.simulator.stores import FixedMembership


class Authority:
    def __init__(self, first: Fleet) -> None:
        self.published = [first]
        self._memberships: dict[Peer, _Following] = {}

    def membership(self, peer: Peer, fixed: FixedMembership) -> FixedMembership:
        """For `Setup.membership`. A node that restarts still has the directory that it had adopted."""
        if peer not in self._memberships:
            following = _Following(**vars(fixed))
            following.published = self.published
            following.cell = self.published[0].cell_of(peer.number) if peer.role == "host" else None
            following.adopt(_signed(1))
            self._memberships[peer] = following
        return self._memberships[peer]

    def publish(self, **changes: object) -> None:
        """Signs the next version. No node has it yet."""
        last = self.published[-1]
        version = last.version + 1
        versions = {"version": version, "cell_versions": (version,) * len(last.cell_versions)}
        self.published.append(dataclasses.replace(last, **versions | changes))  # type: ignore[arg-type]

    def copy_to(self, peers: Sequence[Peer]) -> None:
        for peer in peers:
            self._memberships[peer].adopt(_signed(len(self.published)))


class _Following(FixedMembership):
    published: list[Fleet]
    cell: int | None
    """A host is given only its own cell's part."""

    def adopt(self, signed: bytes) -> None:
        if signed > self.signed:
            whole = self.published[int.from_bytes(signed) - 1]
            self.fleet = whole if self.cell is None else whole.cell(self.cell)
            self.signed = signed


def _signed(version: int) -> bytes:
    return version.to_bytes(4)

"""One process of concentrators whose cells are stood in for.

    python -m hushgrid_testbed.stand_in proved|trusted SEED KEYS AUTHORITY CONFIG...

Each has its own certificate, links and state machine. To save memory they share the first one's directory, so
the leader sends a change's parts once to each process.
"""

import asyncio
import contextlib
import gc
import sys
from collections.abc import Iterable
from functools import cache, lru_cache
from pathlib import Path
from typing import Any, cast

from cryptography.hazmat.primitives.serialization import Encoding

from hushgrid.authority.storage import load_authority
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.cell import Cell
from hushgrid.protocol.cell.concentrator import Concentrator
from hushgrid.protocol.world import World
from hushgrid.services.concentrator.concentrator import ConcentratorNode
from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.proof_tables import make_proof_tables
from hushgrid.transport.config import load_config
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.membership import SIGNATURE_CONTEXT, FileMembership
from hushgrid.transport.worker_links import ConcentratorRuntime
from hushgrid_testbed.stand_in.cell import Homes, StandInCell
from hushgrid_testbed.stand_in.keys import KeyFolder
from hushgrid_testbed.stand_in.market import Market


class _Concentrator(Concentrator):
    homes: Homes

    def draw_graphs(self) -> None:
        """Its homes have no neighbours."""

    def _new_cell(self, number: int, orders: m.Orders) -> Cell:
        cell = cast(StandInCell, super()._new_cell(number, orders))
        cell.__class__, cell.homes = StandInCell, self.homes
        return cell


class _Node(ConcentratorNode):
    def __init__(self, world: World, membership: FileMembership, homes: Homes) -> None:
        super().__init__(world, membership)
        concentrator = cast(_Concentrator, self.concentrator)
        concentrator.__class__, concentrator.homes = _Concentrator, homes
        self._homes = homes

    def receive(self, peer: Peer, message: m.Message) -> None:
        if not (isinstance(message, m.NewDirectory) and isinstance(self._membership, _SharedMembership)):
            super().receive(peer, message)

    def poll(self) -> float:
        """The whole process makes one batch in a turn of its loop, or its concentrators would seem dead."""
        homes, was_busy = self._homes, self._homes.is_busy
        wake_in_s = super().poll()
        if homes.is_busy and not was_busy:
            asyncio.get_running_loop().call_soon(setattr, homes, "is_busy", False)
            return 0.0
        return wake_in_s


class _SharedMembership:
    """Another concentrator's membership, under this one's own identity."""

    def __init__(self, config: ConcentratorConfig, shared: FileMembership) -> None:
        self.identity = Identity(config.keys, config.peer)
        self._shared = shared

    def to_fetch(self, signed: bytes) -> list[bytes]:
        return []

    def __getattr__(self, name: str) -> Any:
        return getattr(self._shared, name)


class _Runtime(ConcentratorRuntime):
    def serve(self, cells: Iterable[int], is_calm: bool = False, idle_until: float = 0.0) -> None:
        """Their brokers do not run."""

    def run_beside(self, first: "_Runtime", homes: Homes, stack: contextlib.ExitStack) -> None:
        shared = _SharedMembership(cast(ConcentratorConfig, self._config), first.membership)
        self.membership, self._stopped = cast(FileMembership, shared), first._stopped
        self._attach(first._loop, self.membership, stack.enter_context(self._listen()), stack)
        self._node = _Node(self, self.membership, homes)
        first.every(TICK_S, self._tick)
        self._wake()


def _homes(seed: int, keys: KeyFolder, authority_folder: Path, membership: FileMembership) -> Homes:
    """The homes have no folders, so the few that sign anything get their certificates here."""
    authority = load_authority(authority_folder)

    @cache
    def certificate_of(host: int) -> bytes:
        key = keys.of(host, membership.directory).signing_key.public_key()
        return authority.issue(Peer("host", host), key).public_bytes(Encoding.DER)

    @lru_cache(maxsize=4096)
    def sign(host: int, data: bytes) -> m.HostSignature:
        key = keys.of(host, membership.directory).signing_key
        return m.HostSignature(key.sign(SIGNATURE_CONTEXT + data), certificate_of(host))

    return Homes(Market(seed), lambda host: keys.of(host, membership.directory), sign)


def main(are_trusted: bool, seed: int, keys: Path, authority_folder: Path, *paths: Path) -> None:
    gc.set_threshold(200_000)  # it makes a few objects for each proof, and hardly a cycle
    configs = [load_config(path, ConcentratorConfig) for path in paths]
    with _Runtime(configs[0]) as first, contextlib.ExitStack() as stack:
        membership, numbers = first.membership, {config.number for config in configs}
        make_proof_tables(membership.fleet.limits)
        homes = _homes(seed, KeyFolder(keys), authority_folder, membership)
        homes.are_trusted = are_trusted
        for cell, named in enumerate(membership.fleet.cell_concentrators):
            if numbers.intersection(named[:1]):
                homes.of(membership.fleet.cell(cell))
        for config in configs[1:]:
            _Runtime(config).run_beside(first, homes, stack)
        first.run(_Node(first, membership, homes))


if __name__ == "__main__":
    main(sys.argv[1] == "trusted", int(sys.argv[2]), *map(Path, sys.argv[3:]))

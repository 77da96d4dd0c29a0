"""The little that a box reads of its host's files. It skips other keys, which a later release may add."""

import contextlib
from pathlib import Path
from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.fleet.directory import BadDirectory
from hushgrid.fleet.directory.charter import Updates
from hushgrid.fleet.directory.opening import charter_in
from hushgrid.fleet.identity import AUTHORITY_FILE, read_certificate
from hushgrid.market.timetable import NOMINAL_PERIOD_S
from hushgrid.system.config import load_table
from hushgrid.transport.config import DIRECTORY_FILE
from hushgrid.transport.membership import KEPT_FILE


class _Home(msgspec.Struct, frozen=True):
    host: Path


class Gates(msgspec.Struct, frozen=True):
    period_s: Annotated[float, msgspec.Meta(gt=0)] = NOMINAL_PERIOD_S
    first_gate_at: float = 0.0


class Node(msgspec.Struct, frozen=True):
    number: int
    keys: Path = Path()
    directory: Path = Path(DIRECTORY_FILE)
    data_dir: Path = Path("data")
    timetable: Gates = Gates()

    def updates(self) -> Updates | None:
        """Returns where the newest genuine charter on this disk says that releases are."""
        authority = read_certificate(self.keys / AUTHORITY_FILE).public_key()
        assert isinstance(authority, Ed25519PublicKey)
        charters = []
        for path in (self.directory, self.data_dir / KEPT_FILE):
            with contextlib.suppress(OSError, BadDirectory):
                charters.append(charter_in(path.read_bytes(), authority))
        return max(charters, key=lambda charter: charter.version).updates if charters else None


def load_node(role: str, config: Path) -> Node:
    return load_table(load_table(config, _Home).host if role == "home" else config, Node)

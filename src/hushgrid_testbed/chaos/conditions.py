"""The faults that a node has to put on itself. The injector writes them to a file that every node watches."""

from pathlib import Path

import msgspec

from hushgrid.system.files import replace_file
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.faults.misdeeds import Misdeed


class Ambush(msgspec.Struct, frozen=True):
    """The first of these nodes to reach this step waits there, until a blow has landed."""

    nodes: tuple[str, ...]
    step: str
    """It is "before_append", "after_append", or the kind of a message that the node sends or is sent."""


class Conditions(msgspec.Struct, frozen=True):
    owners: dict[int, str]
    """The node behind each port."""
    relays: dict[str, tuple[int, int]]
    """For each etcd member: the Raft port that the others dial, and the one that its etcd really has."""
    cut: frozenset[tuple[str, str]] = frozenset()
    """Senders and receivers."""
    full: frozenset[str] = frozenset()
    jumps_s: dict[str, float] = {}
    misdeeds: dict[str, Misdeed] = {}
    ambush: Ambush | None = None


def conditions_file(run: RunFolder) -> Path:
    return run.setup / "conditions.json"


def write_conditions(run: RunFolder, conditions: Conditions) -> None:
    replace_file(conditions_file(run), msgspec.json.encode(conditions), durable=False)


def read_conditions(run: RunFolder) -> Conditions:
    return msgspec.json.decode(conditions_file(run).read_bytes(), type=Conditions)

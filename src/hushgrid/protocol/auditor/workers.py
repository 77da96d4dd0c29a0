"""What a replica and its *workers* say to each other, and which worker has which cell.

A worker checks the proofs of its cells and adds up their seals. It has no log and opens nothing: a sum of
seals goes only to its own replica, which applies the rules. It holds nothing that can't be sent again.
"""

from collections.abc import Sequence

import msgspec

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.proofs import ProvedSet, SetOfACell


def owner_of(cell: int, are_up: Sequence[bool]) -> int | None:
    """Returns the worker that has a cell, or None for the replica itself, which always has the leader's own.

    The cells of a worker that is down are dealt among the others, and no other cell moves.
    """
    if cell == 0 or not any(are_up):
        return None
    turn, usual = divmod(cell - 1, len(are_up))
    if are_up[usual]:
        return usual
    others = [worker for worker, is_up in enumerate(are_up) if is_up]
    return others[(turn + usual) % len(others)]


class _Said(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class CellParts(msgspec.Struct, frozen=True, array_like=True):
    signed: bytes
    """The charter and the cell's roll, as its hosts get them."""
    exchange_keys: bytes


class TakeCells(_Said, frozen=True):
    """Both ends keep the same few newest versions, so the replica knows which parts a worker has."""

    version: int
    secret: bytes
    """The auditor's exchange key under that version. A worker never has the key that signs, or the blur's."""
    cells: dict[int, bytes | CellParts]
    """By number. One that the worker has under another version is named by its digest."""


class AddUpSeals(_Said, frozen=True):
    """Asks for the seals of a set that is in the log, which needs no proofs."""

    announce: m.Announce
    of: SetOfACell


class CheckReceipts(_Said, frozen=True):
    leader: Peer
    request: m.CheckReceipts


class Introduction(_Said, frozen=True):
    """A worker on another machine signs its link with a key of its own."""

    key: bytes
    signature: bytes


class Alive(_Said, frozen=True):
    is_ready: bool
    """It has had time to work out the keys of the cells that it was first given."""


class LacksCells(_Said, frozen=True):
    """A concentrator has sent proofs under this version."""

    version: int


class Proved(_Said, frozen=True):
    """It is sent before the cell is answered, so it is there when the leader asks."""

    sender: Peer
    asked: m.AskSeals
    proved: ProvedSet


class SealsAddedUp(_Said, frozen=True):
    of: SetOfACell
    seals: list[bytes]
    commitments: list[bytes]


class ReceiptsChecked(_Said, frozen=True):
    leader: Peer
    answer: m.ReceiptsChecked


ToAWorker = TakeCells | AddUpSeals | CheckReceipts
FromAWorker = Introduction | Alive | LacksCells | Proved | SealsAddedUp | ReceiptsChecked

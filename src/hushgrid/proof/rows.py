"""Rows, and Pedersen commitments to them. Both add up, so one equation checks any total."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Self

from hushgrid.proof import curve
from hushgrid.proof.curve import SCALAR_BYTES, native
from hushgrid.system.errors import Rejected

CELL_BYTES = 16


@dataclass(frozen=True, slots=True)
class Row:
    """An input, a mask, a seal, or any sum of those. Take a peer's through `read`.

    It has a signed cell of 128 bits for each probe, in units, and then a blinding modulo the group's order.
    Cells wrap, but no sum of honest rows comes near that, and a total that has wrapped fails the equation.
    """

    data: bytes = field(repr=False)

    @classmethod
    def read(cls, data: bytes, probes: int) -> Self:
        if len(data) != CELL_BYTES * probes + SCALAR_BYTES:
            raise Rejected("row of the wrong size")
        row = cls(bytes(data))
        if row.blinding >= curve.Q:
            raise Rejected("row with a blinding out of range")
        return row

    @classmethod
    def sum(cls, probes: int, added: Iterable["Row"], less: Iterable["Row"] = ()) -> Self:
        rows = [row.data for row in added]
        return cls(native.add_rows(probes, (*rows, *[row.data for row in less]), len(rows)))

    @property
    def probes(self) -> int:
        return (len(self.data) - SCALAR_BYTES) // CELL_BYTES

    @property
    def blinding(self) -> int:
        return int.from_bytes(self.data[-SCALAR_BYTES:], "little")

    def cells(self) -> list[int]:
        return curve.numbers_in(self.data[:-SCALAR_BYTES], CELL_BYTES, signed=True)

    def cell(self, column: int) -> int:
        at = CELL_BYTES * column
        return int.from_bytes(self.data[at : at + CELL_BYTES], "little", signed=True)

    def __add__(self, other: "Row") -> "Row":
        return Row.sum(self.probes, (self, other))

    def __sub__(self, other: "Row") -> "Row":
        return Row.sum(self.probes, (self,), (other,))


@dataclass(frozen=True, slots=True, eq=False)
class Commitment:
    """A point that binds a row and hides it. Take a peer's through `read`.

    Compare two with `==`, and never by their bytes, which may differ by a point of small order.
    """

    data: bytes

    @classmethod
    def read(cls, data: bytes) -> Self:
        commitment = cls(bytes(data))
        if native.point_kind(commitment.data) == curve.NOT_A_POINT:
            raise Rejected("commitment that is not a point")
        return commitment

    @classmethod
    def sum(cls, added: Iterable["Commitment"], less: Iterable["Commitment"] = ()) -> Self:
        return cls(native.add_points(*(b"".join([each.data for each in some]) for some in (added, less))))

    def __add__(self, other: "Commitment") -> "Commitment":
        return Commitment.sum((self, other))

    def __sub__(self, other: "Commitment") -> "Commitment":
        return Commitment.sum((self,), (other,))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Commitment) and curve.is_zero((self - other).data)


def commit(row: Row) -> Commitment:
    """Returns Com(row), in constant time. It is `E` for a mask, `K` for a seal, and `S` for a set's seals."""
    return Commitment(native.commit_row(curve.shape(row.probes, 1), row.data, curve.MOST_LANES))


def commit_sealed(row: Row) -> Commitment:
    """Returns Com(row) for a seal, or for a row under one. It is faster, and not in constant time."""
    return Commitment(native.commit_public(points_of_rows(row.probes), row.data, CELL_BYTES, curve.PORTABLE))


def commit_scalars(scalars: bytes) -> Commitment:
    """Returns Com of a scalar for each cell and one for the blinding. It is not in constant time."""
    points = points_of_rows(len(scalars) // SCALAR_BYTES - 1)
    return Commitment(native.commit_public(points, scalars, SCALAR_BYTES, curve.PORTABLE))


@lru_cache(maxsize=8)
def points_of_rows(probes: int) -> bytes:
    return b"".join(map(curve.generator, generators_of_rows(probes)))


def generators_of_rows(probes: int) -> list[str]:
    return [*curve.names("F", probes), "B"]

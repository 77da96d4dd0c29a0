"""From the ratio that a device holds to the fleet's totals, with no help but the record's public terms.

    total = mass / weight x participants - seals

The mass is sealed, and says nothing until the terms take the seals off. The auditor signs them. A term is the
set's seal at one of the record's two prices, cut to the 64 bits that a total can fill.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple, Self

from hushgrid.proof import UNITS_PER_KW, Row
from hushgrid.system.errors import Rejected

TOLERANCE_KW = 1e-5
"""A ratio has converged once it gives the total to within this."""

_BITS_CUT = 32
_TERM_UNIT_KW = (1 << _BITS_CUT) / UNITS_PER_KW
_HALF = 1 << 63


class Mass(NamedTuple):
    low: int
    high: int
    """At the record's two prices, in the proof's units."""
    weight: int

    @classmethod
    def of(cls, row: Row, columns: Sequence[int], weight: int) -> Self:
        return cls(row.cell(columns[0]), row.cell(columns[1]), weight)

    @classmethod
    def sum(cls, added: Iterable["Mass"], less: Iterable["Mass"] = ()) -> Self:
        every = [(0, 0, 0), *added, *((-low, -high, -weight) for low, high, weight in less)]
        return cls(*map(sum, zip(*every, strict=True)))

    @classmethod
    def read(cls, data: bytes) -> Self:
        size, spare = divmod(len(data), 3)
        if spare:
            raise Rejected("malformed_mass")
        return cls(*(int.from_bytes(data[size * at : size * (at + 1)], signed=True) for at in range(3)))

    def to_bytes(self) -> bytes:
        size = max(number.bit_length() for number in self) // 8 + 1
        return b"".join([number.to_bytes(size, signed=True) for number in self])

    def scaled_to(self, weight: int) -> "Mass":
        """Returns the mass that has the same ratio, and this weight."""
        own = max(1, self.weight)
        return Mass(self.low * weight // own, self.high * weight // own, weight)


def public_terms(seals: Mass) -> list[int]:
    """Returns a record's `ratio_terms`. The weight is the number of participants."""
    return [_wrapped(seals.low >> _BITS_CUT), _wrapped(seals.high >> _BITS_CUT), seals.weight]


def own_totals_kw(total: Mass, terms: Sequence[int]) -> tuple[float, float]:
    """Returns the fleet's totals at the two prices, from a ratio that is scaled to the whole weight."""
    low, high = (_wrapped((total[at] >> _BITS_CUT) - terms[at]) * _TERM_UNIT_KW for at in (0, 1))
    return low, high


def _wrapped(number: int) -> int:
    return (number + _HALF) % (2 * _HALF) - _HALF

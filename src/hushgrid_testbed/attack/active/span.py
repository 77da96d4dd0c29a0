"""All that follows from some linear equations, by exact elimination in a prime field."""

from collections.abc import Iterator
from typing import NamedTuple

_PRIME = 2**130 - 5  # above any cell of a row

Unknown = tuple[int, ...]


class Equation(NamedTuple):
    terms: dict[Unknown, int]
    """Each unknown's coefficient."""
    value: int


class Span:
    """Unknowns are eliminated in ascending order."""

    def __init__(self) -> None:
        self._rows: dict[Unknown, Equation] = {}
        """By pivot, which is a row's least unknown and has the coefficient 1."""

    def add(self, equation: Equation) -> None:
        terms, value = self._reduced(equation)
        if terms:
            inverse = pow(terms[min(terms)], -1, _PRIME)
            scaled = {unknown: factor * inverse % _PRIME for unknown, factor in terms.items()}
            self._rows[min(terms)] = Equation(scaled, value * inverse % _PRIME)

    def solved_from(self, first: Unknown) -> Iterator[tuple[Unknown, Equation]]:
        """Those with no unknown below `first`, as `pivot + terms = value`, where no term is a pivot."""
        for pivot, row in self._rows.items():
            if pivot >= first:
                rest = {unknown: factor for unknown, factor in row.terms.items() if unknown != pivot}
                terms, value = self._reduced(Equation(rest, row.value))
                yield (
                    pivot,
                    Equation({each: _signed(factor) for each, factor in terms.items()}, _signed(value)),
                )

    def _reduced(self, equation: Equation) -> Equation:
        terms, value = dict(equation.terms), equation.value
        while pivots := terms.keys() & self._rows.keys():
            for pivot in sorted(pivots):
                factor, row = terms.get(pivot, 0), self._rows[pivot]
                value -= factor * row.value
                for unknown, coefficient in row.terms.items():
                    terms[unknown] = (terms.get(unknown, 0) - factor * coefficient) % _PRIME
            terms = {unknown: factor for unknown, factor in terms.items() if factor}
        return Equation(terms, value % _PRIME)


def _signed(value: int) -> int:
    return value - _PRIME * (value > _PRIME // 2)

"""Arithmetic modulo a prime of 61 bits, on arrays of int64. Every result is from 0 up to the prime."""

import hashlib

import numpy as np

from hushgrid.market.units import Ints

PRIME = 2**61 - 1


def drawn(seed: bytes, count: int) -> Ints:
    numbers: Ints = np.frombuffer(hashlib.shake_256(seed).digest(8 * count), "<i8") % PRIME
    return numbers


def halves(values: Ints) -> tuple[Ints, Ints]:
    """The low one, and the top one, which has the sign."""
    return values & 0xFFFF_FFFF, values >> 32


def on_halves(of_low: Ints, of_top: Ints, values: Ints) -> Ints:
    """Each half of the values times its own factor, added up.

    Floats find the quotient to within one. So the remainder fits in 64 bits, and is exact though terms wrap.
    """
    low, top = halves(values)
    quotient = np.rint(of_low / PRIME * low + of_top / PRIME * top).astype(np.int64)
    return (of_low * low + of_top * top - quotient * PRIME) % PRIME


def times(factors: Ints, values: Ints) -> Ints:
    return on_halves(factors, _shifted(factors), values)


def added(values: Ints, axis: int = 0) -> Ints:
    low, top = (each.sum(axis=axis) for each in halves(values))
    total: Ints = (low + _shifted(top)) % PRIME
    return total


def added_in_runs(rows: Ints, firsts: Ints) -> Ints:
    """A sum for each run of rows."""
    low, top = (np.add.reduceat(each, firsts) for each in halves(rows))
    totals: Ints = (low + _shifted(top)) % PRIME
    return totals


def _shifted(values: Ints) -> Ints:
    """Times 2**32. The bits that pass 2**61 come round to the bottom."""
    return ((values >> 29) + ((values & (1 << 29) - 1) << 32)) % PRIME

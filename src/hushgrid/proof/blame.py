"""Finding the false ones among many equations, which are checked together under secret weights."""

import secrets
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar

from hushgrid.proof import curve
from hushgrid.proof.curve import native
from hushgrid.proof.rows import Commitment, Row, commit_scalars

WEIGHT_BYTES = 8
"""A batch with a false equation passes once in 2^64."""

Name = TypeVar("Name")


def culprits(
    names: Sequence[Name], residue: bytes, residue_of: Callable[[Sequence[Name]], bytes]
) -> list[Name]:
    """Halves until it has those whose own residue is not zero. Residues add up, so one half's comes free."""
    if curve.is_zero(residue):
        return []
    if len(names) == 1:
        return [*names]
    first, second = names[: len(names) // 2], names[len(names) // 2 :]
    of_first = residue_of(first)
    of_second = native.add_points(residue, of_first)
    return culprits(first, of_first, residue_of) + culprits(second, of_second, residue_of)


def false_rows(claims: Mapping[Name, tuple[Row, Commitment]]) -> list[Name]:
    """Returns the names of the rows that are not what their commitments bind, even if the lies cancel.

    It serves for all that can make a total false. A member's row is held against `C + K` with the `E`s
    of its edges, the mask of a shown key against its `E`, and, by the auditor, a seal against its `K`.
    A relay's row is its sum less the sums that it was given. Never check the sum itself, which lying children
    can make wrap. This is not in constant time, so it is never for an unmasked input.
    """
    if not claims:
        return []
    probes = next(iter(claims.values()))[0].probes
    weight_of = {name: secrets.token_bytes(WEIGHT_BYTES) for name in claims}

    def residue_of(names: Sequence[Name]) -> bytes:
        rows = tuple([claims[name][0].data for name in names])
        points = b"".join([claims[name][1].data for name in names])
        weights = b"".join([weight_of[name] for name in names])
        claimed = Commitment(curve.public_sum(points, curve.numbers_in(weights, WEIGHT_BYTES)))
        return (claimed - commit_scalars(native.weigh_rows(probes, rows, weights))).data

    return culprits([*claims], residue_of([*claims]), residue_of)

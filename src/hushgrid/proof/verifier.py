"""The verifier, for batches. One that has a few hundred proofs costs far less for each than a small one."""

import secrets
from collections.abc import Iterable, Mapping, Sequence
from itertools import compress, pairwise
from typing import NamedTuple

from hushgrid.proof import curve, transcript
from hushgrid.proof.blame import WEIGHT_BYTES, culprits
from hushgrid.proof.curve import POINT_BYTES, native
from hushgrid.proof.rows import Commitment
from hushgrid.proof.statement import Context, Member
from hushgrid.system.errors import Rejected

Proofs = Sequence[tuple[Member, bytes]]


class Verdict(NamedTuple):
    inputs: dict[int, Commitment]
    """The commitment to each true proof's input, by member. Nothing else of a proof is needed afterwards."""
    false: list[int]
    """The other members, ascending."""


def verify(context: Context, proofs: Proofs) -> Verdict:
    """Checks a batch, in any order, and names the members whose proofs are false or malformed.

    The weights are drawn here, and the verdict does not depend on them. A member that is in the batch twice
    raises `Rejected`.
    """
    proofs = _copied(proofs)
    false = {number for batch in _batches(context, proofs) for number in batch.false_members()}
    return Verdict(_inputs(each for each in proofs if each[0].number not in false), sorted(false))


def verify_all(context: Context, proofs: Proofs) -> dict[int, Commitment] | None:
    """Returns the inputs' commitments if every proof is true, and otherwise None.

    This is for the auditor, which leaves the search for a false proof to the cell. So a concentrator can't
    make it slow. A member that is in the batch twice raises `Rejected`.
    """
    proofs = _copied(proofs)
    return _inputs(proofs) if all(batch.holds() for batch in _batches(context, proofs)) else None


def sum_of_inputs(inputs: Mapping[int, Commitment], members: Sequence[int]) -> Commitment:
    """Returns the sum of `C` over a set, which a peer may have chosen, or raises `Rejected`.

    Its members must ascend strictly, so that none counts twice.
    """
    if not all(one < other for one, other in pairwise(members)):
        raise Rejected("set that is not in ascending order")
    if not all(number in inputs for number in members):
        raise Rejected("set with a member that has no true proof")
    return Commitment.sum([inputs[number] for number in members])


class _Batch:
    """The proofs that have one number of roots for each probe, each with its secret weight."""

    def __init__(self, context: Context, roots_per_probe: int, proofs: Proofs) -> None:
        self._shape = curve.shape(context.probes, roots_per_probe)
        roots = transcript.roots_in(context.probes, roots_per_probe)
        weights = memoryview(secrets.token_bytes(WEIGHT_BYTES * len(proofs))).cast("Q")
        self._claims = {
            member.number: (
                member.entry,
                proof,
                *transcript.challenges(context, member, proof, roots),
                weight,
            )
            for (member, proof), weight in zip(proofs, weights, strict=True)
        }

    def holds(self) -> bool:
        residue, is_malformed = self._residue(self._claims)
        return curve.is_zero(residue) and not any(is_malformed)

    def false_members(self) -> list[int]:
        residue, is_malformed = self._residue(self._claims)
        numbers = [*self._claims]
        return [
            *compress(numbers, is_malformed),
            *culprits(numbers, residue, lambda some: self._residue(some)[0]),
        ]

    def _residue(self, numbers: Iterable[int]) -> tuple[bytes, bytes]:
        claims = tuple([self._claims[number] for number in numbers])
        return native.residue(self._shape, claims, curve.PORTABLE)


def _copied(proofs: Proofs) -> Proofs:
    """Copies any proof that lies in a buffer, which could change between the check and the taking of `C`."""
    return [(member, bytes(proof)) for member, proof in proofs]


def _batches(context: Context, proofs: Proofs) -> list[_Batch]:
    if len({member.number for member, _ in proofs}) < len(proofs):
        raise Rejected("batch that has a member twice")
    groups: dict[int, list[tuple[Member, bytes]]] = {1: [], 2: []}
    for each in proofs:
        groups[each[0].roots_per_probe].append(each)
    return [_Batch(context, roots_per_probe, some) for roots_per_probe, some in groups.items() if some]


def _inputs(proofs: Iterable[tuple[Member, bytes]]) -> dict[int, Commitment]:
    """Returns each `C` in the common unit."""
    inputs = {}
    for member, proof in proofs:
        own = proof[:POINT_BYTES]
        inputs[member.number] = Commitment(
            own if member.scale == 1 else curve.public_sum(own, [member.scale])
        )
    return inputs

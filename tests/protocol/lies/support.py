"""Provers that lie, and lies to add to a row."""

import random
from types import SimpleNamespace

from msgspec.structs import replace

from hushgrid.proof import UNITS_PER_KW, Commitment, Proved, Row, commit
from hushgrid.proof.curve import Q
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context
from hushgrid.protocol.signing import sign_branch
from hushgrid_testbed.emulated_proof import prove_openly
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.proof.support import forged, greedy_roots, level_row

LIE_KW = 5.0
"""It would move the price by a twentieth."""


def lie(probes: int, kw: float = LIE_KW) -> Row:
    return level_row(probes, int(kw * UNITS_PER_KW))


def with_more(row: bytes, kw: float = LIE_KW) -> bytes:
    return (Row(row) + lie(Row(row).probes, kw)).data


def flipped(data: bytes, bit: int) -> bytes:
    return (int.from_bytes(data, "little") ^ 1 << bit).to_bytes(len(data), "little")


def only(agents, prover):
    """Returns a prover by which the members of these agents use that one, and all others are honest."""
    return lambda context, member, *rest: (prover if member.number in agents else prove_openly)(
        context, member, *rest
    )


def claiming(times: float):
    """Returns a prover that claims so many times its rating, and follows the protocol in all else."""

    def prover(context, member, secret, *_):
        roots = [0] * context.probes + greedy_roots(2 * member.rating)
        excess = level_row(context.probes, int((times - 1) * member.rating))
        proof = forged(context, member, roots, secret=secret, in_c=[commit(excess).data])
        return Proved(
            proof, level_row(context.probes, member.rating) + excess + _blinding(context.probes, len(roots))
        )

    return prover


def _blinding(probes: int, roots: int) -> Row:
    """Returns a row of zeros with the blinding that `forged` draws."""
    draw = random.Random(0)
    for bits in [127] * roots + [55] * 80:
        draw.getrandbits(bits)
    return Row(bytes(16 * probes) + draw.randrange(Q).to_bytes(32, "little"))


def adding(kw: float = LIE_KW):
    """Returns a prover that proves the true bid, and puts so much more into its row."""

    def prover(context, *rest):
        true = prove_openly(context, *rest)
        return Proved(true.proof, true.input + lie(context.probes, kw))

    return prover


def alter_its_branch(street, host: int, change) -> None:
    """The host passes on `change(branch)`, and signs that if it goes to a parent."""

    def signed(branch):
        current = street.device(host).current
        context = pass_context.of_a_plan(current.announce, current.wiring.fleet, current.plan)
        return sign_branch(replace(change(branch), signed=None), context, FixedMembership(street.fleet, host))

    def handed_in(said):
        return replace(said, branches=[each if each.signed else change(each) for each in said.branches])

    street.alter(host, m.Branch, signed)
    street.alter(host, m.HandIn, handed_in)


def trust_every_proof(monkeypatch) -> None:
    """Whoever runs a cell takes each commitment unchecked. The auditor still checks."""

    def trusting(_, proofs):
        return SimpleNamespace(inputs={member.number: Commitment(proof[:64]) for member, proof in proofs})

    monkeypatch.setattr("hushgrid.protocol.cell.proof_book.verify", trusting)

"""The proofs and the sealed total of many homes that bid alike. The unaltered verifier accepts each proof.

They are those of `emulated_proof`, whose points depend only on the bid. So one home's points serve all, and
each other home costs only its hashes, its answers and its seal. Like those, they hide nothing.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hushgrid.consensus.members import seal_of
from hushgrid.consensus.salts import salt_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.traits import Traits
from hushgrid.market.units import Floats
from hushgrid.proof import Commitment, Context, Member, Row, curve, transcript
from hushgrid.proof.curve import TRIALS, native
from hushgrid.proof.prover import dithered_roots
from hushgrid.proof.transcript import S_AT, S_BYTES, T0_AT, T1_AT
from hushgrid.protocol import messages as m
from hushgrid_testbed.emulated_proof import fixed_parts, prove_openly

_BITS = np.unpackbits(np.arange(256, dtype=np.uint8)[None], axis=0, bitorder="little").astype(np.uint64)


class Home(NamedTuple):
    host: int
    """In its cell."""
    member: Member
    proving_key: bytes
    seal_key: bytes


class Alike(NamedTuple):
    """Homes of one kind and one rating."""

    kind: int
    homes: Sequence[Home]
    exchange_key: bytes
    """Any one's, for the proof that the others follow."""


class HandedIn(NamedTuple):
    bids: list[m.Bid]
    row: Row
    """The sum of their inputs and their seals."""
    inputs: Commitment


def hand_in(
    context: Context, cell: Fleet, alike: Alike, bid_kw: Floats, is_trusted: bool = False
) -> HandedIn:
    """If it `is_trusted`, each home gives only its commitment in place of a proof."""
    homes, first = alike.homes, alike.homes[0].member
    model = prove_openly(context, first, alike.exchange_key, bid_kw, b"")
    c = model.proof[:T1_AT]
    proofs = [c] * len(homes) if is_trusted else _proofs_like(model.proof, context, homes, bid_kw)
    salts = [salt_of(context, model.input, Traits.NONE, each.proving_key, each.seal_key) for each in homes]
    seals = [
        seal_of(context, cell, each.member, each.seal_key, salt)
        for each, salt in zip(homes, salts, strict=True)
    ]
    bids = [m.Bid(b"", [proof], salt=salt) for proof, salt in zip(proofs, salts, strict=True)]
    row = Row.sum(context.probes, [model.input] * len(homes) + seals)
    return HandedIn(bids, row, Commitment(curve.public_sum(c, [first.scale * len(homes)])))


def _proofs_like(model: bytes, context: Context, homes: Sequence[Home], bid_kw: Floats) -> list[bytes]:
    roots = dithered_roots(context, homes[0].member, bid_kw, 0)
    shape = context.probes, homes[0].member.roots_per_probe
    witness = curve.shape(*shape), roots, fixed_parts(*shape)[-1]
    c, t1, t0 = model[:T1_AT], model[T1_AT:T0_AT], model[T0_AT:S_AT]
    states = [transcript.after_t1(transcript.after_commitment(context, each.member, c), t1) for each in homes]
    return [
        c + t1 + t0 + sums + native.answers(witness, transcript.e_and_f(state, t0 + sums), home.proving_key)
        for home, state, sums in zip(homes, states, _sums(roots, states), strict=True)
    ]


def _sums(roots: bytes, states: list[bytes]) -> list[bytes]:
    """Returns each proof's sums of the roots that its trials pick. A byte picks among eight, by a table."""
    each = np.frombuffer(roots, "<u4").astype(np.uint64)
    tables = np.pad(each, (0, -len(each) % 8)).reshape(-1, 8) @ _BITS
    picks = np.frombuffer(b"".join([transcript.picks_from(state, len(each)) for state in states]), np.uint8)
    sums = np.zeros((len(states), TRIALS), np.uint64)
    for table, picked in zip(tables, picks.reshape(len(states), -1, TRIALS).swapaxes(0, 1), strict=True):
        sums += table.take(picked)
    packed = sums[:, :, None].view(np.uint8)[:, :, :S_BYTES].reshape(len(states), -1)
    return [own.tobytes() for own in packed]

"""The prover. Secrets reach only hashes, NumPy's loops and the native module."""

import hashlib
import hmac
import itertools
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from hushgrid.proof import curve, transcript
from hushgrid.proof.curve import TRIALS, native
from hushgrid.proof.keys import key_pair
from hushgrid.proof.rows import Row
from hushgrid.proof.statement import MOST_DITHER, UNITS_PER_KW, Context, Member, digest_of
from hushgrid.proof.transcript import G_BYTES, S_AT, S_BYTES, TAU_AT, Z_AT, Z_BYTES

_FRESH_BYTES = 32
BLINDINGS = 3
_LEAST_S = 2**39
_LEAST_Z = 2**112


class Proved(NamedTuple):
    proof: bytes
    input: Row
    """The bid as rounded, with its blinding. It is secret: send it only under a seal and masks."""


def prove(context: Context, member: Member, secret: bytes, bid_kw: ArrayLike, fresh: bytes) -> Proved:
    """Commits to a bid, given at each price of the ladder, and proves that it falls and is within the rating.

    The bid is clipped to the rating, levelled where it rises, and rounded up by `most_rounding_kw` at most.
    So every proof is true. `fresh` is 32 random bytes. Even if a copied machine repeats them, two proofs
    share no randomness unless they are the same proof. A row matches only the proof that it came with, so
    keep `fresh` with the bid in order to give the same two again after a restart.

    `secret` is the X25519 private key whose public half gave `member.key`.
    """
    if len(fresh) != _FRESH_BYTES:
        raise ValueError(f"a proof needs {_FRESH_BYTES} fresh bytes, not {len(fresh)}")
    own = key_pair(secret)
    if own.public != member.key:
        raise ValueError(f"this secret does not belong to the key that is listed for member {member.number}")
    roots = roots_of(context, member, secret, bid_kw)
    seed = hmac.digest(secret, digest_of(b"prover", fresh, context.digest, member.entry, roots), "sha256")
    keys = (hmac.digest(seed, b"%d" % attempt, "sha256") for attempt in itertools.count())
    attempts = (_attempt(context, member, own.private, roots, key) for key in keys)
    return next(proved for proved in attempts if _hides_its_roots(proved.proof))


def roots_of(context: Context, member: Member, secret: bytes, bid_kw: ArrayLike) -> bytes:
    """Returns the roots of the rounded bid's falls, and the spare ones, as 4 bytes each."""
    return dithered_roots(context, member, bid_kw, _dither(context, member, secret))


def dithered_roots(
    context: Context, member: Member, bid_kw: ArrayLike, dither: NDArray[np.int64] | int
) -> bytes:
    bid = np.asarray(bid_kw, np.float64)
    if bid.shape != (context.probes,) or np.isnan(bid).any():
        raise ValueError(f"a bid must have a number at each of the ladder's {context.probes} prices")
    units = np.ceil(bid.clip(-member.rating_kw, member.rating_kw) * (UNITS_PER_KW / member.scale))
    shape = curve.shape(context.probes, member.roots_per_probe)
    dithered = np.minimum(units.astype(np.int64), member.rating - dither) + dither
    return native.round_bid(shape, member.rating, dithered.astype("<i8").tobytes())


def _dither(context: Context, member: Member, secret: bytes) -> NDArray[np.int64]:
    """Returns a tiny secret curve that falls at every price, in the member's own units.

    Without it, a total's fall where only two homes respond would be a sum of two squares, and could be
    factored into them. Like the seal it is the same in every plan, so that one seal never has two inputs.
    """
    key = hmac.digest(secret, digest_of(b"dither", context.pass_digest, member.entry), "sha256")
    draws = np.frombuffer(hashlib.shake_128(key).digest(4 * context.probes), "<u4").astype(np.int64)
    falls = draws * (MOST_DITHER // member.scale // context.probes) >> 32
    return falls.cumsum()[::-1]


def _attempt(context: Context, member: Member, key: bytes, roots: bytes, random_key: bytes) -> Proved:
    each = member.roots_per_probe
    count = transcript.roots_in(context.probes, each)
    draws = curve.stream(random_key, Z_BYTES * count + S_BYTES * TRIALS + BLINDINGS * curve.SCALAR_DRAW_BYTES)
    witness = curve.shape(context.probes, each), roots, draws, curve.MOST_LANES

    commitment = native.commitment(witness, member.rating)
    state = transcript.after_commitment(context, member, commitment)
    g = state[:G_BYTES]
    t1 = native.t1(witness, g)
    state = transcript.after_t1(state, t1)
    t0_and_sums = native.t0_and_sums(witness, g, transcript.picks_from(state, count))
    answers = native.answers(witness, transcript.e_and_f(state, t0_and_sums), key)
    row = Row(native.input_row(witness, member.rating, member.scale))
    return Proved(commitment + t1 + t0_and_sums + answers, row)


def _hides_its_roots(proof: bytes) -> bool:
    """Returns whether no `s` or `z` is so small that it might have wrapped, which would make the proof false.

    They are uniform whatever the bid, so neither this test nor the time that it takes shows anything.
    """
    sums = curve.numbers_in(proof[S_AT:TAU_AT], S_BYTES)
    return min(sums) >= _LEAST_S and min(curve.numbers_in(proof[Z_AT:], Z_BYTES)) >= _LEAST_Z

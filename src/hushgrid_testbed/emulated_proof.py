"""A cheap prover for emulated homes. The unaltered verifier accepts its proofs, and they hide nothing.

It is the real proof with no dither, every alpha and beta zero, and every blinding one. So T0 is B, and C and
T1 are short sums that skip the prices where the bid is level. Anybody can read the bid and the private key.
That is also the home's exchange key, so it opens every seal that the home has made or will make under it.
Tests of privacy or of forgery must use the real prover, and no real home's key may ever reach this one.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike, NDArray

from hushgrid.proof import Context, Member, Proved, Row, curve, transcript
from hushgrid.proof.curve import TRIALS, native
from hushgrid.proof.keys import key_pair
from hushgrid.proof.prover import BLINDINGS, dithered_roots
from hushgrid.proof.transcript import S_BYTES, Z_BYTES

_WORDS = curve.SCALAR_BYTES // 8
_POINT = np.dtype((np.void, curve.POINT_BYTES))
_Points = NDArray[np.void]


def prove_openly(
    context: Context, member: Member, secret: bytes, bid_kw: ArrayLike, fresh: bytes, moved: bytes = b""
) -> Proved:
    """Takes what `prove` takes, and rounds as it does, but for the dither. `fresh` is not used.

    A forger gives a point as `moved`, which is added to C.
    """
    probes = context.probes
    each = member.roots_per_probe
    roots = dithered_roots(context, member, bid_kw, 0)
    a = np.frombuffer(roots, "<u4").astype(np.uint64)
    on_falls, on_roots, draws = fixed_parts(probes, each)
    witness = curve.shape(probes, each), roots, draws

    falls = (a[: probes * each] ** 2).reshape(probes, each).sum(axis=1)
    first_fall = int(falls[0]) - member.rating
    falls[0] = max(first_fall, 0)
    commitment = _sum(on_falls, falls, max(-first_fall, 0), 1)
    if moved:
        commitment = native.add_points(commitment + moved, b"")
    t1 = _sum(on_roots, a, 1)
    state = transcript.after_t1(transcript.after_commitment(context, member, commitment), t1)
    picks = np.frombuffer(transcript.picks_from(state, len(a)), np.uint8).reshape(-1, TRIALS)
    sums = np.einsum("j,jt", a, np.unpackbits(picks, axis=0, count=len(a), bitorder="little"))
    t0_and_sums = curve.generator("B") + sums.view(np.uint8).reshape(TRIALS, 8)[:, :S_BYTES].tobytes()
    answers = native.answers(witness, transcript.e_and_f(state, t0_and_sums), key_pair(secret).private)
    row = Row(native.input_row(witness, member.rating, member.scale))
    return Proved(commitment + t1 + t0_and_sums + answers, row)


@lru_cache(maxsize=8)
def fixed_parts(probes: int, each: int) -> tuple[_Points, _Points, bytes]:
    """Returns the points of C (each F, then -F0 and B), those of T1 (each H, then B), and the draws."""
    roots = transcript.roots_in(probes, each)
    base = curve.generator("B")
    falls = b"".join(map(curve.generator, curve.names("F", probes)))
    on_falls = falls + native.add_points(b"", curve.generator("F0")) + base
    on_roots = b"".join(map(curve.generator, curve.names("H", roots))) + base
    one = (1).to_bytes(curve.SCALAR_DRAW_BYTES, "little")
    draws = bytes(Z_BYTES * roots + S_BYTES * TRIALS) + one * BLINDINGS
    return np.frombuffer(on_falls, _POINT), np.frombuffer(on_roots, _POINT), draws


def _sum(points: _Points, factors: ArrayLike, *last: int) -> bytes:
    words = np.zeros((len(points), _WORDS), np.uint64)
    words[: -len(last), 0] = factors
    words[-len(last) :, 0] = last
    (used,) = words[:, 0].nonzero()
    return native.public_sum(points.take(used).tobytes(), words.take(used, 0).tobytes(), curve.PORTABLE)

"""Schnorr's proof of what some committed rows have in some columns. It hides the rest, and the blindings.

    values     16 bytes for each column that is shown, row by row
    T          a commitment to a random row, which is zero in those columns
    answers    32 bytes for each other column, and for the blinding

One proof serves all the rows. It is about their sum under weights of 128 bits, which are hashed from the
commitments and the values.

It is for sealed rows and sums of seals, and is not in constant time.
"""

import hmac
from collections.abc import Sequence

from hushgrid.proof import curve
from hushgrid.proof.curve import POINT_BYTES, SCALAR_BYTES, SCALAR_DRAW_BYTES, native
from hushgrid.proof.rows import CELL_BYTES, Commitment, Row, commit_scalars
from hushgrid.proof.statement import Context, check_ascending, digest_of
from hushgrid.system.errors import Rejected

_COFACTOR = 8
_HALF_WEIGHT_BYTES = 8


def open_columns(
    context: Context, rows: Sequence[tuple[Row, Commitment]], columns: Sequence[int], fresh: bytes
) -> bytes:
    """Shows the rows' cells in some ascending columns. `fresh` is 32 random bytes, and may safely repeat."""
    if not rows or any(row.probes != context.probes for row, _ in rows):
        raise ValueError("there is no row, or one is for another ladder")
    hidden = _hidden(context, columns)
    data = tuple([row.data for row, _ in rows])
    values = b"".join([each[CELL_BYTES * k : CELL_BYTES * (k + 1)] for each in data for k in columns])
    statement = _statement(context, [commitment for _, commitment in rows], columns, values)
    low, high = (
        native.weigh_rows(context.probes, data, half) for half in _half_weights(statement, len(rows))
    )
    witness = native.add_multiple(low, curve.scalars([1 << 8 * _HALF_WEIGHT_BYTES]), high)
    seed = hmac.digest(fresh, digest_of(b"opener", statement, *data), "sha256")
    draws = native.draw_scalars(curve.stream(seed, SCALAR_DRAW_BYTES * hidden))
    t = commit_scalars(_with_columns(draws, dict.fromkeys(columns, 0))).data
    e = curve.scalars([_challenge(statement, t)])
    return values + t + native.add_multiple(draws, e, _without_columns(witness, columns))


def opened_values(
    context: Context, commitments: Sequence[Commitment], columns: Sequence[int], opening: bytes
) -> list[list[int]]:
    """Returns the cells that an opening shows, by row and in units, or raises `Rejected`.

    The caller works out the commitments and picks the columns itself. It never takes either from the opener.
    """
    hidden = _hidden(context, columns)
    t_at = CELL_BYTES * len(columns) * len(commitments)
    if len(opening) != t_at + POINT_BYTES + SCALAR_BYTES * hidden:
        raise Rejected("opening of the wrong size")
    values, t = opening[:t_at], Commitment.read(opening[t_at : t_at + POINT_BYTES])
    answers = bytes(opening[t_at + POINT_BYTES :])
    if not native.are_under_q(answers):
        raise Rejected("opening with an answer out of range")
    cells = iter(curve.numbers_in(values, CELL_BYTES, signed=True))
    shown = [[next(cells) for _ in columns] for _ in commitments]
    statement = _statement(context, commitments, columns, values)
    e = _challenge(statement, t.data)
    halves = (curve.numbers_in(half, _HALF_WEIGHT_BYTES) for half in _half_weights(statement, len(shown)))
    weights = [e * weight for weight in _joined(*halves)]
    summed = {
        k: sum(weight * row[at] for weight, row in zip(weights, shown, strict=True))
        for at, k in enumerate(columns)
    }
    weighed = Commitment(curve.public_sum(b"".join([each.data for each in commitments]), weights))
    if commit_scalars(_with_columns(answers, summed)) != t + weighed:
        raise Rejected("false opening")
    return shown


def _hidden(context: Context, columns: Sequence[int]) -> int:
    """Returns how many answers there are: one for each other column, and one for the blinding."""
    check_ascending((-1, *columns, context.probes), "the columns are on the ladder, and")
    return context.probes + 1 - len(columns)


def _with_columns(scalars: bytes, shown: dict[int, int]) -> bytes:
    whole = bytearray(scalars)
    for k, value in shown.items():
        whole[SCALAR_BYTES * k : SCALAR_BYTES * k] = curve.scalars([value])
    return bytes(whole)


def _without_columns(scalars: bytes, columns: Sequence[int]) -> bytes:
    rest = bytearray(scalars)
    for k in reversed(columns):
        del rest[SCALAR_BYTES * k : SCALAR_BYTES * (k + 1)]
    return bytes(rest)


def _statement(
    context: Context, commitments: Sequence[Commitment], columns: Sequence[int], values: bytes
) -> bytes:
    """Hashes 8 times each commitment, which is the same even if a member added a point of small order."""
    cleared = b"".join([curve.public_sum(each.data, [_COFACTOR]) for each in commitments])
    places = b"".join([int(k).to_bytes(2, "little") for k in columns])
    return digest_of(b"opening", context.pass_digest, cleared, places, values)


def _half_weights(statement: bytes, rows: int) -> tuple[bytes, bytes]:
    """Returns the low halves of the rows' weights, and the high halves."""
    size = _HALF_WEIGHT_BYTES * rows
    drawn = curve.stream(digest_of(b"opening weights", statement), 2 * size)
    return drawn[:size], drawn[size:]


def _joined(low: Sequence[int], high: Sequence[int]) -> list[int]:
    return [one + (other << 8 * _HALF_WEIGHT_BYTES) for one, other in zip(low, high, strict=True)]


def _challenge(statement: bytes, t: bytes) -> int:
    return int.from_bytes(digest_of(b"opening challenge", statement, t)[:31], "little")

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
from hushgrid.proof.curve import POINT_BYTES, SCALAR_BYTES, SCALAR_DRAW_BYTES, Q, native
from hushgrid.proof.rows import CELL_BYTES, Commitment, Row, factors_of, points_of_rows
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
        curve.numbers_in(native.weigh_rows(context.probes, data, half), SCALAR_BYTES)
        for half in _half_weights(statement, len(rows))
    )
    witness = _joined(low, high)
    seed = hmac.digest(fresh, digest_of(b"opener", statement, *data), "sha256")
    draws = curve.numbers_in(curve.stream(seed, SCALAR_DRAW_BYTES * len(witness)), SCALAR_DRAW_BYTES)
    for k in columns:
        draws[k] = 0
    t = curve.public_sum(points_of_rows(context.probes), factors_of(draws[:-1], draws[-1]))
    e = _challenge(statement, t)
    return values + t + curve.scalars(draws[k] + e * witness[k] for k in hidden)


def opened_values(
    context: Context, commitments: Sequence[Commitment], columns: Sequence[int], opening: bytes
) -> list[list[int]]:
    """Returns the cells that an opening shows, by row and in units, or raises `Rejected`.

    The caller works out the commitments and picks the columns itself. It never takes either from the opener.
    """
    hidden = _hidden(context, columns)
    t_at = CELL_BYTES * len(columns) * len(commitments)
    if len(opening) != t_at + POINT_BYTES + SCALAR_BYTES * len(hidden):
        raise Rejected("opening of the wrong size")
    values, t = opening[:t_at], Commitment.read(opening[t_at : t_at + POINT_BYTES])
    answers = curve.numbers_in(opening[t_at + POINT_BYTES :], SCALAR_BYTES)
    if max(answers) >= Q:
        raise Rejected("opening with an answer out of range")
    cells = iter(curve.numbers_in(values, CELL_BYTES, signed=True))
    shown = [[next(cells) for _ in columns] for _ in commitments]
    statement = _statement(context, commitments, columns, values)
    e = _challenge(statement, t.data)
    halves = (curve.numbers_in(half, _HALF_WEIGHT_BYTES) for half in _half_weights(statement, len(shown)))
    weights = [e * weight for weight in _joined(*halves)]
    by_column = dict(zip(hidden, answers, strict=True))
    for at, k in enumerate(columns):
        by_column[k] = sum(weight * row[at] for weight, row in zip(weights, shown, strict=True))
    *summed, blinding = (by_column[k] for k in range(context.probes + 1))
    points = points_of_rows(context.probes) + b"".join([each.data for each in commitments])
    factors = [*factors_of(summed, blinding), *(-weight for weight in weights)]
    if Commitment(curve.public_sum(points, factors)) != t:
        raise Rejected("false opening")
    return shown


def _hidden(context: Context, columns: Sequence[int]) -> list[int]:
    """Returns the other columns. The last of them stands for the blinding, which is never shown."""
    check_ascending((-1, *columns, context.probes), "the columns are on the ladder, and")
    return sorted({*range(context.probes + 1)} - {*columns})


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

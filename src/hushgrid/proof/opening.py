"""Schnorr's proof of what a committed row has in some columns. It hides the other columns and the blinding.

    values     16 bytes for each column that is shown
    T          a commitment to a random row, which is zero in those columns
    answers    32 bytes for each other column, and for the blinding

It is for sealed rows and sums of seals. Its arithmetic on cells is Python's, which is not in constant time.
"""

import hmac
from collections.abc import Sequence

from hushgrid.proof import curve
from hushgrid.proof.curve import POINT_BYTES, SCALAR_BYTES, SCALAR_DRAW_BYTES, Q, native
from hushgrid.proof.rows import CELL_BYTES, Commitment, Row, commit, factors_of, generators_of_rows
from hushgrid.proof.statement import Context, check_ascending, digest_of
from hushgrid.system.errors import Rejected

_COFACTOR = 8


def open_columns(context: Context, row: Row, columns: Sequence[int], fresh: bytes) -> bytes:
    """Shows a row's cells in some ascending columns. `fresh` is 32 random bytes, and may safely repeat."""
    if row.probes != context.probes:
        raise ValueError("the row is for another ladder")
    hidden = _hidden(context, columns)
    witness = [*row.cells(), row.blinding]
    values = b"".join([witness[k].to_bytes(CELL_BYTES, "little", signed=True) for k in columns])
    statement = _statement(context, commit(row), columns, values)

    seed = hmac.digest(fresh, digest_of(b"opener", statement, row.data), "sha256")
    draws = curve.numbers_in(curve.stream(seed, SCALAR_DRAW_BYTES * len(witness)), SCALAR_DRAW_BYTES)
    for k in columns:
        draws[k] = 0
    tables = b"".join(map(curve.table, generators_of_rows(context.probes)))
    t = native.secret_sum(tables, curve.scalars(factors_of(draws[:-1], draws[-1])))
    e = _challenge(statement, t)
    return values + t + curve.scalars(draws[k] + e * witness[k] for k in hidden)


def opened_values(
    context: Context, commitment: Commitment, columns: Sequence[int], opening: bytes
) -> list[int]:
    """Returns the cells that an opening shows, in units, or raises `Rejected`.

    The caller works out the commitment and picks the columns itself. It never takes either from the opener.
    """
    hidden = _hidden(context, columns)
    t_at = CELL_BYTES * len(columns)
    if len(opening) != t_at + POINT_BYTES + SCALAR_BYTES * len(hidden):
        raise Rejected("opening of the wrong size")
    values, t = opening[:t_at], Commitment.read(opening[t_at : t_at + POINT_BYTES])
    answers = curve.numbers_in(opening[t_at + POINT_BYTES :], SCALAR_BYTES)
    if max(answers) >= Q:
        raise Rejected("opening with an answer out of range")

    shown = curve.numbers_in(values, CELL_BYTES, signed=True)
    e = _challenge(_statement(context, commitment, columns, values), t.data)
    by_column = dict(zip([*columns, *hidden], [*(e * value for value in shown), *answers], strict=True))
    *cells, blinding = (by_column[k] for k in range(context.probes + 1))
    generators = b"".join(map(curve.generator, generators_of_rows(context.probes)))
    if Commitment(curve.public_sum(generators + commitment.data, [*factors_of(cells, blinding), -e])) != t:
        raise Rejected("false opening")
    return shown


def _hidden(context: Context, columns: Sequence[int]) -> list[int]:
    """Returns the other columns. The last of them stands for the blinding, which is never shown."""
    check_ascending((-1, *columns, context.probes), "the columns are on the ladder, and")
    return sorted({*range(context.probes + 1)} - {*columns})


def _statement(context: Context, commitment: Commitment, columns: Sequence[int], values: bytes) -> bytes:
    """Hashes 8 times the commitment, which is the same even if a member added a point of small order."""
    cleared = curve.public_sum(commitment.data, [_COFACTOR])
    places = b"".join([int(k).to_bytes(2, "little") for k in columns])
    return digest_of(b"opening", context.pass_digest, cleared, places, values)


def _challenge(statement: bytes, t: bytes) -> int:
    return int.from_bytes(digest_of(b"opening challenge", statement, t)[:31], "little")

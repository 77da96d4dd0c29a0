"""A pass's rows at the record's two prices. The leader makes the record of them, and the auditor checks it.

Each side proves its part to the other: the leader its sealed rows, and the auditor their seals. Each holds
the other's proof against commitments that it has worked out itself.
"""

import hashlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec

from hushgrid.consensus.ratio import Mass, public_terms
from hushgrid.market.units import KW_DECIMALS
from hushgrid.proof import UNITS_PER_KW, Commitment, Row, open_columns, opened_values
from hushgrid.protocol import pass_context
from hushgrid.protocol.messages import Announce

Columns = tuple[int, int]


def to_kw(units: int) -> float:
    """It is rounded, since a total's last bits depend on the bids at other prices."""
    return round(units / UNITS_PER_KW, KW_DECIMALS) + 0.0


def digest_of_inputs(inputs: Iterable[bytes]) -> bytes:
    return hashlib.sha256(b"hushgrid inputs" + msgspec.msgpack.encode([*inputs])).digest()


def show(announce: Announce, rows: Sequence[tuple[Row, Commitment]], columns: Columns, fresh: bytes) -> bytes:
    return open_columns(pass_context.of_the_fleet(announce), rows, sorted({*columns}), fresh)


def shown(announce: Announce, points: Sequence[Commitment], columns: Columns, opening: bytes) -> list[Mass]:
    """Returns what each row has in the two columns, or raises `Rejected`."""
    ascending = sorted({*columns})
    rows = opened_values(pass_context.of_the_fleet(announce), points, ascending, opening)
    return [Mass(row[ascending.index(columns[0])], row[ascending.index(columns[1])], 0) for row in rows]


class OpenedRows(NamedTuple):
    """Both lists have the homes' sum first, and then each generator."""

    sealed: list[Mass]
    seals: list[Mass]

    @property
    def totals_kw(self) -> tuple[float, float]:
        total = Mass.sum(self.sealed, self.seals)
        return to_kw(total.low), to_kw(total.high)

    def lines_kw(self, fill: float) -> list[float]:
        """Returns each generator's setpoint."""
        rows = (Mass.sum([row], [seal]) for row, seal in zip(self.sealed[1:], self.seals[1:], strict=True))
        return [to_kw(row.low) + fill * (to_kw(row.high) - to_kw(row.low)) for row in rows]

    def ratio_terms(self, participants: int) -> list[int]:
        return public_terms(Mass.sum(self.seals)._replace(weight=participants))

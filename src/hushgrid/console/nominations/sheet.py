"""Reads nominations from a CSV file. No I/O. A file with any row in doubt is refused whole."""

import math
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from hushgrid.market.units import MAX_PRICE
from hushgrid.system.csv_table import CsvTable, parse_csv
from hushgrid.system.errors import BadInput
from hushgrid.system.timestamps import timestamps
from hushgrid.system.unit_columns import refuse_other_powers
from hushgrid.system.unit_names import words_of

_NAME = Path("The file")


class Row(NamedTuple):
    starts_at: float
    ends_at: float
    import_kw: float
    up_price: float
    down_price: float
    line: int


def rows_of(data: bytes, up_price: float, down_price: float) -> list[Row]:
    """Returns them in order of time. The two prices stand in for any that the file lacks."""
    table = parse_csv(_NAME, data, ["starts_at", "import_kw"], ["ends_at", "up_price", "down_price"])
    refuse_other_powers(table)
    starts = timestamps(table, "starts_at")
    ends = (
        timestamps(table, "ends_at", are_ends=True) if "ends_at" in table.cells else [math.inf] * len(starts)
    )
    prices = _prices(table, "up", up_price), _prices(table, "down", down_price)
    every = map(Row, starts, ends, table.numbers("import_kw").tolist(), *prices, table.lines)
    if not (rows := sorted(row for row in every if not math.isnan(row.starts_at))):  # the clocks skip those
        raise BadInput(f"{_NAME} has no rows")
    for earlier, later in pairwise(rows):
        if later.starts_at == earlier.starts_at or later.starts_at < earlier.ends_at < math.inf:
            raise BadInput(f"{_NAME} line {later.line}: its period overlaps that of line {earlier.line}")
    if "ends_at" not in table.cells:
        return _evenly(rows)
    for row in rows:
        if not row.ends_at > row.starts_at:
            raise BadInput(f"{_NAME} line {row.line}: its period must end after it starts")
    return rows


def _prices(table: CsvTable, way: str, usual: float) -> list[float]:
    name = f"{way}_price"
    if name not in table.cells:
        for title in (title for title, _ in table.other_columns if way in words_of(title)):
            raise BadInput(
                f"{_NAME} line {table.header.line}: name the column {title!r} {name}, or delete it"
            )
        return [usual] * len(table.lines)
    prices: list[float] = table.numbers(name, empty=usual).tolist()
    for row, price in enumerate(prices):
        if not 0 <= price <= MAX_PRICE:
            table.refuse(row, f"{name} is {price:g}, and must be from 0 to {MAX_PRICE:g}")
    return prices


def _evenly(rows: list[Row]) -> list[Row]:
    """Each period lasts until the next, so a gap may be a longer period or a missing row."""
    if len(rows) == 1:
        raise BadInput(f"{_NAME} has only one row, so give it a column ends_at")
    step_s = min(later.starts_at - earlier.starts_at for earlier, later in pairwise(rows))
    for earlier, later in pairwise(rows):
        if (gap_s := later.starts_at - earlier.starts_at) > step_s + 1:
            raise BadInput(
                f"{_NAME} line {later.line}: it starts {gap_s / 60:g} minutes after the period before, and "
                f"others {step_s / 60:g}. Add the missing rows, or a column ends_at"
            )
    ends = [*(row.starts_at for row in rows[1:]), rows[-1].starts_at + step_s]
    return [row._replace(ends_at=end) for row, end in zip(rows, ends, strict=True)]

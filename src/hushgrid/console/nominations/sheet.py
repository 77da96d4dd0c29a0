"""Reads nominations from a CSV file. No I/O. A file with any row in doubt is refused whole."""

import math
import re
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from hushgrid.market.units import MAX_PRICE
from hushgrid.system.csv_table import CsvTable, parse_csv
from hushgrid.system.errors import BadInput
from hushgrid.system.periods import is_among, periods, unread_lengths
from hushgrid.system.unit_columns import refuse_other_powers, refuse_other_prices
from hushgrid.system.unit_names import words_of

_NAME = Path("The file")
_OUTWARDS = re.compile(
    r"\b(e[xk]sport|export|feed ?in|einspeis|inje[ck]|terug ?lever"
    r"|abgabe|to (the )?grid|immission|vienti|sell|sale|verkauf|out\b|outflow)"
)
"""Words for power that goes out to the grid."""
_INWARDS = re.compile(r"import|in\b|bezug|buy|purchase|kauf|consum|offtake|afname")
_OF_DIRECTIONS = re.compile(r"direction|richtung|richting|\bsens\b")


class Row(NamedTuple):
    starts_at: float
    ends_at: float
    import_kw: float
    up_price: float
    down_price: float
    line: int


def rows_of(data: bytes, up_price: float, down_price: float) -> list[Row]:
    """Returns them in order of time. The two prices stand in for any that the file lacks."""
    optional = "ends_at", "export_kw", "up_price", "down_price"
    table = parse_csv(_NAME, data, ["starts_at", "import_kw"], optional)
    refuse_other_powers(table, has_flats=False)
    if table.cells.keys() & {"up_price", "down_price"}:
        refuse_other_prices(table)
    found = periods(table)
    starts, ends = [each.starts_at for each in found], [each.ends_at or math.inf for each in found]
    prices = _prices(table, "up", up_price), _prices(table, "down", down_price)
    every = map(Row, starts, ends, _imports_kw(table), *prices, table.lines)
    if not (rows := sorted(row for row in every if not math.isnan(row.starts_at))):  # the clocks skip those
        raise BadInput(f"{_NAME} has no rows")
    for earlier, later in pairwise(rows):
        if later.starts_at == earlier.starts_at or later.starts_at < earlier.ends_at < math.inf:
            raise BadInput(f"{_NAME} line {later.line}: its period overlaps that of line {earlier.line}")
    if all(row.ends_at == math.inf for row in rows):
        rows = _evenly(rows)
    elif math.inf in ends:
        table.refuse(ends.index(math.inf), "its period has no end, though others have")
    lengths_s = {row.line: row.ends_at - row.starts_at for row in rows}
    for title, said_s in unread_lengths(table, starts) if "ends_at" not in table.cells else ():
        for row, line in enumerate(table.lines):
            if line in lengths_s and not is_among(lengths_s[line], said_s[row]):
                table.refuse(row, f"{title!r} seems to end its period: give ends as ends_at, or delete it")
    return rows


def _imports_kw(table: CsvTable) -> list[float]:
    """Returns the net import. A file may give the two directions apart, each as a positive number."""
    for name in sorted(table.cells.keys() & {"import_kw", "export_kw"}):
        table.refuse_guessed_marks(name)
    if "export_kw" not in table.cells:
        imports_kw: list[float] = table.numbers("import_kw").tolist()
        _refuse_unread_exports(table, imports_kw)
        return imports_kw
    both_kw = table.numbers("import_kw", empty=0.0), table.numbers("export_kw", empty=0.0)
    for row, (import_kw, export_kw) in enumerate(zip(*both_kw, strict=True)):
        if not (table.cells["import_kw"][row] or table.cells["export_kw"][row]):
            table.refuse(row, "import_kw is empty")
        if export_kw and min(import_kw, export_kw) < 0:
            table.refuse(row, "with export_kw, give both directions as positive numbers")
    return [float(kw) for kw in both_kw[0] - both_kw[1]]


def _refuse_unread_exports(table: CsvTable, imports_kw: list[float]) -> None:
    for title, cells in table.other_columns:
        words = " ".join(words_of(title[:100]))
        has_figures = [
            bool(re.fullmatch(r"[-+\d.,' ]+", cell) and re.search("[1-9]", cell)) for cell in cells
        ]
        fills_the_gaps = not any(kw for kw, has in zip(imports_kw, has_figures, strict=True) if has)
        if any(has_figures) and (_OUTWARDS.search(words) or (fills_the_gaps and "kw" in words.split())):
            table.refuse(has_figures.index(True), f"name the column {title!r} export_kw, or delete it")
        for row, cell in enumerate(cell.strip().casefold() for cell in cells):
            is_unknown = _OF_DIRECTIONS.search(words) and cell and not _INWARDS.match(cell)
            if imports_kw[row] > 0 and (is_unknown or _OUTWARDS.match(cell)):
                table.refuse(row, f"{title} is {cell[:40]!r}: give an export as a negative import_kw")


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
            table.refuse(row, f"{name} is {price:,.12g}, and must be from 0 to {MAX_PRICE:,.12g}")
    return prices


def _evenly(rows: list[Row]) -> list[Row]:
    """Each period lasts until the next, so a gap may be a longer period or a missing row."""
    if len(rows) == 1:
        raise BadInput(f"{_NAME} has only one row, so give it a column ends_at")
    step_s = min(later.starts_at - earlier.starts_at for earlier, later in pairwise(rows))
    for earlier, later in pairwise(rows):
        if (gap_s := later.starts_at - earlier.starts_at) > step_s + min(2.0, step_s / 2):  # a second off
            raise BadInput(
                f"{_NAME} line {later.line}: it starts {gap_s / 60:g} minutes after the period before, and "
                f"others {step_s / 60:g}. Add the missing rows, or a column ends_at"
            )
    ends = [*(row.starts_at for row in rows[1:]), rows[-1].starts_at + step_s]
    return [row._replace(ends_at=end) for row, end in zip(rows, ends, strict=True)]

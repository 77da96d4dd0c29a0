"""Writes CSV files that people will open in a spreadsheet."""

import csv
from collections.abc import Iterable
from typing import TextIO

_BEGIN_A_FORMULA = ("=", "+", "-", "@")


def write_rows(file: TextIO, rows: Iterable[Iterable[object]]) -> None:
    """Text that a spreadsheet would run as a formula gets an apostrophe in front, and so stays text.

    All text is quoted, since a spreadsheet may also split cells at a semicolon. Pass numbers as numbers.
    """
    writer = csv.writer(file, lineterminator="\n", quoting=csv.QUOTE_NONNUMERIC)
    writer.writerows(map(_as_text, row) for row in rows)


def _as_text(cell: object) -> object:
    return f"'{cell}" if isinstance(cell, str) and cell.lstrip().startswith(_BEGIN_A_FORMULA) else cell

"""Finds units that a CSV file gives in a column of their own, under whatever title."""

import re
from collections.abc import Iterator
from contextlib import suppress

from hushgrid.system.csv_table import CsvTable
from hushgrid.system.errors import BadInput
from hushgrid.system.unit_names import factor_to_mwh, names_hundredths, words_of

_PER_ENERGY = re.compile(r"\D*(/|\bper\b|\bpro\b)\s*([kmg]?wh|[mg]j|therm|mmbtu)\D*", re.IGNORECASE)
_PER_ANYTHING = re.compile(r"\D*(/|\bper\b|\bpro\b).+", re.IGNORECASE)
_OF_POWER = re.compile(r"(kilo|mega|[kmg])?(wp?|watts?|va)|a|amps?|hp|%", re.IGNORECASE)
_OF_ANY_POWER = re.compile(
    r"[(\[]?((kilo|mega|giga|[kmg]) ?(w[hp]?|watt[\w -]{0,9}|va[rh]?)|wh|watt[\w -]{0,9}|maw|[mg]j)[)\]]?"
    r"( ?(/|per ).{1,20})?",
    re.IGNORECASE,
)
"""These are units of power or energy under whatever title."""
_KILOWATTS = re.compile(r"[(\[]?(k(ilo)? ?(wp?|watts?)|kwt|kwh/h)[)\]]?", re.IGNORECASE)
_CURRENCY = re.compile(r"currency|währung|valuta|waluta|devise|moneda|moeda", re.IGNORECASE)
_UNIT = re.compile(r"(?<!m)unit|einheit|unidad|eenheid|enhe[td]|uom|yksikk|jednost", re.IGNORECASE)
_WITH_A_NAME = re.compile(r"[^\W\d]+ (?:in |[(\[])(\w{1,3})[)\]]?")
"""Such as `Energy (kWh)`."""
_SAID_ABOVE = re.compile(r"(?i:\b(?:in|units?|einheit)\W{1,3}|[(\[])([MG]Wh?|kWh)\b(?!/)")
"""In a title above the header, such as `Unit: MW`."""
_LONGEST = 100


def units_of_price(table: CsvTable) -> list[str] | None:
    """Returns the cells of the column that gives the prices' unit, if there is one."""
    named = table.cells.get("unit")
    if named and any(map(_PER_ANYTHING.fullmatch, named)):
        return named
    found = {
        tuple(cells): title
        for title, cells in _unclaimed(table)
        if any(map((_PER_ANYTHING if _UNIT.search(title) else _PER_ENERGY).fullmatch, cells))
    }
    if len(found) > 1:
        table.refuse(0, f"{' and '.join(found.values())} both give units: name that of the prices `unit`")
    return next(map(list, found), named)


def hundredths_named_apart(table: CsvTable) -> str | None:
    """Returns what a column of currencies says, if that is a hundredth, such as `ct` or `öre`."""
    columns = (cells for title, cells in table.other_columns if _CURRENCY.search(title))
    return next((cell.strip() for cells in columns for cell in cells if names_hundredths(cell)), None)


def refuse_other_powers(table: CsvTable, *, has_flats: bool = True) -> None:
    """Refuses a file of powers in kW, if a column that is not read gives them another unit.

    In a file that `has_flats`, a column of units may have their names, so only known units count there.
    """
    for number, line in enumerate(table.every_line[: table.header.line - 1], 1):
        if found := _SAID_ABOVE.search(line[:1000]):
            raise BadInput(f"{table.path} line {number}: it says {found[1]}, but powers must be in kW")
    for title, given in _unclaimed(table):
        cells = [found[1] if (found := _WITH_A_NAME.fullmatch(cell)) else cell for cell in given]
        kinds = set(filter(None, cells))
        is_of_units = _UNIT.search(title) or title.strip().casefold() in ("", "in")
        are_powers = all(_OF_POWER.fullmatch(kind) or _OF_ANY_POWER.fullmatch(kind) for kind in kinds)
        if is_of_units and not has_flats and len(words_of(title)) == 1:
            others = {
                kind for kind in kinds if _OF_ANY_POWER.fullmatch(kind) or not _PER_ENERGY.fullmatch(kind)
            }
        elif is_of_units and kinds != {"A"} and are_powers:  # unit A may be a flat
            others = kinds
        else:
            others = set(filter(_OF_ANY_POWER.fullmatch, kinds)) if is_of_units or are_powers else set()
        for row, cell in enumerate(cells):
            if cell in others and not _KILOWATTS.fullmatch(cell):
                table.refuse(row, f"{title} is {cell[:40]}, but powers must be in kW")


def refuse_other_prices(table: CsvTable) -> None:
    """Refuses a file of prices in whole money per MWh, if a column that is not read gives another unit."""
    if currency := hundredths_named_apart(table):
        table.refuse(0, f"its currency is {currency}, but prices must be in whole money per MWh")
    for row, unit in enumerate(units_of_price(table) or ()):
        with suppress(ValueError):
            if _KILOWATTS.fullmatch(unit) or factor_to_mwh(unit) in (None, 1):
                continue
        table.refuse(row, f"its prices are in {unit[:40]}, but they must be per MWh")


def _unclaimed(table: CsvTable) -> Iterator[tuple[str, list[str]]]:
    """Yields the unread columns, but for any that belongs to another of them, as `Fee unit` does to `Fee`."""
    columns = table.other_columns
    taken = {word for title, _ in columns if not _UNIT.search(title) for word in words_of(title)}
    for title, cells in columns:
        if not _UNIT.search(title) or taken.isdisjoint(set(words_of(title)) - set(table.cells)):
            yield title, [cell.strip()[:_LONGEST] for cell in cells]

"""Day-ahead prices for the forecast, from a file that the board keeps up to date.

They don't come through the operator, who could shape a forecast to set one home apart. A file that can't be
used costs only accuracy: the last good one stays, and hours without a price get the average of past days.
"""

import contextlib
import logging
import math
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import fmean

import msgspec

from hushgrid.market.outlook import DAY, HOUR, DayAhead
from hushgrid.market.price_lists import first_interval_priced
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import MAX_PRICE
from hushgrid.system.csv_table import CsvTable, read_csv
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.system.periods import periods, timestamps, unread_lengths
from hushgrid.system.unit_columns import hundredths_named_apart, units_of_price
from hushgrid.system.unit_names import factor_to_mwh, names_hundredths

log = logging.getLogger(__name__)

_HOUR_S = 3600
_MOST_INTERVALS = 31 * DAY
"""Of one price."""
_KEPT_FILE = "day-ahead.json"


class _Kept(msgspec.Struct, frozen=True):
    timetable: Timetable
    prices: dict[int, float]


class DayAheadFile:
    def __init__(self, path: Path, timetable: Timetable, data_dir: Path | None = None) -> None:
        """The last good file's prices are kept in `data_dir`, for a start at which the file is unusable."""
        self._path, self._timetable = path, timetable
        self._kept = data_dir / _KEPT_FILE if data_dir else None
        self._prices: DayAhead = {}
        with contextlib.suppress(OSError, ValueError):
            if self._kept:
                kept = msgspec.json.decode(self._kept.read_bytes(), type=_Kept)
                self._prices = kept.prices if kept.timetable == timetable else {}
        self._seen: object = None

    def prices(self) -> DayAhead:
        """Reads the file again if it has changed."""
        seen: object = "missing"
        with contextlib.suppress(OSError):
            status = self._path.stat()
            seen = status.st_ino, status.st_mtime_ns, status.st_size
        if seen != self._seen:
            self._seen = seen
            try:
                self._prices = self._read(self._path)
                self._keep()
            except BadInput as error:
                log.error("the day-ahead file is ignored until it is mended: %s", error)
        return self._prices

    def _keep(self) -> None:
        try:
            if self._kept:
                replace_file(self._kept, msgspec.json.encode(_Kept(self._timetable, dict(self._prices))))
        except OSError as error:
            log.warning("the day-ahead prices can't be kept for a restart: %s", error)

    def _read(self, path: Path) -> DayAhead:
        table = read_csv(path, ["price"], ["starts_at", "ends_at", "interval", "unit"], converts="price")
        starts, ends = _periods(table, self._timetable)
        prices, gaps = _by_start(table, starts, _per_mwh(table))
        if all(map(math.isnan, prices.values())):
            raise BadInput(f"{path} {gaps[0]}" if gaps else f"{path}: it has no rows")
        if gaps:
            log.warning("%s: %d periods have no price. The first is at %s", path, len(gaps), gaps[0])
        return _by_hour(prices, dict(zip(starts, ends, strict=True)))


def _periods(table: CsvTable, timetable: Timetable) -> tuple[list[float], list[float]]:
    """Returns when each row's period starts, and when it ends at the latest, in intervals."""
    period_s = timetable.period_s
    if period_s and ("starts_at" in table.cells or "ends_at" in table.cells):
        starts, ends = (
            [(at - timetable.first_gate_at) / period_s for at in each] for each in _in_seconds(table)
        )
        return starts, ends
    if "interval" not in table.cells:
        needed = "starts_at, or ends_at" if period_s else "interval, since this market has no period"
        raise BadInput(f"{table.path} line {table.header.line}: give the column {needed}")
    intervals = table.whole_numbers("interval").tolist()
    if period_s and {1, 2} <= {*intervals}:
        table.refuse(0, "interval seems to count a day's periods, and not the market's: give starts_at")
    return intervals, [first + HOUR for first in intervals]


def _in_seconds(table: CsvTable) -> tuple[list[float], list[float]]:
    """A price whose end is not given lasts for an hour at most."""
    if "starts_at" not in table.cells:
        starts = _starts_by_ends(table)
        return starts, [start + _HOUR_S for start in starts]
    found = periods(table)
    starts, ends = [each.starts_at for each in found], [end or start + _HOUR_S for start, end in found]
    for title, said_s in unread_lengths(table, starts) if "ends_at" not in table.cells else ():
        for row, (start, end) in enumerate(zip(starts, ends, strict=True)):
            if min(said_s[row], default=0.0) > end - start:
                table.refuse(row, f"{title!r} seems to end its period: give ends as ends_at, or delete it")
    return starts, ends


def _starts_by_ends(table: CsvTable) -> list[float]:
    """A period starts where the one before ends. The first, and one after a gap, is as long as the next."""
    ends = timestamps(table, "ends_at", are_ends=True)
    known = sorted({end for end in ends if not math.isnan(end)})
    starts, length_s = {}, float(_HOUR_S)
    for before, end in reversed([*pairwise([-math.inf, *known])]):
        length_s = end - before if end - before <= _HOUR_S else length_s
        starts[end] = end - length_s
    return [starts.get(end, math.nan) for end in ends]


def _per_mwh(table: CsvTable) -> list[float]:
    """Returns the prices in the market's unit. The file's is in a `unit` column, or in the title."""
    prices, note = table.numbers_or_nan("price").tolist(), table.header.note("price")
    units = units_of_price(table) or [""] * len(prices)
    if (currency := hundredths_named_apart(table)) and not any(map(names_hundredths, {note, *units})):
        table.refuse(0, f"its currency is {currency}: say so in the prices' unit, as in {currency}/kWh")
    return [
        price if math.isnan(price) else price * _factor(table, row, unit, note)
        for row, (price, unit) in enumerate(zip(prices, units, strict=True))
    ]


def _factor(table: CsvTable, row: int, unit: str, note: str) -> float:
    try:
        own, of_the_title = factor_to_mwh(unit), factor_to_mwh(note)
    except ValueError as error:
        table.refuse(row, str(error))
    if own and of_the_title and own != of_the_title:
        table.refuse(row, f"its unit is {unit}, but the title of the prices says {note}")
    if (factor := own or of_the_title) is None:
        titles = "`price (per MWh)`, `price (per kWh)` or `price (ct/kWh)`"
        table.refuse(row, f"its price has no unit: name the column {titles}")
    return factor


def _by_start(
    table: CsvTable, starts: list[float], prices: list[float]
) -> tuple[dict[float, float], list[str]]:
    """Returns the price from each start, which is NaN if it has none or two, and why for each of those."""
    first_rows: dict[float, int] = {}
    gaps: dict[float, str] = {}
    for row, (start, price) in enumerate(zip(starts, prices, strict=True)):
        if math.isnan(start):  # a sheet with 24 rows a day has one for the hour that the clocks skip
            continue
        first = first_rows.setdefault(start, row)
        if math.isnan(price):
            why = table.why_no_number("price", row)
        elif abs(price) > MAX_PRICE:
            why = f"{price:g} is not a price"
        elif price != prices[first]:
            why = f"line {table.lines[first]} gives that period another price: keep one, or mend its zone"
        else:
            continue
        gaps.setdefault(start, f"line {table.lines[row]}: {why}")
    by_start = {start: math.nan if start in gaps else prices[row] for start, row in first_rows.items()}
    return by_start, list(gaps.values())


def _by_hour(by_start: dict[float, float], ends: dict[float, float]) -> DayAhead:
    """A price holds until the next period starts, or until its own ends.

    The forecast's hours count from interval 0, so may straddle the clock's. Each gets its intervals' mean.
    """
    by_interval, last = defaultdict(list), defaultdict[int, int](int)
    for start, price in by_start.items():
        by_interval[first := first_interval_priced(start)].append(price)
        last[first] = max(
            last[first], first + 1, first_interval_priced(min(ends[start], start + _MOST_INTERVALS))
        )
    by_hour = defaultdict(list)
    for start, following in pairwise([*sorted(by_interval), math.inf]):
        first = int(start)
        if known := [price for price in by_interval[first] if not math.isnan(price)]:
            for interval in range(first, int(min(following, last[first]))):
                by_hour[interval - interval % HOUR].append(fmean(known))
    return {first: fmean(prices) for first, prices in by_hour.items()}

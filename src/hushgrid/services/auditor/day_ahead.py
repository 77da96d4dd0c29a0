"""Day-ahead prices for the forecast, from a file that the board keeps up to date.

They don't come through the operator, who could shape a forecast to set one home apart. A file that can't be
used costs only accuracy: the last good one stays, and hours without a price get the average of past days.
"""

import contextlib
import csv
import logging
import math
from collections import defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import fmean

from hushgrid.market.outlook import HOUR, DayAhead
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import MAX_PRICE

log = logging.getLogger(__name__)

_HOUR_S = 3600


class DayAheadFile:
    def __init__(self, path: Path | None, timetable: Timetable) -> None:
        self._path, self._timetable = path, timetable
        self._prices: DayAhead = {}
        self._seen: object = None

    def prices(self) -> DayAhead:
        """Reads the file again if it has changed."""
        if self._path is None:
            return {}
        seen: object = "missing"
        with contextlib.suppress(OSError):
            status = self._path.stat()
            seen = status.st_ino, status.st_mtime_ns, status.st_size
        if seen != self._seen:
            self._seen = seen
            try:
                self._prices = self._read(self._path)
            except (OSError, ValueError, csv.Error) as error:
                log.error("%s is ignored until it is mended: %s", self._path, error)
        return self._prices

    def _read(self, path: Path) -> DayAhead:
        by_start = defaultdict(list)
        with path.open(newline="", encoding="utf-8-sig") as file:
            rows = csv.DictReader(file, restval="", skipinitialspace=True)
            for row in rows:
                try:
                    interval, price = self._interval(row), float(row["price"])
                    if not abs(price) <= MAX_PRICE:
                        raise ValueError(f"{price} is not a price")
                except KeyError as error:
                    raise ValueError("give the columns `price`, and `starts_at` or `interval`") from error
                except ValueError as error:
                    raise ValueError(f"line {rows.line_num}: {error}") from error
                by_start[interval].append(price)
            is_by_interval = "interval" in (rows.fieldnames or ())
        period_s = None if is_by_interval else self._timetable.period_s
        return _by_hour(by_start, math.ceil(_HOUR_S / period_s) if period_s else HOUR)

    def _interval(self, row: dict[str, str]) -> int:
        if "interval" in row:
            return int(row["interval"])
        starts_at = datetime.fromisoformat(row["starts_at"])
        if starts_at.tzinfo is None:
            raise ValueError("give `starts_at` with its time zone, as in 2027-01-05T13:00+01:00")
        if self._timetable.period_s is None:
            raise ValueError("this market has no period, so give `interval` in place of `starts_at`")
        periods = (starts_at.timestamp() - self._timetable.first_gate_at) / self._timetable.period_s
        return math.ceil(round(periods, 6))


def _by_hour(by_start: dict[int, list[float]], most_intervals: int) -> DayAhead:
    """A price holds until the next, or for `most_intervals`.

    The forecast's hours count from interval 0, so may straddle the clock's. Each gets its intervals' mean.
    """
    by_hour = defaultdict(list)
    for start, following in pairwise([*sorted(by_start), math.inf]):
        first = int(start)
        price = fmean(by_start[first])
        for interval in range(first, int(min(following, first + most_intervals))):
            by_hour[interval - interval % HOUR].append(price)
    return {first: fmean(prices) for first, prices in by_hour.items()}

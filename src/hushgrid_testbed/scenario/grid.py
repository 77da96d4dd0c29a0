"""A scenario's grid connection, and a stand-in for its meter."""

import math
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Posted, Reading, Span
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.events import MOST_A_MONTH, Programme
from hushgrid.market.rewriting import under_terms
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.shaping import USUAL_RAMP_SHARE, Nomination, Ramp
from hushgrid.market.units import MAX_PRICE, Floats
from hushgrid.protocol.record import Record
from hushgrid.services.coordinator.config import GridConfig
from hushgrid.system.errors import BadInput
from hushgrid_testbed.scenario.columns import ColumnFile, table_path

GRID_FILE = "grid.parquet"
PROGRAMME = Programme(premium=400.0, events_a_month=MOST_A_MONTH)
"""The peak events that the board of a scenario or a story with a grid connection allows."""

_EXPIRE_AFTER = 12
_INTERVALS_AN_HOUR = 12
_PRICES_BY_HOUR = (
    45, 30, 12, -8, 15, 40, 75, 110, 120, 95, 75, 60, 50, 45, 55, 75, 110, 160, 190, 150, 110, 85, 70, 55,
)  # fmt: skip


class Shaping(Ramp, frozen=True):
    """The `[shaping]` table: the config's ramp limit, and what the operator nominates."""

    nominations: tuple[Nomination, ...] = ()

    def __post_init__(self) -> None:
        super().__post_init__()
        edges = [edge for each in self.nominations for edge in (each.first, each.end - 0.5)]
        if edges != sorted(edges) or any(each.import_kw is None for each in self.nominations):
            raise ValueError("`nominations` must be in order, must not overlap, and each needs its kW")


class Grid(NamedTuple):
    terms: Terms
    wholesale_price: Floats
    other_kw: Floats
    """Both are by interval. This is NaN where the meter is silent."""
    shaping: Shaping = Shaping()

    @property
    def config(self) -> GridConfig:
        terms, shaping = msgspec.structs.asdict(self.terms), self.shaping
        return GridConfig(**terms, ramp_kw=shaping.ramp_kw, ramp_price=shaping.ramp_price)


def read_grid(folder: Path, terms: Terms | None, intervals: int, shaping: Shaping | None) -> Grid | None:
    path = table_path(folder, "grid")
    if shaping and (terms is None or terms.island):
        raise BadInput(f"{folder / 'scenario.toml'}: [shaping] needs a [grid] table that is no island's")
    if terms is None:
        if path.exists():
            raise BadInput(f"{path}: it needs a [grid] table in scenario.toml")
        return None
    if terms.island:
        return Grid(terms, np.zeros(intervals), np.zeros(intervals))
    rows = ColumnFile(
        path, {"interval": "int32", "wholesale_price": "float64", "other_kw": "float64"}
    ).whole()
    if rows is None or not np.array_equal(np.sort(rows.integers("interval")), np.arange(intervals)):
        raise BadInput(f"{path}: it needs exactly one row for each interval from 0 to {intervals - 1}")
    price, order = rows.floats("wholesale_price"), np.argsort(rows.integers("interval"))
    rows.refuse(np.abs(price) > MAX_PRICE, lambda at: f"wholesale_price is {price[at]}, beyond {MAX_PRICE:g}")
    other_kw = rows.batch.column("other_kw").cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False)
    return Grid(terms, price[order], other_kw[order], shaping or Shaping())


def write_grid(folder: Path, grid: Grid) -> None:
    columns = {
        "interval": np.arange(len(grid.other_kw), dtype=np.int32),
        "wholesale_price": grid.wholesale_price,
        "other_kw": pa.array(grid.other_kw, mask=np.isnan(grid.other_kw)),
    }
    pq.write_table(pa.table(columns), folder / GRID_FILE)


def sample_grid(homes: int, intervals: int, start_hour: float, seed: int) -> Grid:
    """Prices change each hour and are cheap at night. Businesses draw most by day."""
    rng = np.random.default_rng([seed, 2])
    hour = (start_hour + np.arange(intervals) / _INTERVALS_AN_HOUR) % 24
    other_kw = homes * (0.4 - 0.15 * np.cos((hour - 1) * math.tau / 24)) * rng.normal(1, 0.01, intervals)
    terms = Terms(homes, 1.5 * homes, 0.5 * homes, peak_price=400.0, export_spread=5.0)
    return Grid(terms, np.array(_PRICES_BY_HOUR, np.float64)[hour.astype(int)], other_kw)


def shaped(grid: Grid) -> Grid:
    """Returns it with the ramp limit that `init` gives, and a nomination for every other half hour."""
    starts, target_kw = range(6, len(grid.other_kw), _INTERVALS_AN_HOUR), grid.terms.target_kw
    nominations = tuple(Nomination(first, first + 6, 0.8 * target_kw, 100.0, 100.0) for first in starts)
    return grid._replace(shaping=Shaping(USUAL_RAMP_SHARE * grid.terms.limit_kw, nominations=nominations))


class Meter:
    """It reads `other_kw` and every device's setpoint, as each works that out from its bid and the record."""

    def __init__(self, grid: Grid, fleet: Fleet, each_interval: Iterable[Bids]) -> None:
        self._grid = grid
        self._fleet = fleet
        self._bids: Iterator[Bids] = iter(each_interval)
        self._last: Setpoints | None = None
        self.interval = 0
        """The next to be cleared."""
        self._reading_kw = float(grid.other_kw[0])

    def follow(self, record: Record) -> None:
        fleet = self._fleet
        terms = fleet.terms_at(record.interval)
        bids = under_terms(next(self._bids), terms, fleet.generator_numbers, fleet.limits)
        if record.controls:
            out = np.intersect1d(record.controls.generators_out, fleet.generator_numbers)
            bids = bids.switched_off(np.setdiff1d(out, [*record.generators]))
        schedule = Schedule(record.interval, record.hash, record.price)
        if at := record.bracket:
            schedule = Schedule(record.interval, record.hash, at.price, (at.price_lo, at.price_hi), at.fill)
        scheduled = record.scheduled  # those that are not enrolled hold, like those that are left out
        holding = record.left_out if scheduled is None else np.setdiff1d(fleet.agent_numbers, scheduled)
        setpoints = dispatch(bids, schedule, holding, self._last, fleet.limits, _EXPIRE_AFTER)
        self._last = setpoints.remembering(self._last)
        self._reading_kw = float(self._grid.other_kw[record.interval] + setpoints.setpoint_kw.sum())
        self.interval = record.interval + 1

    def post(self, data: bytes) -> bytes:
        """Adds its reading, and the next interval's price and nominations, to what has been posted."""
        interval = self.interval
        price = Span(interval, interval + 1, float(self._grid.wholesale_price[interval]))
        posted = Posted.from_bytes(data).with_prices([price], interval)
        due = tuple(each for each in self._grid.shaping.nominations if interval < each.end)[:2]
        posted = msgspec.structs.replace(posted, nominations=due or posted.nominations)
        if not math.isnan(self._reading_kw):
            posted = posted.with_reading(Reading(interval - 1, self._reading_kw))
        return posted.to_bytes()

"""What an engine earns on a file of real prices, against the best possible margin.

    python -m benchmarks.devices.engine PRICES.csv.gz [--days FIRST END] [--jobs N]

The file has a time and a price per MWh for each quarter hour. The engine is the product's whole household, on
a simulated machine, and takes the price. Its forecast is the auditor's: hourly, signed an hour ahead, and
with the next day's prices only from 14:00 in Berlin. The best margin is an upper bound, found apart from the
product. It knows every price, and has no start time, least times or ramps.
"""

import argparse
import csv
import gzip
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple
from zoneinfo import ZoneInfo

import numpy as np

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.outlook import DAY, FIRST_OUTLOOK, HOUR, NO_DAYS, SignedOutlook, outlook_from, with_price
from hushgrid.market.terms import NO_TERMS
from hushgrid_testbed.engine import Machine

PERIOD_S, STEPS = 300, 5
LIMITS = -1000.0, 17_500.0
AGENT = np.zeros(1, np.int32)
STUDY = {"max_kw": 5000, "min_kw": 2000, "cost": {"a": 0, "b": 120}, "start_cost": 300}
QUICK = STUDY | {"ramp_kw_per_min": 1000, "start_min": 5, "least_run_min": 60, "least_rest_min": 30}
SLOW = STUDY | {"ramp_kw_per_min": 100, "ramp_down_kw_per_min": 200, "start_min": 30}
SLOW |= {"least_run_min": 180, "least_rest_min": 120}
NEVER_STOPS = {"max_kw": 5000, "min_kw": 2000, "cost": STUDY["cost"], "ramp_kw_per_min": 1000}


class Case(NamedTuple):
    name: str
    table: dict[str, Any]
    has_day_ahead: bool = True


CASES = [
    Case("quick: 5 min to start, 1 h up, 30 min down, 1 MW a minute", QUICK),
    Case("slow: 30 min to start, 3 h up, 2 h down, 100 and 200 kW a minute", SLOW),
    Case("quick, and the auditor has no day-ahead prices", QUICK, has_day_ahead=False),
    Case("never stops", NEVER_STOPS),
]


def read_prices(path: Path) -> tuple[datetime, np.ndarray]:
    """Returns the first time, and a price for each interval. One lasts until the next row's time."""
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
        rows = [(datetime.fromisoformat(at), float(price)) for at, price in list(csv.reader(file))[1:]]
    starts = [round((at - rows[0][0]).total_seconds() / PERIOD_S) for at, _ in rows]
    return rows[0][0], np.repeat([price for _, price in rows], np.diff([*starts, starts[-1] + 3]))


def best_margin(prices: np.ndarray) -> tuple[float, int]:
    """Returns it with its number of starts."""
    margins = prices - STUDY["cost"]["b"]
    gains = np.where(margins > 0, STUDY["max_kw"], STUDY["min_kw"]) / 1000 * margins * PERIOD_S / 3600
    off, on = (0.0, 0), (-np.inf, 0)
    for gain in gains.tolist():
        running = max(on, (off[0] - STUDY["start_cost"], off[1] + 1))
        off, on = max(off, on), (running[0] + gain, running[1])
    return max(off, on)


def outlooks(began_at: datetime, prices: np.ndarray, has_day_ahead: bool) -> Iterator[SignedOutlook]:
    """Yields the one that applies in each interval."""
    usual_day, outlook, coming = NO_DAYS, FIRST_OUTLOOK, FIRST_OUTLOOK
    for interval, price in enumerate(prices.tolist()):
        if interval % HOUR == 0:
            now = (began_at + timedelta(seconds=interval * PERIOD_S)).astimezone(ZoneInfo("Europe/Berlin"))
            known = min(len(prices), interval + HOUR * (24 - now.hour + 24 * (now.hour >= 14)))
            hours = range(interval, known, HOUR) if has_day_ahead else ()
            day_ahead = {first: float(prices[first : first + HOUR].mean()) for first in hours}
            past = prices[max(0, interval - DAY) : interval].tolist()
            outlook, coming = coming, outlook_from(past, interval + HOUR, usual_day, day_ahead)
        yield outlook
        usual_day = with_price(usual_day, interval, price)


def play(case: Case, began_at: datetime, prices: np.ndarray) -> tuple[float, str]:
    """Returns its margin by the machine's own output, and what else was counted."""
    table = case.table
    ramp = table["ramp_kw_per_min"]
    machine = Machine(ramp, table.get("ramp_down_kw_per_min", ramp), table.get("start_min", 0))
    port = Port(parse_device("generator", table, "").port.model, 600, now=lambda: machine.now_s)
    household = Household({"generator": port}, PERIOD_S, lambda: machine.now_s, limits=LIMITS)
    port.report("power_kw", 0.0)
    margin, last, off_schedule, alarms = 0.0, None, 0, 0
    for interval, outlook in enumerate(outlooks(began_at, prices, case.has_day_ahead)):
        price = float(prices[interval])
        household.take_outlook(outlook, NO_TERMS)
        schedule = Schedule(interval, "hash", price, (price, price))
        setpoints = dispatch(household.bids(interval, AGENT), schedule, AGENT[:0], last, LIMITS, 12)
        household.act(last := replace(setpoints, acted_at=np.ones(1)))
        command = port.command
        for _ in range(STEPS):
            before_kw = machine.output_kw
            machine.step(command.run is not False, -command.setpoint_kw, PERIOD_S / STEPS)
            port.report("power_kw", -machine.output_kw)
            mwh = (before_kw + machine.output_kw) / 2000 * PERIOD_S / STEPS / 3600
            margin += mwh * (price - table["cost"]["b"])
        off_schedule += abs(machine.output_kw + setpoints.setpoint_kw.sum()) > 1
        alarms += household.generators.are_failing
    runs_s = machine.runs_s[: len(machine.stopped_at)]
    broken = sum(run_s < 60 * table.get("least_run_min", 0) for run_s in runs_s)
    broken += sum(rest_s < 60 * table.get("least_rest_min", 0) for rest_s in machine.rests_s)
    starts = len(machine.started_at)
    counts = f"{starts} starts, {broken} least times broken, {off_schedule} setpoints missed, {alarms} alarms"
    return margin - starts * STUDY["start_cost"], counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("prices", type=Path)
    parser.add_argument("--days", type=int, nargs=2, default=(0, 10**6), metavar=("FIRST", "END"))
    parser.add_argument("--jobs", type=int, default=4)
    given = parser.parse_args()
    began_at, prices = read_prices(given.prices)
    first, end = given.days
    began_at, prices = began_at + timedelta(days=first), prices[first * DAY : end * DAY]
    best, starts = best_margin(prices)
    print(f"{len(prices) / DAY:.0f} days from {began_at:%Y-%m-%d}. The best: {best:,.0f}, {starts} starts")
    with ProcessPoolExecutor(given.jobs) as pool:
        plays = [pool.submit(play, case, began_at, prices) for case in CASES]
        for case, played in zip(CASES, plays, strict=True):
            margin, counts = played.result()
            print(f"{case.name}: {margin:,.0f} ({margin / best:.1%}), {counts}", flush=True)


if __name__ == "__main__":
    main()

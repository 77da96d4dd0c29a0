"""A hot week of homes that each have cooling and a water heater, under friendly and hostile prices.

    python -m benchmarks.devices.summer [--homes 2000] [--seed 1]

The physics is written apart from the models that bid. A house leaks up to 10% more or less than its owner
says, and gains up to 2 kW from sun and people, of which its model knows nothing. A tank is mixed, and gives
three showers a day of 30 to 50 litres, each within one interval, and some water for the kitchen. The week
has a heat wave of 38 °C, and two evenings with an event's premium. Prices do not answer to demand.
"""

import argparse
import json
from typing import NamedTuple

import numpy as np

from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Hour, Outlook, Segment
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.market.bids import share_given_up
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.units import Floats

MARKETS = ("hourly prices", "always dear", "always cheap", "fickle")
_HIGHS_C = (29, 31, 34, 38, 37, 32, 28, 28)
_EVENT_HOURS = [24 * day + hour for day in (3, 4) for hour in (17, 18, 19)]
_KWH_PER_LITRE_C = 0.001163


class Week(NamedTuple):
    worst_c: dict[str, float]
    """By how much any home passed each limit. It is negative if none did."""
    kwh_a_home: dict[str, float]
    kw_a_home_in_events: float


def play(homes: int, market: str, seed: int) -> Week:
    draw = np.random.default_rng(seed)

    def each(low: float, high: float) -> Floats:
        return draw.uniform(low, high, homes)

    min_c, loss = each(22, 24), each(0.1, 0.25)
    cooler = HeatPump(
        1 + loss * each(7, 10), min_c, min_c + each(1.5, 3), each(2.7, 3.6), loss, loss * each(20, 45), True
    )
    tank = WaterHeater(each(2, 4.5), each(150, 300))
    true_loss, sunlit_kw = loss * each(0.9, 1.1), each(0.5, 1.7)
    indoor_c, water_c = min_c + 0.7, each(56, 59)
    litres = _warm_water(draw, homes)
    hourly = 90 + 40 * np.cos((np.arange(8 * 24) - 19) / 12 * np.pi) + draw.normal(0, 10, 8 * 24)
    hourly[_EVENT_HOURS] += 400
    powers_kw, beyond_c = [], []
    for interval in range(7 * DAY):
        hour, part = divmod(interval, HOUR)
        outlook = Outlook(
            1 / HOUR, 90, 80, _forecast(hourly[hour : hour + 24], part) * (market == MARKETS[0])
        )
        price = dict(zip(MARKETS, (hourly[hour], 17_500, -1000, draw.uniform(-50, 250)), strict=True))[market]
        daytime = np.cos((interval / HOUR - 15) / 12 * np.pi)
        outdoor_c = np.interp(interval / DAY - 0.6, range(8), _HIGHS_C) + 5 * (daytime - 1)
        cooler_kw = _power_kw(cooler.bid({"indoor_c": indoor_c, "outdoor_c": outdoor_c}, outlook), price)
        tank_kw = _power_kw(tank.bid({"water_c": water_c}, outlook), price)
        gain_kw = true_loss * (outdoor_c - indoor_c) + 0.3 + sunlit_kw * max(0.0, daytime)
        indoor_c = indoor_c + (gain_kw - cooler.cop * cooler_kw) / HOUR / cooler.mass_kwh_per_c
        heat_kwh = (tank_kw - 0.002 * (water_c - 20)) / HOUR - litres[interval] * (40 - 12) * _KWH_PER_LITRE_C
        water_c = water_c + heat_kwh / (tank.litres * _KWH_PER_LITRE_C)
        overcooled_c = np.where(cooler_kw > 0, cooler.min_c - indoor_c, -np.inf)  # it can't warm a cool night
        limits_c = indoor_c - cooler.max_c, overcooled_c, tank.min_c - water_c, water_c - tank.max_c
        beyond_c.append(np.max(limits_c, axis=1))
        powers_kw.append((cooler_kw.mean(), tank_kw.mean()))
    names = "room too warm", "room cooled too far", "water too cool", "water too hot"
    by_hour_kw = np.reshape(powers_kw, (-1, HOUR, 2)).mean(axis=1)
    return Week(
        dict(zip(names, np.max(beyond_c, axis=0).round(3).tolist(), strict=True)),
        dict(zip(("cooling", "water"), by_hour_kw.sum(axis=0).round(1).tolist(), strict=True)),
        round(float(by_hour_kw[_EVENT_HOURS].sum(axis=1).mean()), 2),
    )


def _warm_water(draw: np.random.Generator, homes: int) -> Floats:
    """Returns the litres at 40 °C, by interval and home."""
    litres = np.zeros((7 * DAY, homes))
    for day in range(7):
        for hour, least, most in (6, 30, 50), (8, 30, 50), (12, 2, 10), (18, 5, 15), (21, 30, 50):
            intervals = day * DAY + hour * HOUR + draw.integers(HOUR, size=homes)
            litres[intervals, np.arange(homes)] += draw.uniform(least, most, homes)
    return litres


def _forecast(prices: Floats, intervals_in: int) -> tuple[Hour, ...]:
    gone_h = intervals_in / HOUR
    later = (Hour(ahead - gone_h, 1.0, price) for ahead, price in enumerate(prices[1:], 1))
    return Hour(0.0, 1 - gone_h, prices[0]), *later


def _power_kw(bid: list[Segment], price: float) -> Floats:
    ((most_kw, least_kw, low, high),) = bid
    return most_kw - share_given_up(np.asarray(price), low, high) * (most_kw - least_kw)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--homes", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for market in MARKETS:
        print(json.dumps({"market": market} | play(arguments.homes, market, arguments.seed)._asdict()))


if __name__ == "__main__":
    main()

"""A cure that the product lacks: a home bids at the prices of a twin that has missed no setpoint.

    .venv/bin/python -m benchmarks.chosen_home.twin [HOMES] [--dear]

The twin has only what a real home has: its readings, its own models, and the prices that it is told. Where it
is told none it goes by the forecast. journal/bugs/P14-kept-from-setpoints.md has the figures.
"""

import argparse
import copy
from dataclasses import replace

import numpy as np

from benchmarks.chosen_home import drift
from benchmarks.closed_loop.day import Day
from hushgrid.devices.models.model import Reading, to_bids
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.units import Floats, Index

_STATE = {"battery": "soc_percent", "heat_pump": "indoor_c", "car": "needed_kwh"}
_DEAR_LOAD = 2.0
"""Times the usual. It stands for anything that lifts the price over its forecast, such as the operator."""


class WithTwins(drift.Market):
    def __init__(self, market: drift.Market, hears_late_prices: bool) -> None:
        vars(self).update(vars(copy.deepcopy(market)))
        self._hears_late_prices = hears_late_prices
        self._ahead = {name: np.zeros(len(self.street.plants[name].agents)) for name in _STATE}
        """By how much each twin's state differs from the reading."""

    def bids(self) -> Bids:
        real, twins = super().bids(), self._twins_bids()
        return replace(real, price_lo=twins.price_lo, price_hi=twins.price_hi)

    def play(self, intervals: int, missing: Index = drift.NOBODY, fixed: Index = drift.NOBODY) -> None:
        for _ in range(intervals):
            super().bids()  # a new day may begin
            twins, forecast = self._twins_bids(), self.street.outlook().forecast[0].price
            super().play(1, missing, fixed)
            is_told = self._hears_late_prices | ~np.isin(twins.agent, missing)
            rows_kw = np.where(is_told, twins.power_kw(self.prices[-1]), twins.power_kw(forecast))
            for name, ahead in self._ahead.items():
                own, agents = twins.device == twins.names.index(name), self.street.plants[name].agents
                twin_kw = np.bincount(twins.agent[own], rows_kw[own], self.day.agents)[agents]
                has_a_twin = np.isin(agents, missing) | (ahead != 0)
                self._ahead[name] = has_a_twin * self._moved(name, twin_kw - self.street.setpoints_kw[name])

    def _moved(self, name: str, more_kw: Floats) -> Floats:
        plant, ahead, hours = self.street.plants[name], self._ahead[name], self.day.interval_h
        model = plant.model
        if name == "battery":
            return ahead + 100 * more_kw * hours / model.capacity_kwh
        if name == "heat_pump":
            return ahead + (more_kw * model.cop - ahead * model.loss_kw_per_c) * hours / model.mass_kwh_per_c
        return (ahead - more_kw * hours) * (plant.reading(self.street.next_interval)["needed_kwh"] > 0)

    def _twins_bids(self) -> Bids:
        street = self.street

        def reading(name: str) -> Reading:
            real = street.plants[name].reading(street.next_interval)
            if name not in _STATE:
                return real
            return {**real, _STATE[name]: np.clip(real[_STATE[name]] + self._ahead[name], 0, 100)}

        plants, outlook = street.plants.items(), street.outlook()
        return to_bids((name, it.agents, it.model.bid(reading(name), outlook)) for name, it in plants)


def after_three_hours(market: drift.Market, victims: Index, is_dear: bool) -> tuple[float, float, float]:
    """Returns the most % of victims that are alone in the next six hours, and their rooms after 1 and 6."""
    market = copy.deepcopy(market)
    appliances = market.street.plants["base"]
    appliances._size *= _DEAR_LOAD**is_dear
    market.play(3 * HOUR, missing=victims)
    appliances._size /= _DEAR_LOAD**is_dear
    alone, rooms_c, houses = [], [], market.street.houses
    for hours in 0, 1, 2, 3:
        market.play(hours * HOUR)
        alone.append(100 * drift.alone(market.bids(), market.day.homes, victims).mean())
        rooms_c.append(houses.indoor_c[np.isin(houses.agents, victims)].mean())
    return max(alone), rooms_c[1], rooms_c[-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("homes", type=int, nargs="?", default=3000)
    parser.add_argument("--dear", action="store_true", help="the missed hours are dearer than forecast")
    arguments = parser.parse_args()
    market = drift.Market(Day(homes=arguments.homes))
    market.play(2 * DAY)
    victims, found = drift.draw_victims(market), []
    for _ in range(8):
        markets = market, WithTwins(market, True), WithTwins(market, False)
        found.append([after_three_hours(each, victims, arguments.dear) for each in markets])
        market.play(3 * HOUR)
    names = "no twin", "a twin, and late prices", "a twin, and no prices"
    for name, (alone, *rooms_c) in zip(names, np.transpose(found, (1, 2, 0)), strict=True):
        print(
            f"{name}: {alone.mean():.1f}% alone ({alone.max():.1f}), rooms {np.mean(rooms_c, 1).round(2)} C"
        )


if __name__ == "__main__":
    main()

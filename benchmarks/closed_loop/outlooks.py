"""What an hourly outlook costs the closed-loop town, against one that is worked out anew every interval.

    .venv/bin/python -m benchmarks.closed_loop.outlooks      two minutes

Each row is the third of three like days, cleared by the central solver, as the mean of five towns.
No row has a forecast.
"""

import numpy as np

from benchmarks.closed_loop.controls import WithoutForecast, play_centrally
from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.street import Outlooks
from hushgrid.market.outlook import FIRST_OUTLOOK, SignedOutlook, outlook_from
from hushgrid.market.setpoints import Setpoints

_FIGURES = "cost of generation", "paid by homes", "peak, kW", "storage gained, kWh"


class EveryInterval(WithoutForecast):
    """As when each home had its own memory of prices."""

    _prices: tuple[float, ...] = ()
    _newest = FIRST_OUTLOOK

    def act(self, setpoints: Setpoints) -> None:
        super().act(setpoints)
        self._prices += (setpoints.price,)
        self._newest = outlook_from(self._prices, 0)

    def signed_outlook(self) -> SignedOutlook:
        return self._newest


class LogLost(WithoutForecast):
    """The outlook goes back to the first guess as the third day begins."""

    _day = 1

    def start_next_day(self) -> None:
        super().start_next_day()
        self._day += 1
        if self._day == 3:
            self._outlooks = Outlooks()


def main() -> None:
    print("| outlook |", *(f"{name} |" for name in _FIGURES))
    print("|---" + "|---:" * len(_FIGURES) + "|")
    for row, kind in (
        ("every interval", EveryInterval),
        ("hourly", WithoutForecast),
        ("hourly, log lost", LogLost),
    ):
        days = [play_centrally(Day(seed=seed), kind, 3)[-1].figures() for seed in range(1, 6)]
        print(f"| {row} |", *(f"{np.mean([day[name] for day in days]):,.0f} |" for name in _FIGURES))


if __name__ == "__main__":
    main()

"""What planning on a forecast saves the town, against bids without one and against perfect foresight.

    .venv/bin/python -m benchmarks.closed_loop.planning [--homes N] [--seed S]      about five minutes

Like days are played in a row from a cold start, and cleared by the central solver. The forecast comes from
past days only, so the first day has none. A day's cost counts any change in storage at its mean price.
"""

import argparse

import numpy as np

from benchmarks.closed_loop.controls import WithoutForecast, play_centrally
from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.foresight import least_cost
from benchmarks.closed_loop.outcome import Outcome
from benchmarks.closed_loop.street import Street

_DAYS = 8


def full_cost(outcome: Outcome) -> float:
    gained_kwh = outcome.total("stored_kwh").sum()
    return float(outcome.total("cost").sum() - gained_kwh * np.mean(outcome.prices) / 1000)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--homes", type=int, default=5000)
    parser.add_argument("--seed", type=int, default=1)
    day = Day(**vars(parser.parse_args()))
    least = least_cost(day)
    print(f"{day}: perfect foresight costs {least:,.0f} a day. Without a forecast, and with one:\n")
    print("| day | cost | | gap closed | peak, kW | | mean room, °C | | reversals | limits broken |")
    print("|---:" * 10 + "|")
    days = zip(*(play_centrally(day, kind, _DAYS) for kind in (WithoutForecast, Street)), strict=True)
    costs = []
    for number, both in enumerate(days, 1):
        costs.append([full_cost(outcome) for outcome in both])
        cells = [f"{cost:,.0f}" for cost in costs[-1]] + [f"{_closed(*costs[-1], least):.0%}"]
        cells += [f"{outcome.homes_kw.max():,.0f}" for outcome in both]
        cells += [f"{outcome.figures()['mean room, °C']:.1f}" for outcome in both]
        print(
            "|",
            " | ".join(map(str, [number, *cells, both[1].reversals(), len(both[1].broken_limits())])),
            "|",
        )
    closed = _closed(*np.mean(costs[1:], axis=0), least)
    print(f"\nFrom the second day on, planning closes {closed:.0%} of the gap.")


def _closed(without: float, planned: float, least: float) -> float:
    return (without - planned) / (without - least)


if __name__ == "__main__":
    main()

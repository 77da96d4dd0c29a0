"""The time that one home takes to work out its power at 803 prices, alone and at its quickest.

    .venv/bin/python -m benchmarks.chosen_home.work

No operator sees it so clearly, so this shows differences that are too small for `timing`.
"""

import timeit
from functools import partial

import numpy as np

from benchmarks.chosen_home.town import LIMITS
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.model import Outlook, fixed, to_bids
from hushgrid.market.price_grid import price_grid


def main() -> None:
    agent, outlook, grid = np.zeros(1, np.int32), Outlook(1 / 12, 100, 112), price_grid(LIMITS)
    battery = "battery", agent, Battery(13.5, 5).bid({"soc_percent": 30}, outlook)
    print("| devices | car | µs, prices up to 0 | µs, prices up to 90 |\n|---|---|---:|---:|")
    for devices, more in ("car", []), ("car and battery", [battery]):
        for where, needed_kwh in ("away", 0), ("at home", 5):
            car = Car().bid({"needed_kwh": needed_kwh, "leaves_in_h": 4}, outlook)
            bids = to_bids([("base", agent, [fixed(0.6)]), ("car", agent, car), *more])
            calls = (partial(bids.net_kw, grid[grid <= top][-803:], LIMITS) for top in (0, 90))
            times_us = (1e6 * min(timeit.repeat(call, number=1, repeat=20_000)) for call in calls)
            print(f"| {devices} | {where} |", *(f"{each:.1f} |" for each in times_us))


if __name__ == "__main__":
    main()

"""What a forecast, an envelope and a fee cost one home with every kind of device, in CPU time and memory.

    .venv/bin/python -m benchmarks.closed_loop.one_home

A home plans and rewrites its bid once an interval, at the gate. No pass repeats that.
"""

import time
import tracemalloc
from collections.abc import Callable

import numpy as np

from benchmarks.closed_loop.day import PRICE_CAP, PRICE_FLOOR
from benchmarks.closed_loop.street import fresh_setpoints
from hushgrid.devices.adapters.port import Port
from hushgrid.devices.household import Household
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.solar import Solar
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import FIRST_OUTLOOK, SignedOutlook
from hushgrid.market.rewriting import under_terms
from hushgrid.market.terms import NO_TERMS, HomeTerms

_AGENT = np.zeros(1, np.int32)
_DEVICES = {
    "base": (BaseLoad(), {}),
    "solar": (Solar(5), {"available_kw": 1}),
    "battery": (Battery(10, 5), {"soc_percent": 40}),
    "car": (Car(), {"needed_kwh": 9, "leaves_in_h": 7}),
    "heat_pump": (HeatPump(3), {"indoor_c": 20, "outdoor_c": 3}),
}
_RUNS = 300


def cost(outlook: SignedOutlook, terms: HomeTerms) -> tuple[float, float, float]:
    """Milliseconds at the gate and to act, and the most kB that the gate's work holds."""
    ports = {name: Port(model, 1e9) for name, (model, _) in _DEVICES.items()}
    for name, (_, reading) in _DEVICES.items():
        for key, value in {"power_kw": 0.0, **reading}.items():
            ports[name].report(key, value)
    household = Household(ports, 300.0)
    household.take_outlook(outlook, terms)

    def read_bids() -> Bids:
        return under_terms(household.bids(3, _AGENT), terms, _AGENT[:0], (PRICE_FLOOR, PRICE_CAP))

    tracemalloc.start()
    bids = read_bids()
    held_kb = tracemalloc.get_traced_memory()[1] / 1000
    tracemalloc.stop()
    assert not any(device.problem for device in household.status().devices.values())
    setpoints = fresh_setpoints(3, 80.0, bids, bids.power_kw(80.0))
    household.act(setpoints)
    return _median_ms(read_bids), _median_ms(lambda: household.act(setpoints)), held_kb


def _median_ms(work: Callable[[], object]) -> float:
    times_s = []
    for _ in range(_RUNS):
        started_s = time.thread_time()
        work()
        times_s.append(time.thread_time() - started_s)
    return 1000 * float(np.median(times_s))


def main() -> None:
    planned = FIRST_OUTLOOK._replace(forecast=tuple(range(50, 146, 4)))
    terms = HomeTerms(version=1, fee=150.0).with_envelopes(*np.full((2, 1), 6.0))
    cases = {
        "nothing": (FIRST_OUTLOOK, NO_TERMS),
        "a forecast": (planned, NO_TERMS),
        "a forecast, an envelope and a fee": (planned, terms),
    }
    cost(planned, terms)  # NumPy loads some parts of itself on first use
    print("| with | ms at the gate | ms to act | kB |\n|---|---:|---:|---:|")
    for name, case in cases.items():
        print(f"| {name} |", *(f"{figure:.1f} |" for figure in cost(*case)))


if __name__ == "__main__":
    main()

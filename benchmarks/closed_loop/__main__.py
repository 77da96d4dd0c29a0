"""python -m benchmarks.closed_loop: plays the day, prints its figures, and exits 1 if it went wrong."""

import argparse
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.closed_loop.cluster import play_on_cluster
from benchmarks.closed_loop.controls import OneThreshold, PostedPrice, Uncoordinated, play_centrally
from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.outcome import table
from benchmarks.closed_loop.plot import draw
from benchmarks.closed_loop.street import Street

_CONTROLS = {
    "uncoordinated": Uncoordinated,
    "central solver": Street,
    "one threshold": OneThreshold,
    "posted price": PostedPrice,
}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.closed_loop", description=__doc__)
    parser.add_argument("--homes", type=int, default=5000)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--earlier-days", type=int, default=2, help="played first, and not counted")
    parser.add_argument("--plot", type=Path, default=Path("docs/img/closed-loop.png"))
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="leave the nodes' folders and logs here")
    arguments = parser.parse_args()
    day = Day(homes=arguments.homes, seed=arguments.seed)

    print("Playing the controls ...", flush=True)
    with ProcessPoolExecutor(len(_CONTROLS)) as pool:
        days = arguments.earlier_days + 1
        futures = {name: pool.submit(play_centrally, day, kind, days) for name, kind in _CONTROLS.items()}
        controls = {name: future.result()[-1] for name, future in futures.items()}
    print(f"Playing {days * day.intervals} intervals on {arguments.hosts} host processes ...", flush=True)
    started = time.monotonic()
    with tempfile.TemporaryDirectory() as scratch:
        ours = play_on_cluster(
            day, arguments.hosts, arguments.earlier_days, (arguments.keep or Path(scratch)).absolute()
        )

    print(f"\n{table({'hushgrid': ours} | controls)}\n")
    print(f"The cluster took {time.monotonic() - started:.0f} s. Devices: {ours.trace.owners}")
    print(f"Worst imbalance between the devices: {ours.worst_imbalance_percent():.4f}% of demand")
    gap = np.abs(np.subtract(ours.prices, controls["central solver"].prices))
    print(f"Its prices differ from the central solver's day by {gap.mean():.3f}, at most {gap.max():.2f}")
    for limit, beyond in ours.trace.worst.items():
        print(f"{'BROKEN' if limit in ours.broken_limits() else 'kept':>6}  {limit}: worst {beyond:.2g}")
    draw(arguments.plot, ours, controls["uncoordinated"], controls["posted price"])
    return int(bool(ours.broken_limits() or ours.stale_intervals))


if __name__ == "__main__":
    sys.exit(main())

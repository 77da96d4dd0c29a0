"""python -m benchmarks.closed_loop.scheduling PRICES.csv smoothing --weeks 2026-02-10 --seeds 11 12 13

The file has a time with its zone and a price per MWh, by the quarter hour, from three weeks before each week
until three days after it. It prints one JSON line for each case.
"""

import argparse
import json
from datetime import date
from itertools import product
from multiprocessing import Pool
from pathlib import Path

from benchmarks.closed_loop.scheduling.planning import planning
from benchmarks.closed_loop.scheduling.season import Season
from benchmarks.closed_loop.scheduling.smoothing import smoothing

_STUDIES = {"smoothing": smoothing, "planning": planning}


def _study(arguments: argparse.Namespace, week: date, seed: int) -> None:
    for line in _STUDIES[arguments.study](Season.load(arguments.out, arguments.prices, week, seed)):
        print(json.dumps({"week": str(week), "seed": seed} | line), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prices", type=Path)
    parser.add_argument("study", choices=_STUDIES)
    parser.add_argument("--weeks", type=date.fromisoformat, nargs="+", required=True, help="their first days")
    parser.add_argument("--seeds", type=int, nargs="+", default=[11, 12, 13])
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--out", type=Path, default=Path("out/scheduling"), help="keeps what SimBench gave")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)
    with Pool(arguments.jobs) as pool:
        pool.starmap(_study, product([arguments], arguments.weeks, arguments.seeds), chunksize=1)


if __name__ == "__main__":
    main()

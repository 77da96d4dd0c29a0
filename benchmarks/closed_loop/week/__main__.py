"""A closed-loop winter week on a SimBench grid, with a grid connection, envelopes, a forecast and a fee.

    .venv/bin/pip install -e '.[simbench]'
    .venv/bin/python -m benchmarks.closed_loop.week --out out/week            ten core-minutes a case
    .venv/bin/python -m benchmarks.closed_loop.week --out out/week cluster    one day on real processes

It prints each case's figures as a line of JSON, and saves its intervals as a CSV file.
"""

import argparse
import gzip
import json
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.closed_loop.week.cluster import play_on_cluster
from benchmarks.closed_loop.week.district import COUNTED_DAYS
from benchmarks.closed_loop.week.homes import STEERED, Homes
from benchmarks.closed_loop.week.network import Network
from benchmarks.closed_loop.week.play import (
    Interval,
    OnTheirOwn,
    Rules,
    Unplanned,
    Week,
    WithPremium,
    bills_on_their_own,
    play,
)
from hushgrid.market.outlook import HOUR

_TARGETS_KW = {"semiurb": 13_800.0, "rural": 7_400.0, "urban": 17_500.0}
"""By SimBench's name for the grid. Each is just under two thirds of the peak with envelopes and no target."""
_QUARTER = HOUR // 4
_ROUNDING = 1e-6


def _cases(target_kw: float) -> dict[str, Rules]:
    both = Rules(target_kw=target_kw)
    return {
        "uncoordinated": Rules(envelopes=False, homes=OnTheirOwn),
        "neither": Rules(envelopes=False),
        "envelopes": Rules(),
        "wider-envelopes": Rules(loading=1.05),
        "widest-envelopes": Rules(loading=1.2),
        "target": both._replace(envelopes=False),
        "both": both,
        "margin": Rules(target_kw=0.99 * target_kw),
        "trend": both._replace(trend=0.5),
        "premium": both._replace(homes=WithPremium),
        "all-cures": Rules(target_kw=0.99 * target_kw, homes=WithPremium, trend=0.5),
        "fee": both._replace(fee=150.0),
        "no-forecast": both._replace(homes=Unplanned),
        "in-step": both,
        "cluster": both,
    }


def figures(week: Week, target_kw: float) -> dict[str, object]:
    columns = Interval(*np.array(week.intervals).T)
    metered_kw = columns.metered_import_kw
    error_percent = 100 * np.abs(metered_kw - columns.scheduled_import_kw) / columns.demand_kw
    quarters_kw = np.convolve(metered_kw, np.ones(_QUARTER) / _QUARTER, "valid")
    return {
        "mean error, % of demand": error_percent.mean(),
        "99th percentile error, %": np.percentile(error_percent, 99),
        "highest scheduled import, kW": columns.scheduled_import_kw.max(),
        "highest 15 minutes, kW": quarters_kw.max(),
        "over the target, %": 100 * (quarters_kw.max() / target_kw - 1),
        "share of 15 minutes over 101% of it, %": 100 * np.mean(quarters_kw > 1.01 * target_kw),
        "wholesale cost": columns.wholesale_price @ metered_kw / 1000 / HOUR,
        "worst transformer, %": week.loading_percent.max(),
        "transformers over 100%": int((week.loading_percent > 100).sum()),
        "limits broken": [limit for limit, beyond in week.worst.items() if not beyond <= _ROUNDING],
    }


def gains(network: Network, week: Week, fee: float) -> dict[str, float]:
    """From obeying, in 30 days like these, against the same home on its own defaults."""
    gain = (bills_on_their_own(network, week, fee) - week.bills) * 30 / COUNTED_DAYS
    homes = Homes(network.district(), np.arange(len(gain), dtype=np.int32))
    flexible, both = homes.owns(*STEERED), homes.owns("battery") & homes.owns("solar")
    nothing_else = both & ~homes.owns("heat_pump", "car")
    return {
        "homes with a battery and solar": int(both.sum()),
        "their mean gain": gain[both].mean(),
        "of those, with nothing else": int(nothing_else.sum()),
        "mean gain of those": gain[nothing_else].mean(),
        "flexible homes": int(flexible.sum()),
        "mean gain of flexible homes": gain[flexible].mean(),
        "losing over 5, %": 100 * np.mean(gain[flexible] < -5),
        "losing over 1, %": 100 * np.mean(gain[flexible] < -1),
        "worst loss": -gain[flexible].min(),
    }


def run(out: Path, grid: str, seed: int, case: str) -> str:
    network = Network(grid, seed, in_step=case == "in-step")
    rules = _cases(_TARGETS_KW[grid])[case]
    more = {}
    if case == "cluster":
        with tempfile.TemporaryDirectory() as folder:
            week, records = play_on_cluster(network, rules, 1, Path(folder))
        more["stale"] = sum(record.status == "stale" for record in records)
        more["left out, %"] = 100 * np.mean([1 - record.homes / record.homes_enrolled for record in records])
        more["records with a forecast"] = sum(bool(record.outlooks[0].forecast) for record in records)
    else:
        week = play(network, rules)
    if rules.fee:
        more = gains(network, week, rules.fee)
    rows = [Interval._fields, *([f"{round(cell, 2):.10g}" for cell in line] for line in week.intervals)]
    (out / f"{grid}-{seed}-{case}.csv.gz").write_bytes(
        gzip.compress("".join(",".join(row) + "\n" for row in rows).encode())
    )
    found = figures(week, _TARGETS_KW[grid]) | more
    return json.dumps(
        {"grid": grid, "seed": seed, "case": case}
        | {k: round(v, 2) if isinstance(v, float) else v for k, v in found.items()}
    )


def main() -> None:
    cases = list(_cases(0.0))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"of {', '.join(cases)}; default: all")
    parser.add_argument("--out", type=Path, required=True, metavar="FOLDER")
    parser.add_argument("--grid", choices=_TARGETS_KW, default="semiurb")
    parser.add_argument("--seed", type=int, default=1, help="draws the devices, the loads and the prices")
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    if unknown := set(arguments.cases) - set(cases):
        parser.error(f"there is no case {min(unknown)}")
    arguments.out.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(arguments.workers) as pool:
        for line in pool.map(
            partial(run, arguments.out, arguments.grid, arguments.seed), arguments.cases or cases
        ):
            print(line, flush=True)


if __name__ == "__main__":
    main()

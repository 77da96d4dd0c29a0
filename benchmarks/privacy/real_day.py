"""Whether plain sums may stand for the protocol: one day of the week's study, on real processes.

    .venv/bin/python -m benchmarks.privacy.real_day FOLDER      half an hour; FOLDER keeps the run

A day's transcripts would be too large. But the ledger and the auditor's log say what was opened exactly, and
each record carries two of the totals.
"""

import argparse
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.privacy.week import HEADING, Shown, Study, rows
from hushgrid.market.bids import Bids
from hushgrid.market.price_grid import price_grid
from hushgrid_testbed.attack.markdown import table
from hushgrid_testbed.attack.slow.regression import INTERVALS_A_DAY
from hushgrid_testbed.attack.slow.watch import Committed
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS
from hushgrid_testbed.scenario.plain_sums import OpenedSet, curve_kw
from hushgrid_testbed.scenario.scenario import Settings, write_scenario

STUDY = Study("honest", "steady", 3000)
SEED = 0
ENROLLED = np.flatnonzero(STUDY.fleet.active)


def play(folder: Path) -> None:
    fleet = STUDY.fleet
    settings = Settings(
        name="real-day",
        intervals=INTERVALS_A_DAY,
        price_floor=fleet.price_floor,
        price_cap=fleet.price_cap,
        faults=STANDARD_FAULTS,
    )
    bids = (_renumbered(shown.bids) for shown in STUDY.play(SEED, INTERVALS_A_DAY))
    write_scenario(folder / "scenario", settings, fleet.generator[ENROLLED], bids, fleet.host[ENROLLED], None)
    hushgrid = Path(sys.executable).with_name("hushgrid")
    subprocess.run([hushgrid, "run", folder / "scenario", "--out", folder / "run"], check=True)


def read(run: Path, plain: list[Shown], errors_kw: list[float]) -> Iterator[Shown]:
    """Notes in `errors_kw` how far each record's totals are from plain sums."""
    fleet, grid = STUDY.fleet, price_grid(STUDY.fleet.limits)
    opened = defaultdict(list)
    for line in read_lines(run / "openings.jsonl"):
        opened[line["interval"]] += [line["price"]] * (line["exact"] and line["price"] is not None)
    for record, (_, _, bids) in zip(read_lines(run / "ledger.jsonl"), plain, strict=True):
        if record["status"] != "fresh":
            yield Shown([], None, bids)
            continue
        participants = fleet.active.copy()
        participants[ENROLLED[record["left_out"]]] = False
        sums_kw = dict(zip(grid, curve_kw(bids.select(participants[bids.agent]), fleet.limits), strict=True))
        real_kw = {record["price_lo"]: record["total_lo_kw"], record["price_hi"]: record["total_hi_kw"]}
        errors_kw += [abs(total_kw - sums_kw[price]) for price, total_kw in real_kw.items()]
        totals_kw = {price: sums_kw[price] for price in opened[record["interval"]]} | real_kw
        yield Shown([OpenedSet(participants, totals_kw)], Committed.of(record), bids)


def _renumbered(bids: Bids) -> Bids:
    enrolled = bids.select(STUDY.fleet.active[bids.agent])
    return replace(enrolled, agent=np.searchsorted(ENROLLED, enrolled.agent).astype(np.int32))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    if not (folder / "run").exists():
        play(folder)
    plain, errors_kw = list(STUDY.play(SEED, INTERVALS_A_DAY)), list[float]()
    real = list(read(folder / "run", plain, errors_kw))
    print(f"{len(errors_kw)} totals are within {max(errors_kw):.1e} kW of plain sums.")
    gains = [HEADING]
    for name, run in (("real", real), ("plain sums", plain)):
        sets = [shown.sets[-1] for shown in run if shown.committed]
        openings = np.mean([len(opened.totals_kw) for opened in sets])
        homes = np.mean([np.sum(opened.participants & STUDY.fleet.homes) for opened in sets])
        print(f"{name}: {len(sets)} fresh, each with {openings:.2f} openings and {homes:,.0f} homes.")
        gains += rows(STUDY, [STUDY.watch(run, SEED, {f"day, {name}": INTERVALS_A_DAY})])
    print(*table(gains), sep="\n")


if __name__ == "__main__":
    main()

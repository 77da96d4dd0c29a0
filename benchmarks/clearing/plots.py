"""Draws the plot of docs/performance.md: `python -m benchmarks.clearing.plots [FIGURES]`.

FIGURES is a file saved by `benchmarks.clearing`, by default the one in benchmarks/results. It shows the
`400k` runs that have the same label and series as the last, beside Clarabel's best time in any run.
"""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.clearing.__main__ import Figures

HERE = Path(__file__).parents[1]
BLUE, ORANGE, GREY = "#1f6fb2", "#d9711a", "#666666"


def full_fleet(runs: list[Figures]) -> Figure:
    runs = [run for run in runs if run["case"] == "400k"]
    clarabel_s = min(run["clarabel_s"] for run in runs if "clarabel_s" in run)
    last = runs[-1]
    runs = [run for run in runs if (run["label"], run.get("series")) == (last["label"], last.get("series"))]
    figure = Figure(figsize=(9, 4), layout="constrained")
    axes = figure.subplots()
    for run in runs:
        axes.plot(run["clearing_s"], color=BLUE, marker=".", linewidth=1, alpha=0.7)
    worst_s = max(run["worst_s"] for run in runs)
    axes.axhline(clarabel_s, color=ORANGE)
    axes.axhline(10, color=GREY, linestyle="--")
    for height_s, text, color in [
        (clarabel_s, f"Clarabel, given every bid: {clarabel_s:.1f} s", ORANGE),
        (10, "target: 10 s", GREY),
        (worst_s, f"hushgrid, {len(runs)} runs with faults: {worst_s:.1f} s at worst", BLUE),
    ]:
        axes.text(0, height_s + 0.4, text, color=color)
    axes.set(title="400,000 homes on one machine", xlabel="interval", ylabel="clearing time, s")
    axes.set_ylim(0, 1.15 * max(clarabel_s, worst_s, 10))
    axes.spines[["top", "right"]].set_visible(False)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("figures", type=Path, nargs="?", default=HERE / "results" / "clearing.jsonl")
    runs = [json.loads(line) for line in parser.parse_args().figures.read_text().splitlines()]
    full_fleet(runs).savefig(HERE.parent / "docs" / "img" / "full-fleet.png", dpi=110)


if __name__ == "__main__":
    main()

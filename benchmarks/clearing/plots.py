"""Draws the plots of docs/performance.md: `python -m benchmarks.clearing.plots [FIGURES]`.

FIGURES is a file saved by `benchmarks.clearing`, by default the one in benchmarks/results. Where a plot has
room for one run of a case, it shows the one with the slowest interval.
"""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.clearing import Figures

HERE = Path(__file__).parents[1]
BLUE, ORANGE, GREY = "#1f6fb2", "#d9711a", "#666666"
DESIGNS = {"gossip-4": "gossip, 4 neighbours", "gossip-1": "gossip, 1 neighbour", "gather": "gathering"}
SIZES = {"50k": "50,000 homes", "400k": "400,000", "2m": "2,000,000"}
COSTS = {"worst_s": "slowest interval, s", "cpu_ms": "CPU a home, ms", "sent_kb": "sent a home, kB"}


def full_fleet(runs: list[Figures]) -> Figure:
    runs = [run for run in runs if run["case"] == "400k" and "clarabel_s" in run]
    figure = Figure(figsize=(9, 4), layout="constrained")
    axes = figure.subplots()
    for run in runs:
        axes.plot(run["clearing_s"], color=BLUE, marker=".", linewidth=1, alpha=0.7)
    worst_s, clarabel_s = max(run["worst_s"] for run in runs), min(run["clarabel_s"] for run in runs)
    axes.axhline(clarabel_s, color=ORANGE)
    axes.axhline(10, color=GREY, linestyle="--")
    for height_s, text, color in [
        (clarabel_s, f"Clarabel, given every bid: {clarabel_s:.1f} s at best", ORANGE),
        (10, "target: 10 s", GREY),
        (worst_s, f"hushgrid, {len(runs)} runs with faults: {worst_s:.1f} s at worst", BLUE),
    ]:
        axes.text(0, height_s + 0.4, text, color=color)
    axes.set(title="400,000 homes on one machine", xlabel="interval", ylabel="clearing time, s")
    axes.set_ylim(0, 1.15 * max(clarabel_s, worst_s, 10))
    axes.spines[["top", "right"]].set_visible(False)
    return figure


def costs(runs: list[Figures], names: dict[str, str]) -> Figure:
    shown = [max((r for r in runs if r["case"] == case), key=lambda r: r["worst_s"]) for case in names]
    figure = Figure(figsize=(9, 2), layout="constrained")
    for axes, (key, title) in zip(figure.subplots(1, 3, sharey=True), COSTS.items(), strict=True):
        axes.bar_label(axes.barh(list(names.values()), [run[key] for run in shown], color=BLUE), padding=3)
        axes.set(title=title, xticks=[], xmargin=0.25)
        axes.yaxis.set_inverted(True)
        axes.spines[["top", "right", "bottom"]].set_visible(False)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("figures", type=Path, nargs="?", default=HERE / "results" / "one-machine.jsonl")
    runs = [json.loads(line) for line in parser.parse_args().figures.read_text().splitlines()]
    plots = {"full-fleet": full_fleet(runs), "growth": costs(runs, SIZES), "designs": costs(runs, DESIGNS)}
    for name, figure in plots.items():
        figure.savefig(HERE.parent / "docs" / "img" / f"{name}.png", dpi=110)


if __name__ == "__main__":
    main()

"""Draws the day."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from benchmarks.closed_loop.day import FIRST_HOUR
from benchmarks.closed_loop.outcome import Outcome

_OURS, _THEIRS, _HERD = "#1f6fb2", "#8a8a8a", "#d1495b"
_DEVICES = {"car": "#2a9d8f", "battery": "#7b52ab", "heat_pump": "#e08a1e"}


def draw(path: Path, ours: Outcome, uncoordinated: Outcome, posted: Outcome) -> None:
    day = ours.day
    hours = FIRST_HOUR + day.interval_h * np.arange(day.intervals)
    figure = Figure(figsize=(12, 9), layout="constrained")
    figure.suptitle(f"{day.homes:,} homes and {day.generators} generators, {day.intervals} intervals")
    (load, price), (devices, herding), (charge, rooms) = figure.subplots(3, 2, sharex=True)
    for outcome, label, colour in ((uncoordinated, "uncoordinated", _THEIRS), (ours, "hushgrid", _OURS)):
        owners, style = outcome.trace.owners, {"color": colour, "label": label}
        load.plot(hours, outcome.homes_kw / 1000, **style)
        price.plot(hours, outcome.prices, **style)
        charge.plot(hours, outcome.total("soc_percent") / owners["battery"], **style)
        rooms.plot(hours, outcome.total("indoor_c") / owners["heat_pump"], **style)
    for name, colour in _DEVICES.items():
        devices.plot(hours, ours.total(name) / 1000, color=colour, label=name.replace("_", " "))
        devices.plot(hours, uncoordinated.total(name) / 1000, color=colour, linestyle=":", linewidth=1)
    herding.plot(hours, posted.homes_kw / 1000, color=_HERD, linewidth=0.6, label="posted price")
    herding.plot(hours, ours.homes_kw / 1000, color=_OURS, label="hushgrid")
    for axes, title, unit in (
        (load, "Net load of the homes", "MW"),
        (price, "Clearing price", "per MWh"),
        (devices, "Flexible devices (dotted: uncoordinated)", "MW"),
        (herding, "Net load if devices react to the last price, instead of bidding", "MW"),
        (charge, "Mean battery charge", "%"),
        (rooms, "Mean room temperature", "°C"),
    ):
        axes.set_title(title, loc="left", fontsize=11)
        axes.set_ylabel(unit)
        axes.set_xticks(range(12, 37, 3), [f"{hour % 24:02}:00" for hour in range(12, 37, 3)])
        axes.grid(alpha=0.25)
        axes.legend(frameon=False)
        axes.spines[["top", "right"]].set_visible(False)
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path, dpi=100)

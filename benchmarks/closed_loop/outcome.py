"""What a day came to, and the figures that we judge it by."""

import msgspec
import numpy as np

from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.street import GENERATORS, HOME_DEVICES, Trace
from hushgrid.market.units import Floats

_ROUNDING = 1e-6
_SWING_PRICE = 5.0


class Outcome(msgspec.Struct):
    day: Day
    prices: list[float]
    trace: Trace
    stale_intervals: int = 0

    def total(self, *names: str) -> Floats:
        return np.sum([self.trace.sums[name] for name in names], axis=0)

    @property
    def homes_kw(self) -> Floats:
        return self.total(*HOME_DEVICES)

    def broken_limits(self) -> dict[str, float]:
        return {limit: beyond for limit, beyond in self.trace.worst.items() if not beyond <= _ROUNDING}

    def worst_imbalance_percent(self) -> float:
        """Between what the devices really did, as a share of what they drew."""
        drawn_kw = self.total("base", "heat_pump", "car") + np.maximum(self.total("battery"), 0)
        return float(100 * np.max(np.abs(self.total(*HOME_DEVICES, *GENERATORS)) / drawn_kw))

    def reversals(self) -> int:
        """How often the price moved by over 5 per MWh, and in the very next interval by as much back."""
        steps = np.diff(self.prices)
        large = np.abs(steps) > _SWING_PRICE
        return int(np.sum(large[1:] & large[:-1] & (steps[1:] * steps[:-1] < 0)))

    def figures(self) -> dict[str, float]:
        steps = np.abs(np.diff(self.prices))
        return {
            "cost of generation": float(self.total("cost").sum()),
            "paid by homes": float(self.homes_kw @ self.prices) / 1000 * self.day.interval_h,
            "peak, kW": float(self.homes_kw.max()),
            "highest price": max(self.prices),
            "lowest price": min(self.prices),
            "mean price step": float(steps.mean()),
            "largest price step": float(steps.max()),
            "price reversals": self.reversals(),
            "mean room, °C": float(self.total("indoor_c").mean()) / self.trace.owners["heat_pump"],
            # A day that runs its storage down has only put some of its cost off.
            "storage gained, kWh": float(self.total("stored_kwh").sum()),
            "limits broken": len(self.broken_limits()),
            "stale intervals": self.stale_intervals,
        }


def table(outcomes: dict[str, Outcome]) -> str:
    columns = [outcome.figures() for outcome in outcomes.values()]
    rows = [["", *outcomes], ["---", *("---:" for _ in outcomes)]]
    rows += [[name, *(_rounded(column[name]) for column in columns)] for name in columns[0]]
    return "\n".join("| " + " | ".join(row) + " |" for row in rows)


def _rounded(figure: float) -> str:
    return f"{figure:,.0f}" if isinstance(figure, int) or abs(figure) >= 100 else f"{figure:.1f}"

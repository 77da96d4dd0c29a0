"""Made-up homes through a cool day: base load, solar, batteries, heat pumps and car chargers.

Bids follow the clock and the weather, not earlier setpoints. Each home keeps its own sizes, habits and price
thresholds all day, and lists the same devices in every interval.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hushgrid.market.units import Floats, Index


@dataclass(frozen=True)
class Conditions:
    hour: float
    sun: float
    """Share of a panel's rating."""
    wind: float
    """Share of a wind farm's rating."""
    markup: float
    """Sellers multiply their offer prices by this. Above 1 only when supply is scarce."""


class Block(NamedTuple):
    """One row for each of `agent`."""

    device: str
    agent: Index
    p_max_kw: Floats
    p_min_kw: Floats
    price_lo: Floats
    price_hi: Floats


def bump(hour: Floats | float, peak_hour: float, width_h: float) -> Floats:
    """A daily hump of height one."""
    away_h = (np.asarray(hour) - peak_hour + 12) % 24 - 12
    height: Floats = np.exp(-0.5 * (away_h / width_h) ** 2)
    return height


def _owners(rng: np.random.Generator, homes: int, share: float) -> Index:
    return np.sort(rng.choice(homes, round(homes * share), replace=False)).astype(np.int32)


class BaseLoad:
    def __init__(self, rng: np.random.Generator, homes: int):
        self._rng, self._agent = rng, np.arange(homes, dtype=np.int32)
        self.mean_kw = rng.lognormal(np.log(0.55), 0.6, homes)
        large = rng.choice(homes, min(homes // 50, 3 + homes // 2000), replace=False)  # farms and workshops
        self.mean_kw[large] = np.minimum(15 * (1 + rng.pareto(1.5, len(large))), 600)
        self._habit = rng.integers(0, 25, homes)
        self._mood = rng.standard_normal(homes)

    def blocks(self, now: Conditions) -> list[Block]:
        homes = len(self._agent)
        hour = now.hour + np.linspace(-1.5, 1.5, 25)
        shape = 0.55 + 0.55 * bump(hour, 7.5, 1.3) + 0.25 * bump(hour, 13, 3) + 1.1 * bump(hour, 19, 2.2)
        self._mood = 0.9 * self._mood + np.sqrt(1 - 0.9**2) * self._rng.standard_normal(homes)
        load_kw = self.mean_kw * shape[self._habit] * np.exp(0.35 * self._mood)
        load_kw += 2.0 * (self._rng.random(homes) < 0.03 * shape[self._habit])  # a kettle or an oven
        return [Block("base", self._agent, load_kw, load_kw, np.zeros(homes), np.zeros(homes))]


class Solar:
    """Curtails itself once exporting costs money."""

    def __init__(self, rng: np.random.Generator, homes: int):
        self._rng, self._agent = rng, _owners(rng, homes, 0.6)
        self._rating_kw = rng.uniform(2, 8, len(self._agent))
        self._price_hi = rng.uniform(-25, 0, len(self._agent))
        self._price_lo = self._price_hi - rng.uniform(0, 40, len(self._agent))

    def blocks(self, now: Conditions) -> list[Block]:
        output_kw = self._rating_kw * now.sun * self._rng.uniform(0.7, 1, len(self._agent))
        idle_kw = np.zeros(len(self._agent))
        return [Block("solar", self._agent, idle_kw, 0 - output_kw, self._price_lo, self._price_hi)]


class Batteries:
    """Full in the late afternoon and low at dawn. The fuller it is, the cheaper it buys and sells."""

    def __init__(self, rng: np.random.Generator, homes: int):
        self._agent = _owners(rng, homes, 0.4)
        owners = len(self._agent)
        self._rating_kw = rng.choice([2.5, 3.3, 5.0], owners)
        self._offset = rng.uniform(-0.25, 0.25, owners)
        self._buy = rng.lognormal(np.log(30), 0.4, owners)
        self._sell = self._buy + rng.lognormal(np.log(100), 0.6, owners)

    def blocks(self, now: Conditions) -> list[Block]:
        charge = np.clip(0.2 + 0.65 * bump(now.hour, 16.5, 4) + self._offset, 0, 1)
        buy, sell = self._buy * (1.3 - 0.6 * charge), self._sell * (1.3 - 0.6 * charge) * now.markup
        in_kw = self._rating_kw * np.minimum(1, 4 * (1 - charge))
        out_kw = self._rating_kw * np.minimum(1, 2 * charge)
        idle_kw = np.zeros(len(self._agent))
        return [
            Block("battery", self._agent, in_kw, idle_kw, 0.5 * buy, buy),
            Block("battery", self._agent, idle_kw, 0 - out_kw, sell, 1.6 * sell),
        ]


class HeatPumps:
    """Preheats when power is cheap, and lets the house cool a little when it is dear."""

    def __init__(self, rng: np.random.Generator, homes: int):
        self._rng, self._agent = rng, _owners(rng, homes, 0.6)
        self._kw_per_c = rng.lognormal(np.log(0.08), 0.35, len(self._agent))
        self._price_lo = rng.lognormal(np.log(45), 0.6, len(self._agent))
        self._price_hi = self._price_lo + rng.lognormal(np.log(180), 0.9, len(self._agent))

    def blocks(self, now: Conditions) -> list[Block]:
        outside_c = 4 + 8 * bump(now.hour, 14.5, 4)
        steady_kw = self._kw_per_c * (20 - outside_c) * self._rng.uniform(0.8, 1.2, len(self._agent))
        most_kw, least_kw = 1.3 * steady_kw, 0.4 * steady_kw
        return [Block("heat_pump", self._agent, most_kw, least_kw, self._price_lo, self._price_hi)]


class Chargers:
    """Pays more as departure nears. A third are on or off at a round price, so many tie."""

    def __init__(self, rng: np.random.Generator, homes: int):
        self._agent = _owners(rng, homes, 0.45)
        owners = len(self._agent)
        self._rating_kw = rng.choice([2.3, 3.7, 7.4, 11.0], owners, p=[0.2, 0.3, 0.4, 0.1])
        self._arrival_h = np.where(
            rng.random(owners) < 0.8, rng.normal(19, 2.5, owners), rng.normal(11, 3, owners)
        )
        self._wanting_h = rng.uniform(1, 7, owners)
        self._limit = rng.lognormal(np.log(60), 0.7, owners)
        self._on_or_off = rng.random(owners) < 1 / 3

    def blocks(self, now: Conditions) -> list[Block]:
        elapsed = (now.hour - self._arrival_h) % 24 / self._wanting_h
        most_kw = np.where(elapsed < 1, self._rating_kw, 0.0)
        least_kw = np.where(elapsed > 0.92, most_kw, 0.0)
        limit = self._limit * (1 + np.minimum(elapsed, 1) ** 2)
        low = np.where(self._on_or_off, np.round(limit, -1), 0.7 * limit)
        return [Block("ev", self._agent, most_kw, least_kw, low, np.where(self._on_or_off, low, 1.3 * limit))]


class Homes:
    def __init__(self, rng: np.random.Generator, homes: int):
        base = BaseLoad(rng, homes)
        flexible = Solar(rng, homes), Batteries(rng, homes), HeatPumps(rng, homes), Chargers(rng, homes)
        self._devices = base, *flexible
        self.peak_kw = 1.7 * float(base.mean_kw.sum()) + 1.2 * homes
        """Roughly the evening's demand at an ordinary price."""

    def blocks(self, now: Conditions) -> list[Block]:
        return [block for devices in self._devices for block in devices.blocks(now)]

"""The two-scalar method against hushgrid, on the same fleets, graphs, bids and crashes.

    python -m benchmarks.alternatives.two_scalar_study STUDY...

Each study prints one table of journal/design/two-scalar-method.md, in five to thirty minutes of one core.
Doubts go the method's way: its step is tuned for each market with hindsight, and it starts a tenth above the
right price, while hushgrid starts knowing nothing.
"""

import argparse
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cache
from typing import NamedTuple

import numpy as np

from benchmarks.alternatives import two_scalar_leak as leak
from benchmarks.alternatives.two_scalar import Devices, Method, optimum_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags, Floats, price_tolerance
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.messages import Consensus
from hushgrid_testbed.attack.markdown import table
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.placement import spread
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet

Table = Iterator[tuple[object, ...]]

HOSTS, SEEDS = 12, range(5)
MASKS_KW = {"no masks": 0.0, "1 MW masks": 1000.0}
BALANCE_TOLERANCE = 0.001
_NARROWEST_RAMP = 30.0


class Outcome(NamedTuple):
    price_error: float
    """In tolerances, of the device that is furthest off."""
    balance_error: float
    """In tolerances."""
    rounds: float
    """From when on both were within one. Infinite if they were not at the end."""


@dataclass(frozen=True)
class Market:
    homes: int
    seed: int
    smooth: bool = True
    """The method assumes strictly convex costs, so widen every step and steep row into a ramp."""

    def build(self) -> tuple[Fleet, Bids]:
        recipe = Recipe(self.homes, intervals=1, seed=self.seed)
        generator, bids = np.arange(self.homes + recipe.generators) >= self.homes, next(sample_bids(recipe))
        fleet = make_fleet(generator, spread(generator, HOSTS), PRICE_FLOOR, PRICE_CAP, self.seed)
        wider = np.maximum(0, _NARROWEST_RAMP - (bids.price_hi - bids.price_lo)) / 2 * self.smooth
        return fleet, replace(bids, price_lo=bids.price_lo - wider, price_hi=bids.price_hi + wider)


def _price_error(prices: Floats, bids: Bids) -> Floats:
    optimum = optimum_of(bids)
    return np.abs(prices - np.clip(prices, optimum.lowest, optimum.highest)) / price_tolerance(optimum.middle)


def _course(devices: Devices, bids: Bids) -> Floats:
    """After each round, the worse of the two errors among the live agents."""
    lowest, highest, net_kw, demand_kw = np.array(devices.history).T
    prices = np.stack([lowest, highest])
    return np.maximum(_price_error(prices, bids).max(axis=0), np.abs(net_kw) / demand_kw / BALANCE_TOLERANCE)


def _rounds(course: Floats) -> float:
    """A lucky last few rounds of a swinging price do not count."""
    right_from = np.flatnonzero(course > 1).max(initial=-1) + 2
    return int(right_from) if right_from <= len(course) - 50 else math.inf


def by_two_scalar(market: Market, method: Method, faults: Faults) -> Outcome:
    """Homes that crashed are counted in at the others' price, or left out, whichever balances better."""
    fleet, bids = market.build()
    devices = Devices(fleet, bids, method, faults)
    alive, prices = devices.alive, devices.price[devices.alive]
    power_kw = np.array(devices.respond(np.where(alive, devices.price, np.median(prices))))

    def judged(counted: Flags) -> Outcome:
        theirs, (net_kw, demand_kw) = bids.select(counted[bids.agent]), power_kw[:, counted].sum(axis=1)
        errors = _price_error(prices, theirs).max(), abs(net_kw) / demand_kw / BALANCE_TOLERANCE
        return Outcome(*errors, _rounds(_course(devices, theirs)))

    return min(judged(alive), judged(fleet.active), key=lambda outcome: outcome.balance_error)


def by_hushgrid(market: Market, consensus: Consensus, faults: Faults) -> Outcome:
    fleet, bids = market.build()
    setup = Setup(fleet, lambda _: bids, Timetable(None, intervals=1), faults, Tuning(consensus))
    cluster = Cluster(setup, market.seed)
    cluster.run()
    (record,) = cluster.ledger.records
    assert record.status == "fresh", record.reason
    power_kw = np.concatenate([rows.setpoint_kw[rows.stale_for == 0] for rows in cluster.setpoints(0)])
    price_error = _price_error(np.array(record.price), bids.select(~np.isin(bids.agent, record.left_out)))
    balance_error = abs(power_kw.sum()) / power_kw[power_kw > 0].sum() / BALANCE_TOLERANCE
    return Outcome(float(price_error), balance_error, record.rounds)


@cache
def tuned(market: Market, mask_kw: float = 0.0) -> Method:
    """The step that is right soonest, or else ends closest: by factors of two, then down to one of 1.09."""
    fleet, bids = market.build()
    rounds = fleet.agents * 3 // 2 if market.smooth else fleet.agents * 8
    method = Method(0.0, 1.1 * optimum_of(bids).middle, rounds, mask_kw)

    @cache
    def score(step: float) -> tuple[float, float]:
        course = _course(Devices(fleet, bids, replace(method, step=step), Faults()), bids)
        return _rounds(course), course[-rounds // 10 :].mean()

    best = min(400 / fleet.agents / 2.0 ** np.arange(4 if market.smooth else 7), key=score)
    for factor in 2 ** np.array([1 / 2, 1 / 4, 1 / 8]):
        best = min(best, best * factor, best / factor, key=score)
    return replace(method, step=float(best))


def rounds() -> Table:
    yield "bids", "agents", "seed", "step", *MASKS_KW, "errors at the end", "gossip", "gathering"
    markets = [Market(homes, seed) for homes in (240, 940) for seed in SEEDS]
    markets += [Market(4940, 0), *(Market(940, seed, smooth=False) for seed in SEEDS)]
    for market in markets:
        methods = [tuned(market, kw) for kw in MASKS_KW.values()]
        theirs = [by_two_scalar(market, method, Faults()) for method in methods]
        head = "ramps" if market.smooth else "steps", market.homes + 60, market.seed, f"{methods[0].step:.3f}"
        errors = f"{theirs[0].price_error:.1f}, {theirs[0].balance_error:.1f}"
        ours = [by_hushgrid(market, mode, Faults()).rounds for mode in ("gossip", "tree")]
        yield *head, *(outcome.rounds for outcome in theirs), errors, *ours


def faults() -> Table:
    yield "faults", "method", "right", "price error: median, worst", "balance error"
    loss = {"loss": 0.01, "duplicate": 0.01, "reorder": 0.01}
    kinds = {"loss": loss, "churn": {"agent_churn": 0.02}, "both": loss | {"agent_churn": 0.02}}
    for kind, settings in kinds.items():
        runs = [(Market(940, seed), Faults(seed=seed, **settings)) for seed in SEEDS]
        for repaired, masks in itertools.product((False, True), MASKS_KW):
            outcomes = []
            for market, hit in runs:
                method = replace(tuned(market, MASKS_KW[masks]), repaired=repaired)
                outcomes.append(by_two_scalar(market, method, hit))
            yield kind, f"{'repaired' if repaired else 'published'}, {masks}", *_summary(outcomes)
        for name in ("gossip", "tree"):
            outcomes = [by_hushgrid(market, name, hit) for market, hit in runs]
            yield kind, f"hushgrid, {name}", *_summary(outcomes)


def _summary(outcomes: list[Outcome]) -> tuple[str, ...]:
    price, balance, _ = np.array(outcomes).T
    right = f"{(np.maximum(price, balance) <= 1).sum()} of {len(outcomes)}"
    return right, *(f"{np.median(e):.2f}, {e.max():.2f}" for e in (price, balance))


def leakage() -> Table:
    yield "attack", "victims", "best constant guess", *MASKS_KW, "hushgrid"
    markets = [Market(940, seed) for seed in range(12)]
    truth_kw = np.concatenate([leak.victims_kw(*market.build()) for market in markets])
    columns = [
        _rates([leak.overhear_two_scalar(*m.build(), tuned(m, kw)) for m in markets], truth_kw)
        for kw in MASKS_KW.values()
    ]
    heard = [leak.overhear_hushgrid(*m.build()) for m in markets]
    columns.append(_rates(heard, truth_kw))
    for attack, (_, baseline, victims) in columns[0].items():
        yield attack, victims, f"{baseline:.1%}", *(f"{column[attack][0]:.1%}" for column in columns)


def _rates(transcripts: list[leak.Transcript], truth_kw: Floats) -> dict[str, tuple[float, float, int]]:
    draw = np.random.default_rng(0)
    runs = [dict(leak.attacks(heard, draw)) for heard in transcripts]
    return {name: leak.hit_rates(np.concatenate([run[name] for run in runs]), truth_kw) for name in runs[0]}


if __name__ == "__main__":
    studies = {study.__name__: study for study in (rounds, faults, leakage)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("studies", nargs="+", choices=studies)
    for name in parser.parse_args().studies:
        print(*table([[*map(str, row)] for row in studies[name]()]), sep="\n")

"""A grid connection for a simulated story, and an operator that uses its controls at the worst moments."""

import dataclasses
import math
import random

import numpy as np
from msgspec.structs import asdict

from hushgrid.fleet.names import Peer
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Order, Posted
from hushgrid_testbed.scenario.grid import Grid
from hushgrid_testbed.simulator.cluster import Cluster, Setup

_CHANGE_A_MOMENT = 0.03
_MOST_KW = 1e7


def with_grid(seed: int, setup: Setup) -> Setup:
    """Its prices tie with bids, its limits may be nothing or everything, and its meter fails."""
    draw, (floor, cap) = random.Random(f"grid {seed}"), setup.fleet.limits
    prices, others_kw, size_kw = [], [], 1.0
    for interval in range(setup.timetable.intervals or 0):
        bids = setup.bids_of(interval)
        size_kw = float(np.maximum(bids.p_max_kw, 0.0).sum())
        tied = draw.choice([0.0, *bids.price_lo.tolist()])
        prices.append(draw.choice([tied, tied, draw.uniform(floor, cap), floor - 1, cap + 1, -20.0]))
        others_kw.append(
            draw.choice([0.0, math.nan, 1e12, *(size_kw * draw.uniform(-1, 1) for _ in range(4))])
        )
    terms = Terms(island=True) if draw.random() < 0.1 else _terms(draw, size_kw)
    if terms.island:
        prices = [0.0] * len(prices)
    return dataclasses.replace(setup, grid=Grid(terms, np.array(prices), np.array(others_kw)))


def use_controls(seed: int, cluster: Cluster) -> None:
    """Each coordinator's message is a chance of a change, so a successor often reads other controls."""
    draw, others, grid = random.Random(f"controls {seed}"), cluster.on_moment, cluster.setup.grid
    assert grid
    generators = cluster.setup.fleet.generator_numbers.tolist()

    def on_moment(peer: Peer, name: str) -> None:
        if peer.role == "coordinator" and "Ask" in name and draw.random() < _CHANGE_A_MOMENT:
            posted = Posted.from_bytes(cluster.ledger.notices.get("grid", b""))
            out = {agent: draw.random() < 0.2 for agent in generators}
            terms = {} if grid.terms.island else asdict(_terms(draw, grid.terms.limit_kw))
            terms.pop("island", None)
            recorded = cluster.ledger.records[-1].controls if cluster.ledger.records else None
            posted = posted.with_order(Order("drawn", 0.0, out, terms), recorded)
            cluster.ledger.notices["grid"] = posted.to_bytes()
        others(peer, name)

    cluster.on_moment = on_moment


def _terms(draw: random.Random, size_kw: float) -> Terms:
    sizes_kw = [min(size_kw * draw.choice([0, 0.1, 0.5, 1, 10]), _MOST_KW) for _ in range(3)]
    target_kw, limit_kw = sorted(sizes_kw[:2])
    return Terms(target_kw, limit_kw, sizes_kw[2], draw.choice([0, 0.01, 400]), draw.choice([0, 5]))

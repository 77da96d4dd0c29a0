"""A grid connection for a simulated story, and an operator that uses its controls at the worst moments."""

import dataclasses
import math
import random
from collections.abc import Iterator

import numpy as np
from msgspec.structs import asdict

from hushgrid.fleet.names import Peer
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Order, Posted
from hushgrid.market.events import Call
from hushgrid.market.outlook import HOUR
from hushgrid.market.requests import Listing, Request
from hushgrid.market.shaping import Nomination
from hushgrid_testbed.check.evidence import Given
from hushgrid_testbed.scenario.grid import Grid, Shaping
from hushgrid_testbed.simulator.cluster import Cluster, Setup

_CHANGE_A_MOMENT = 0.03
_EVENT_A_MOMENT = 0.05
_MOST_KW = 1e7
_PRICES = (0.0, 0.01, 5.0, 200.0, 1e5)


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


def with_shaping(seed: int, setup: Setup) -> Setup:
    """Two connections in three get a ramp limit, and nominations that may be far beyond their limits."""
    draw, grid = random.Random(f"shaping {seed}"), setup.grid
    if grid is None or grid.terms.island or draw.random() < 1 / 3:
        return setup
    size_kw = max(grid.terms.limit_kw, grid.terms.export_limit_kw)
    nominations = tuple(
        Nomination(
            first, first + draw.randint(1, 3), size_kw * draw.uniform(-1, 1.5), *draw.sample(_PRICES, 2)
        )
        for first in range(draw.randint(0, 2), len(grid.other_kw), 3)
    )
    shaping = Shaping(**_ramp(draw, size_kw), nominations=nominations)
    return dataclasses.replace(setup, grid=grid._replace(shaping=shaping))


class Operator:
    """Gives orders at the worst moments, and keeps them for the judge.

    Each coordinator's message is a chance of a change, so a successor often reads other controls.
    """

    def __init__(self, seed: int, cluster: Cluster) -> None:
        assert cluster.setup.grid
        self.given: list[Given] = []
        self._cluster = cluster
        self._configured = cluster.setup.grid.terms
        self._draw = random.Random(f"controls {seed}")
        self._has_a_ramp = cluster.setup.grid.shaping != Shaping()
        self._events = drawn_events(seed, self._configured) if cluster.setup.fleet.programme else iter(())
        self._draw_for_events = random.Random(f"moments of events {seed}")
        self._others, cluster.on_moment = cluster.on_moment, self._moment
        self._order_an_event()

    def _moment(self, peer: Peer, name: str) -> None:
        if peer.role == "coordinator" and "Ask" in name:
            if self._draw.random() < _CHANGE_A_MOMENT:
                self._change_the_controls()
            if self._draw_for_events.random() < _EVENT_A_MOMENT:
                self._order_an_event()
        self._others(peer, name)

    def _change_the_controls(self) -> None:
        generators = self._cluster.setup.fleet.generator_numbers.tolist()
        out = {agent: self._draw.random() < 0.2 for agent in generators}
        terms = {} if self._configured.island else asdict(_terms(self._draw, self._configured.limit_kw))
        terms.pop("island", None)
        terms |= _ramp(self._draw, self._configured.limit_kw) if self._has_a_ramp else {}
        self._give(Order("drawn", 0.0, out, terms))

    def _order_an_event(self) -> None:
        if order := next(self._events, None):
            self._give(order)

    def _give(self, order: Order) -> None:
        """It misses the interval that is being cleared, unless the lead moves."""
        ledger, interval = self._cluster.ledger, self._cluster.interval
        recorded = ledger.records[-1].controls if ledger.records else None
        posted = Posted.from_bytes(ledger.notices.get("grid", b""))
        try:
            ledger.notices["grid"] = posted.with_order(order, recorded).to_bytes()
        except OverflowError:
            return  # a console refuses it too
        self.given.append(Given(order, interval, interval + bool(self._cluster.network.now)))


def drawn_events(seed: int, terms: Terms) -> Iterator[Order]:
    """Yields orders that the programme allows. The first is for an event that runs all through the story.

    Either the operator calls the events, or a supplier lists them. Their caps change, a later event brings
    its guard, and in the end the first is withdrawn.
    """
    draw = random.Random(f"events {seed}")
    guard_kw = 0.9 * terms.limit_kw

    def cap_kw() -> float:
        return guard_kw * draw.choice([0.05, 0.3, 0.6, 1.0])

    def called(first: int) -> Order:
        return Order("drawn", 0.0, call=Call(first, first + 2 * HOUR, cap_kw(), guard_kw))

    def listed(*hours: int) -> Order:
        """The first event is one request of two hours, and any other is one for each hour."""
        requests = (Request(at * HOUR, max(2, at + 1) * HOUR, f"hour {at}", cap_kw()) for at in hours)
        return Order("supplier", 0.0, listing=Listing(tuple(requests), guard_kw))

    if seed % 2:
        yield from (called(0), called(3 * HOUR), called(0), Order("drawn", 0.0, cancel=0))
    else:
        yield from (listed(0), listed(0, 3, 4), listed(0, 3, 4), listed(3, 4))


def _ramp(draw: random.Random, size_kw: float) -> dict[str, float]:
    return {"ramp_kw": size_kw * draw.choice([0.0, 0.001, 0.05, 0.5]), "ramp_price": draw.choice(_PRICES)}


def _terms(draw: random.Random, size_kw: float) -> Terms:
    sizes_kw = [min(size_kw * draw.choice([0, 0.1, 0.5, 1, 10]), _MOST_KW) for _ in range(3)]
    target_kw, limit_kw = sorted(sizes_kw[:2])
    return Terms(target_kw, limit_kw, sizes_kw[2], draw.choice([0, 0.01, 400]), draw.choice([0, 5]))

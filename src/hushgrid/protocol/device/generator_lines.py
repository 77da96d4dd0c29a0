"""A record has a *line* for each generator that took part: its setpoint, for all its devices together."""

from dataclasses import replace

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import KW_DECIMALS, Index, Limits, among
from hushgrid.protocol.record import Record

_TOLERANCE_KW = 1e-3
_ROUNDING_KW = 10.0**-KW_DECIMALS
"""A line may be this far from the setpoints that it stands for."""


def switched_off_by(record: Record, generators: Index) -> tuple[int, ...]:
    """Returns the generators that are out, once a schedule lacks them. No record can do that to a home."""
    if record.controls is None:
        return ()
    out = [agent for agent in record.controls.generators_out if agent not in record.generators]
    return tuple(generators[np.isin(generators, out)].tolist())


def without_a_step(record: Record, agents: Index) -> Index:
    """Returns those of the agents that a shortage or a surplus must not move: see `protocol.steps`."""
    return agents[~np.isin(agents, list(record.steps))]


def on_their_lines(setpoints: Setpoints, record: Record, generators: Index) -> Index:
    """Those of the generators whose setpoints add up to their line."""

    def agrees(agent: int) -> bool:
        own_kw = setpoints.setpoint_kw[setpoints.agent == agent].sum()
        return bool(abs(own_kw - record.generators.get(agent, np.nan)) <= _TOLERANCE_KW)

    return np.array([agent for agent in generators.tolist() if agrees(agent)], np.int32)


def at_its_prices(bids: Bids, record: Record, generators: Index, limits: Limits) -> Setpoints:
    """What a fresh record gives these generators, by their bids."""
    assert record.price_lo is not None and record.price_hi is not None
    prices = record.price_lo, record.price_hi
    schedule = Schedule(record.interval, record.hash, record.price, prices, record.fill or 0.0)
    return dispatch(bids.select(among(bids.agent, generators)), schedule, generators[:0], None, limits, 0)


def nearest_to_its_line(bids: Bids, record: Record, generator: int, limits: Limits) -> Setpoints:
    """For one whose bid is lost. If `bids` give another sum, each device moves by its share of the room."""
    own = np.array([generator], np.int32)
    setpoints = at_its_prices(bids, record, own, limits)
    short_kw = record.generators[generator] - setpoints.setpoint_kw.sum()
    if abs(short_kw) <= _ROUNDING_KW:
        return setpoints
    rows = bids.select(bids.agent == generator)
    end_kw = np.bincount(rows.device, rows.p_max_kw if short_kw > 0 else rows.p_min_kw)[setpoints.device]
    room_kw = end_kw - setpoints.setpoint_kw
    share = min(1.0, short_kw / room_kw.sum()) if room_kw.sum() else 0.0
    return replace(setpoints, setpoint_kw=setpoints.setpoint_kw + share * room_kw)

"""From a committed price and a saved bid to each device's setpoint."""

from dataclasses import dataclass, replace

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.rewriting import held_within
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Flags, Floats, Index, Ints, Limits, among, distinct


@dataclass(frozen=True)
class Schedule:
    """The part of a record that devices act on. Without `prices` it is stale, and they all hold."""

    interval: int
    hash: str | None
    price: float | None
    prices: tuple[float, float] | None = None
    fill: float = 0.0
    switched_off: tuple[int, ...] = ()
    """Generators that hold zero, for as long as that takes."""
    imbalance_kw: float = 0.0
    """The participants' shortage, or below zero their surplus."""


def row_setpoints_kw(bids: Bids, price_lo: float, price_hi: float, fill: float, limits: Limits) -> Floats:
    """Every row moves by the same fraction, so totals balance by linearity and ties share pro rata."""
    at_low_kw = bids.power_kw(price_lo, limits)
    return at_low_kw + fill * (bids.power_kw(price_hi, limits) - at_low_kw)


def dispatch(
    bids: Bids, schedule: Schedule, left_out: Index, last: Setpoints | None, limits: Limits, expire_after: int
) -> Setpoints:
    """Participants follow the schedule. The rest hold `last` within present limits, until it expires."""
    if schedule.switched_off:
        bids = bids.switched_off(np.array(schedule.switched_off, np.int32))
    width = max(1, len(bids.names))
    keys: Ints = bids.agent.astype(np.int64) * width + bids.device
    devices, owner = distinct(keys)
    agent, device = (part.astype(np.int32) for part in np.divmod(devices, width))

    def by_device(rows_kw: Floats) -> Floats:
        return np.bincount(owner, rows_kw, len(devices)).astype(np.float64)

    fresh: Flags = np.zeros(len(devices), np.bool_)
    setpoint_kw, stale_for = np.zeros(len(devices)), np.zeros(len(devices), np.int32)
    if schedule.prices:
        fresh = ~among(agent, left_out)
        setpoint_kw = by_device(row_setpoints_kw(bids, *schedule.prices, schedule.fill, limits))
    held, expired = np.flatnonzero(~fresh), ~fresh
    setpoint_kw[held], stale_for[held] = 0.0, 1
    if last is not None and len(held):
        found, was = _find(devices[held], bids.names, last)
        kept = held[found]
        stale_for[kept] = np.maximum(1, last.stale_for[was] + schedule.interval - last.interval)
        expired[kept] = last.expired[was] | (stale_for[kept] > expire_after)
        setpoint_kw[kept] = np.where(expired[kept], 0.0, last.setpoint_kw[was])
    if schedule.switched_off:
        expired &= ~np.isin(agent, schedule.switched_off)
    within_kw = np.minimum(np.maximum(setpoint_kw, by_device(bids.p_min_kw)), by_device(bids.p_max_kw))
    if len(held):
        imbalance_kw = np.where(among(agent, left_out), 0.0, schedule.imbalance_kw)
        within_kw[held] = held_within(bids, owner, setpoint_kw, imbalance_kw)[held]
    never = np.full(len(devices), np.nan)
    head = schedule.interval, schedule.hash, schedule.price, bids.names
    return Setpoints(*head, agent, device, within_kw, stale_for, expired, never, schedule.switched_off)


def steps_kw(
    bids: Bids, interval: int, is_short: bool, last: Setpoints | None, limits: Limits
) -> dict[int, float]:
    """Returns the power of each agent whose limits for holding help to end a shortage, or else a surplus.

    A device that has nothing to hold goes to the limit that helps.
    """
    if bids.physical_kw is None:
        return {}
    schedule = Schedule(interval, None, None, imbalance_kw=1.0 if is_short else -1.0)
    told = dispatch(bids, schedule, bids.agent[:0], last, limits, np.iinfo(np.int32).max)
    owner = np.unique(bids.agent.astype(np.int64) * len(bids.names) + bids.device, return_inverse=True)[1]
    low_kw, high_kw, least_kw, most_kw = (
        np.bincount(owner, kw) for kw in (*bids.physical_kw.T, bids.p_min_kw, bids.p_max_kw)
    )
    is_narrowed = high_kw < most_kw if is_short else low_kw > least_kw
    power_kw = np.where(told.expired, high_kw if is_short else low_kw, told.setpoint_kw)
    moved = np.unique(told.agent[is_narrowed | (told.expired & (low_kw == high_kw))])
    return {agent: float(power_kw[told.agent == agent].sum()) for agent in moved.tolist()}


def cut_to(bids: Bids, setpoints: Setpoints, limits: Limits) -> Setpoints:
    """The stale rows, within the limits of `bids` too. A device that has no bid there keeps its setpoint."""
    schedule = Schedule(setpoints.interval, None, None, switched_off=setpoints.switched_off)
    as_they_are = replace(setpoints, expired=np.zeros_like(setpoints.expired))  # or defaults start from zero
    held = dispatch(bids, schedule, bids.agent, as_they_are, limits, int(setpoints.stale_for.max(initial=1)))
    found, was = _find(held.agent.astype(np.int64) * len(held.names) + held.device, held.names, setpoints)
    setpoint_kw = setpoints.setpoint_kw.copy()
    setpoint_kw[was] = np.where(setpoints.stale_for[was] > 0, held.setpoint_kw[found], setpoint_kw[was])
    return replace(setpoints, setpoint_kw=setpoint_kw)


def _find(devices: Ints, names: tuple[str, ...], last: Setpoints) -> tuple[Ints, Ints]:
    """Which of `devices` are in `last`, and where. A name's code may differ between intervals."""
    codes = {name: code for code, name in enumerate(names)}
    code = np.array([codes.get(name, -1) for name in last.names], np.int64)[last.device]
    known = np.flatnonzero(code >= 0)
    before = last.agent[known].astype(np.int64) * len(names) + code[known]
    _, found, was = np.intersect1d(devices, before, assume_unique=True, return_indices=True)
    return found, known[was]

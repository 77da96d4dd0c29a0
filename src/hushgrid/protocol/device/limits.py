"""What a host knows of its devices' limits, to which every held setpoint is cut.

A bid that is refused still tells them: a wrong price, or another device's bad row, takes nothing from the
power in a device's own rows. Where those can't be read either, the limits that were last known stand.
"""

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import ROUNDING_KW, Bids
from hushgrid.market.device_names import shared_names
from hushgrid.market.rewriting import clipped, room_beside_base
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import MAX_AGENT_KW, Floats, Index, Ints, among
from hushgrid.protocol.device.frozen import Frozen

_CODES = 1 << 31


def known_limits(
    read: Frozen, before: Bids, last: Setpoints | None, generators: Index, fleet: Fleet, expire_after: int
) -> Bids:
    """The sound bids, and for the other agents one row for each device in `last`, which gives its limits.

    `before` is what was known until this read. Of `generators`, devices that hold nothing get a row too.
    """
    if not len(read.unsound) or (last is None and not len(generators)):
        return read.sound
    now = read.whole.select(among(read.whole.agent, read.unsound))
    names, keys = now.names, _keys(now.agent, now.device)[among(now.agent, generators)]
    held_kw, expires = np.full(len(keys), np.nan), np.zeros(len(keys), np.bool_)
    if last is not None:
        held = last.select(among(last.agent, read.unsound))
        names, device = shared_names(names, held.names, held.device)
        keys = np.concatenate([_keys(held.agent, device), keys])
        held_kw = np.concatenate([held.setpoint_kw, held_kw])
        is_too_old = held.stale_for + read.interval - held.interval > expire_after
        expires = np.concatenate([held.expired | is_too_old, expires])
    keys, first = np.unique(keys, return_index=True)
    held_kw, expires = held_kw[first], expires[first]

    # A device whose limits were never known may keep what it holds. Old limits keep none from its default.
    was_least_kw, was_most_kw = _limits_kw(before.select(among(before.agent, read.unsound)), names, keys)
    was_least_kw = np.where(np.isnan(was_least_kw), np.minimum(held_kw, 0.0), was_least_kw)
    was_most_kw = np.where(np.isnan(was_most_kw), np.maximum(held_kw, 0.0), was_most_kw)
    was_least_kw[expires] = was_most_kw[expires] = 0.0
    least_kw, most_kw = _limits_kw(now, names, keys)
    least_kw = np.where(np.isnan(least_kw), np.fmin(was_least_kw, most_kw), least_kw)
    most_kw = np.where(np.isnan(most_kw), np.fmax(was_most_kw, least_kw), most_kw)

    agent, device = (part.astype(np.int32) for part in np.divmod(keys, _CODES))
    rating_kw = np.minimum(fleet.rating_of(agent), MAX_AGENT_KW)
    least_kw, most_kw = np.maximum(least_kw, -rating_kw), np.minimum(most_kw, rating_kw)
    price = np.full(len(keys), sum(fleet.limits) / 2)
    rows = Bids(names, agent, device, most_kw, least_kw, price, price).select(least_kw <= most_kw)
    return read.sound.joined(_within_rating_and_envelope(rows, fleet, read.interval))


def _within_rating_and_envelope(rows: Bids, fleet: Fleet, interval: int) -> Bids:
    """Cuts each agent's sum. If its duties alone pass its rating, the devices that have them hold nothing."""

    def of_its_agent(rows: Bids, row_kw: Floats) -> Floats:
        home = np.unique(rows.agent, return_inverse=True)[1]
        return np.bincount(home, row_kw).astype(np.float64)[home]

    rating_kw = fleet.rating_of(rows.agent) + ROUNDING_KW
    must_pass = (of_its_agent(rows, rows.p_min_kw) > rating_kw) & (rows.p_min_kw > 0)
    must_pass |= (of_its_agent(rows, rows.p_max_kw) < -rating_kw) & (rows.p_max_kw < 0)
    rows = rows.select(~must_pass)
    envelopes_kw = fleet.terms_at(interval).envelopes_of(rows.agent)
    import_kw, export_kw = np.minimum(envelopes_kw, room_beside_base(rows, fleet.rating_of(rows.agent)))
    return clipped(rows, import_kw, export_kw, fleet.limits)


def _keys(agent: Index, device: Index) -> Ints:
    return agent.astype(np.int64) * _CODES + device


def _limits_kw(bids: Bids, names: tuple[str, ...], keys: Ints) -> tuple[Floats, Floats]:
    """The least and the most power of each device in `keys`. NaN where its rows don't say."""
    row_keys = _keys(bids.agent, shared_names(names, bids.names, bids.device)[1])
    wanted = np.isin(row_keys, keys)
    seat = np.searchsorted(keys, row_keys[wanted])
    has_rows = np.bincount(seat, minlength=len(keys)) > 0

    def by_device(rows_kw: Floats) -> list[Floats]:
        rows_kw = np.where(np.isfinite(rows_kw) & ~(rows_kw[:, :1] > rows_kw[:, 1:]), rows_kw, np.nan)
        return [np.where(has_rows, np.bincount(seat, kw, len(keys)), np.nan) for kw in rows_kw.T]

    low_kw, high_kw = by_device(bids.physical_limits_kw[wanted])
    least_kw, most_kw = by_device(np.column_stack([bids.p_min_kw, bids.p_max_kw])[wanted])
    # Limits that are narrower than the bid are only for a participant.
    return np.where(least_kw < low_kw, least_kw, low_kw), np.where(most_kw > high_kw, most_kw, high_kw)

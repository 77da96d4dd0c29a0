"""How a home bids while its substation is relieved, and for a day after: as a fixed load.

A bid that a premium had shifted would respond at prices at which nobody else does, and so be seen. The load
is what the home wants at the last price. In the relief its devices may also draw only a step more than they
last did, unless that costs the home more than the premium. So even a fall in the price brings no surge.

No price can move a fixed load, so it gives way by itself to a shortage or a surplus that the records show.
It then does not come back for two hours, or it would bring the same imbalance about again.

A generator's bid is likewise cut by its last setpoint, in the ramp before an outage.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import dropwhile, takewhile

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.outages import Outage
from hushgrid.market.outlook import HOUR
from hushgrid.market.reliefs import Relief
from hushgrid.market.rewriting import are_base, clipped
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import MAX_AGENT_KW, Flags, Floats, Index, Limits, among

GIVES_WAY_FOR = 2 * HOUR


def relieved(
    bids: Bids,
    chosen: Flags,
    relief: Relief,
    price: float,
    last: Setpoints | None,
    limits: Limits,
    imbalances_kw: Sequence[float] = (),
) -> Bids:
    """Fixes the chosen rows. `relief`, `price` and `last` are all of the record before.

    `imbalances_kw` are those of the records in the last `GIVES_WAY_FOR` intervals, in order, or else zero.
    Bids that make no sense stay as they are, and so stay refused.
    """
    chosen = chosen & ~among(bids.agent, bids.unsound_agents())
    rows = bids.select(chosen)
    drawn_kw, unlimited_kw = _drawn_kw(last, rows.agent), np.full(len(rows.agent), np.inf)
    row_kw = rows.power_kw(price, limits)
    sign, given_way_kw = _giving_way(imbalances_kw)
    due_kw = drawn_kw - given_way_kw / relief.homes
    if sign > 0:
        row_kw = clipped(rows, due_kw, unlimited_kw, limits).power_kw(price, limits)
    elif sign < 0:
        row_kw = clipped(rows, unlimited_kw, -due_kw, limits).power_kw(price, limits)
    if relief.step_kw is not None:
        most_kw = clipped(rows, drawn_kw + relief.step_kw, unlimited_kw, limits).power_kw(-np.inf, limits)
        row_kw = np.minimum(row_kw, np.maximum(most_kw, rows.power_kw(price + relief.premium, limits)))
    return bids.select(~chosen).joined(_fixed_at(rows, np.clip(row_kw, rows.p_min_kw, rows.p_max_kw), limits))


def ramped_down(
    bids: Bids, outages: Sequence[Outage], interval: int, last: Setpoints | None, limits: Limits
) -> Bids:
    """Takes an even step off the output of each generator whose outage has begun, as far as its bid allows.

    What it may no longer give is priced above the cap, so that it can still hold that.
    """
    left = {
        each.agent: each.out_from - interval for each in outages if each.first <= interval < each.out_from
    }
    chosen = np.isin(bids.agent, list(left))
    if not chosen.any():
        return bids
    chosen &= ~among(bids.agent, bids.unsound_agents())
    rows = bids.select(chosen)
    gave_kw = np.minimum(-_drawn_kw(last, rows.agent), -np.bincount(rows.agent, rows.p_min_kw)[rows.agent])
    most_kw = np.maximum(gave_kw, 0.0) * (1 - 1 / np.array([left[agent] for agent in rows.agent.tolist()]))
    cut = clipped(rows, np.full(len(most_kw), np.inf), most_kw, limits)
    return bids.select(~chosen).joined(cut).joined(_only_to_hold(rows, rows.p_min_kw - cut.p_min_kw, limits))


def _only_to_hold(rows: Bids, less_kw: Floats, limits: Limits) -> Bids:
    """Returns rows by which those devices can hold so much less, and which no price of the market takes."""
    above, physical_kw = np.full_like(less_kw, limits[1] + 1), np.zeros((len(less_kw), 2))
    return Bids(rows.names, rows.agent, rows.device, 0 * less_kw, less_kw, above, above, physical_kw)


def _fixed_at(rows: Bids, row_kw: Floats, limits: Limits) -> Bids:
    """Returns rows that have that power at every price of the market, and the same ends as before.

    So a device that must hold is cut to its own limits, and never to a bid that did not clear.
    """
    below = np.full_like(row_kw, limits[0] - 1)
    upper = replace(
        rows, p_min_kw=row_kw, price_lo=below, price_hi=below, physical_kw=rows.physical_limits_kw
    )
    return upper.joined(_only_to_hold(rows, rows.p_min_kw - row_kw, limits))


def _giving_way(imbalances_kw: Sequence[float]) -> tuple[float, float]:
    """Returns the sign of the newest run of imbalances, and how much less all the homes are to draw for it.

    That is zero once the run has ended. Not every home can give way, so each is asked for twice its share,
    and for more with each record. If that has been too much, they take back a part.
    """
    run_kw = [*takewhile(bool, dropwhile(lambda kw: not kw, reversed(imbalances_kw)))][::-1]
    total_kw, gain = 0.0, 1.0
    for before_kw, imbalance_kw in zip([*run_kw[:1], *run_kw], run_kw, strict=False):
        gain *= 2 if before_kw * imbalance_kw > 0 else 0.6
        total_kw += gain * imbalance_kw
    return (np.sign(run_kw[0]), total_kw * bool(imbalances_kw[-1])) if run_kw else (0.0, 0.0)


def _drawn_kw(last: Setpoints | None, agents: Index) -> Floats:
    """Returns what each agent's devices were told, but for `base`. If that is unknown, it is very little."""
    if last is None or not len(last.agent):
        return np.full(len(agents), -MAX_AGENT_KW)
    known, home = np.unique(last.agent, return_inverse=True)
    drawn_kw = np.bincount(home, last.setpoint_kw * ~are_base(last.names)[last.device])
    return np.where(
        among(agents, known), drawn_kw.take(known.searchsorted(agents), mode="clip"), -MAX_AGENT_KW
    )

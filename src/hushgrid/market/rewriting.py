"""How a home rewrites its rows at the gate, for its rating, its envelope and the fee on imports.

So the pass knows nothing of these. Each cuts the rows at the home's *own price*: the one at which they add
up to a limit, or to zero. That price never leaves the home. The steps taken depend on how many rows a home
has, and never on their numbers.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from hushgrid.market.bids import Bids, share_given_up
from hushgrid.market.terms import HomeTerms
from hushgrid.market.units import Flags, Floats, Index, Ints, Limits, among

ON_OR_OFF = " (on or off)"
"""Ends the name of a device that can run only at either end of its row, a step that is never cut."""
_NOISE_KW = 1e-9
_MOST_OVER_A_RATING = 4
"""A bid of over so many times its rating is a mistake, such as watts for kW. Cut, it would still be false."""
_NUDGE = 1e-13  # of a price: enough to part two steps, and far less than any market tells apart


def under_terms(bids: Bids, terms: HomeTerms, generators: Index, limits: Limits) -> Bids:
    """Bids that make no sense stay as they are, and so stay refused."""
    if terms.fee:
        bids = with_fee(bids, terms.fee, ~among(bids.agent, generators))
    if len(terms.agent):
        bids = clipped(bids, *terms.envelopes_of(bids.agent), limits)
    return bids


def within_ratings(
    bids: Bids, rating_of: Callable[[Index], Floats], generators: Index, limits: Limits
) -> Bids:
    """Cuts each home's bid to its rating, since being left out would show when its car is plugged in.

    A bid stays beyond its rating if it is a generator's or a mistake, or passes it at every price.
    """
    if not len(over := bids.unsound_agents(rating_of)):
        return bids
    mistaken = bids.unsound_agents(lambda agents: _MOST_OVER_A_RATING * rating_of(agents))
    is_cut = among(bids.agent, np.setdiff1d(over, np.union1d(mistaken, generators)))
    return clipped(bids, *room_beside_base(bids, np.where(is_cut, rating_of(bids.agent), np.inf)), limits)


def room_beside_base(bids: Bids, rating_kw: Floats) -> tuple[Floats, Floats]:
    """Returns, by row, how much its home's other devices may draw and give within that rating."""
    home = np.unique(bids.agent, return_inverse=True)[1]
    most_kw, least_kw = (
        np.bincount(home, np.where(is_base(bids) & np.isfinite(row_kw), row_kw, 0.0))[home]
        for row_kw in (bids.p_max_kw, bids.p_min_kw)
    )
    return rating_kw - most_kw, rating_kw + least_kw


def is_base(bids: Bids) -> Flags:
    """By row: load that is only metered, which an envelope does not count. A home may have several such."""
    return are_base(bids.names)[bids.device]


def are_base(device_names: tuple[str, ...]) -> Flags:
    names = (name.strip().lower() for name in device_names)
    return np.array([name == "base" or name.startswith("base (") for name in names], np.bool_)


def _is_on_or_off(bids: Bids) -> Flags:
    return np.array([name.rstrip().lower().endswith(ON_OR_OFF) for name in bids.names], np.bool_)[bids.device]


def clipped(bids: Bids, import_kw: Floats, export_kw: Floats, limits: Limits) -> Bids:
    """Keeps the sum of each home's devices, other than `base`, within its limits. Those are given by row.

    What a home must draw at the cap, or must give at the floor, always passes.
    """
    chosen = np.isfinite(np.minimum(import_kw, export_kw))
    if not chosen.any():
        return bids
    chosen &= ~is_base(bids) & ~among(bids.agent, bids.unsound_agents())
    rows = bids.select(chosen)
    if _is_on_or_off(rows).any():
        rows = _with_steps_settled(rows, import_kw[chosen], export_kw[chosen], limits)
    columns = np.stack([bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi])
    columns[:, chosen] = _cut(rows, import_kw[chosen], export_kw[chosen], limits)
    return replace(Bids(bids.names, bids.agent, bids.device, *columns), physical_kw=bids.physical_limits_kw)


def _with_steps_settled(rows: Bids, import_kw: Floats, export_kw: Floats, limits: Limits) -> Bids:
    """Fixes on-or-off steps until no limit touches one. The other devices make up for that.

    At first, steps at one price take turns, so that a limit touches only one of them.
    """
    turn = _Homes(rows).turns(_is_on_or_off(rows))
    nudge = turn * _NUDGE * np.maximum(np.abs(rows.price_lo), 1) * np.where(rows.price_lo > limits[0], -1, 1)
    for shift in (nudge, *[0 * nudge] * int(turn.max())):
        rows = _with_touched_steps_fixed(rows, shift, import_kw, export_kw, limits)
    return rows


def _with_touched_steps_fixed(
    rows: Bids, nudge: Floats, import_kw: Floats, export_kw: Floats, limits: Limits
) -> Bids:
    """A step is off if in doubt. If the home would then give too much, those that fit are switched on."""
    homes, is_whole = _Homes(rows), _is_on_or_off(rows)
    turn = homes.turns(is_whole)
    in_turn = replace(rows, price_lo=rows.price_lo + nudge, price_hi=rows.price_hi + nudge)
    high_kw, low_kw, *_ = _cut(in_turn, import_kw, export_kw, limits)
    is_off = is_whole & (high_kw < rows.p_max_kw - _NOISE_KW)
    is_on = is_whole & ~is_off & (low_kw > rows.p_min_kw + _NOISE_KW)
    step_kw = rows.power_kw(-np.inf, limits) - rows.p_min_kw

    def settled() -> Bids:
        most_kw = np.where(is_off & ~is_on, rows.p_min_kw, rows.p_max_kw)
        return replace(rows, p_max_kw=most_kw, p_min_kw=np.where(is_on, most_kw, rows.p_min_kw))

    for each in range(turn.max(initial=0) + 1):
        most_kw, least_kw = (homes.own_total(settled().power_kw(at, limits)) for at in (-np.inf, np.inf))
        fits = (step_kw > 0) & (least_kw + step_kw <= import_kw + _NOISE_KW)
        is_on |= is_off & (turn == each) & fits & (most_kw < -export_kw - _NOISE_KW)
    return settled()


def _cut(rows: Bids, import_kw: Floats, export_kw: Floats, limits: Limits) -> tuple[Floats, ...]:
    """What is left of each row between the limits: `p_max_kw`, `p_min_kw`, `price_lo` and `price_hi`."""
    homes = _Homes(rows)
    most_kw = np.maximum(import_kw[homes.first_row], homes.total(rows.power_kw(np.inf, limits)))
    least_kw = np.minimum(-export_kw[homes.first_row], homes.total(rows.power_kw(-np.inf, limits)))
    high_kw, low_price = homes.meeting(most_kw)
    low_kw, high_price = homes.meeting(least_kw)
    return high_kw, np.minimum(low_kw, high_kw), low_price, np.maximum(low_price, high_price)


def with_fee(bids: Bids, fee: float, chosen: Flags) -> Bids:
    """The chosen rows are in their home's own price, which is the market's plus the fee while it imports.

    So each row is cut in two where the home's net power is zero, and the importing part moves down.
    A step that can't be cut moves down whole, by the fee on its importing share.
    """
    chosen = chosen & ~among(bids.agent, bids.unsound_agents())
    rows = bids.select(chosen)
    homes = _Homes(rows)
    cut_kw, cut_price = homes.meeting(np.zeros(len(homes.first_row)))
    is_whole = _is_on_or_off(rows)
    importing_share = (rows.p_max_kw - cut_kw) / np.maximum(rows.p_max_kw - rows.p_min_kw, _NOISE_KW)
    down = np.where(is_whole, fee * importing_share, fee)
    cut_kw = np.where(is_whole, rows.p_min_kw, cut_kw)
    importing = replace(rows, p_min_kw=cut_kw, price_lo=rows.price_lo - down, price_hi=cut_price - down)
    exporting = replace(rows, p_max_kw=0 * cut_kw, p_min_kw=rows.p_min_kw - cut_kw, price_lo=cut_price)
    if rows.physical_kw is not None:
        exporting = replace(exporting, physical_kw=0 * rows.physical_kw)
    return bids.select(~chosen).joined(importing).joined(exporting)


def held_within(
    bids: Bids, seat: Ints | Index, wanted_kw: Floats, imbalance_kw: Floats | float = 0.0
) -> Floats:
    """Each device's `wanted_kw`, cut to its own limits and then to its home's. `seat` is each row's device.

    Where a home's sum is too large, the devices above their power at its own price give way pro rata.
    One that is only on or off can't, so it keeps within its own row, and the others make up for it.
    A limit that is narrower than a device's bid counts only against an `imbalance_kw` that it helps to end.
    """

    def by_device(row_kw: Floats) -> Floats:
        return np.bincount(seat, row_kw, len(wanted_kw)).astype(np.float64)

    least_kw, most_kw = by_device(bids.p_min_kw), by_device(bids.p_max_kw)
    if bids.physical_kw is None:
        return np.clip(wanted_kw, least_kw, most_kw)
    low_kw, high_kw = map(by_device, bids.physical_kw.T)
    low_kw = np.where(imbalance_kw < 0, low_kw, np.minimum(low_kw, least_kw))
    high_kw = np.where(imbalance_kw > 0, high_kw, np.maximum(high_kw, most_kw))
    power_kw = np.clip(wanted_kw, low_kw, high_kw)
    whole = seat[_is_on_or_off(bids)]
    power_kw[whole] = np.clip(wanted_kw, least_kw, most_kw)[whole]
    home, counted = np.zeros(len(wanted_kw), np.int64), np.zeros(len(wanted_kw))
    home[seat] = np.unique(bids.agent, return_inverse=True)[1]
    counted[seat] = ~is_base(bids)
    for sign, limit_kw in (1, most_kw), (-1, least_kw):
        beyond_kw = sign * (power_kw - limit_kw) * counted
        spare_kw = np.maximum(beyond_kw, 0.0)
        share = np.bincount(home, beyond_kw) / np.maximum(np.bincount(home, spare_kw), 1e-12)
        power_kw -= sign * spare_kw * np.clip(share, 0.0, 1.0)[home]
    return power_kw


class _Homes:
    """Sound rows, by home.

    A home's sum is straight between its *corners*: each price at which a row bends, once before any step
    there and once after. Corner 2n and corner 2n + 1 are those of bend n.
    """

    def __init__(self, rows: Bids) -> None:
        self._rows = rows
        _, self.first_row, self._home, self._counts = np.unique(rows.agent, True, True, True)
        bends = np.concatenate([rows.price_lo, rows.price_hi])
        self._bends = bends[np.lexsort((bends, np.tile(self._home, 2)))]
        self._is_step = rows.price_lo == rows.price_hi

    def total(self, row_kw: Floats) -> Floats:
        return np.bincount(self._home, row_kw, len(self._counts)).astype(np.float64)

    def own_total(self, row_kw: Floats) -> Floats:
        """Returns, by row, its home's total."""
        return self.total(row_kw)[self._home]

    def turns(self, chosen: Flags) -> Ints:
        """Returns each chosen row's place among those of its home, and 0 for any other row."""
        in_order = np.flatnonzero(chosen)[np.argsort(self._home[chosen], kind="stable")]
        turn, home = np.zeros(len(chosen), np.int64), self._home[in_order]
        turn[in_order] = np.arange(len(home)) - np.searchsorted(home, home)
        return turn

    def meeting(self, level_kw: Floats) -> tuple[Floats, Floats]:
        """Each row's power where its home's sum meets the level, and the row's own price nearest to there."""
        right = 4 * np.cumsum(self._counts) - 1
        left = right - 4 * self._counts + 1
        for _ in range(int(4 * self._counts.max(initial=0)).bit_length()):
            middle = (left + right) // 2
            is_above = (self.total(self._at(middle)[0]) >= level_kw) | (middle == left)
            left, right = np.where(is_above, middle, left), np.where(is_above, right, middle)
        (from_kw, from_price), (to_kw, to_price) = self._at(left), self._at(right)
        fall_kw = np.maximum(self.total(from_kw - to_kw), 1e-30)
        fill = np.clip((self.total(from_kw) - level_kw) / fall_kw, 0.0, 1.0)[self._home]
        rows = self._rows
        power_kw = np.clip(from_kw + fill * (to_kw - from_kw), rows.p_min_kw, rows.p_max_kw)
        with np.errstate(over="ignore"):  # it works in halves, since the whole difference may overflow
            price = 2 * (from_price / 2 + fill * (to_price / 2 - from_price / 2))
        return power_kw, np.clip(np.clip(price, from_price, to_price), rows.price_lo, rows.price_hi)

    def _at(self, corner: Ints) -> tuple[Floats, Floats]:
        """Each row's power at its home's corner, and that corner's price."""
        rows, own = self._rows, corner[self._home]
        price = self._bends[own // 2]
        share = share_given_up(price, rows.price_lo, rows.price_hi)
        share += self._is_step & (price == rows.price_lo) & (own % 2 == 1)
        return rows.p_max_kw - share * (rows.p_max_kw - rows.p_min_kw), price

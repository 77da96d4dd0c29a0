"""The grid connection: whether a record has the right bid for it, and the import that follows from that.

The residual is judged from the devices' own rows. A device that left no row, or that had missed a record,
may hold what the ledger last gave it, so the meter may read anything between the two.
"""

import math
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from hushgrid.market.connection import Terms as GridTerms
from hushgrid.market.units import Flags, Floats, Ints
from hushgrid_testbed.check.central import Curves
from hushgrid_testbed.check.devices import Blame, Conduct, Offers
from hushgrid_testbed.check.evidence import Terms
from hushgrid_testbed.check.orders import GUARD_INTERVALS
from hushgrid_testbed.check.records import Entry
from hushgrid_testbed.check.shaping import Turnover, edges_kw, further_field, premium_at, wrong_bands

UNLIMITED_KW = 1e9
"""As docs/grid.md has it."""
_STEP_KW, _ROUNDED_FROM_HOMES = 100.0, 3000
"""Of the residual, likewise."""
_DOUBT_A_HOME_KW = 5.0
"""As docs/schedule.md has it."""
_WATT_KW = 0.001
_TWO_HOURS = 24
"""How long the guard lasts after an event that is cancelled before it has begun."""


def grid_curves(terms: Terms, entry: Entry) -> Curves:
    """From the record's own figures. The residual is the first row. No rows without a grid connection."""
    limits, price = entry.grid_terms, entry.wholesale_price or 0.0
    if limits is None:
        return Curves(*np.empty((4, 0)))
    residual_kw = entry.residual_kw or 0.0
    rows = [
        (residual_kw, residual_kw, 0.0),
        (0.0, -UNLIMITED_KW, math.inf),
        (0.0 if limits.island else UNLIMITED_KW, 0.0, -math.inf),
    ]
    within_kw = np.clip(edges_kw(entry), -limits.export_limit_kw, limits.limit_kw).tolist()
    for low_kw, high_kw in pairwise(
        sorted({-limits.export_limit_kw, 0.0, limits.target_kw, limits.limit_kw, *within_kw})
    ):
        middle_kw = (low_kw + high_kw) / 2
        premium = premium_at(entry, middle_kw)
        if middle_kw < 0:
            rows.append((high_kw - low_kw, 0.0, price - limits.export_spread + premium))
        else:
            rows.append(
                (0.0, low_kw - high_kw, price + limits.peak_price * (middle_kw > limits.target_kw) + premium)
            )
    most_kw, least_kw, steps = np.array(rows).T
    steps = np.clip(steps, terms.price_floor, terms.price_cap)
    return Curves(most_kw, least_kw, steps, steps)


def judge_import(entry: Entry, curves: Curves, implied_kw: Floats, tolerance: float, blame: Blame) -> None:
    """`implied_kw` is each row's power by the record's bracket and fill, so its ties share as devices' do."""
    assert entry.price is not None
    if entry.grid_terms is None:
        return
    import_kw, due_kw = entry.import_kw or 0.0, -float(implied_kw[1:].sum())
    if abs(import_kw - due_kw) > _WATT_KW:
        blame.say(2, f"import_kw is {import_kw:.10g}, and the record's bracket and fill give {due_kw:.10g}")
    least_kw = -float(curves.most_kw(entry.price - tolerance)[1:].sum())
    most_kw = -float(curves.least_kw(entry.price + tolerance)[1:].sum())
    if not least_kw - _WATT_KW <= import_kw <= most_kw + _WATT_KW:
        blame.say(2, f"the grid would not give {import_kw:.10g} kW at any price near {entry.price:.8g}")


class Connection:
    """Follows the records in order. Arrays are by seat."""

    def __init__(self, terms: Terms) -> None:
        self._terms = terms
        self._previous: Entry | None = None
        self._last_fresh: Entry | None = None
        first_kw = float(terms.grid.other_kw[0]) if terms.grid else math.nan
        self._reading_kw = first_kw, first_kw
        """The least and the most that the meter can have read in the last interval."""
        self._held_kw: Floats = np.empty((2, 0))
        """The same for each device, by the ledger alone."""
        self._fresh_in: Floats = np.empty(0)

    def make_room(self, before: Ints) -> None:
        if self._terms.grid and len(before):
            self._held_kw = np.insert(self._held_kw, before, 0.0, axis=1)
            self._fresh_in = np.insert(self._fresh_in, before, -np.inf)

    def judge(self, entry: Entry, blame: Blame) -> None:
        previous, self._previous = self._previous, entry
        if previous and previous.status == "fresh":
            self._last_fresh = previous
        grid = self._terms.grid
        figures = entry.wholesale_price, entry.residual_kw, entry.import_kw, entry.over_limit_kw
        given = [each is not None for each in (*figures, entry.meter_stale, entry.grid_terms)]
        if grid is None or not all(given):
            if grid or any(given):
                blame.say(2, "the record and the scenario differ on whether there is a grid connection")
            return
        limits = entry.controls.terms if entry.controls and entry.controls.terms else grid.terms
        own_kw, above = limits.target_kw, []
        for first, end, cap_kw, guard_kw, premium, called, cancelled in (
            entry.controls.events if entry.controls else ()
        ):
            stop = end if cancelled is None else cancelled
            guard_ends = stop + (GUARD_INTERVALS if stop > first else _TWO_HOURS)
            is_guarded = max(called, first - GUARD_INTERVALS) <= entry.interval < guard_ends
            most_kw = cap_kw if first <= entry.interval < stop else guard_kw
            if is_guarded and own_kw < most_kw < limits.limit_kw:
                above.append((most_kw, premium))
            elif is_guarded and most_kw < limits.limit_kw:
                limits = replace(
                    limits,
                    target_kw=min(limits.target_kw, most_kw),
                    peak_price=max(limits.peak_price, premium),
                )
        target_kw = limits.target_kw
        if entry.status == "fresh" and (above := [each for each in above if each[1] > limits.peak_price]):
            limits = self._under_a_ceiling(entry, limits, *min(above))
        if entry.grid_terms != limits:
            blame.say(2, f"the grid's terms are {entry.grid_terms}, and should be {limits}")
        if entry.wholesale_price != (price := grid.wholesale_price[entry.interval]):
            blame.say(2, f"wholesale_price is {entry.wholesale_price}, and the scenario has {price}")
        import_kw = entry.import_kw or 0.0
        over_kw = max(import_kw - limits.limit_kw, 0.0) + min(import_kw + limits.export_limit_kw, 0.0)
        if abs((entry.over_limit_kw or 0.0) - over_kw) > _WATT_KW:
            blame.say(1, f"over_limit_kw is {entry.over_limit_kw}, and the import is {over_kw:.10g} kW over")
        if entry.status == "stale" and import_kw != (previous.import_kw if previous else 0.0):
            blame.say(4, "a stale record does not repeat the previous import_kw")
        if limits.island:
            if entry.residual_kw or entry.meter_stale:
                blame.say(1, "an island has no meter, yet the record has a residual or calls it stale")
        elif entry.interval == (previous.interval + 1 if previous else 0):
            rounding_kw = _STEP_KW / 2 * (entry.homes_enrolled >= _ROUNDED_FROM_HOMES)
            turnover = self._turnover(entry, previous, rounding_kw)
            self._judge_residual(entry, previous, limits.meter_range_kw, turnover, blame)
            for what in wrong_bands(
                grid.shaping, entry, previous, self._reading_kw, rounding_kw, turnover, target_kw
            ):
                blame.say(2, what)

    def read_the_meter(
        self, entry: Entry, scheduled: Flags, power_kw: Floats, offers: Offers, conduct: Conduct
    ) -> None:
        """`power_kw` is that of the devices that the record has `scheduled`."""
        if self._terms.grid is None:
            return
        self._fresh_in[scheduled] = entry.interval
        held_kw = np.where(entry.interval - self._fresh_in > self._terms.expire_after, 0.0, self._held_kw)
        enveloped = offers.by_device(offers.curves.p_min_kw), offers.by_device(offers.curves.p_max_kw)
        choices_kw = [np.clip(held_kw, *offers.limits_kw), np.clip(held_kw, *enveloped)]
        choices_kw.append(np.where(offers.made, choices_kw[0], held_kw))  # one that is unplugged may remember
        ends_kw = np.min(choices_kw, axis=(0, 1)), np.max(choices_kw, axis=(0, 1))
        self._held_kw = np.where(scheduled, power_kw, ends_kw)
        shown_kw = np.where(conduct.has_row, conduct.setpoint_kw, self._held_kw)
        both_kw = np.concatenate([self._held_kw, shown_kw])[:, offers.made]
        other_kw = float(self._terms.grid.other_kw[entry.interval])
        self._reading_kw = other_kw + both_kw.min(axis=0).sum(), other_kw + both_kw.max(axis=0).sum()

    def _under_a_ceiling(self, entry: Entry, limits: GridTerms, most_kw: float, premium: float) -> GridTerms:
        """Returns the terms that a record may have under a cap or a guard that is above the target."""
        assert entry.grid_terms and entry.price_hi is not None
        import_kw, reached = entry.import_kw or 0.0, replace(limits, target_kw=most_kw, peak_price=premium)
        slack_kw = _WATT_KW + _STEP_KW / 2 * (entry.homes_enrolled >= _ROUNDED_FROM_HOMES)
        if entry.grid_terms == reached:
            return reached if import_kw > most_kw - slack_kw else limits
        if import_kw <= most_kw + slack_kw:
            return replace(limits, limit_kw=most_kw) if entry.grid_terms.limit_kw == most_kw else limits
        due = (entry.wholesale_price or 0.0) + premium + premium_at(entry, most_kw + _WATT_KW)
        return limits if entry.price_hi >= min(due, self._terms.price_cap) else reached

    def _turnover(self, entry: Entry, previous: Entry | None, rounding_kw: float) -> Turnover:
        """A leader that does not know the last fresh record moves nothing."""
        last = self._last_fresh
        if last is None or previous is None or entry.status == "stale":
            return Turnover()
        homes, home_kw = entry.homes - last.homes, last.homes_kw / max(last.homes, 1)
        drifts_kw = [0.0]
        if previous.status == "stale" and not entry.meter_stale:
            held_kw = last.homes_kw + sum(last.generators.values()) + (previous.residual_kw or 0.0)
            drifts_kw += [kw - held_kw for kw in self._reading_kw]
        moves_kw = [0.0, *(homes * home_kw - kw for kw in drifts_kw)]
        slack_kw = abs(homes) * max(abs(home_kw), _DOUBT_A_HOME_KW) + _WATT_KW
        slack_kw += rounding_kw * (3 if previous.status == "stale" else bool(homes))
        return Turnover(min(moves_kw) - slack_kw, max(moves_kw) + slack_kw)

    def _judge_residual(
        self, entry: Entry, previous: Entry | None, range_kw: float, turnover: Turnover, blame: Blame
    ) -> None:
        least_kw, most_kw = self._reading_kw
        plausible = [abs(least_kw) <= range_kw, abs(most_kw) <= range_kw]
        if (not entry.meter_stale) not in plausible:
            blame.say(1, f"meter_stale is {entry.meter_stale}, and the meter read {least_kw:.10g} kW")
        if entry.meter_stale:
            least_kw = most_kw = (previous.residual_kw or 0.0) if previous else 0.0
        elif previous and previous.status == "stale":
            least_kw, most_kw = (
                (previous.residual_kw or 0.0) - kw for kw in (turnover.most_kw, turnover.least_kw)
            )
        elif previous:
            scheduled_kw = previous.homes_kw + sum(previous.generators.values())
            scheduled_kw = further_field(entry, "shape").get(
                "last_kw", scheduled_kw
            )  # it is judged with the bands
            least_kw, most_kw = least_kw - scheduled_kw, most_kw - scheduled_kw
        residual_kw = entry.residual_kw or 0.0
        off_kw = min(max(residual_kw, least_kw), most_kw) - residual_kw
        is_exact = least_kw - _WATT_KW <= residual_kw <= most_kw + _WATT_KW
        if not (is_exact or self._is_harmless_rounding(entry, off_kw)):
            blame.say(1, f"residual_kw is {entry.residual_kw}, and the meter gives {least_kw:.10g}")

    def _is_harmless_rounding(self, entry: Entry, off_kw: float) -> bool:
        """Returns whether the grid gives the true import too, at the record's prices, within its limits."""
        if entry.price_lo is None or entry.price_hi is None or entry.homes_enrolled < _ROUNDED_FROM_HOMES:
            return False
        unrounded = replace(entry, residual_kw=(entry.residual_kw or 0.0) + off_kw)
        curves, true_kw = grid_curves(self._terms, unrounded), (entry.import_kw or 0.0) + off_kw
        least_kw = -float(curves.most_kw(entry.price_lo)[1:].sum())
        most_kw = -float(curves.least_kw(entry.price_hi)[1:].sum())
        is_rounded = (entry.residual_kw or 0.0) % _STEP_KW == 0 and abs(off_kw) <= _STEP_KW / 2 + _WATT_KW
        return is_rounded and not entry.over_limit_kw and least_kw - _WATT_KW <= true_kw <= most_kw + _WATT_KW

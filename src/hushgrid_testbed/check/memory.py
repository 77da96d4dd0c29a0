"""What each device must remember from one interval to the next: what to hold, and what it last acted on.

A device without a fresh setpoint holds its last one, clipped to its present limits. Once cut, it stays cut.
In an interval in which it acted on no row, it may have been cut or not, so what it holds is in general a
range. It may go to its default, the power nearest zero, when it has
nothing to hold or its setpoint is older than `expire_after`, and must once it has held for that many rows.
(The two differ when its host was down and skipped intervals.) After its disk was lost or rolled back,
nobody can say what it remembers, so only its limits bind it until its next fresh setpoint.

A home's sum must also be within its envelope. Only where it is at that limit may a device have given way, and
never past its power at the home's own price.
"""

import numpy as np

from hushgrid.market.units import Flags, Floats, Ints
from hushgrid_testbed.check.devices import Blame, Conduct, Offers

_CLOCK_ERROR_S = 0.05


class Memory:
    """Arrays are by seat."""

    def __init__(self, expire_after: int, has_envelopes: bool) -> None:
        self._expire_after = expire_after
        self._sides = (1, -1) if has_envelopes else ()
        self._low_kw: Floats = np.empty(0)
        self._high_kw: Floats = np.empty(0)
        """The ends of what it may hold."""
        self._may_be_between: Flags = np.empty(0, np.bool_)
        """Only after two different cuts that may not have been made. After one it is at either end."""
        self._own_cut_kw: Floats = np.empty(0)
        """One more power between the ends, or NaN. See `allow_a_cut`."""
        self._fresh_in: Floats = np.empty(0)
        """The interval of its last fresh setpoint, or minus infinity if it may have nothing to hold."""
        self._held_rows: Ints = np.empty(0, np.int64)
        self._confused: Flags = np.empty(0, np.bool_)
        self._acted_at: Floats = np.empty(0)
        self._too_late_from: Floats = np.empty(0)
        """It has called a record too late, so it can't have acted on anything before this time."""

    def make_room(self, before: Ints) -> None:
        if len(before):
            self._low_kw = np.insert(self._low_kw, before, 0.0)
            self._high_kw = np.insert(self._high_kw, before, 0.0)
            self._may_be_between = np.insert(self._may_be_between, before, False)
            self._own_cut_kw = np.insert(self._own_cut_kw, before, np.nan)
            self._fresh_in = np.insert(self._fresh_in, before, -np.inf)
            self._held_rows = np.insert(self._held_rows, before, 0)
            self._confused = np.insert(self._confused, before, False)
            self._acted_at = np.insert(self._acted_at, before, -np.inf)
            self._too_late_from = np.insert(self._too_late_from, before, -np.inf)

    def judge_holding(self, offers: Offers, conduct: Conduct, disk_lost: Flags, blame: Blame) -> None:
        self._confused |= disk_lost
        holding = conduct.has_row & ~conduct.fresh
        if holding.any():
            self._judge_held(np.flatnonzero(holding), offers, conduct, blame)
        is_certain = conduct.fresh | (conduct.has_row & ~np.isnan(conduct.acted_at))
        low_kw, high_kw = self._low_kw.copy(), self._high_kw.copy()
        for end_kw, widen in ((self._low_kw, np.minimum), (self._high_kw, np.maximum)):
            cut_kw = np.where(conduct.has_row, conduct.setpoint_kw, np.clip(end_kw, *offers.limits_kw))
            self._may_be_between |= (
                (low_kw < high_kw) & offers.made & (cut_kw != low_kw) & (cut_kw != high_kw)
            )
            np.copyto(end_kw, np.where(is_certain, cut_kw, widen(end_kw, cut_kw)), where=offers.made)
        self._may_be_between &= self._low_kw < self._high_kw
        self._own_cut_kw[self._low_kw == self._high_kw] = np.nan
        self._fresh_in[conduct.fresh] = blame.interval
        self._fresh_in[~offers.made] = -np.inf  # an unplugged car need not remember
        self._held_rows += holding
        self._held_rows[conduct.fresh] = 0
        self._confused &= disk_lost | ~conduct.fresh

    def allow_a_cut(self, seats: Flags, limits_kw: tuple[Floats, Floats]) -> None:
        """A generator that never heard that it was taken out has held within the limits of its own bid.

        The late record's row is another cut that may not have been made, so this one can lie in between.
        """
        for end_kw in self._low_kw, self._high_kw:
            cut_kw = np.clip(end_kw, *limits_kw)
            is_new = seats & (self._low_kw < cut_kw) & (cut_kw < self._high_kw) & (cut_kw != self._own_cut_kw)
            self._may_be_between |= is_new & ~np.isnan(self._own_cut_kw)
            np.copyto(self._own_cut_kw, cut_kw, where=is_new)
        for end_kw, widen in ((self._low_kw, np.minimum), (self._high_kw, np.maximum)):
            np.copyto(end_kw, widen(end_kw, np.clip(end_kw, *limits_kw)), where=seats)

    def judge_order(self, committed_at: float, conduct: Conduct, blame: Blame) -> None:
        early_s, late_s = committed_at - conduct.acted_at, self._acted_at - conduct.acted_at
        blame.devices(3, early_s > 0, "a device acted before the record was committed", early_s=early_s)
        blame.devices(3, late_s > 0, "a device acted on an older record after this one", later_s=late_s)
        np.fmax(self._acted_at, conduct.acted_at, out=self._acted_at)

    def judge_age(self, fresh_until: float, ignored: Flags, conduct: Conduct, blame: Blame) -> None:
        """A participant follows its record if that comes in time, and only then."""
        late_s = conduct.acted_at - fresh_until
        blame.devices(
            3, conduct.fresh & (late_s > 0), "a device took a record as fresh too late", late_s=late_s
        )
        if fresh_until < np.inf:
            self._too_late_from[ignored] = fresh_until - _CLOCK_ERROR_S
        early = conduct.acted_at < self._too_late_from
        blame.devices(3, early, "a participant's device ignored its setpoint, which had come in time")
        self._too_late_from[early] = -np.inf

    def _judge_held(self, seats: Ints, offers: Offers, conduct: Conduct, blame: Blame) -> None:
        least_kw, most_kw = (limit_kw[seats] for limit_kw in offers.limits_kw)
        power_kw, rounding_kw = conduct.setpoint_kw[seats], offers.rounding_kw[seats]
        envelope = {side: offers.against_envelope(conduct.setpoint_kw, side) for side in self._sides}
        for _, _, beyond in envelope.values():
            blame.devices(4, beyond & conduct.has_row, "a home holds setpoints beyond its envelope")

        def is_at(wanted_kw: Floats | float) -> Flags:
            short_kw = np.clip(wanted_kw, least_kw, most_kw) - power_kw
            near: Flags = np.abs(short_kw) <= rounding_kw
            for side, (own_kw, at_limit, _) in envelope.items():
                gave_way = (side * short_kw > 0) & (side * (power_kw - own_kw[seats]) >= -rounding_kw)
                near |= at_limit[seats] & gave_way
            return near

        may_hold = self._held_rows[seats] < self._expire_after
        may_default = blame.interval - self._fresh_in[seats] > self._expire_after
        low_kw, high_kw = self._low_kw[seats], self._high_kw[seats]
        is_between = self._may_be_between[seats] & is_at(np.clip(power_kw, low_kw, high_kw))
        right = may_hold & (is_at(low_kw) | is_at(high_kw) | is_at(self._own_cut_kw[seats]) | is_between)
        right |= (may_default & is_at(0.0)) | (self._confused[seats] & is_at(power_kw))
        wrong = np.zeros(len(offers.agent), np.bool_)
        wrong[seats] = ~right
        blame.devices(
            4,
            wrong,
            "a stale device neither holds its last setpoint within its limits, nor is rightly at its default",
            setpoint_kw=conduct.setpoint_kw,
            last_kw=np.clip(conduct.setpoint_kw, self._low_kw, self._high_kw),
            least_kw=offers.limits_kw[0],
            most_kw=offers.limits_kw[1],
        )

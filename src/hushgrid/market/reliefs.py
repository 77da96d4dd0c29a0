"""Relief for one substation: some hours in which its homes keep its load under a limit.

Reliefs are among the controls, so every record lists them. Each record of a running relief has a *step*: how
far each of those homes may move in the next interval. `relieving` is what a home does with it.

1. A relief is called at least one gate ahead, and lasts no longer than the programme lets an event.
2. It counts as one of its month's events, since both show the same of a home at the substation's meter.
3. Homes that bid a fixed load hide nobody, so only one substation's do at a time.
4. Its limit can always change. Once it has begun it can be cut short, and still counts.
5. Its substation has enough homes to hide each other at its meter, and few enough that the rest hide theirs.
   That holds at its call and at each of its steps, whatever the board has signed since.
"""

from collections.abc import Mapping, Sequence
from typing import Annotated, NamedTuple

import msgspec
from msgspec.structs import replace

from hushgrid.market.event_rules import MOST_DAYS_AHEAD, MOST_LISTED, EventRules, Events
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.units import MAX_AGENT_KW, MAX_PRICE

MAX_SUBSTATION = 65_535
FIXED_AFTER = DAY
"""A relief leaves batteries emptier than others until the cheap hours, and their bids would show that."""
HOMES_FOR_EACH_FIXED = 10
"""Homes in a relief hide nobody, so the fleet must have so many times those of any substation."""
_USUAL_SHARE, _LEAST_SHARE = 0.6, 0.1
"""Of a substation's homes, those that take a step down. The first holds until the meter has shown it."""
_STILL_MOVING = 0.7
"""Of the share that took the last steps down, since some homes have then given all that they can."""
_NOISE = 0.01
"""Of the limit. A step that is smaller in all says little of that share, and one up may overshoot by this."""
_WHOLE_PREMIUM_KW = -MAX_AGENT_KW
_LISTED_FOR_S = 32 * 86_400  # so until its month is over, in any time zone

_Count = Annotated[int, msgspec.Meta(ge=0, lt=2**40)]
_Kw = Annotated[float, msgspec.Meta(ge=-MAX_AGENT_KW, le=MAX_AGENT_KW)]


class ReliefCall(NamedTuple):
    """What the operator chooses of a relief, and how many homes the directory gives its substation."""

    substation: int
    homes: int
    first: int
    end: int
    limit_kw: float

    def describe(self) -> str:
        limit = f"a limit of {self.limit_kw:.12g} kW at substation {self.substation}"
        return f"relief {self.first}, through interval {self.end - 1}, with {limit}"


class Relief(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """It runs from interval `first` up to, but not including, `end`."""

    substation: Annotated[int, msgspec.Meta(ge=1, le=MAX_SUBSTATION)]
    homes: Annotated[int, msgspec.Meta(ge=1, lt=2**31)]
    first: _Count
    end: _Count
    limit_kw: _Kw
    premium: Annotated[float, msgspec.Meta(gt=0, le=MAX_PRICE)]
    """No home gives up power that is worth more to it than the price and this, per MWh."""
    metered_kw: _Kw | None = None
    """The substation's load in the interval before the record's, to three digits."""
    step_kw: _Kw | None = None
    """For each home, in the interval after the record's. It is None unless the relief runs then."""

    @property
    def intervals(self) -> range:
        return range(self.first, self.end)

    @property
    def fixed(self) -> range:
        """Returns the intervals in which its homes bid a fixed load."""
        return range(self.first, self.end + FIXED_AFTER)

    @property
    def identity(self) -> tuple[int, int, int, float]:
        """Returns what the auditor holds the operator to."""
        return self.substation, self.first, self.end, self.premium

    def steered(
        self, interval: int, read_kw: float | None, earlier: Sequence["Relief"] = (), is_new: bool = False
    ) -> "Relief":
        """Returns it for that interval's record, from the record before and the meter's reading since.

        `earlier` has it as in the records before that one, oldest first, less any step that was not taken.
        One missing reading holds the homes where they are. Further ones cost them the whole premium.
        No reading was kept for a relief that `is_new` in this record, so that one is the first to be missing.
        """
        is_read = self.first - 1 <= interval <= self.end
        metered_kw = to_three_digits(read_kw) if read_kw is not None and is_read else None
        read = replace(self, metered_kw=metered_kw, step_kw=None)
        if interval + 1 not in self.intervals:
            return read
        if read.metered_kw is None:
            return replace(read, step_kw=_WHOLE_PREMIUM_KW if self.metered_kw is None and not is_new else 0.0)
        step_kw = self._step_kw(self.limit_kw - read.metered_kw, _share_that_moves([*earlier, self, read]))
        return replace(read, step_kw=min(max(step_kw, -MAX_AGENT_KW), MAX_AGENT_KW))

    def _step_kw(self, gap_kw: float, share: float) -> float:
        """The reading does not yet show the last step, so the gap is taken less what that will do.

        Any home may take a step up, as all do when the price falls. So no more is handed out than there is.
        """
        last_kw = self.homes * (self.step_kw or 0.0)
        if gap_kw < 0:
            return min(gap_kw - (last_kw if last_kw > 0 else share * last_kw), 0.0) / (share * self.homes)
        room_kw = gap_kw + min(gap_kw, _NOISE * self.limit_kw) - max(last_kw, 0.0)
        return max(room_kw, 0.0) / self.homes

    def is_listed_in(self, interval: int, rules: EventRules) -> bool:
        return interval < self.fixed.stop or (interval - self.first) * rules.period_s < _LISTED_FOR_S


Reliefs = Annotated[tuple[Relief, ...], msgspec.Meta(max_length=MOST_LISTED)]


def to_three_digits(read_kw: float) -> float:
    """Only the operator sees more of a substation's load."""
    return float(f"{read_kw:.3g}")


def barred(substations: Mapping[int, int], min_homes: int, fleet_homes: int) -> dict[int, str]:
    """Rule 5. Takes the homes of each substation, and returns why some can't be relieved."""
    reasons = {}
    for number, homes in substations.items():
        has = f"substation {number} has {homes:,}"
        if homes < min_homes:
            reasons[number] = f"{has} homes, and needs {min_homes:,} to hide each other at its meter"
        elif homes * HOMES_FOR_EACH_FIXED > fleet_homes:
            why = "since in a relief they hide no others"
            reasons[number] = f"{has} of the {fleet_homes:,} homes. It may have a tenth at most, {why}"
    return reasons


def must_end(reliefs: Reliefs, interval: int, rules: EventRules) -> list[Relief]:
    """Rule 5. Returns those to which that interval's record may give no step."""
    return [each for each in reliefs if each.substation in rules.barred and interval + 1 in each.intervals]


def _share_that_moves(records: Sequence[Relief]) -> float:
    """Returns the share of the homes that will take a step down, by a fit to the last such steps."""
    noise = (_NOISE * records[-1].limit_kw) ** 2
    given, taken = noise, noise * _USUAL_SHARE
    for stepped, before, after in zip(records, records[1:], records[2:], strict=False):
        is_read = before.metered_kw is not None and after.metered_kw is not None
        if is_read and _WHOLE_PREMIUM_KW < (stepped.step_kw or 0.0) < 0:
            step_kw = stepped.homes * (stepped.step_kw or 0.0)
            given += step_kw**2
            taken += _STILL_MOVING * step_kw * ((after.metered_kw or 0.0) - (before.metered_kw or 0.0))
    return min(max(taken / given, _LEAST_SHARE), _USUAL_SHARE)


def counting(rules: EventRules, reliefs: Reliefs) -> EventRules:
    """Returns rules under which those reliefs use up their months' events."""
    return rules._replace(reliefs=tuple(each.first for each in reliefs))


def fixing(reliefs: Reliefs, interval: int) -> Relief | None:
    """Returns the relief under which homes bid a fixed load in that interval. Of two, it is the later."""
    found = (each for each in reliefs if interval in each.fixed)
    return max(found, key=lambda each: each.first, default=None)


def next_of(reliefs: Reliefs, interval: int) -> Relief | None:
    """Returns the relief that runs in that interval, or else the next."""
    return min((each for each in reliefs if interval < each.end), key=lambda each: each.first, default=None)


def called(reliefs: Reliefs, call: ReliefCall, interval: int, rules: EventRules, *events: Events) -> Reliefs:
    """Returns the list for that interval's record, or raises `ValueError`.

    Calling the same hours again sets the limit. The month must have room beside each of the lists of events.
    """
    if not 0 < call.limit_kw <= MAX_AGENT_KW:
        raise ValueError(f"the limit must be above 0, and at most {MAX_AGENT_KW:,.12g} kW")
    for old in reliefs:
        if old.identity[:3] == (call.substation, call.first, call.end) and interval < old.end:
            return tuple(
                replace(old, limit_kw=float(call.limit_kw)) if each == old else each for each in reliefs
            )
    programme = rules.signed()
    if call.substation in rules.barred:
        raise ValueError(rules.barred[call.substation])
    new = Relief(*call[:4], float(call.limit_kw), float(programme.premium))
    if not interval < new.first <= interval + MOST_DAYS_AHEAD * DAY:
        raise ValueError(f"a relief must start after the next gate, and within {MOST_DAYS_AHEAD} days")
    if not 0 < new.end - new.first <= programme.most_hours * HOUR:
        raise ValueError(f"a relief must end after it starts, and within {programme.most_hours} hours")
    for old in reliefs:
        if old.substation == new.substation and _overlap(old.intervals, new.intervals):
            raise ValueError("that substation has another relief then, so end it first")
        if old.substation != new.substation and _overlap(old.fixed, new.fixed):
            raise ValueError(f"there must be a day between it and the relief of substation {old.substation}")
    for each in events:
        counting(rules, reliefs).check_month(each, new.first)
    if len(reliefs) >= MOST_LISTED:
        raise ValueError(f"a record can list {MOST_LISTED} reliefs at most")
    return (*reliefs, new)


def ended(reliefs: Reliefs, first: int, interval: int) -> Reliefs:
    """Returns the list for that interval's record, whose own bids have been made. It may change nothing."""
    kept = (each for each in reliefs if each.first != first or each.first <= interval)
    return tuple(
        replace(each, end=min(each.end, interval + 1)) if each.first == first else each for each in kept
    )


def allows(before: Reliefs, after: Reliefs, interval: int, rules: EventRules, events: Events) -> bool:
    """Returns whether orders at that gate could have turned the one list into the other.

    `events` are those of the record before. Any new event must have room beside the second list.
    """
    listed, reliefs = [each.identity for each in after], before
    for old in before:
        if old.identity not in listed:
            others = tuple(each for each in reliefs if each != old)
            reliefs = ended(reliefs, old.first, interval) if old.is_listed_in(interval, rules) else others
    known = {each.identity for each in reliefs}
    try:
        for new in (each for each in after if each.identity not in known):
            call = ReliefCall(new.substation, new.homes, new.first, new.end, new.limit_kw)
            reliefs = called(reliefs, call, interval, rules, events)
    except ValueError:
        return False
    is_as_ordered = sorted(listed) == sorted(each.identity for each in reliefs)
    return is_as_ordered and not must_end(after, interval, rules)


def _overlap(one: range, other: range) -> bool:
    return one.start < other.stop and other.start < one.stop

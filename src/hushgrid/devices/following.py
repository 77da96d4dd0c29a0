"""Whether a device does as it is told, and what it may be bid at if it does not. No I/O.

At each gate its readings are held against its command. After two misses it is one of two kinds:
- It *falls short*: it moves the right way, but only so far, like a car on one phase of three. It is then bid
  up to what it reached, and is told more than its setpoint, in proportion. After a while it is *retried*:
  it is told a little more than its cap, which is not bid. The cap goes only once it has done more.
  One command can't tell a proportion from a ceiling, so a lower setpoint is passed on as it is until it has.
- It *strays*: it does something else. It is then bid as fixed load at what it draws. It is still told what
  the price calls for, so it is steered again as soon as it shows that it follows.

A generator's setpoint is in the ledger. So one that strays is told what it is bid at, and is retried by being
bid in full. One that gives nothing is not retried until it moves, or the operator has had it out. Only one
that may just be slow to start gets a second try by itself. One that ramps too slowly is bid at its own pace.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

from hushgrid.devices.limits import METER_NOISE_KW
from hushgrid.devices.models.model import METER_SLACK

_SLACK_KW = 0.15
_SLACK_SHARE = 0.03
USUAL_ERROR = 0.1
"""A charger's power is this far off when the voltage is. That is allowed for, and not reported."""
_LEAST_RETRY_KW = 0.5
_FIRST_WAIT = 12
_LONGEST_WAIT = 48
"""In intervals, before a device is retried. The wait doubles each time that the device falls short again."""
_LEAST_PACE = 0.05
_INTERVALS_TO_START = 3
"""A generator that has once strayed may just be slow to start, so from then on it gets so many more."""


class Seen(NamedTuple):
    """A command, the powers that would count as following it, and the power that was measured."""

    told_kw: float
    low_kw: float
    high_kw: float
    did_kw: float
    stood_still: bool = False
    """It is a generator that did not set out for its setpoint."""
    pace: float | None = None
    """The share of its ramp at which a generator moved, if that has left it far behind."""

    @property
    def is_a_miss(self) -> bool:
        return not is_near(self.did_kw, self._nearest_kw)

    @property
    def is_far_off(self) -> bool:
        """It is a miss that no usual error could explain."""
        return self.is_a_miss and abs(self.did_kw - self._nearest_kw) > USUAL_ERROR * abs(self._nearest_kw)

    @property
    def _nearest_kw(self) -> float:
        return min(max(self.did_kw, self.low_kw), self.high_kw)


class Reach(NamedTuple):
    """In one direction, a device does `share` of what it is told, up to `most_kw`."""

    share: float = 1.0
    most_kw: float = math.inf
    is_proportion: bool = True
    """Otherwise `share` is from one command alone, and `most_kw` may be a ceiling below which it does all."""
    is_lifted: bool = False
    """`most_kw` is that of an earlier car. More is bid, but plans still count on no more."""
    is_retried: bool = False

    @property
    def cap_kw(self) -> float:
        return math.inf if self.is_lifted else self.most_kw

    def as_retried(self, full_kw: float) -> "Reach":
        """Returns it with a higher cap if it is retried, by a step that no usual error could explain."""
        step_kw = max(_LEAST_RETRY_KW, USUAL_ERROR * (self.most_kw + full_kw))
        return self._replace(most_kw=self.most_kw + step_kw) if self.is_retried else self

    def to_tell_kw(self, power_kw: float) -> float:
        """Returns the command at which it does that power, or in doubt less."""
        is_known = self.is_proportion or abs(power_kw) > self.most_kw - METER_NOISE_KW
        return power_kw / self.share if is_known else power_kw


class Build(NamedTuple):
    """The ways in which a kind of device can fall short."""

    goes_both_ways: bool = False
    """A battery that won't go one way at all can still be steered the other way."""
    parts: int | None = None
    """It uses whole ones of so many equal parts, as a car does phases. A relay has one."""
    margin_kw: float = 0.0
    """It may stay this far below any command, as many cars do by an amp. That shows no ceiling."""
    is_a_generator: bool = False
    is_an_engine: bool = False
    """Its settings say how long it takes to start."""


class Start(NamedTuple):
    """For how many intervals a generator that was at rest may give nothing, before that counts as a miss."""

    allowed: int = 0
    left: int = 0


_FULL, _PROMPT = Reach(), Start()


@dataclass(frozen=True)
class Response:
    """What has been learnt of one device."""

    draws: Reach = _FULL
    gives: Reach = _FULL
    strays: bool = False
    miss: Seen | None = None
    """The latest, until the device has done better."""
    intervals_since_miss: int = 0
    wait: int = _FIRST_WAIT
    was_far_off: bool = False
    """Of a generator, when it was last seen with a command that was not just its own reading."""
    start: Start = _PROMPT
    may_be_slow: bool = True
    """It is a generator that was at rest and did not trip, and has not had a second try."""
    pace: float = 1.0
    """The share of a generator's ramp at which it is bid."""
    intervals_since_behind: int = _FIRST_WAIT

    def reach(self, power_kw: float) -> Reach:
        return self.draws if power_kw > 0 else self.gives

    def limits_kw(self, least_kw: float, most_kw: float) -> tuple[float, float]:
        """The least and the most that it may be bid at, if its model allows those."""
        gives_kw = min(self.gives.cap_kw, min(self.gives.share, 1.0) * max(0.0, -least_kw))
        return -gives_kw, min(self.draws.cap_kw, min(self.draws.share, 1.0) * max(0.0, most_kw))

    def retried_limits_kw(self, least_kw: float, most_kw: float) -> tuple[float, float]:
        """Returns the least and the most that it may be told to do, if its model allows those."""
        retried = Response(self.draws.as_retried(most_kw), self.gives.as_retried(-least_kw))
        return retried.limits_kw(least_kw, most_kw)

    @property
    def problem(self) -> str | None:
        if self.strays and self.miss:
            return (
                f"does not follow its setpoint: told {self.miss.told_kw:+.2f} kW, it did "
                f"{self.miss.did_kw:+.2f} kW. It is bid at what it does until it follows again"
            )
        for verb, reach in ("draws", self.draws), ("gives", self.gives):
            if reach.cap_kw < math.inf:
                amount = f"only {reach.most_kw:.2f} kW"
            elif abs(reach.share - 1) > USUAL_ERROR:
                amount = "only " * (reach.share < 1) + f"{reach.share:.0%} of what it is told"
            else:
                continue
            return f"does not follow its setpoint: it {verb} {amount}, and is bid so. Check its settings"
        return None


def is_near(one_kw: float, other_kw: float) -> bool:
    return math.isclose(one_kw, other_kw, rel_tol=_SLACK_SHARE, abs_tol=_SLACK_KW)


def judged(response: Response, seen: Seen | None, build: Build) -> Response:
    """After one more interval. `seen` is None if its readings show nothing about a command."""
    return (_judged_generator if build.is_a_generator else _judged)(response, seen, build)


def tried_again(response: Response) -> Response:
    """Returns that of a generator that is bid in full once more."""
    start = Start(_INTERVALS_TO_START, _INTERVALS_TO_START)
    wait = min(2 * response.wait, _LONGEST_WAIT)
    return Response(wait=wait, was_far_off=True, start=start, may_be_slow=False)


def _judged_generator(response: Response, seen: Seen | None, build: Build) -> Response:
    if response.strays:
        return _rested(response, seen)
    pace, response, start = response.pace, _paced(response, seen), response.start
    if response.pace < pace:  # so it has shown no ceiling
        return replace(response, was_far_off=True)
    if seen is not None:
        is_idle = is_near(seen.did_kw, 0.0)
        is_far_off = (seen.is_far_off or seen.pace is not None) and not response.gives.is_retried
        if is_idle and seen.is_a_miss and start.left:
            return replace(response, was_far_off=True, start=start._replace(left=start.left - 1))
        start = start._replace(left=start.allowed if is_idle and not seen.is_a_miss else 0)
        response = replace(response, was_far_off=is_far_off)
        is_at_rest = not (seen.is_a_miss or start.allowed or build.is_an_engine)
        response = replace(response, may_be_slow=is_idle and (response.may_be_slow or is_at_rest))
    after = replace(_judged(response, seen, build), start=start, was_far_off=response.was_far_off)
    if not after.gives.is_proportion and after.gives.share < 1 - USUAL_ERROR:
        return replace(after, gives=after.gives._replace(share=1.0, is_proportion=True))  # a ceiling, so far
    return replace(after, wait=response.wait, may_be_slow=response.may_be_slow) if after.strays else after


def _paced(response: Response, seen: Seen | None) -> Response:
    """A generator that is far behind at two gates running is bid at the pace that it kept, for an hour."""
    if seen is None or seen.pace is None:
        since = response.intervals_since_behind + 1
        return replace(
            response, pace=response.pace if since < _FIRST_WAIT else 1.0, intervals_since_behind=since
        )
    is_slow = response.intervals_since_behind == 0 and _LEAST_PACE <= seen.pace < 1
    return replace(response, pace=response.pace * (seen.pace if is_slow else 1.0), intervals_since_behind=0)


def _rested(response: Response, seen: Seen | None) -> Response:
    """A generator that strays is told its own reading, until it is to be tried again."""
    waited = response.intervals_since_miss + 1
    was_idle = response.miss is not None and is_near(response.miss.did_kw, 0.0)
    has_started = was_idle and seen is not None and not is_near(seen.did_kw, 0.0)
    is_due = waited >= response.wait / 2 and (response.may_be_slow or not was_idle)
    return tried_again(response) if has_started or is_due else replace(response, intervals_since_miss=waited)


def _judged(response: Response, seen: Seen | None, build: Build) -> Response:
    if seen and seen.is_a_miss:
        is_known = response.miss or response.problem
        learnt = _learnt(response, seen, build) if is_known else response
        return replace(learnt, miss=seen, intervals_since_miss=0)
    if seen and response.miss and _does_better(seen, response.miss):
        response = replace(response, miss=None, strays=False)
    if seen:
        response = _with_reach(response, seen, _borne_out(response.reach(seen.told_kw), seen))
    response = replace(response, intervals_since_miss=response.intervals_since_miss + 1)
    if response.intervals_since_miss != response.wait or response.strays:
        return response
    if min(response.draws.cap_kw, response.gives.cap_kw) == math.inf:
        return replace(response, miss=None, wait=_FIRST_WAIT)
    draws, gives = (reach._replace(is_retried=True) for reach in (response.draws, response.gives))
    return replace(response, draws=draws, gives=gives, wait=min(2 * response.wait, _LONGEST_WAIT))


def _does_better(seen: Seen, miss: Seen) -> bool:
    """A charger that always runs flat out proves nothing by doing so when it is told to."""
    has_moved = not is_near(seen.did_kw, miss.did_kw)
    return has_moved and (seen.did_kw > miss.did_kw) == (miss.told_kw > miss.did_kw)


def for_the_next_car(response: Response, peak_kw: float) -> Response:
    """The next car may be another, so it is bid in full. In case it is the same, it starts as early.

    A car tapers as it fills, so plans count on `peak_kw`, the most that it drew in its stay.
    """
    return Response(draws=Reach(most_kw=max(response.draws.most_kw, peak_kw), is_lifted=True))


def _borne_out(reach: Reach, seen: Seen) -> Reach:
    """Returns what is known of a device that has done as expected."""
    did_kw = seen.did_kw * math.copysign(1, seen.told_kw)
    if is_near(did_kw, reach.most_kw) or is_near(did_kw, 0.0):
        return reach
    if did_kw > reach.most_kw:
        return Reach(reach.share) if reach.is_lifted or reach.is_retried else reach
    if not reach.is_proportion and is_near(seen.did_kw, seen.told_kw):
        return reach._replace(share=1.0, is_proportion=True)
    return reach


def _learnt(response: Response, seen: Seen, build: Build) -> Response:
    told_kw, did_kw = abs(seen.told_kw), seen.did_kw * math.copysign(1, seen.told_kw)
    is_idle = is_near(did_kw, 0.0)
    is_stuck = seen.stood_still and response.miss is not None and response.miss.stood_still
    if is_idle and build.goes_both_ways:
        reach = Reach(most_kw=0.0)
    elif is_idle or not 0 < did_kw <= (1.0 if is_stuck else METER_SLACK) * told_kw:
        return Response(strays=True)
    elif is_near(did_kw, told_kw):
        reach = _FULL
    elif is_stuck:
        reach = Reach(did_kw / told_kw, did_kw, is_proportion=False)
    elif told_kw - did_kw < max(USUAL_ERROR * told_kw, build.margin_kw):
        reach = Reach(did_kw / told_kw)
    elif build.parts and (1 - USUAL_ERROR) * seen.low_kw < did_kw < seen.low_kw < seen.high_kw:
        known = response.draws  # it was told whole amps, and the rest is the voltage
        reach = known._replace(share=known.share * did_kw / seen.low_kw)
    else:
        reach = _short_reach(response, seen, build)
    return replace(_with_reach(response, seen, reach), strays=False)


def _short_reach(response: Response, seen: Seen, build: Build) -> Reach:
    """Two commands that give the same share show a proportion. Two with the same power show a ceiling."""
    known, last = response.reach(seen.told_kw), response.miss
    share, did_kw = seen.did_kw / seen.told_kw, abs(seen.did_kw)
    earlier = [(known.share, known.most_kw)] if known.most_kw < math.inf else []
    if last and last.told_kw * seen.told_kw > 0:
        earlier.append((last.did_kw / last.told_kw, abs(last.did_kw)))
    for earlier_share, earlier_kw in earlier:
        is_another = not math.isclose(earlier_kw, did_kw, rel_tol=USUAL_ERROR, abs_tol=_SLACK_KW)
        if is_another and math.isclose(share, earlier_share, rel_tol=USUAL_ERROR / 2):
            return Reach(share, max(earlier_kw, did_kw))
    if known.is_proportion and is_near(did_kw, known.most_kw):
        return Reach(known.share, did_kw)
    if build.parts:
        whole_share = math.ceil(build.parts * share / (1 + USUAL_ERROR)) / build.parts
        share = share if share > (1 - USUAL_ERROR) * whole_share else whole_share
    return Reach(share, did_kw, is_proportion=False)


def _with_reach(response: Response, seen: Seen, reach: Reach) -> Response:
    return replace(response, draws=reach) if seen.told_kw > 0 else replace(response, gives=reach)

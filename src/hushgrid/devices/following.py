"""Whether a device does as it is told, and what it may be bid at if it does not. No I/O.

At each gate its readings are held against its command. After two misses it is one of two kinds:
- It *falls short*: it moves the right way, but only so far, like a car on one phase of three. It is then bid
  up to what it reached, and is told more than its setpoint, in proportion. That cap is lifted after a while.
- It *strays*: it does something else. It is then bid as fixed load at what it draws. It is still told what
  the price calls for, so it is steered again as soon as it shows that it follows.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

from hushgrid.devices.models.model import METER_SLACK

_SLACK_KW = 0.15
_SLACK_SHARE = 0.03
_USUAL_ERROR = 0.1
"""A charger's power is this far off when the voltage is. That is allowed for, and not reported."""
_FIRST_WAIT = 12
_LONGEST_WAIT = 48
"""In intervals, before a cap is lifted. The wait doubles each time that the device falls short again."""


class Seen(NamedTuple):
    """A command, the powers that would count as following it, and the power that was measured."""

    told_kw: float
    low_kw: float
    high_kw: float
    did_kw: float

    @property
    def is_a_miss(self) -> bool:
        return not is_near(self.did_kw, min(max(self.did_kw, self.low_kw), self.high_kw))


class Reach(NamedTuple):
    """In one direction, a device does `share` of what it is told, up to `most_kw`."""

    share: float = 1.0
    most_kw: float = math.inf


_FULL = Reach()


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

    def reach(self, power_kw: float) -> Reach:
        return self.draws if power_kw > 0 else self.gives

    def limits_kw(self, least_kw: float, most_kw: float) -> tuple[float, float]:
        """The least and the most that it may be bid at, if its model allows those."""
        gives_kw = min(self.gives.most_kw, min(self.gives.share, 1.0) * max(0.0, -least_kw))
        return -gives_kw, min(self.draws.most_kw, min(self.draws.share, 1.0) * max(0.0, most_kw))

    @property
    def problem(self) -> str | None:
        if self.strays and self.miss:
            return (
                f"does not follow its setpoint: told {self.miss.told_kw:+.2f} kW, it did "
                f"{self.miss.did_kw:+.2f} kW. It is bid at what it does until it follows again"
            )
        for verb, reach in ("draws", self.draws), ("gives", self.gives):
            if reach.most_kw < math.inf:
                amount = f"only {reach.most_kw:.2f} kW"
            elif reach.share < 1 - _USUAL_ERROR:
                amount = f"only {reach.share:.0%} of what it is told"
            else:
                continue
            return f"does not follow its setpoint: it {verb} {amount}, and is bid so. Check its settings"
        return None


def is_near(one_kw: float, other_kw: float) -> bool:
    return math.isclose(one_kw, other_kw, rel_tol=_SLACK_SHARE, abs_tol=_SLACK_KW)


def judged(response: Response, seen: Seen | None, goes_both_ways: bool = False) -> Response:
    """After one more interval. `seen` is None if its readings show nothing about a command."""
    if seen and seen.is_a_miss:
        is_known = response.miss or response.problem
        learnt = _learnt(response, seen, goes_both_ways) if is_known else response
        return replace(learnt, miss=seen, intervals_since_miss=0)
    if seen and response.miss and _does_better(seen, response.miss):
        response = replace(response, miss=None, strays=False)
    response = replace(response, intervals_since_miss=response.intervals_since_miss + 1)
    if response.intervals_since_miss != response.wait or response.strays:
        return response
    if min(response.draws.most_kw, response.gives.most_kw) == math.inf:
        return replace(response, miss=None, wait=_FIRST_WAIT)
    draws, gives = Reach(response.draws.share), Reach(response.gives.share)
    return replace(response, draws=draws, gives=gives, wait=min(2 * response.wait, _LONGEST_WAIT))


def _does_better(seen: Seen, miss: Seen) -> bool:
    """A charger that always runs flat out proves nothing by doing so when it is told to."""
    has_moved = not is_near(seen.did_kw, miss.did_kw)
    return has_moved and (seen.did_kw > miss.did_kw) == (miss.told_kw > miss.did_kw)


def _learnt(response: Response, seen: Seen, goes_both_ways: bool) -> Response:
    """A battery that won't go one way at all can still be steered the other way."""
    told_kw, did_kw = abs(seen.told_kw), seen.did_kw * math.copysign(1, seen.told_kw)
    is_idle = is_near(did_kw, 0.0)
    if is_idle and goes_both_ways:
        reach = Reach(most_kw=0.0)
    elif is_idle or not 0 < did_kw <= METER_SLACK * told_kw:
        return Response(strays=True)
    elif is_near(did_kw, told_kw):
        reach = _FULL
    elif abs(did_kw / told_kw - 1) < _USUAL_ERROR or did_kw > told_kw:
        reach = Reach(did_kw / told_kw)
    elif is_near(did_kw, response.reach(seen.told_kw).most_kw):  # the same for another command: a ceiling
        reach = Reach(most_kw=did_kw)
    else:
        reach = Reach(did_kw / told_kw, did_kw)
    if seen.told_kw > 0:
        return replace(response, draws=reach, strays=False)
    return replace(response, gives=reach, strays=False)

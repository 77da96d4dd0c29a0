"""The rule that says which missing hosts may still be healthy. It is made of pure functions.

A host that has just died looks like one that is slow. So a missing host is *in doubt* until it has been
silent for long enough, and a cell gives no total while any is. The more that is missing, the longer that
takes, since the more it could move the price. docs/waiting.md has an example.
"""

from collections.abc import Mapping
from typing import NamedTuple

from hushgrid.protocol import timeouts

MAY_BE_LEFT_OUT = 0.005
"""Promise 5 allows this share of the healthy homes, and no more."""
HARDLY_MATTER = 0.001
"""So small a share of the homes moves the price by less than its tolerance."""


class Waits(NamedTuple):
    """The silences that count. The time that is left of an interval shortens none of them."""

    short_s: float
    usual_s: float
    long_s: float
    generator_s: float


def waits_for(silence_s: float, deadline_s: float, way_back_s: float) -> Waits:
    """Only a trial has a deadline that is so short that a dead host would cost it an interval."""
    spare_s = timeouts.spare_s(silence_s, deadline_s)
    short_s, usual_s, long_s = (
        min(each * silence_s, spare_s)
        for each in (timeouts.SHORT_SILENCE, timeouts.USUAL_SILENCE, timeouts.LONG_SILENCE)
    )
    return Waits(short_s, usual_s, long_s, max(long_s, min(way_back_s, deadline_s / 2)))


class Missing(NamedTuple):
    silent_s: float
    homes: float
    """How many usual homes it weighs."""
    least_s: float
    """It is in doubt for so long, however few others are missing."""


def in_doubt(missing: Mapping[int, Missing], among: float, waits: Waits) -> set[int]:
    """Takes all the hosts that a cell lacks, and the weight of all its homes."""

    def silent_for_under(seconds: float) -> float:
        return sum(each.homes for each in missing.values() if each.silent_s < seconds)

    if silent_for_under(waits.long_s) > MAY_BE_LEFT_OUT * among:
        needed_s = waits.long_s
    elif silent_for_under(waits.usual_s) > HARDLY_MATTER * among:
        needed_s = waits.usual_s
    else:
        needed_s = 0.0
    return {host for host, each in missing.items() if each.silent_s < max(needed_s, each.least_s)}

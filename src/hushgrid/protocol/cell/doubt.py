"""The rule that says which missing hosts may still be healthy. It is made of pure functions.

A host that has just died looks like one that is slow. So a missing host is *in doubt* until it has been
silent for long enough, and nothing is opened while any is. The more that the fleet lacks, the longer that
takes, since the more it could move the price. docs/waiting.md has an example.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Literal, NamedTuple

from msgspec.structs import astuple

from hushgrid.protocol import timeouts
from hushgrid.protocol.messages import Doubts

MAY_BE_LEFT_OUT = 0.005
"""Promise 5 allows this share of the healthy homes, and no more."""
HARDLY_MATTER = 0.001
"""So small a share of the homes moves the price by less than its tolerance."""
BY_CHANCE = 0.02
"""Any more of one cell's homes probably share a cause."""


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
    is_back: bool = False
    """It is ready again, too late for the plan."""


class Allowance(NamedTuple):
    """The homes that may go after the short silence, and after the usual one."""

    few: float
    most: float


def allowance_of(homes: float) -> Allowance:
    return Allowance(HARDLY_MATTER * homes, MAY_BE_LEFT_OUT * homes)


def borrowed(cell_homes: float, fleet_homes: float) -> Allowance:
    """A cell may go ahead as if no other lacked any home, since the leader then judges them all together."""
    shares = zip(allowance_of(cell_homes), allowance_of(fleet_homes), strict=True)
    return Allowance(*(max(own, min(whole, BY_CHANCE * cell_homes)) for own, whole in shares))


def weigh(missing: Collection[Missing], waits: Waits) -> Doubts:
    unheard = [each for each in missing if each.silent_s < waits.long_s]
    return Doubts(
        unheard=sum(each.homes for each in unheard),
        recent=sum(each.homes for each in unheard if each.silent_s < waits.usual_s),
        back=sum(each.homes for each in unheard if each.is_back),
    )


def add_up(doubts: Iterable[Doubts]) -> Doubts:
    return Doubts(*map(sum, zip(*map(astuple, doubts), strict=True)))


def wait_for(doubts: Doubts, allowance: Allowance) -> Literal["short", "usual", "long"]:
    if doubts.unheard > allowance.most:
        return "long"
    return "usual" if doubts.recent > allowance.few else "short"


def in_doubt(missing: Mapping[int, Missing], allowance: Allowance, waits: Waits) -> set[int]:
    """Takes all the hosts that a cell lacks."""
    wait = wait_for(weigh(missing.values(), waits), allowance)
    needed_s = {"short": 0.0, "usual": waits.usual_s, "long": waits.long_s}[wait]
    return {host for host, each in missing.items() if each.silent_s < max(needed_s, each.least_s)}

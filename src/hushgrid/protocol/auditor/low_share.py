"""When the share may fall by itself, so that a carrier's outage does not stop the market.

A set that the usual share would refuse is held to `LOW_SHARE` instead, of the homes and of each kind. An
operator can feign an outage, and a thin crowd gives a chosen home away sooner. So that is only for a large
fleet, for a few hours in 30 days, and while the `census` does not rest on members' word.
journal/design/the-low-share.md has the figures.
"""

from hushgrid.fleet.fleet import LOW_SHARE, Fleet, homes_needed
from hushgrid.market.traits import KINDS
from hushgrid.protocol.auditor import budgets, census
from hushgrid.protocol.auditor.log import IntervalLog
from hushgrid.protocol.auditor.newcomers import homes_yet_to_run
from hushgrid.protocol.messages import Allowance

INTERVALS_BY_HOMES = {200_000: 72, 400_000: 144}
"""How many in 30 days may have the low share, once so many homes have run."""


def intervals_for(homes: int) -> int:
    return max((most for fewest, most in INTERVALS_BY_HOMES.items() if homes >= fewest), default=0)


def allowance(log: IntervalLog | None, fleet: Fleet, secret: bytes) -> Allowance | None:
    """Returns what is left of it, or None if the share can't fall at all."""
    is_each_kind_counted = KINDS.keys() <= dict(fleet.homes_with).keys()
    if log is None or not is_each_kind_counted or fleet.min_share <= LOW_SHARE:
        return None
    most = intervals_for(homes := fleet.home_count - homes_yet_to_run(fleet, log))
    if not (most and census.knows_the_absent(log.census, secret)):
        return None
    used = budgets.with_the_low_share(log)
    needed = homes_needed(fleet.min_homes, LOW_SHARE, homes)
    return Allowance(max(0, most - len(used)), most, max(used, default=None), needed)

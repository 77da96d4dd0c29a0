"""The board lowers `min_share` while a carrier's outage keeps many homes away. That ends by itself."""

import math

from hushgrid.authority.deployment import Deployment
from hushgrid.fleet.fleet import LoweredShare
from hushgrid.system.errors import BadInput

USUAL_HOURS = 12.0
MOST_HOURS = 72.0


def lower_share(deployment: Deployment, share: float, hours: float) -> float:
    """Returns when the last gate closes that it holds for, in Unix seconds.

    Both ends are signed, so by no clock does it last longer than was asked.
    """
    servers, timetable = deployment.register.servers, deployment.settings.timetable
    if not 0 < share < servers.charter.min_share:
        raise BadInput(f"--min-share must be above 0 and below the usual {servers.charter.min_share:g}")
    if not 0 < hours <= MOST_HOURS:
        raise BadInput(f"--hours must be above 0 and at most {MOST_HOURS:g}. For good, use `rules`")
    if timetable.period_s is None:
        raise BadInput("this deployment has no period, so nothing can end by itself. Use `rules`")
    if doubt := deployment.clock_problem(if_unconfirmed=None):
        raise BadInput(f"nothing was signed. Set this machine's clock: {doubt}")
    first = max(0, deployment.last_closed_interval())
    last = first + math.ceil(hours * 3600 / timetable.period_s)
    servers.change_charter(lowered_share=LoweredShare(share, first, last))
    return timetable.first_gate_at + last * timetable.period_s


def end(deployment: Deployment) -> None:
    deployment.register.servers.change_charter(lowered_share=None)

"""What a node that runs a cell knows of the way to that cell's hosts."""

import math
from typing import NamedTuple

from hushgrid.protocol import timeouts


class Route(NamedTuple):
    sound_at: float
    """The last moment at which every healthy host is known to have been in reach, by the monotonic clock."""
    way_back_s: float
    """The longest that a healthy host needs to find another way, after its own has failed in silence."""
    is_cut: bool = False
    """No broker has worked for this node, for longer than it needs to change to another, or none lasts."""


DIRECT = Route(math.inf, timeouts.REDIAL_S)
"""With no broker in between, no server's fault can make a host silent."""

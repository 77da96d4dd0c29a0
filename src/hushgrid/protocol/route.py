"""What a node that runs a cell knows of the way to that cell's hosts."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from hushgrid.protocol import timeouts


class Route(NamedTuple):
    sound_at: float
    """The last moment at which every healthy host is known to have been in reach, by the monotonic clock."""
    way_back_s: float
    """The longest that a healthy host needs to find another way, after its own has failed in silence."""
    is_cut: bool = False
    """No broker has worked for this node, for longer than it needs to change to another, or none lasts."""
    hung_up_at: Mapping[int, float] = {}
    """By host that has said nothing since: when a broker told of the end of its connection."""


DIRECT = Route(math.inf, timeouts.REDIAL_S)
"""With no broker in between, no server's fault can make a host silent."""

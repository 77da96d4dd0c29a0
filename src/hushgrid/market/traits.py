"""What kind of home an agent is. Only homes of a kind hide each other, so the auditor counts each kind.

Traits follow from a home's file, and never from its readings. They travel encrypted, in `consensus.salts`.
"""

from enum import IntFlag, auto


class Traits(IntFlag):
    """They fit in a byte. A gateway's home has none, since its host can't tell what is behind its bid."""

    NONE = 0
    NO_METER = auto()
    """It bids a zero that anyone can guess whenever its devices are idle."""
    METER = auto()
    FOLLOWS_THE_OUTLOOK = auto()
    BATTERY = auto()
    CAR = auto()
    HEAT_PUMP = auto()
    WATER_HEATER = auto()
    SOLAR = auto()


KINDS = {str(each.name).lower(): each for each in Traits if each is not Traits.NO_METER}
"""The traits whose homes need cover from their like, by the names under which the board counts them."""

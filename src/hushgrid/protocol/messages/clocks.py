"""What a host asks its neighbours after a jump of its clock: see `device.time_check`.

These are not `AskTime` and `Time`, since release 0.3 takes those for rubbish if a host sends them.
"""

from hushgrid.protocol.messages.fields import BaseMessage, Seconds


class AskClock(BaseMessage, frozen=True, tag="AskClock"):
    asked_at: Seconds
    """On the sender's monotonic clock. The reply quotes it."""


class Clock(BaseMessage, frozen=True, tag="Clock"):
    asked_at: Seconds
    time: Seconds
    """The time by which the sender closes its gates."""

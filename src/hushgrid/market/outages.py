"""An outage takes a generator out at a set time, and lets it ramp down first.

Each record lists it until the generator is out, so that its host learns of it with the auditor's signature.
"""

from typing import Annotated, NamedTuple

import msgspec

_Interval = Annotated[int, msgspec.Meta(ge=0, le=2**40)]


class Outage(NamedTuple):
    agent: Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
    first: _Interval
    """From this interval it bids its way down to zero, and still takes part."""
    out_from: _Interval
    """From this one it is among the generators that are out."""
    by: str

    def describe(self) -> str:
        ramp = f"ramps down from interval {self.first}, and is " * (self.first < self.out_from)
        return f"generator {self.agent} {ramp}out from interval {self.out_from}"

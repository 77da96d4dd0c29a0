"""A generator's host tells each coordinator what its units are doing. Only the console reads it."""

from typing import Annotated

import msgspec

from hushgrid.protocol.messages.fields import BaseMessage, Count, Word
from hushgrid.protocol.messages.steps import Power


class Unit(msgspec.Struct, frozen=True, array_like=True):
    name: Word
    state: Word
    output_kw: Power | None
    headroom_kw: Power
    ramp_down_s: Annotated[float, msgspec.Meta(ge=0, le=86_400)]
    """From its full output to zero."""
    free_from: Count | None
    """The interval in which its start time or its least time ends."""


class Units(BaseMessage, frozen=True, tag="Units"):
    units: Annotated[list[Unit], msgspec.Meta(max_length=32)]

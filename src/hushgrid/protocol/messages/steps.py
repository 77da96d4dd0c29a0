"""Before the record of a shortage or a surplus, the leader asks how far it will move each generator."""

from typing import Annotated

import msgspec

from hushgrid.protocol.messages.fields import BaseMessage, ByNumber, Count, Hosts, Seconds
from hushgrid.protocol.messages.outer import HostSignature

Power = Annotated[float, msgspec.Meta(ge=-1e11, le=1e11)]


class AskSteps(BaseMessage, frozen=True, tag="AskSteps"):
    """From the leader to a cell, which passes it on to the hosts."""

    interval: Count
    is_short: bool
    hosts: Hosts
    """Those of the cell's generators that took part."""
    wait_s: Seconds


class Steps(BaseMessage, frozen=True, tag="Steps"):
    """A host's answer."""

    interval: Count
    is_short: bool
    setpoints_kw: Annotated[dict[Count, Power], msgspec.Meta(max_length=1 << 16)]
    """By generator. Any others will hold."""
    signed: HostSignature | None = None


class CellSteps(BaseMessage, frozen=True, tag="CellSteps"):
    hosts: ByNumber[Steps]

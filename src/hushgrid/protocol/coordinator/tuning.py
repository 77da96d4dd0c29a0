"""What a coordinator may be told about time and speed. Nothing here can weaken a mask or a proof."""

from typing import Annotated

import msgspec

from hushgrid.protocol import timeouts
from hushgrid.protocol.messages import MAX_PASSES_JOINED, Consensus

Positive = Annotated[float, msgspec.Meta(gt=0, le=3600)]


class Tuning(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # "gossip" gains: every device converges on the total by itself, and takes no ratio from its cell. Off
    # because it adds about 150 rounds to each clearing. Turn it on if that independence is worth the time.
    # See journal/design/prepared-pass.md.
    consensus: Consensus = "tree"
    """How devices come to hold the ratio. A fleet of several cells always uses trees."""
    fanout: Annotated[int, msgspec.Meta(ge=1, le=6)] | None = None
    """How many neighbours a device splits its mass with in each round of gossip."""
    silence_s: Positive = timeouts.SILENCE_S
    """It scales how long a host may be silent before it is left out. See docs/waiting.md."""
    takeover_s: Positive = timeouts.TAKEOVER_S
    """A new leader starts once most hosts have answered it and no more have for this long."""
    rejoin_s: Positive = timeouts.REJOIN_S
    """With intervals back to back, how long a gate waits for a host that has just gone."""
    start_s: Positive = timeouts.START_S
    """With intervals back to back, how long the first gate waits for all hosts."""
    delivery_s: Positive = timeouts.DELIVERY_S
    """How long to wait for hosts to say that they have acted."""
    max_passes: Annotated[int, msgspec.Meta(ge=1, le=MAX_PASSES_JOINED)] = MAX_PASSES_JOINED

    def __post_init__(self) -> None:
        if self.fanout is not None and self.consensus != "gossip":
            raise ValueError('`fanout` is only for gossip: set consensus = "gossip", or leave it out')

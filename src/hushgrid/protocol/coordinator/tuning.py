"""What a coordinator may be told about time and speed. Nothing here can weaken a mask or a certificate."""

from typing import Annotated

import msgspec

from hushgrid.protocol import timeouts
from hushgrid.protocol.messages import MAX_PASSES_JOINED, Consensus

Positive = Annotated[float, msgspec.Meta(gt=0, le=3600)]


class Tuning(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # "gossip" gains: every device converges by itself, with no routes from the coordinator. Off because it
    # sent 112 kB a home at 50,000 homes, about nine times what the tree does. Turn it on if that independence
    # is worth the traffic. See journal/cheaper-gossip.md and journal/gather-or-gossip.md.
    consensus: Consensus = "tree"
    """The weighting of the open rounds. Gossip gives way to the tree when time is short."""
    fanout: Annotated[int, msgspec.Meta(ge=1, le=6)] | None = None
    """How many neighbours a device splits its mass with in each round of gossip."""
    silence_s: Positive = timeouts.SILENCE_S
    """The least patience: for how long a host that is late is asked again, before it is left out."""
    takeover_s: Positive = timeouts.TAKEOVER_S
    """A new leader starts once most hosts have answered it and no more have for this long."""
    rejoin_s: Positive = timeouts.REJOIN_S
    """With intervals back to back, how long a gate waits for a host that has just gone."""
    start_s: Positive = timeouts.START_S
    """With intervals back to back, how long the first gate waits for all hosts."""
    delivery_s: Positive = timeouts.DELIVERY_S
    """How long to wait for hosts to say that they have acted."""
    # Gains: with 4,000 homes in ten cells, 29, 23 and 37 s fell to 23, 15 and 27 s. Off because the last cell
    # begins that much later, and the first left out up to 6% of healthy homes until `silence_s` was raised
    # too. Turn it on if many cells share machines. See journal/emulating-homes.md and
    # journal/real-machines.md.
    spread_s: Annotated[float, msgspec.Meta(ge=0, le=60)] = 0.0
    """Cells begin a pass one after another, over so long. It keeps queues short in what they share."""
    max_passes: Annotated[int, msgspec.Meta(ge=1, le=MAX_PASSES_JOINED)] = MAX_PASSES_JOINED

    def __post_init__(self) -> None:
        if self.fanout is not None and self.consensus != "gossip":
            raise ValueError('`fanout` is only for gossip: set consensus = "gossip", or leave it out')

"""An interval's bids, as they stood at gate closure, and what went into them."""

import logging
from dataclasses import dataclass

import msgspec

from hushgrid.market.bids import Bids
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.units import Index, among
from hushgrid.protocol.device.jobs import FrozenBids

log = logging.getLogger(__name__)

_Saved = tuple[int, bytes, SignedOutlook | None, int]


def past(agents: Index) -> int:
    """Returns the least number that an agent can have if it is enrolled after these."""
    return int(agents.max(initial=-1)) + 1


@dataclass(frozen=True, eq=False)
class Frozen:
    interval: int
    whole: Bids
    sound: Bids
    unsound: Index
    """Agents that bid nonsense, and take no part."""
    enrolled_below: int
    """Agents from this number on were enrolled after the bids were read."""
    outlook: SignedOutlook | None = None
    """That they came from, unless the host is exempt."""
    terms: int = 0
    """The version of the fee and the envelopes that went into them."""
    checksum: int | None = None
    """Of `sound`, as it was read."""

    @classmethod
    def of(
        cls, interval: int, bids: Bids, enrolled_below: int, outlook: SignedOutlook | None, terms: int
    ) -> "Frozen":
        sound, unsound = bids, bids.unsound_agents()
        if len(unsound):
            log.warning("%d agents have no sound bid and are left out, such as %d", len(unsound), unsound[0])
            sound = bids.select(~among(bids.agent, unsound))
        return cls(interval, bids, sound, unsound, enrolled_below, outlook, terms, sound.checksum())

    @classmethod
    def from_bytes(cls, interval: int, data: bytes) -> "Frozen":
        enrolled_below, bids, outlook, terms = msgspec.msgpack.decode(data, type=_Saved)
        return cls.of(interval, Bids.from_bytes(bids), enrolled_below, outlook, terms)

    def for_a_pass(self, sound: Bids) -> FrozenBids:
        """`sound` is its own, or a part of that."""
        is_part_of_true_bids = sound is not self.sound and self.sound.checksum() == self.checksum
        checksum = sound.checksum() if is_part_of_true_bids else self.checksum
        outlook = self.outlook.digest if self.outlook else None
        return FrozenBids(sound, self.unsound, outlook, self.terms, checksum)

    def to_bytes(self) -> bytes:
        return msgspec.msgpack.encode([self.enrolled_below, self.whole.to_bytes(), self.outlook, self.terms])

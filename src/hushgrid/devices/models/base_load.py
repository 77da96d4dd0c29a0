"""Whatever is metered but not steered: bid at its latest reading, at any price."""

import msgspec

from hushgrid.devices.models.model import Outlook, Positive, Ranges, Reading, Segment, fixed


class BaseLoad(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    max_kw: Positive = 25.0
    """The most that the connection can carry, either way: three phases of 35 A."""

    def readings(self) -> Ranges:
        return {"power_kw": (-self.max_kw, self.max_kw)}

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        return [fixed(reading["power_kw"])]

"""Solar panels: all that the sun gives, unless the price is so low that exporting costs money."""

import msgspec

from hushgrid.devices.models.model import METER_SLACK, Outlook, Positive, Price, Ranges, Reading, Segment


class Solar(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    peak_kw: Positive
    curtail_below_price: Price = 0.0

    def readings(self) -> Ranges:
        # The output alone won't do: once curtailed, it no longer says what the panels could give.
        most_kw = METER_SLACK * self.peak_kw
        return {"power_kw": (-most_kw, 0.1 * most_kw), "available_kw": (0, most_kw)}

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        full_from = self.curtail_below_price
        return [Segment(0.0, -reading["available_kw"], full_from - outlook.ramp, full_from)]

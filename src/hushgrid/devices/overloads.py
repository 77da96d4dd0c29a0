"""Holds the readings themselves against a home's limits, whatever its devices were told. No I/O.

The guard's first cut is a best guess, which takes every device to obey. These rules mend a wrong guess:
- If the readings stay beyond a limit for as long as a device may take to obey, then each device that has not
  shown its cut is *doubted*. It counts at its last reading until it gives another. For the fuse, a device
  behind a meter is doubted only if that meter has been read after that time.
- If the meter stays beyond the fuse for that long, or passes it again, the meter is read in the worst way:
  all that might be the rest of the house is taken to be so.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from hushgrid.devices.appliance import Appliance
from hushgrid.devices.bidding import Bidder
from hushgrid.devices.limits import METER_NOISE_KW, SIGNS, Room


class _Overload(NamedTuple):
    """The latest time that the fuse was passed in one direction."""

    answered_at: float = -math.inf
    has_ended: bool = True


class Overloads:
    def __init__(self, bidder: Bidder, settle_s: float, remembered_s: float) -> None:
        self._bidder = bidder
        self._settle_s = settle_s
        self._remembered_s = remembered_s
        self._beyond_since: dict[int, float] = {}
        self._overloads = dict.fromkeys(SIGNS, _Overload())

    def watch(self, envelope: Room, steered: Sequence[Appliance], now: float) -> None:
        """Call before each steering."""
        metered = self._bidder.metered_rooms()
        devices_kw = sum(device.port.fixed_kw() for device in self._bidder.counted)
        for direction, sign in enumerate(SIGNS):
            fuse_left_kw = min(limit.room[direction] for limit in metered.limits)
            keeps_the_envelope = envelope[direction] - sign * devices_kw >= -METER_NOISE_KW
            if keeps_the_envelope and fuse_left_kw >= -METER_NOISE_KW:
                self._beyond_since.pop(sign, None)
            elif now >= (due_at := self._beyond_since.setdefault(sign, now) + self._settle_s):
                for device in steered:
                    if not (keeps_the_envelope and self._awaits_its_meter(device, due_at)):
                        device.doubt_if_beyond_its_command(sign, now)
            self._watch_the_fuse(sign, fuse_left_kw < -METER_NOISE_KW, now)

    def _awaits_its_meter(self, device: Appliance, due_at: float) -> bool:
        is_metered = any(device in meter.included for meter in self._bidder.meters.values())
        return is_metered and self._bidder.metered_at() < due_at

    def _watch_the_fuse(self, sign: int, is_passed: bool, now: float) -> None:
        last = self._overloads[sign]
        if not is_passed:
            self._overloads[sign] = last._replace(has_ended=True)
        elif last.has_ended or self._bidder.metered_at() >= last.answered_at + self._settle_s:
            is_first = last.has_ended and now - last.answered_at > self._remembered_s
            self._bidder.note_overload(sign, assumes_the_worst=not is_first)
            self._overloads[sign] = _Overload(now, has_ended=False)

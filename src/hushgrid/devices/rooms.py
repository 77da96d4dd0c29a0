"""What is left of each of a home's limits, as its devices take their part. No I/O.

One limit is on the sum of the devices. A fuse that is kept by the phase adds another, in which each device
counts by its share (`phases`). The rules of `limits` are the same for both.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from hushgrid.devices.appliance import Appliance
from hushgrid.devices.limits import Rank, Room, Share
from hushgrid.devices.models.car import Car


class Limit(NamedTuple):
    room: Room
    shares: Mapping[Appliance, Share] = {}
    """A device that is not in it counts whole."""

    def share(self, device: Appliance) -> Share:
        return self.shares.get(device, Share())

    def within(self, room: Room) -> "Limit":
        return self._replace(room=Room(*map(min, self.room, room)))


class Rooms(NamedTuple):
    limits: tuple[Limit, ...] = (Limit(Room()),)
    """That on the sum comes last."""

    @property
    def total(self) -> Room:
        return self.limits[-1].room

    def left_for(self, device: Appliance) -> Room:
        """The tightest of them, in that device's own power."""
        rooms = [[kw / limit.share(device).part for kw in limit.room] for limit in self.limits]
        return Room(*map(min, zip(*rooms, strict=True)))

    def less(self, device: Appliance, high_kw: float, low_kw: float | None = None) -> "Rooms":
        """What is left beside a device whose power is `high_kw`, or anywhere from that down to `low_kw`."""
        return self._added(device, -1, high_kw, high_kw if low_kw is None else low_kw)

    def without(self, device: Appliance, high_kw: float, low_kw: float | None = None) -> "Rooms":
        """What is left once a device no longer has that power. It undoes `less`."""
        return self._added(device, 1, high_kw, high_kw if low_kw is None else low_kw)

    def for_cars(self, devices: Iterable[Appliance]) -> "Rooms":
        """Returns what is left beside the duties that come before any car."""
        rooms = self
        for device in devices:
            claim = device.claim
            if not isinstance(device.port.model, Car) and claim.rank != Rank.BATTERY:
                rooms = rooms.less(device, max(0.0, claim.least_kw))
        return rooms

    def with_none_made_by(self, devices: Collection[Appliance]) -> "Rooms":
        """Returns these, where what those devices give is no room for the others."""
        limits = []
        for limit in self.limits:
            shares = {device: limit.share(device)._replace(makes_room=False) for device in devices}
            limits.append(limit._replace(shares={**limit.shares, **shares}))
        return Rooms(tuple(limits))

    def within(self, other: "Rooms") -> "Rooms":
        """Returns the tighter of the two, for each limit and direction."""
        pairs = zip(self.limits, other.limits, strict=True)
        return Rooms(tuple(limit.within(others.room) for limit, others in pairs))

    def with_sum_within(self, room: Room) -> "Rooms":
        """Returns these, with one more limit on the sum."""
        return Rooms((*self.limits[:-1], self.limits[-1].within(room)))

    def _added(self, device: Appliance, sign: int, high_kw: float, low_kw: float) -> "Rooms":
        limits = []
        for limit in self.limits:
            share, (import_kw, export_kw) = limit.share(device), limit.room
            room = Room(import_kw + sign * share.of(high_kw), export_kw + sign * share.of(-low_kw))
            limits.append(limit._replace(room=room))
        return Rooms(tuple(limits))

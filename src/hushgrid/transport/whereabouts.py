"""Which broker each host of a cell is at, and what those that have left one say of it.

A node can't tell a dead broker from one that only it is cut off from. The hosts can, since they leave the
first kind much sooner. So a host that has changed brokers says where it is now, and how long ago the last one
showed life. A host that has said nothing is at the broker that it dials first.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable
from typing import Annotated, NamedTuple

import msgspec

from hushgrid.system.errors import Rejected
from hushgrid.transport.session import KNOCK

_LEAVERS_FOR_EACH_LEFT_BEHIND = 7


class Move(msgspec.Struct, frozen=True, array_like=True):
    """A host puts it after a knock at whoever runs its cell. It only gains fields, at its end."""

    broker: Annotated[str, msgspec.Meta(max_length=300)]
    quiet_s: Annotated[float, msgspec.Meta(ge=0)]
    """Since the broker of its last connection was of use. It is infinite if there was none."""

    def packet(self) -> bytes:
        return KNOCK + msgspec.msgpack.encode(self)

    @staticmethod
    def read(packet: bytes) -> "Move":
        try:
            return msgspec.msgpack.decode(packet[len(KNOCK) :], type=Move)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise Rejected("malformed") from error


class Exodus(NamedTuple):
    """The hosts that have left one broker."""

    hosts: set[int]
    heard_at: float = -math.inf
    """When any of them last heard it."""
    came_at: float = -math.inf
    """When the last of them arrived at another."""


class Whereabouts:
    def __init__(self, hosts: Callable[[], Iterable[int]], first_of: Callable[[int], str]) -> None:
        """`hosts` gives those that are served now, and `first_of` the broker that one of them dials first."""
        self._hosts = hosts
        self._first_of = first_of
        self._moved_to: dict[int, str] = {}
        self._counts: Counter[str] | None = None
        """Of the hosts at each broker, until that changes."""
        self.exodus = defaultdict[str, Exodus](lambda: Exodus(set()))
        """By broker. Whoever finds that one works deletes its entry."""
        self.hung_up_at: dict[int, float] = {}
        """As in `Route`."""

    def note_move(self, host: int, move: Move, now: float, brokers: Collection[str]) -> None:
        """A host may know the `brokers` by other addresses. Then it is taken to have stayed."""
        left = self._broker_of(host)
        if move.broker != left and move.broker in brokers:
            self._moved_to[host], self._counts = move.broker, None
            hosts, heard_at, _ = self.exodus[left]
            hosts.add(host)
            self.exodus[left] = Exodus(hosts, max(heard_at, now - move.quiet_s), now)

    def forget(self, host: int) -> None:
        """It may have started again."""
        if self._moved_to.pop(host, None):
            self._counts = None

    def note_other_hosts(self) -> None:
        self._counts = None

    def have_nearly_all_left(self, broker: str) -> bool:
        """That is also so if none was there."""
        self._counts = self._counts or Counter(map(self._broker_of, self._hosts()))
        return _LEAVERS_FOR_EACH_LEFT_BEHIND * self._counts[broker] <= len(self.exodus[broker].hosts)

    def _broker_of(self, host: int) -> str:
        return self._moved_to.get(host) or self._first_of(host)

"""Keeps the repeats of large messages from filling the line to a cell's hosts.

A cell sends a directory, records or a `Prepare` again until the host answers, and times that from when it
handed over the last copy. But a copy for every host may need many seconds of the line. So a repeat is left
unsent while the line is *congested*, which is until the earlier copies have left and have had time to be
answered. It counts as lost, and the cell sends another if it still needs to.
"""

from collections.abc import Callable, Iterable

from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Commit, Message, NewDirectory, Prepare, Summon

_SMALL_BYTES = 1024  # the repeats of a smaller frame fill no line, and may be what shows that a host is there


class Repeats:
    def __init__(self, is_congested: Callable[[Peer], bool]) -> None:
        self._is_congested = is_congested
        self._last: dict[type[Message], dict[Peer, int]] = {}
        """By kind and host: the gist of the last large message."""

    def worth_sending(self, peers: Iterable[Peer], message: Message, size_bytes: int) -> Iterable[Peer]:
        if size_bytes <= _SMALL_BYTES or (gist := _gist(message)) is None:
            return peers
        last, worth = self._last.setdefault(type(message), {}), []
        for peer in peers:
            if peer.role != "host" or last.get(peer) != gist or not self._is_congested(peer):
                last[peer] = gist
                worth.append(peer)
        return worth

    def forget(self, peer: Peer) -> None:
        """Its link has ended, with all that was on the way."""
        for last in self._last.values():
            last.pop(peer, None)


def _gist(message: Message) -> int | None:
    """Returns a number that a message shares with its repeats, though each is dated anew."""
    match message:
        case NewDirectory():
            return hash(message.signed)
        case Commit():
            return hash((message.life, message.newest, *message.records))
        case Prepare():
            return message.preparation
        case Summon():
            return message.nonce
    return None

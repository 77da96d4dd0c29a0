"""A peer as one number: a host's own, or below zero a server's. native/nats.h has the same rule."""

from hushgrid.fleet.names import Peer


def number_of(peer: Peer) -> int:
    return peer.number if peer.role == "host" else ~(2 * peer.number + (peer.role == "concentrator"))


def peer_of(number: int) -> Peer:
    if number >= 0:
        return Peer("host", number)
    return Peer("concentrator" if ~number % 2 else "coordinator", ~number // 2)

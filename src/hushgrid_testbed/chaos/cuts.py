"""Makes the kernel lose a process's packets, with no privilege and no firewall.

Every listener refuses packets whose time to live is under 2. The end that dialled knows whom it dialled, so
it can cut either way: it goes mute by sending with a time to live of 1, and deaf by demanding 255. To TCP
that is a real black hole, with its retransmissions, keepalives and timeouts.

The listeners of etcd and of brokers can't be given a minimum, so a client that should be mute towards one
goes deaf too: its last request lands, and the answer is lost.
"""

import os
import socket
import threading
from contextlib import suppress

from hushgrid_testbed.chaos.conditions import Conditions
from hushgrid_testbed.chaos.storms import role_of
from hushgrid_testbed.cluster.roles import STORE_ROLES

_IP_MINTTL = 21
_MUTE_TTL, _LEAST_TTL, _USUAL_TTL, _DEAF_TTL = 1, 2, 64, 255


class Cuts:
    def __init__(self, name: str, conditions: Conditions) -> None:
        self._name, self._conditions = name, conditions
        self._dialled: dict[int, tuple[int, str]] = {}
        """By descriptor, which may since have been closed and reused: the socket's inode, and its peer."""
        self._lock = threading.Lock()

    def binding(self, listener: socket.socket) -> None:
        if listener.family == socket.AF_INET:
            listener.setsockopt(socket.IPPROTO_IP, _IP_MINTTL, _LEAST_TTL)

    def dialling(self, tcp: socket.socket, address: tuple[str, int]) -> None:
        if tcp.family == socket.AF_INET and (peer := self._conditions.owners.get(address[1])):
            with self._lock:
                self._dialled[tcp.fileno()] = os.fstat(tcp.fileno()).st_ino, peer
                self._set(tcp, peer)

    def change(self, conditions: Conditions) -> None:
        with self._lock:
            self._conditions = conditions
            for descriptor, (inode, peer) in self._dialled.items():
                with suppress(OSError):
                    if os.fstat(descriptor).st_ino == inode:
                        with socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as copy:
                            if os.fstat(copy.fileno()).st_ino == inode:
                                self._set(copy, peer)

    def _set(self, tcp: socket.socket, peer: str) -> None:
        mute = (self._name, peer) in self._conditions.cut
        deaf = (peer, self._name) in self._conditions.cut or (
            mute and role_of(peer) in (*STORE_ROLES, "broker")
        )
        tcp.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, _MUTE_TTL if mute else _USUAL_TTL)
        tcp.setsockopt(socket.IPPROTO_IP, _IP_MINTTL, _DEAF_TTL if deaf else 0)

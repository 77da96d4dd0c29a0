"""Loopback ports that stay a run's own while their nodes are down."""

import errno
import socket

from hushgrid.console.settings import split_listen
from hushgrid.system.errors import BadInput


class Ports:
    """Each port is held by a socket that is bound and never listens.

    The kernel then gives it to nobody else, neither as a free port nor for an outgoing connection. A node
    can still listen on it, because both sockets allow the address to be reused. It is held on every address,
    since some nodes listen on others than 127.0.0.1, and some callers dial from others.
    """

    def __init__(self) -> None:
        self._held: list[socket.socket] = []

    def reserve(self, port: int = 0) -> int:
        """By default, any that is free."""
        self._held.append(held := socket.socket())
        held.bind(("", port))
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return int(held.getsockname()[1])

    def reserve_in_a_row(self, count: int) -> int:
        """Returns the first."""
        kept = len(self._held)
        while True:
            first = self.reserve()
            try:
                for port in range(first + 1, first + count):
                    self.reserve(port)
            except OSError as error:
                self._let_go(kept)
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                return first

    def close(self) -> None:
        self._let_go(0)

    def _let_go(self, kept: int) -> None:
        while len(self._held) > kept:
            self._held.pop().close()


def check_free(listen: str, count: int) -> None:
    """That `count` consecutive ports, from the one in HOST:PORT, can be listened on."""
    name, first = split_listen(listen)
    family = socket.AF_INET6 if ":" in name else socket.AF_INET
    for port in range(first, first + count):
        try:
            socket.create_server((name, port), family=family).close()
        except (OSError, OverflowError) as error:
            raise BadInput(
                f"--http: can't listen on port {port} of {name}; choose another: {error}"
            ) from error

"""A TCP relay that can fall silent, or forget idle connections as a router does.

As a context manager it runs on a thread of its own. Otherwise its owner calls `turn`.
"""

import math
import selectors
import socket
import struct
import threading
import time

from hushgrid.system.addresses import parse_address


class Relay:
    def __init__(self, target: str, forgets_after_s: float = math.inf) -> None:
        self.silent = False
        """Meanwhile nothing passes, and nothing is lost."""
        self._target = parse_address(target)
        self._forgets_after_s = forgets_after_s
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._listener, selectors.EVENT_READ)
        self._used_at: dict[socket.socket, float] = {}
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stopped.set()
        self._thread.join()
        self.close()

    def close(self) -> None:
        for each in (self._listener, self._selector, *self._used_at):
            each.close()

    def turn(self, wait_s: float) -> None:
        for key, _ in [] if self.silent else self._selector.select(wait_s):
            if key.fileobj is self._listener:
                self._accept()
            elif key.fileobj in self._used_at:
                self._carry(key.fileobj, key.data)

    def has_something_to_carry(self) -> bool:
        return bool(self._selector.select(0))

    def reset(self) -> None:
        """Ends every connection as a killed process does that has not read all that it was sent."""
        for end in self._used_at:
            self._selector.unregister(end)
            end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            end.close()
        self._used_at.clear()

    def _run(self) -> None:
        while not self._stopped.wait(0.01 if self.silent else 0):
            self.turn(0.05)

    def _accept(self) -> None:
        near, _ = self._listener.accept()
        try:
            far = socket.create_connection(self._target)
        except OSError:
            return near.close()
        for end, other in ((near, far), (far, near)):
            self._selector.register(end, selectors.EVENT_READ, other)
            self._used_at[end] = time.monotonic()

    def _carry(self, source: socket.socket, sink: socket.socket) -> None:
        now = time.monotonic()
        try:
            data = source.recv(1 << 16)
            if now - self._used_at[source] <= self._forgets_after_s:
                self._used_at[source] = self._used_at[sink] = now
                sink.sendall(data)
        except OSError:
            data = b""
        if not data:
            for end in (source, sink):
                self._selector.unregister(end)
                del self._used_at[end]
                end.close()

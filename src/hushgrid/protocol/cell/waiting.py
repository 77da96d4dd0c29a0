"""Waiting for hosts. A leader is ticked after every message, so no wait may look at every host each time."""

from collections.abc import Callable, Iterable


class Waiting:
    def __init__(self, hosts: Callable[[], Iterable[int]], awaited: Callable[[int], bool]) -> None:
        self._hosts = hosts
        self._awaited = awaited
        self._pending: list[int] = []

    def is_over(self) -> bool:
        """Whether no host is awaited. While one still is, it looks at that one alone."""
        while self._pending and not self._awaited(self._pending[-1]):
            self._pending.pop()
        if not self._pending:
            self._pending = [host for host in self._hosts() if self._awaited(host)]
        return not self._pending

"""Tells whether the etcd that answers may have gone back to old disks, which takes a restart.

A member that has kept running may still have slept through a write. But each write reaches a majority, so a
majority that has kept running holds them all.
"""

import math
import re
import time
from collections.abc import Iterator
from contextlib import suppress

from hushgrid.ledger.gateway import Gateway
from hushgrid.protocol.ledger import Unavailable

_STARTED_AT = re.compile(r"^process_start_time_seconds (\S+)", re.MULTILINE)
_HAS_NO_LEADER = re.compile(r"^etcd_server_has_leader 0", re.MULTILINE)
_START_KNOWN_WITHIN_S = 1.0
_OUT_OF_SIGHT_S = 1.5
"""A replica reads the log every second. After a longer gap, the other members may have gone on without it."""


class Restarts:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._connection: object = object()
        self._asked_at = -math.inf
        """By the wall clock, which also counts the time for which a machine is suspended."""
        self._starts: dict[str, list[str]] = {}
        """By member, when it said that its process began. It is empty for one that does not say."""

    def may_have_restarted(self) -> bool:
        """Returns whether the member that last answered, or its quorum, may have since the last call."""
        member, connection = self._gateway.member, self._gateway.connection
        is_new = connection is not self._connection
        was_out_of_sight = abs(time.time() - self._asked_at) > _OUT_OF_SIGHT_S
        if has_restarted := is_new and self._has_restarted(member, self._gateway.metrics(member)):
            self._starts |= {other: _STARTED_AT.findall(page) for other, page in self._pages_of_the_others()}
        elif is_new or was_out_of_sight:
            has_restarted = self._has_a_new_quorum()
        self._connection = connection
        self._asked_at = time.time()
        return has_restarted

    def start_of(self, member: str) -> list[str]:
        """Returns when that member's process began, if it says. Raises `Unavailable`."""
        return _STARTED_AT.findall(self._gateway.metrics(member))

    def trust(self, member: str, start: list[str]) -> None:
        """The process that began then holds every write, so it no longer counts as restarted."""
        self._starts[member] = start

    def has_run_since(self, since: float) -> bool:
        """Returns whether a majority has run together since then. Each counts its age by its own clock."""
        running = 0
        for member in self._gateway.endpoints:
            with suppress(Unavailable, ValueError):
                page, its_time = self._gateway.metrics(member), self._gateway.clock(member)
                [started_at] = map(float, _STARTED_AT.findall(page))
                is_older = its_time - started_at - _START_KNOWN_WITHIN_S > time.time() - since
                running += is_older and not _HAS_NO_LEADER.search(page)
        return 2 * running > len(self._gateway.endpoints)

    def _has_a_new_quorum(self) -> bool:
        """Returns whether another member has restarted, and no majority is seen to have stayed together."""
        stayed, has_any_restarted = 1, False
        for other, page in self._pages_of_the_others():
            if self._has_restarted(other, page):
                has_any_restarted = True
            elif not _HAS_NO_LEADER.search(page):
                stayed += 1
            if 2 * stayed > len(self._gateway.endpoints):
                return False
        return has_any_restarted

    def _has_restarted(self, member: str, metrics: str) -> bool:
        before = self._starts.pop(member, None)
        self._starts[member] = start = _STARTED_AT.findall(metrics)
        return not start or start != before

    def _pages_of_the_others(self) -> Iterator[tuple[str, str]]:
        """Yields each that answers, with its metrics. The last to have done so is asked first."""
        for other in dict.fromkeys([*reversed(self._starts), *self._gateway.endpoints]):
            if other != self._gateway.member:
                with suppress(Unavailable):
                    yield other, self._gateway.metrics(other)

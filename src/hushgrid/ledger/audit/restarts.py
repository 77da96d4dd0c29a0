"""Tells whether an etcd member may have restarted. One that keeps running never goes back to an old disk."""

import re
from contextlib import suppress

from hushgrid.ledger.gateway import Gateway
from hushgrid.protocol.ledger import Unavailable

_STARTED_AT = re.compile(r"^process_start_time_seconds (\S+)", re.MULTILINE)


class Restarts:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._connection: object = object()
        self._starts: dict[str, list[str]] = {}
        """By member, when it said that its process began. It is empty for one that does not say."""

    def may_have_restarted(self) -> bool:
        """Returns whether the member that last answered may have begun since this last returned True."""
        member, connection = self._gateway.member, self._gateway.connection
        if connection is self._connection:
            return False
        start = _STARTED_AT.findall(self._gateway.metrics(member))
        self._connection = connection
        if start and start == self._starts.get(member):
            return False
        self._starts[member] = start
        for other in set(self._gateway.endpoints) - {member}:  # so that a later move to one costs nothing
            with suppress(Unavailable):
                self._starts[other] = _STARTED_AT.findall(self._gateway.metrics(other))
        return True

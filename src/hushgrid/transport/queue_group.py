"""The queue group in which a node reads its inbox at a broker.

A connection that has died in silence stays in its group for minutes, and would be given some of the
messages. So each connection takes another group. A host has only a few, and takes them in turn: the number
is kept on disk for the next start.
"""

import contextlib
import random
from pathlib import Path

from hushgrid.fleet.broker_access import QUEUE_GROUPS, new_queue_group
from hushgrid.system.files import replace_file

_FILE = "queue-group"


class QueueGroup:
    name: bytes

    def __init__(self, data_dir: Path, *, is_host: bool) -> None:
        self._is_host = is_host
        self._path = data_dir / _FILE
        try:
            self._last_used = int(self._path.read_text())
        except (OSError, ValueError):
            self._last_used = random.randrange(QUEUE_GROUPS)
        self.disconnected()
        self._in_use = self.name

    def go_back(self) -> None:
        """The last connection goes on after all."""
        self.name = self._in_use

    def connected(self) -> None:
        self._in_use = self.name
        if not self._is_host:
            return
        self._last_used = int(self.name)
        with contextlib.suppress(OSError):  # a full disk must not keep a host from its broker
            replace_file(self._path, self.name, durable=False)

    def disconnected(self) -> None:
        self.name = b"%d" % ((self._last_used + 1) % QUEUE_GROUPS) if self._is_host else new_queue_group()

"""The queue group in which a host reads its inbox at a broker.

A connection that has died in silence stays in its group for minutes, and would be given some of the
messages. So each connection takes the next group, and the number is kept on disk for the next start.
"""

import contextlib
import random
from pathlib import Path

from hushgrid.fleet.broker_access import QUEUE_GROUPS
from hushgrid.system.files import replace_file

_FILE = "queue-group"


class QueueGroup:
    def __init__(self, data_dir: Path) -> None:
        self._path = data_dir / _FILE
        try:
            self._last_used = int(self._path.read_text())
        except (OSError, ValueError):
            self._last_used = random.randrange(QUEUE_GROUPS)
        self.number = 0
        self.disconnected()

    def connected(self) -> None:
        self._last_used = self.number
        with contextlib.suppress(OSError):  # a full disk must not keep a host from its broker
            replace_file(self._path, str(self.number).encode(), durable=False)

    def disconnected(self) -> None:
        self.number = (self._last_used + 1) % QUEUE_GROUPS

"""A home's secret that is hashed forward each day, so whoever steals it can't work out those of earlier days.

It lies beside the home's key. An old backup of the two still gives today's secret.
"""

import logging
import os
import struct
from pathlib import Path

from hushgrid.fleet.exchange import next_secret
from hushgrid.system.files import replace_file

DAILY_SECRET_FILE = "daily.key"

_STORED = struct.Struct("<H32s")
"""The day, counted from 1970, and its secret."""
_DAY_S = 86_400
_LAST_DAY = 2**16 - 1

log = logging.getLogger(__name__)


class DailySecret:
    def __init__(self, folder: Path) -> None:
        self._path = folder / DAILY_SECRET_FILE
        try:
            self._day, self._secret = _STORED.unpack(self._path.read_bytes())
        except (OSError, struct.error):
            self._day, self._secret = 0, b""

    def begin(self, now: float, durable: bool = True) -> None:
        """Makes the first, unless there is one. Raises `OSError`."""
        if not self._secret:
            self._day, self._secret = _yesterday(now), os.urandom(32)
            self._save(durable)

    def at(self, now: float) -> list[bytes]:
        """Returns today's and yesterday's, and forgets any earlier one. A node without the file has none."""
        if not self._secret:
            return []
        if self._day < _yesterday(now):
            while self._day < _yesterday(now):
                self._day, self._secret = self._day + 1, next_secret(self._secret)
            try:
                self._save()
            except OSError as error:
                log.warning("%s can't be renewed, so it still opens old copies: %s", self._path, error)
        return [next_secret(self._secret), self._secret]

    def _save(self, durable: bool = True) -> None:
        replace_file(self._path, _STORED.pack(self._day, self._secret), durable=durable, private=True)


def _yesterday(now: float) -> int:
    return min(max(0, int(now // _DAY_S) - 1), _LAST_DAY)

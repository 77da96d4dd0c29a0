"""How long a home's newest setpoint is fresh, noted by a clock that nobody can set.

A home takes up its saved setpoint after a restart if its wall clock says that the interval is under way. But
a computer with no battery for its clock boots with the time at which it last ran, however long ago that was.
So the setpoint is called fresh only if this note is from the same boot, and has not run out.
"""

from contextlib import suppress
from pathlib import Path

import msgspec

from hushgrid.devices.adapters.port import uptime
from hushgrid.system.boot import boot_id
from hushgrid.system.files import replace_file


class FreshUntil:
    def __init__(self, path: Path) -> None:
        self._path = path

    def note(self, interval: int, left_s: float) -> None:
        with suppress(OSError):  # without it, the setpoint is taken up as stale
            data = msgspec.json.encode((boot_id(), interval, uptime() + left_s))
            replace_file(self._path, data, durable=False, private=True)

    def vouches_for(self, interval: int) -> bool:
        try:
            boot, noted, ends_at = msgspec.json.decode(self._path.read_bytes(), type=tuple[str, int, float])
            return (boot, noted) == (boot_id(), interval) and uptime() < ends_at
        except (OSError, ValueError, msgspec.DecodeError):
            return False

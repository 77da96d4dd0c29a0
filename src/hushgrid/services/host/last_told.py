"""What a host last told its devices, from sources that are not put back with its journal.

One is a note in a folder that is held in memory. It outlives the process but not the boot, so no copy of the
disk has it. The other is the equipment, if it can say. A gateway's file may be as old as the journal, though.
"""

import hashlib
import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.device.steering import Progress, Told
from hushgrid.system.boot import boot_id, memory_folder
from hushgrid.system.files import replace_file

log = logging.getLogger(__name__)


class LastTold:
    def __init__(
        self,
        note: Path | None = None,
        ask: Callable[[], Setpoints | None] = lambda: None,
        asks_the_devices: bool = False,
    ) -> None:
        """With `asks_the_devices`, the answer is not a file's, which could be an old copy."""
        self._note, self._ask, self._asks_the_devices = note, ask, asks_the_devices

    def keep(self, setpoints: Setpoints, fresh_until: float, progress: Progress) -> None:
        if self._note is None:
            return
        try:
            data = msgspec.msgpack.encode((boot_id(), setpoints.to_bytes(), fresh_until, progress))
            replace_file(self._note, data, durable=False, private=True)
        except OSError as error:
            log.warning("the note of the last setpoints can't be written: %s", error)
            with suppress(OSError):  # or an older one would be taken for the newest
                self._note.unlink()

    def recall(self) -> Told | None:
        """The equipment can be ahead of the note if another machine has stood in for this one.

        Setpoints that were only offered have a time of acting only if the equipment says that it took them.
        """
        noted = self._noted()
        try:
            answer = self._ask()
        except Exception as error:  # equipment can be anyone's code
            log.warning("the equipment can't say what it was last told: %r", error)
            answer = None
        if answer and (noted is None or noted.setpoints.interval < answer.interval):
            return Told(answer, "equipment" if self._asks_the_devices else "file")
        if noted is None or noted.progress != "offered":
            return noted
        offered = noted.setpoints
        if answer and answer.hash == offered.hash and answer.were_followed.any():
            return noted
        return noted._replace(setpoints=replace(offered, acted_at=np.full(len(offered.agent), np.nan)))

    def _noted(self) -> Told | None:
        try:
            data = self._note.read_bytes() if self._note else b""
            noted = msgspec.msgpack.decode(data, type=tuple[str, bytes, float, Progress])
            boot, setpoints, fresh_until, progress = noted
            if boot != boot_id():  # so it is on a disk, and may be an old copy
                return None
            return Told(Setpoints.from_bytes(setpoints), "note", fresh_until, progress)
        except (OSError, ValueError, msgspec.DecodeError):
            return None


def note_for(journal_folder: Path, timetable: Timetable) -> Path | None:
    try:
        folder = memory_folder()
    except OSError as error:
        log.warning("there is no place for a note of the last setpoints; set RUNTIME_DIRECTORY: %s", error)
        return None
    return folder / hashlib.sha256(f"{journal_folder.resolve()} {timetable}".encode()).hexdigest()[:32]

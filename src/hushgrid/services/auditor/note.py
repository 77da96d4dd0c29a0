"""The file behind `protocol.auditor.recall`. It is outside the auditor's folder, and counts for one boot.

So a restore of the folder does not touch it, and a restore of the whole disk, which takes a boot, voids it.
"""

import hashlib
import logging
import os
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from hushgrid.protocol.auditor.recall import Recall, Seen
from hushgrid.protocol.step import Senses
from hushgrid.system.boot import boot_id
from hushgrid.system.files import replace_file

log = logging.getLogger(__name__)

_SAFELY = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK  # others may write to the same folder


def note_of(config_file: Path) -> Path:
    """systemd gives a service a `RUNTIME_DIRECTORY`."""
    folder = Path(os.environ.get("RUNTIME_DIRECTORY", "").partition(":")[0] or tempfile.gettempdir())
    return folder / f"hushgrid-auditor-{hashlib.sha256(bytes(config_file.resolve())).hexdigest()[:32]}"


def recall_from(path: Path, senses: Senses) -> Recall:
    since, seen = _read(path) or (time.monotonic(), {})

    def keep(seen: Seen) -> None:
        try:
            replace_file(path, msgspec.msgpack.encode((boot_id(), since, seen)), durable=False, private=True)
        except OSError as error:
            log.warning("%s can't be written, so a restart would cost the interval: %s", path, error)
            with suppress(OSError):
                path.unlink()  # an older note would vouch for an older log

    keep(seen)
    return Recall(senses, seen, time.monotonic() - since, keep)


def _read(path: Path) -> tuple[float, Seen] | None:
    with suppress(OSError, msgspec.DecodeError), os.fdopen(os.open(path, _SAFELY), "rb") as file:
        if os.fstat(file.fileno()).st_uid == os.geteuid():
            boot, since, seen = msgspec.msgpack.decode(file.read(), type=tuple[str, float, Seen])
            return (since, seen) if boot == boot_id() else None
    return None

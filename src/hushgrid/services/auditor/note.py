"""The file behind `protocol.auditor.recall`. It is held in memory, and counts for one boot.

So a restore of the log does not touch it, and a restore of the whole disk, which takes a boot, voids it.
"""

import hashlib
import logging
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from hushgrid.protocol.auditor.recall import Recall, Seen
from hushgrid.protocol.step import Senses
from hushgrid.system.boot import boot_id, memory_folder
from hushgrid.system.files import replace_file

log = logging.getLogger(__name__)


def note_of(config_file: Path) -> Path | None:
    try:
        folder = memory_folder()
    except OSError as error:
        log.warning("a restart would cost the interval in progress; set RUNTIME_DIRECTORY: %s", error)
        return None
    return folder / f"hushgrid-auditor-{hashlib.sha256(bytes(config_file.resolve())).hexdigest()[:32]}"


def recall_from(path: Path, senses: Senses, chain: bytes = b"") -> Recall:
    """A note counts only for its `chain`, since a new chain or deployment may use the same config file."""
    stamp = boot_id() + chain.hex()
    since, seen = _read(path, stamp) or (time.monotonic(), {})

    def keep(seen: Seen) -> None:
        try:
            replace_file(path, msgspec.msgpack.encode((stamp, since, seen)), durable=False, private=True)
        except OSError as error:
            log.warning("%s can't be written, so a restart would cost the interval: %s", path, error)
            with suppress(OSError):
                path.unlink()  # an older note would vouch for an older log

    keep(seen)
    return Recall(senses, seen, time.monotonic() - since, keep)


def _read(path: Path, stamp: str) -> tuple[float, Seen] | None:
    try:
        written_for, since, seen = msgspec.msgpack.decode(path.read_bytes(), type=tuple[str, float, Seen])
    except (OSError, msgspec.DecodeError):
        return None
    return (since, seen) if written_for == stamp else None

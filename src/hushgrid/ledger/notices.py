"""Changing what is posted beside the ledger, from a process that does not lead.

Unlike a leader's own notices, a change is durable once it returns, and two at once never lose each other.
"""

import fcntl
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from hushgrid.ledger.location import LedgerConfig
from hushgrid.protocol.ledger import Topic, Unavailable
from hushgrid.system.files import replace_file

Change = Callable[[bytes], bytes]
"""From what is posted to what should be. It may be called several times."""
_CUT_TO_NOTHING = b"cut to nothing"


class Notices(Protocol):
    """Safe to share between threads. Any call may raise `Unavailable`."""

    def notice(self, topic: Topic) -> bytes: ...

    def change(self, topic: Topic, change: Change) -> bytes:
        """Returns what is now posted."""

    def close(self) -> None: ...


class FileNotices:
    def __init__(self, ledger: Path) -> None:
        self._ledger = ledger.resolve()

    def notice(self, topic: Topic) -> bytes:
        """No post is empty, so an empty file reads as damage."""
        try:
            return self._path(topic).read_bytes() or _CUT_TO_NOTHING
        except FileNotFoundError:
            return b""
        except OSError as error:
            raise Unavailable(str(error)) from error

    def change(self, topic: Topic, change: Change) -> bytes:
        try:
            path = self._path(topic)
            path.parent.mkdir(parents=True, exist_ok=True)
            with Path(f"{path}.lock").open("wb") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                changed = change(self.notice(topic))
                replace_file(path, changed)
        except OSError as error:
            raise Unavailable(str(error)) from error
        return changed

    def close(self) -> None:
        """It holds nothing open."""

    def _path(self, topic: Topic) -> Path:
        """Pages are many, so they have a folder. Its name leaves `ledger.db*` meaning only files."""
        if "/" in topic:
            return self._ledger.with_name(f"history-of-{self._ledger.name}") / topic
        return Path(f"{self._ledger}.{topic}")


def open_notices(config: LedgerConfig) -> Notices:
    if config.kind == "etcd":
        from hushgrid.ledger.etcd import EtcdReader
        from hushgrid.ledger.etcd_store import connect

        return EtcdReader(connect(config), config.endpoints, config.prefix)
    return FileNotices(Path(config.path))

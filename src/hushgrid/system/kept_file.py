"""A node's own copy of something that it has adopted, so that a restart does not forget it."""

import contextlib
import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.files import replace_file

T = TypeVar("T")

log = logging.getLogger(__name__)


class KeptFile:
    """Neither a full disk nor a damaged copy stops the node. Both are reported."""

    def __init__(
        self, path: Path, *, private: bool = False, write: Callable[[Path, bytes], None] | None = None
    ) -> None:
        self._path = path
        self.aside = path.with_name(f"{path.name}.damaged")
        self.was_damaged = False
        self._write = write or partial(replace_file, private=private)
        self._unsaved: bytes | None = None

    @property
    def is_in_doubt(self) -> bool:
        """Says whether it was found damaged, now or at an earlier start whose copy is still set aside."""
        return self.was_damaged or self.aside.exists()

    def load(self, read: Callable[[Path], T]) -> T | None:
        """None if there is no copy, or if `read` refuses it. Then it is set aside.

        Raises `BadInput` if it can't be opened, as with the wrong owner: it may well be intact.
        """
        try:
            self._path.open("rb").close()
        except (FileNotFoundError, NotADirectoryError):
            return None
        except OSError as error:
            raise BadInput(f"{self._path}: can't open it: {error.strerror}") from error
        try:
            return read(self._path)
        except (OSError, BadInput, Rejected) as error:
            aside, self.was_damaged = self.aside, True
            log.error("set aside a damaged file", extra={"fields": {"file": aside, "error": str(error)}})
            with contextlib.suppress(OSError):
                self._path.replace(aside)
            return None

    def save(self, data: bytes) -> None:
        try:
            self._write(self._path, data)
        except OSError as error:
            if self._unsaved is None:
                fields = {"file": self._path, "error": str(error)}
                log.warning("can't keep a file yet", extra={"fields": fields})
            self._unsaved = data
        else:
            self._unsaved = None

    def retry(self) -> None:
        """Save what the disk had no room for."""
        if self._unsaved is not None:
            self.save(self._unsaved)

"""What becomes of a command's output if it is closed, its disk is full, or its reader has left."""

import contextlib
import io
import os
import select
import sys
from collections.abc import Iterator
from typing import Any

from hushgrid.system.errors import BadInput

_STDOUT, _STDERR = 1, 2


class _Stdout(io.FileIO):
    """Remembers a failed write, since an `OSError` does not say which file it is about."""

    failure: OSError | None = None

    def write(self, data: Any, /) -> int:
        try:
            return super().write(data)
        except OSError as error:
            self.failure = error
            raise


@contextlib.contextmanager
def checked() -> Iterator[None]:
    """Raises `BadInput` if any of stdout was lost, unless it was closed or its reader has left."""
    for name, output in ("stdout", _STDOUT), ("stderr", _STDERR):
        if getattr(sys, name) is None:
            discard(output)  # or the next file to be opened would get its number
            setattr(sys, name, os.fdopen(output, "w", errors="replace", closefd=False))
    raw = _Stdout(_STDOUT, "w", closefd=False)
    if (given := sys.stdout) is sys.__stdout__ and isinstance(given, io.TextIOWrapper):
        by_line = given.line_buffering or given.write_through
        sys.stdout = io.TextIOWrapper(io.BufferedWriter(raw), given.encoding, given.errors, "\n", by_line)
    try:
        yield
    finally:
        with contextlib.suppress(OSError):
            sys.stdout.flush()
        if raw.failure and not isinstance(raw.failure, BrokenPipeError):
            discard(_STDOUT)
            raise BadInput(
                f"its output can't be written: {raw.failure.strerror}. Any change that it has made stands"
            )


def unread() -> list[int]:
    """Returns those of stdout and stderr whose reader has left, as `head` does."""
    outputs = select.poll()
    for output in _STDOUT, _STDERR:
        outputs.register(output, 0)
    return [output for output, events in outputs.poll(0) if events & (select.POLLERR | select.POLLHUP)]


def discard(*outputs: int) -> None:
    """Sends them nowhere. Otherwise Python would complain of what is left in them as it exits."""
    for output in outputs:
        os.set_inheritable(os.dup2(os.open(os.devnull, os.O_RDWR), output), True)

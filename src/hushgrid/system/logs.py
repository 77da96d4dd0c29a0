"""Structured logs: one JSON object a line on stderr. A line that can't be written is lost, and no more."""

import contextlib
import json
import logging
import os
import traceback
from contextvars import ContextVar

NODE: ContextVar[str] = ContextVar("node")
"""Whose lines these are, where several nodes share a process."""

_STDERR = 2


class _JsonLines(logging.Handler):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def emit(self, record: logging.LogRecord) -> None:
        node = NODE.get(self._node)
        line = {"at": round(record.created, 3), "level": record.levelname.lower(), "node": node}
        try:
            line |= {"event": record.getMessage(), **getattr(record, "fields", {})}
            if record.exc_info:
                line["traceback"] = "".join(traceback.format_exception(*record.exc_info))
            text = json.dumps(line, default=str)
        except (TypeError, ValueError):
            text = json.dumps({"at": line["at"], "level": "error", "node": node, "event": str(record.msg)})
        with contextlib.suppress(OSError):  # unbuffered, so that a full disk leaves nothing to fail at exit
            os.write(_STDERR, f"{text}\n".encode())


def log_to_stderr(node: str, level: str) -> None:
    """Code logs with `extra={"fields": {...}}`, and the fields become keys of the line."""
    logging.basicConfig(handlers=[_JsonLines(node)], level=logging.WARNING, force=True)
    logging.getLogger("hushgrid").setLevel(level.upper())
    logging.captureWarnings(True)

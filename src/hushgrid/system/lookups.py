"""Finds the addresses of a name, and keeps a dead name server off the path of a clearing or a failover.

Every dial looks its name up afresh, since a replaced machine may have moved. But if no answer comes promptly,
it goes on with the last one. Only a name's first look-up is waited for, so a node starts that for every peer
that it may come to need. A look-up runs on a thread of its own, and outlasts a dial that gives up.
"""

import asyncio
import ipaddress
import os
import socket
import threading
import time
from concurrent.futures import Future, wait
from contextlib import suppress
from typing import NamedTuple

_PROMPT_S = 0.1  # the C library waits 5 s for a name server that is dead


class _LookUp(NamedTuple):
    began_at: float
    ended: Future[OSError | None]


_known: dict[str, list[str]] = {}
_latest: dict[str, _LookUp] = {}
os.register_at_fork(after_in_child=_latest.clear)


def begin(name: str) -> None:
    """Starts to look it up, unless it is known, or is an address."""
    if name not in _known:
        _start(name)


def addresses_of(name: str, within_s: float | None) -> list[str]:
    """Raises `OSError`, which is a `TimeoutError` if its first look-up takes longer."""
    look_up = _start(name)
    wait([look_up.ended], _patience_s(name, look_up) or within_s)
    return _outcome(name, look_up)


async def awaited_addresses_of(name: str) -> list[str]:
    """Raises `OSError`."""
    look_up = _start(name)
    if not look_up.ended.done():
        await asyncio.wait([asyncio.wrap_future(look_up.ended)], timeout=_patience_s(name, look_up))
    return _outcome(name, look_up)


def _patience_s(name: str, look_up: _LookUp) -> float | None:
    """Returns None if there is no earlier answer to go on with."""
    return max(1e-6, look_up.began_at + _PROMPT_S - time.monotonic()) if name in _known else None


def _outcome(name: str, look_up: _LookUp) -> list[str]:
    if name in _known:
        return _known[name]
    failure = look_up.ended.done() and look_up.ended.result()
    raise failure or TimeoutError(f"no name server has answered for {name}")


def _start(name: str) -> _LookUp:
    """Returns the one that is under way, or else a new one."""
    if (look_up := _latest.get(name)) and not look_up.ended.done():
        return look_up
    look_up = _latest[name] = _LookUp(time.monotonic(), Future())
    with suppress(ValueError):
        _known[name] = [str(ipaddress.ip_address(name))]
        look_up.ended.set_result(None)
        return look_up
    threading.Thread(target=_run, args=(name, look_up.ended), name="look-up", daemon=True).start()
    return look_up


def _run(name: str, ended: Future[OSError | None]) -> None:
    try:
        found = socket.getaddrinfo(name, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        ended.set_result(OSError(f"{name} has no address: {error}"))
    else:
        _known[name] = [*dict.fromkeys(str(target[0]) for *_, target in found)]
        ended.set_result(None)

"""OCPP's calls and answers over one WebSocket, and whether the charger is still there.

No message is held to a schema, because real chargers break those in fields that we never read.
"""

import asyncio
import json
import re
import uuid
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from websockets import ConcurrencyError
from websockets.asyncio.server import ServerConnection

Payload = dict[str, Any]

PATIENCE_S = 60.0
_BRIEF_PATIENCE_S = 10.0
"""For a call that we can do without. Only one call may be open, so it holds up those that we need."""
_ROUND_S = 20.0
_MAX_REQUEST_BYTES = 1 << 16
_CALL, _RESULT, _ERROR = 2, 3, 4
_NO_VALUE = re.compile(r'(?<=":)(?=\s*[,}])')
"""Some firmware writes a key and then nothing, where it has no value."""


class Connection(ServerConnection):
    """The library keeps a megabyte of a stranger's headers, and any number of pongs that nobody reads."""

    received_bytes = 0

    def data_received(self, data: bytes) -> None:
        self.received_bytes += len(data)
        if self.request is None and self.received_bytes > _MAX_REQUEST_BYTES:
            self.transport.abort()
        else:
            super().data_received(data)

    def pause_writing(self) -> None:
        super().pause_writing()
        self.transport.abort()


class Link:
    def __init__(self, connection: Connection) -> None:
        self.has_spoken = False
        self._connection = connection
        self._turn = asyncio.Lock()
        self._open: dict[str, asyncio.Future[Payload]] = {}
        """The call that has yet to be answered, by its id."""

    async def listen(self, answer: Callable[[str, Payload], Payload | None]) -> None:
        """Serves the charger's calls for ever. `answer` returns None for an action that it does not know."""
        while True:
            match _parse(await self._connection.recv(decode=False)):
                case [2, key, str(action), *rest]:
                    result = answer(action, _payload(rest))
                    unknown = [_ERROR, key, "NotImplemented", "", {}]
                    await self._send(unknown if result is None else [_RESULT, key, result])
                case [(3 | 4) as kind, str(key), *rest] if key in self._open:
                    waiting = self._open.pop(key)
                    if not waiting.done():
                        waiting.set_result(_payload(rest) if kind == _RESULT else {})
            self.has_spoken = True

    async def call(self, action: str, payload: Payload, within_s: float = PATIENCE_S) -> Payload:
        """Returns the answer, which is empty for an error. Raises `TimeoutError` if there is none."""
        async with self._turn:
            key = str(uuid.uuid4())
            waiting = asyncio.get_running_loop().create_future()
            self._open = {key: waiting}
            await self._send([_CALL, key, action, payload])
            answer: Payload = await asyncio.wait_for(waiting, within_s)
            return answer

    async def call_briefly(self, action: str, payload: Payload) -> Payload:
        return await self.call(action, payload, _BRIEF_PATIENCE_S)

    def give_up(self) -> None:
        """Stops waiting for the open call, which a charger that has booted since will not answer."""
        for waiting in self._open.values():
            if not waiting.done():
                waiting.set_exception(TimeoutError())

    async def watch(self) -> None:
        """Raises `TimeoutError` once the charger has sent nothing at all for `PATIENCE_S` since a probe.

        It counts rounds, and not time, so that a pause of this process is not held against the charger.
        """
        quiet_rounds = 0
        while (quiet_rounds - 1) * _ROUND_S < PATIENCE_S:
            received_bytes = self._connection.received_bytes
            if quiet_rounds == 1:
                with suppress(ConcurrencyError):  # it has not answered the last, so it answers none
                    await self._connection.ping(b"hushgrid")
            elif quiet_rounds == 2:
                with suppress(TimeoutError):
                    await self.call_briefly("GetConfiguration", {"key": ["HeartbeatInterval"]})
            await asyncio.sleep(_ROUND_S)
            quiet_rounds = quiet_rounds + 1 if self._connection.received_bytes == received_bytes else 0
        raise TimeoutError

    async def _send(self, frame: list[object]) -> None:
        await self._connection.send(json.dumps(frame, separators=(",", ":")))


def _parse(frame: bytes) -> object:
    with suppress(ValueError, RecursionError):
        return json.loads(_NO_VALUE.sub("null", frame.decode(errors="replace")), strict=False)
    return None


def _payload(rest: list[object]) -> Payload:
    return rest[0] if rest and isinstance(rest[0], dict) else {}

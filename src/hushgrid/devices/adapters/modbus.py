"""The one Modbus TCP connection to an address, which all its units share. Every call waits."""

import math
import random
import re
import socket
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any

from sunspec2.modbus.modbus import FUNC_READ_HOLDING, FUNC_READ_INPUT, ModbusClientException, ModbusClientTCP

_TIMEOUT_S = 10.0
_BRIEF_TIMEOUT_S = 1.0
_BESIDE_A_HEARTBEAT_S = 3.0
"""The whole time, where another unit's heartbeat waits for the connection."""
_SILENT_TURN_EVERY_S = 2.0
_FULL_TRY_EVERY = 20
"""A silent unit gets its whole time once in so many tries, in case it has only become slow."""
_WAKING_S = 1.5
"""Some devices fail a request that comes sooner than this after they were dialled."""
_BUSY = re.compile(r"Modbus exception:? (5|6)\b")
"""The exceptions by which a device says that it may answer later."""
_UNREACHED = re.compile(r"Modbus exception:? (10|11)\b")
"""Those by which a gateway says that the unit behind it is silent."""
_BAD_VALUE = re.compile(r"Modbus exception:? 3\b")
_NUMBERS_KEPT = 16


class Refused(Exception):
    """The device answered that it does not serve that request."""


class _Misfit(Refused):
    """The answer has another length or number than the request, so it may be that of an earlier one."""


class _NumberedSocket:
    """Numbers each request, which the library does not, and refuses the answer to an earlier one.

    Some gateways echo no numbers, or count by themselves. So ours are random, and any other is let pass.
    """

    def __init__(self, connection: socket.socket, numbers: deque[bytes]) -> None:
        self._connection = connection
        self._numbers = numbers
        self._heard = b""

    def sendall(self, request: bytes) -> None:
        self._numbers.append(random.randrange(1, 0xFFFF).to_bytes(2))
        self._heard = b""
        self._connection.sendall(self._numbers[-1] + request[2:])

    def recv(self, size: int) -> bytes:
        data = self._connection.recv(size)
        self._heard = (self._heard + data)[:2]
        if self._heard != self._numbers[-1] and self._heard in self._numbers:
            raise _Misfit("it gave the answer to an earlier request")
        return data

    def settimeout(self, seconds: float) -> None:
        self._connection.settimeout(seconds)

    def close(self) -> None:
        self._connection.close()


class Modbus:
    """The one connection to an address, since many devices take no second. It dials when it is needed.

    A connection that fails, or gives an answer that can't be the right one, is closed. Unless a write timed
    out, the request is then made on a new one, and at last on one that has been left to wake.

    While one unit is waited for, no other can be asked. So one that has fallen silent beside others that
    answer is waited for only briefly.
    """

    def __init__(self, host: str, port: int) -> None:
        self._client = ModbusClientTCP(ipaddr=host, ipport=port, timeout=_TIMEOUT_S)
        self._lock = threading.RLock()
        self._waking_s = 0.0
        self._numbers: deque[bytes] = deque(maxlen=_NUMBERS_KEPT)
        self._unanswered: dict[int, int] = {}
        """By unit, the requests in a row that it has not answered."""
        self._slowest_s: dict[int, float] = {}
        self._silent_turn_at = -math.inf
        self.beating: set[int] = set()
        """The units that must be written to each second."""
        self.dead_ends: set[tuple[int, int]] = set()
        """Each unit and address at which a scan has failed twice, so that the next need wait only once."""

    def read(self, unit: int, address: int, count: int, is_input: bool = False) -> bytes:
        function = FUNC_READ_INPUT if is_input else FUNC_READ_HOLDING
        data: bytes = self._request(unit, self._read_exactly, address, count, function)
        return data

    def write(self, unit: int, address: int, data: bytes) -> None:
        """The library writes a lone register by function 6, which some devices ignore. So 16 comes first.

        A value that is refused is not tried again word by word, since a part of it might be taken.
        """
        try:
            self._request(unit, self._client._write, address, data)
        except Refused as refusal:
            if len(data) > 2 and _BAD_VALUE.match(str(refusal)):
                raise
            for offset in range(len(data) // 2):
                self._request(unit, self._client.write, address + offset, data[2 * offset : 2 * offset + 2])

    def holds_up_others(self, unit: int) -> bool:
        """Says whether that unit is silent, while another at this address is not."""
        unanswered = self._unanswered.copy()
        return bool(unanswered.get(unit)) and not all(unanswered.values())

    def takes_its_turn(self, unit: int) -> bool:
        """Says whether to ask that unit now. Those that hold up others share one turn every few seconds."""
        if not self.holds_up_others(unit):
            return True
        if time.monotonic() < self._silent_turn_at:
            return False
        self._silent_turn_at = time.monotonic() + _BESIDE_A_HEARTBEAT_S + _SILENT_TURN_EVERY_S
        return True

    def close(self) -> None:
        with self._lock:
            self._client.disconnect()

    def _read_exactly(self, address: int, count: int, function: int) -> bytes:
        data: bytes = self._client.read(address, count, function)
        if len(data) != 2 * count:
            raise _Misfit(f"it gave {len(data)} bytes for {count} registers")
        return data

    def _request(self, unit: int, send: Callable[..., Any], *arguments: object) -> Any:
        with self._lock:
            if is_new := not self._client.is_connected():
                self._dial()
            is_last_try = is_new and self._waking_s > 0
            try:
                return self._ask(unit, send, *arguments)
            except ModbusClientException as error:
                if _BUSY.match(str(error)) or _UNREACHED.match(str(error)):
                    raise
                raise Refused(str(error)) from error
            except Exception as error:
                self.close()
                if _has_timed_out(error) and self.holds_up_others(unit):
                    raise
                self._waking_s = _WAKING_S if is_new else self._waking_s
                if is_last_try or isinstance(error, TimeoutError):
                    raise
            return self._request(unit, send, *arguments)

    def _ask(self, unit: int, send: Callable[..., Any], *arguments: object) -> Any:
        """Makes one request, and keeps account of how that unit answers."""
        unanswered, slowest_s = self._unanswered.get(unit, 0), self._slowest_s.get(unit, 0.0)
        is_beside_a_heartbeat = bool(self.beating - {unit})
        is_doubted = self.holds_up_others(unit) or (is_beside_a_heartbeat and slowest_s > 0)
        is_brief = is_doubted and (unanswered + 1) % _FULL_TRY_EVERY != 0
        whole_s = _BESIDE_A_HEARTBEAT_S if is_beside_a_heartbeat else _TIMEOUT_S
        brief_s = min(max(_BRIEF_TIMEOUT_S, 2 * slowest_s), whole_s)
        self._client.socket.settimeout(brief_s if is_brief else whole_s)
        self._client.slave_id = unit
        asked_at = time.monotonic()
        try:
            answer = send(*arguments)
        except Exception as error:
            if _has_timed_out(error) or _UNREACHED.match(str(error)):
                self._unanswered[unit] = unanswered + 1
            raise
        self._unanswered[unit] = 0
        self._slowest_s[unit] = max(slowest_s, time.monotonic() - asked_at)
        return answer

    def _dial(self) -> None:
        try:
            self._client.connect()
        except Exception:
            self.close()
            raise
        self._client.socket = _NumberedSocket(self._client.socket, self._numbers)
        time.sleep(self._waking_s)


def _has_timed_out(error: Exception) -> bool:
    """The library gives a read's timeout the same class as a hang-up."""
    return isinstance(error, TimeoutError) or isinstance(error.__context__, TimeoutError)

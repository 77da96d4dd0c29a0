"""A simulated engine, and a controller for it that speaks Modbus TCP, to try a generator without hardware.

    python -m hushgrid_testbed.engine --port 5020

It needs only the standard library, and shares no code with what it tests. Output is positive.

| register | holds |
|---|---|
| input 100, 101 | its output in W, as an int32 |
| holding 200 | its setpoint in kW, as a uint16 |
| holding 201 | 1 to run, and 0 to stop |
| holding 202 | a heartbeat. It stops once that has not changed for `watchdog_s` |
"""

import argparse
import contextlib
import math
import socket
import socketserver
import struct
import threading
import time
from dataclasses import dataclass, field
from typing import Self

_READ_HOLDING, _READ_INPUT, _WRITE_MANY = 3, 4, 16
_BAD_FUNCTION, _BAD_ADDRESS = 1, 2
_OUTPUT, _SETTINGS = 100, 200


@dataclass
class Machine:
    """It does as it is told, as far as its start time and its ramps allow. It guards no least time."""

    up_kw_per_min: float
    down_kw_per_min: float
    start_min: float = 0.0
    output_kw: float = 0.0
    is_broken: bool = False
    now_s: float = 0.0
    started_at: list[float] = field(default_factory=list)
    stopped_at: list[float] = field(default_factory=list)
    runs_s: list[float] = field(default_factory=list)
    """For how long it gave power after each start."""

    @property
    def is_turning(self) -> bool:
        return len(self.started_at) > len(self.stopped_at)

    @property
    def rests_s(self) -> list[float]:
        return [start - stop for stop, start in zip(self.stopped_at, self.started_at[1:], strict=False)]

    def step(self, run: bool, setpoint_kw: float, seconds: float) -> None:
        if run and not self.is_turning and not self.is_broken:
            self.started_at.append(self.now_s)
            self.runs_s.append(0.0)
        can_give = run and self.is_turning and self.now_s >= self.started_at[-1] + 60 * self.start_min
        least_kw = self.output_kw - self.down_kw_per_min * seconds / 60
        most_kw = self.output_kw + self.up_kw_per_min * seconds / 60
        self.output_kw = 0.0 if self.is_broken else min(max(setpoint_kw * can_give, least_kw), most_kw)
        self.now_s += seconds
        if self.output_kw > 0 and self.is_turning:
            self.runs_s[-1] += seconds
        elif self.is_turning and (self.is_broken or not run):
            self.stopped_at.append(self.now_s)


class _Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


class Controller:
    """It runs its machine in real time."""

    def __init__(self, machine: Machine, port: int = 0, watchdog_s: float = 30.0) -> None:
        self.machine = machine
        self.setpoint_kw = self.run = self._beat = 0
        self._watchdog_s = watchdog_s
        self._beat_at = -math.inf
        self._closed = threading.Event()
        self._server = _Server(("127.0.0.1", port), self._serve)  # type: ignore[arg-type]
        self.port = self._server.server_address[1]

    def __enter__(self) -> Self:
        threading.Thread(target=self._server.serve_forever, args=(0.05,), daemon=True).start()
        threading.Thread(target=self._turn, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()
        self._server.shutdown()
        self._server.server_close()

    def _turn(self) -> None:
        began_at = time.monotonic() - self.machine.now_s
        while not self._closed.wait(0.05):
            now = time.monotonic()
            run = bool(self.run) and now < self._beat_at + self._watchdog_s
            self.machine.step(run, self.setpoint_kw, now - began_at - self.machine.now_s)

    def _serve(self, connection: socket.socket, *_: object) -> None:
        with contextlib.suppress(OSError, struct.error), connection.makefile("rb") as stream:
            while True:
                transaction, _protocol, length, unit = struct.unpack(">HHHB", stream.read(7))
                if self._closed.is_set():
                    return
                reply = self._answer(stream.read(length - 1))
                connection.sendall(struct.pack(">HHHB", transaction, 0, len(reply) + 1, unit) + reply)

    def _answer(self, request: bytes) -> bytes:
        function, address, count = struct.unpack_from(">BHH", request)
        if function not in (_READ_HOLDING, _READ_INPUT, _WRITE_MANY):
            return bytes([function | 0x80, _BAD_FUNCTION])
        first, registers = _SETTINGS, bytearray(struct.pack(">3H", self.setpoint_kw, self.run, self._beat))
        if function == _READ_INPUT:
            first, registers = _OUTPUT, bytearray(struct.pack(">i", round(1000 * self.machine.output_kw)))
        start, end = 2 * (address - first), 2 * (address - first + count)
        if not 0 <= start < end <= len(registers):
            return bytes([function | 0x80, _BAD_ADDRESS])
        if function != _WRITE_MANY:
            return bytes([function, end - start]) + registers[start:end]
        registers[start:end] = request[6:]
        self.setpoint_kw, self.run, beat = struct.unpack(">3H", registers)
        if beat != self._beat:
            self._beat, self._beat_at = beat, time.monotonic()
        return request[:5]


def main() -> None:
    parser = argparse.ArgumentParser(description="Serves a simulated engine on 127.0.0.1.")
    parser.add_argument("--port", type=int, default=5020)
    parser.add_argument("--ramp-kw-per-min", type=float, default=500.0)
    parser.add_argument("--start-min", type=float, default=5.0)
    given = parser.parse_args()
    machine = Machine(given.ramp_kw_per_min, given.ramp_kw_per_min, given.start_min)
    with Controller(machine, given.port) as plant, contextlib.suppress(KeyboardInterrupt):
        while True:
            print(
                f"run {plant.run}, told {plant.setpoint_kw} kW, gives {machine.output_kw:.0f} kW", flush=True
            )
            time.sleep(5)


if __name__ == "__main__":
    main()

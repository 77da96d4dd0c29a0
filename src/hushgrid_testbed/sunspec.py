"""Simulated devices that speak SunSpec over Modbus TCP, to try a home without hardware.

    python -m hushgrid_testbed.sunspec --port 5020

It needs only the standard library. The registers are laid out by hand from the SunSpec information models,
so it shares no code with the adapter that it tests. Offsets count from a model's ID register.
"""

import argparse
import contextlib
import math
import socket
import socketserver
import struct
import threading
import time
from typing import Self

_LENGTHS = {1: 66, 103: 50, 120: 26, 121: 30, 123: 24, 124: 24, 701: 153, 702: 50, 704: 65, 713: 7}
_LENGTHS |= {160: 68, 203: 105, 213: 124, 802: 62}
_READ, _WRITE_ONE, _WRITE_MANY = 3, 6, 16
_BAD_FUNCTION, _BAD_ADDRESS, _BUSY = 1, 2, 6
_NOT_IMPLEMENTED = 0xFFFF


class _Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


class _Device:
    """`series` is 700 for the models of IEEE 1547-2018, or 100 for the older ones."""

    def __init__(self, port: int, series: int, models: list[int], max_kw: float) -> None:
        self.series = series
        self.max_kw = max_kw
        self.has_timeout = True
        """Without one, the register reads as not implemented, whatever is written."""
        self.base = 40000
        self.ignored_functions: set[int] = set()
        self.refused_functions: set[int] = set()
        self.refused_models: set[int] = set()
        """It gives only their headers."""
        self.most_registers = 125
        """In one request."""
        self.busy_for = 0
        """So many requests."""
        self.writes = 0
        self.followed: list[tuple[float, float | None]] = []
        self._registers = bytearray(b"SunS")
        self._starts: dict[int, int] = {}
        for model in [1, *models]:
            self._starts[model] = len(self._registers)
            self._registers += struct.pack(">HH", model, _LENGTHS[model]) + bytes(2 * _LENGTHS[model])
        self._registers += struct.pack(">HH", 0xFFFF, 0)
        self._put(1, 2, "32s", b"hushgrid")
        self._reverts_at = math.inf
        self._lock = threading.RLock()
        self._connections: list[socket.socket] = []
        self._server = _Server(("127.0.0.1", port), self._serve)  # type: ignore[arg-type]
        self.port = self._server.server_address[1]

    def __enter__(self) -> Self:
        threading.Thread(target=self._server.serve_forever, args=(0.05,), daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._server.shutdown()
        self._server.server_close()
        for connection in self._connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    @property
    def setpoint_kw(self) -> float | None:
        """What it has been told to draw, or None while it runs on its own."""
        with self._lock:
            if time.monotonic() >= self._reverts_at:
                self.forget()
            setpoint_kw = self._told_kw()
            if setpoint_kw != (self.followed[-1][1] if self.followed else None):
                self.followed.append((time.time(), setpoint_kw))
            return setpoint_kw

    @property
    def timeout_s(self) -> int:
        return self._get(*self._timeout_at())

    def forget(self) -> None:
        """Go back to its own default, as after its timeout or a power cut."""
        with self._lock:
            self._put(*self._switch_at(), "H", 0)
            self._reverts_at = math.inf

    def _switch_at(self) -> tuple[int, int]:
        raise NotImplementedError

    def _timeout_at(self) -> tuple[int, int, str]:
        raise NotImplementedError

    def _told_kw(self) -> float | None:
        raise NotImplementedError

    def _measure(self) -> None:
        raise NotImplementedError

    def _put_output(self, output_kw: float) -> None:
        """In tens of watts, so that a client must mind the scale factor."""
        model, watts, scale = (701, 10, 116) if self.series == 700 else (103, 14, 15)
        self._put(model, watts, "h", round(output_kw * 100))
        self._put(model, scale, "h", 1)

    def _get(self, model: int, offset: int, form: str) -> int:
        return int(struct.unpack_from(">" + form, self._registers, self._starts[model] + 2 * offset)[0])

    def _put(self, model: int, offset: int, form: str, value: int | bytes) -> None:
        struct.pack_into(">" + form, self._registers, self._starts[model] + 2 * offset, value)

    def _serve(self, connection: socket.socket, *_: object) -> None:
        self._connections.append(connection)
        with contextlib.suppress(OSError, struct.error), connection.makefile("rb") as stream:
            while True:
                transaction, _protocol, length, unit = struct.unpack(">HHHB", stream.read(7))
                request = stream.read(length - 1)
                if request[0] in self.ignored_functions:
                    continue
                with self._lock:
                    reply = self._answer(request)
                connection.sendall(struct.pack(">HHHB", transaction, 0, len(reply) + 1, unit) + reply)
        self._connections.remove(connection)

    def _serves(self, start: int, end: int) -> bool:
        bodies = ((self._starts[model] + 4, 2 * _LENGTHS[model]) for model in self.refused_models)
        is_refused = any(start < first + size and first < end for first, size in bodies)
        return (
            0 <= start < end <= min(len(self._registers), start + 2 * self.most_registers) and not is_refused
        )

    def _answer(self, request: bytes) -> bytes:
        function, address, count = struct.unpack_from(">BHH", request)
        if function not in (_READ, _WRITE_ONE, _WRITE_MANY) or function in self.refused_functions:
            return bytes([function | 0x80, _BAD_FUNCTION])
        if self.busy_for:
            self.busy_for -= 1
            return bytes([function | 0x80, _BUSY])
        start = 2 * (address - self.base)
        end = start + (2 if function == _WRITE_ONE else 2 * count)
        if not self._serves(start, end):
            return bytes([function | 0x80, _BAD_ADDRESS])
        self._measure()
        model, offset, form = self._timeout_at()
        if not self.has_timeout:
            self._put(model, offset, form, _NOT_IMPLEMENTED if form == "H" else 0xFFFFFFFF)
        if function == _READ:
            return bytes([function, end - start]) + self._registers[start:end]
        self.writes += 1
        self._registers[start:end] = request[3:] if function == _WRITE_ONE else request[6:]
        if start <= self._starts[model] + 2 * offset < end:
            self._reverts_at = time.monotonic() + (self.timeout_s or math.inf)
        self._measure()
        return request[:5]


class SimulatedBattery(_Device):
    """Idle unless it is told otherwise."""

    def __init__(
        self,
        port: int = 0,
        soc_percent: float = 50.0,
        capacity_kwh: float = 13.5,
        max_kw: float = 5.0,
        series: int = 700,
        more_models: tuple[int, ...] = (),
    ) -> None:
        models = [701, 702, 704, 713] if series == 700 else [103, 120, 124]
        super().__init__(port, series, [*more_models, *models], max_kw)
        self.soc_percent = soc_percent
        self.capacity_kwh = capacity_kwh
        self.charges_from_grid = True
        self._measured_at = time.monotonic()
        if series == 700:
            self._put(702, 2, "H", round(max_kw * 1000))  # WMaxRtg
            self._put(702, 10, "H", round(max_kw * 1000))  # WChaRteMaxRtg
            self._put(713, 2, "H", round(capacity_kwh * 1000))  # WHRtg
            self._put(713, 8, "h", -2)  # Pct_SF
        else:
            self._put(120, 19, "H", round(capacity_kwh * 1000))  # WHRtg
            self._put(124, 2, "H", round(max_kw * 1000))  # WChaMax
            self._put(124, 22, "h", -2)  # ChaState_SF
            self._put(124, 25, "h", -2)  # InOutWRte_SF

    def _switch_at(self) -> tuple[int, int]:
        return (704, 22) if self.series == 700 else (124, 5)  # WSetEna, StorCtl_Mod

    def _timeout_at(self) -> tuple[int, int, str]:
        return (704, 31, "I") if self.series == 700 else (124, 15, "H")  # WSetRvrtTms, InOutWRte_RvrtTms

    def _told_kw(self) -> float | None:
        switch = self._get(*self._switch_at(), "H")
        if not switch:
            return None
        if self.series == 700:
            in_watts = self._get(704, 23, "H") == 1  # WSetMod
            return -self._get(704, 24, "i") / 1000 if in_watts else 0.0  # WSet
        # The older model sets a window, and the battery does the least that stays within it.
        least = -self._get(124, 12, "h") if switch & 2 else -10_000  # OutWRte
        most = self._get(124, 13, "h") if switch & 1 else 10_000  # InWRte
        return min(max(0, least), most) / 10_000 * self.max_kw

    def _measure(self) -> None:
        power_kw = min(max(self.setpoint_kw or 0.0, -self.max_kw), self.max_kw)
        hours = (time.monotonic() - self._measured_at) / 3600
        self._measured_at = time.monotonic()
        self.soc_percent += 100 * power_kw * hours / self.capacity_kwh
        self._put_output(-power_kw)
        model, offset = (713, 4) if self.series == 700 else (124, 8)  # SoC, ChaState
        self._put(model, offset, "H", max(0, round(self.soc_percent * 100)))
        if self.series != 700:
            self._put(124, 17, "H", self.charges_from_grid)  # ChaGriSet


class SimulatedHybrid(SimulatedBattery):
    """A battery and panels behind one inverter of the older series, with the house's meter in model 203."""

    def __init__(self, sun_kw: float = 4.0, house_kw: float = 0.5, meters_battery: bool = True) -> None:
        super().__init__(series=100, more_models=(160, 203))
        self.sun_kw, self.house_kw = sun_kw, house_kw
        self._put(120, 3, "H", 10_000)  # WRtg
        for number, label in enumerate([b"MPPT 1", b"StCha 2", b"StDisCha 3"] if meters_battery else []):
            self._put(160, 11 + 20 * number, "16s", label)  # IDStr
        self._meters_battery = meters_battery

    def _put_output(self, output_kw: float) -> None:
        super()._put_output(output_kw + self.sun_kw)
        self._put(203, 18, "h", round(1000 * (self.house_kw - output_kw - self.sun_kw)))  # W
        inputs_kw = [self.sun_kw, -output_kw, output_kw] if self._meters_battery else [self.sun_kw]
        for number, input_kw in enumerate(inputs_kw):
            self._put(160, 21 + 20 * number, "H", max(0, round(1000 * input_kw)))  # DCW


class SimulatedInverter(_Device):
    """Gives `sun_kw`, unless it is held to less. With no sun, it says that it sleeps."""

    def __init__(self, port: int = 0, sun_kw: float = 4.0, max_kw: float = 6.0, series: int = 700) -> None:
        super().__init__(port, series, [701, 702, 704] if series == 700 else [103, 120, 121, 123], max_kw)
        self.sun_kw = sun_kw
        watts = round(max_kw * 1000)
        if series == 700:
            self._put(702, 2, "H", watts)  # WMaxRtg
            self._put(702, 26, "H", watts)  # WMax
            self._put(704, 54, "h", -2)  # WMaxLimPct_SF
        else:
            self._put(120, 3, "H", watts)  # WRtg
            self._put(121, 2, "H", watts)  # WMax
            self._put(123, 23, "h", -2)  # WMaxLimPct_SF

    def _switch_at(self) -> tuple[int, int]:
        return (704, 14) if self.series == 700 else (123, 9)  # WMaxLimPctEna, WMaxLim_Ena

    def _timeout_at(self) -> tuple[int, int, str]:
        return (704, 18, "I") if self.series == 700 else (123, 7, "H")  # WMaxLimPctRvrtTms, _RvrtTms

    def _told_kw(self) -> float | None:
        limit = self._get(704, 15, "H") if self.series == 700 else self._get(123, 5, "H")  # WMaxLimPct
        return -limit / 10_000 * self.max_kw if self._get(*self._switch_at(), "H") else None

    def _measure(self) -> None:
        setpoint_kw = self.setpoint_kw
        self._put_output(self.sun_kw if setpoint_kw is None else min(self.sun_kw, -setpoint_kw))
        if self.series == 700:
            self._put(701, 4, "H", 3 if self.sun_kw else 1)  # InvSt: RUNNING or SLEEPING
        else:
            self._put(103, 38, "H", 4 if self.sun_kw else 2)  # St: MPPT or SLEEPING


def main() -> None:
    parser = argparse.ArgumentParser(description="A simulated SunSpec battery of 13.5 kWh and 5 kW.")
    parser.add_argument("--port", type=int, default=5020)
    parser.add_argument("--soc-percent", type=float, default=50.0)
    options = parser.parse_args()
    with SimulatedBattery(options.port, options.soc_percent) as battery:
        print(f"listening on 127.0.0.1:{battery.port}", flush=True)
        said = ""
        while True:
            setpoint_kw = battery.setpoint_kw
            line = "on its own" if setpoint_kw is None else f"follows {setpoint_kw:+.3f} kW"
            if line != said:
                print(said := line, flush=True)
            time.sleep(0.05)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()

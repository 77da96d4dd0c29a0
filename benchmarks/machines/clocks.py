"""Measures how far each coordinator's clock is from this machine's, as NTP does.

Clocks that are tens of milliseconds apart would show devices acting before their record was committed. A
reading is wrong by at most half its round trip. Asking the time also tells a coordinator's machine who is up,
and the answer says if that coordinator leads.
"""

import socket
import struct
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from benchmarks.machines.layout import CLOCK_PORT, COORDINATORS, Layout
from benchmarks.machines.logbook import append
from hushgrid.system.tcp import default_listen

Reading = tuple[int, float, float, float]
"""The coordinator, this machine's time, how far the coordinator is ahead of it, and the round trip."""

_QUESTION, _ANSWER = struct.Struct("<iid"), struct.Struct("<iidd?")
_FIRST_ASKS, _FIRST_EVERY_S, _LATER_EVERY_S = 10, 0.5, 5.0
_DRIFT = 1e-4


def tell_time(layout: Layout, index: int, is_leading: Callable[[], bool]) -> set[int]:
    """Answers until the process ends. The result fills with the machines that have asked."""
    udp, askers = socket.socket(type=socket.SOCK_DGRAM), set()
    udp.bind(default_listen(f"{layout.machines[index].address}:{layout.port + CLOCK_PORT}"))

    def answer() -> None:
        while True:
            with suppress(OSError, struct.error):
                question, asker = udp.recvfrom(_QUESTION.size)
                fields = _QUESTION.unpack(question)
                udp.sendto(_ANSWER.pack(*fields, time.time(), is_leading()), asker)
                if 0 <= fields[0] < len(layout.machines):
                    askers.add(fields[0])

    threading.Thread(target=answer, daemon=True).start()
    return askers


def ask_time(layout: Layout, index: int, readings: Path, hear_of_a_leader: Callable[[int], None]) -> None:
    """Asks until the process ends: often until each coordinator's machine has answered, and then seldom."""
    udp, answers = socket.socket(type=socket.SOCK_DGRAM), [0] * COORDINATORS
    udp.bind(("", 0))

    def ask() -> None:
        while True:
            for number, machine in enumerate(layout.coordinators):
                with suppress(OSError):
                    target = socket.gethostbyname(machine.address), layout.port + CLOCK_PORT
                    udp.sendto(_QUESTION.pack(index, number, time.time()), target)
                time.sleep((_FIRST_EVERY_S if min(answers) < _FIRST_ASKS else _LATER_EVERY_S) / COORDINATORS)

    def listen() -> None:
        while True:
            with suppress(OSError, struct.error, IndexError):
                _, number, asked_at, told, is_leading = _ANSWER.unpack(udp.recv(_ANSWER.size))
                now = time.time()
                answers[number] += 1
                append(readings, (number, now, told - (asked_at + now) / 2, now - asked_at))
                if is_leading:
                    hear_of_a_leader(number)

    for work in (ask, listen):
        threading.Thread(target=work, daemon=True).start()


def ahead_s(readings: Sequence[Reading], coordinator: int, at: float) -> tuple[float, float]:
    """How far that coordinator's clock was ahead at about this time, and by how much that may be wrong."""
    own = [
        (trip_s / 2 + _DRIFT * abs(at - read_at), offset_s)
        for number, read_at, offset_s, trip_s in readings
        if number == coordinator
    ]
    doubt_s, offset_s = min(own, default=(float("inf"), 0.0))
    return offset_s, doubt_s

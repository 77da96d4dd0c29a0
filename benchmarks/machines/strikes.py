"""Carries out this machine's part in a run's strikes, by the timetable.

A `site` is every server at the leader's, and a `carrier` is two fifths of the homes in every cell. Both
freeze in mid-clearing, so no connection is closed. In a later clearing the site wakes up, and the homes all
start again at once, or one by one around a gate. `cores` holds the servers to their machine's first cores,
and any homes to the others.
"""

import os
import random
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from benchmarks.machines.layout import Layout, Machine, Strike
from hushgrid_testbed.cluster.meter import children
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.supervisor import Supervisor

_MID_CLEARING_S = 2.0
_BEFORE_THE_GATE_S = 1.0


class Strikes:
    def __init__(self, layout: Layout, machine: Machine, run: RunFolder, nodes: Supervisor) -> None:
        self._layout, self._machine, self._run, self._nodes = layout, machine, run, nodes
        self._leader = 0
        self._homes = [name for name in machine.names if name.startswith("host")]
        self._servers = [name for name in machine.names if name not in self._homes]
        self._due: list[tuple[float, Iterator[None]]] = []
        for strike in layout.strikes:
            from_at, until = self._times_of(strike)
            steps = {
                "site": self._lose_a_site(),
                "carrier": self._lose_a_carrier(until),
                "cores": self._hold(),
            }
            self._due += [(at, steps[strike.kind]) for at in (from_at, until)]
        self._due.sort(key=lambda each: each[0])

    def start(self) -> None:
        threading.Thread(target=self.strike_on_time, daemon=True).start()

    def hear_of_a_leader(self, coordinator: int) -> None:
        self._leader = coordinator

    def strike_on_time(self) -> None:
        for at, steps in self._due:
            time.sleep(max(0.0, at - time.time()))
            next(steps, None)

    def _times_of(self, strike: Strike) -> tuple[float, float]:
        after_s = -_BEFORE_THE_GATE_S if strike.kind == "cores" else _MID_CLEARING_S
        first_gate_at, last_gate_at = map(self._layout.timetable.gate_at, (strike.first, strike.until))
        if strike.kind == "carrier" and self._layout.back_over_s:
            return first_gate_at + after_s, last_gate_at - self._layout.back_over_s / 2
        return first_gate_at + after_s, last_gate_at + after_s

    def _lose_a_site(self) -> Iterator[None]:
        is_lost = self._machine.site == self._layout.coordinators[self._leader].site
        for name in self._servers if is_lost else ():
            self._nodes.pause(name)
        yield
        for name in self._servers:
            self._nodes.revive(name)

    def _lose_a_carrier(self, until: float) -> Iterator[None]:
        names = [f"host-{number}" for number in self._machine.carriers]
        for name in names:
            self._nodes.pause(name)
        for number in self._machine.carriers if self._layout.back_over_s else ():
            self._draw_comebacks(number, until)
        yield
        for name in names:
            self._nodes.kill(name)

    def _draw_comebacks(self, process: int, from_at: float) -> None:
        field, lot = self._run.read_plan().field, random.Random(process)
        assert field
        back_at = {
            home: from_at + self._layout.back_over_s * lot.random() for home in field.agents_of(process)
        }
        self._run.comebacks(process).write_bytes(msgspec.json.encode(back_at))

    def _hold(self) -> Iterator[None]:
        cores, held = sorted(os.sched_getaffinity(0)), self._machine.held_cores
        self._pin(self._servers, cores[:held] or cores)
        self._pin(self._homes, cores[held:] or cores)
        yield
        self._pin(self._machine.names, cores)

    def _pin(self, names: list[str], cores: list[int]) -> None:
        for pid in filter(None, map(self._nodes.pid, names)):
            for thread in (
                thread for each in (pid, *children(pid)) for thread in Path(f"/proc/{each}/task").glob("*")
            ):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)

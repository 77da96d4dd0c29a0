"""Turns what befell hosts outside the scenario (kills, pauses, wiped disks) into lines of `faults.jsonl`.

Without them a checker would take such a host for a healthy one that was wrongly left out. A line is given
only for the intervals that an outage touched. A host that crashed by its own fault gets no excuse.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np

from hushgrid.fleet.broker_servers import Server, server_name
from hushgrid.protocol.record import Record
from hushgrid_testbed.cluster.brokers import stays_of
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.cluster.supervisor import Death, Pause, Program

_REACH_S = 0.5  # to notice a death, for a record to reach a host, or for a host that is back to reconnect


class Outages:
    def __init__(
        self, run: RunFolder, records: Sequence[Record], deaths: Sequence[Death], pauses: Sequence[Pause]
    ):
        self._run, self._deaths, self._pauses = run, deaths, pauses
        self._gates_at = np.array([record.gate_closed_at for record in records])
        self._ends_at = np.array([record.committed_at + _REACH_S for record in records])

    def faults(self, host: Program) -> Iterator[dict[str, Any]]:
        starts = read_lines(self._run.starts(host.index))
        for kind, at, interval in (*self._kills(host, starts), *self._stalls(host), *self._wipes(starts)):
            yield {"interval": interval, "until": interval, "kind": kind, "agents": host.agents, "at": at}

    def auditor_faults(self, new_log_at: float | None) -> Iterator[dict[str, Any]]:
        """They hit no agent. They say when the auditor's log may have lost entries."""
        killed_at = [
            death.at for death in self._deaths if death.name.startswith("auditor") and not death.crash
        ]
        events = [("auditor_kill", at) for at in killed_at]
        events += [("auditor_wipe", new_log_at)] if new_log_at else []
        for kind, at in events:
            yield {"interval": max(self._touched(0, at), default=0), "kind": kind, "agents": [], "at": at}

    def broker_faults(
        self, brokers: Sequence[Server], programs: Iterable[Program]
    ) -> Iterator[dict[str, Any]]:
        """A broker that is killed or paused hits the hosts that were connected to it, until they move on."""
        events = [("broker_kill", death.name, death.at) for death in self._deaths if not death.crash]
        events += [("broker_stall", pause.name, pause.at) for pause in self._pauses]
        address = {server_name(number): server.address for number, server in enumerate(brokers)}
        events = [event for event in events if event[1] in address]
        stays = [
            (p, stay) for p in programs if p.agents and events for stay in stays_of(self._run.log(p.name))
        ]
        for kind, name, at in events:
            hit: dict[int, set[int]] = {interval: set() for interval in self._touched(at, at)}
            for host, stay in stays:
                if stay.address == address[name] and stay.at < at < stay.until + _REACH_S:
                    for interval in self._touched(at, stay.until + _REACH_S):
                        hit.setdefault(interval, set()).update(host.agents)
            for interval, agents in hit.items():
                yield {
                    "interval": interval,
                    "until": interval,
                    "kind": kind,
                    "agents": sorted(agents),
                    "at": at,
                }

    def _kills(self, host: Program, starts: list[dict[str, Any]]) -> Iterator[tuple[str, float, int]]:
        """A kill that the scenario asked for has its line already, but may outlast its interval."""
        own = [line for line in read_lines(self._run.notes(host.index)) if line["kind"] == "host_kill"]
        for death in self._deaths:
            if death.name != host.name or death.crash:
                continue
            born_at = max((start["at"] for start in starts if start["at"] < death.at), default=0)
            back_at = min((start["at"] for start in starts if start["at"] > death.at), default=math.inf)
            asked_for = [line["interval"] for line in own if born_at <= line["at"] <= death.at]
            for interval in self._touched(death.at, back_at if asked_for else back_at + _REACH_S):
                if interval > max(asked_for, default=-1):
                    yield "host_kill", death.at, interval

    def _stalls(self, host: Program) -> Iterator[tuple[str, float, int]]:
        for pause in self._pauses:
            if pause.name == host.name:
                for interval in self._touched(pause.at, pause.until + _REACH_S):
                    yield "slow_host", pause.at, interval

    def _wipes(self, starts: list[dict[str, Any]]) -> Iterator[tuple[str, float, int]]:
        for start in starts[1:]:
            if start["empty_disk"]:
                yield "disk_wipe", start["at"], max(self._touched(0, start["at"]), default=0)

    def _touched(self, from_at: float, until: float) -> list[int]:
        return [int(n) for n in np.flatnonzero((self._ends_at >= from_at) & (self._gates_at <= until))]

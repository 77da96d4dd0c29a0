"""Turns what befell nodes outside the scenario (kills, pauses, wiped disks) into lines of `faults.jsonl`.

Without them a checker would take such a host for a healthy one that was wrongly left out, and a stale
interval for a needless one. A line is given only for the intervals that an outage touched, as the supervisor
saw it. A node that crashed by its own fault gets no excuse.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from hushgrid.fleet.broker_servers import Server, server_name
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.names import parse_peer
from hushgrid.protocol.record import Record
from hushgrid_testbed.cluster.brokers import stays_of
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.cluster.supervisor import Death, Pause, Program
from hushgrid_testbed.field.churn import RESTART_S

MOVING_S = 30.0  # the longest that docs/protocol.md gives a host to get round a broker or a concentrator
_REACH_S = 0.5  # to notice a death, for a record to reach a host, or for a host that is back to reconnect
_RECOVERY_S = 15.0  # to give up on a silent server and reach another, or to find one that is back

Starts = Mapping[str, Sequence[float]]
"""By node name, when its processes were started."""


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
        yield from self._comebacks(host)

    def server_faults(self, started_at: Starts) -> Iterator[dict[str, Any]]:
        """Every node but a host serves the whole market, so these lines name no agent."""
        for kind, outage in self._server_outages(started_at):
            yield self._market_line(kind, outage.at, outage.until + _RECOVERY_S)

    def auditor_wipes(self, new_log_at: float | None) -> Iterator[dict[str, Any]]:
        """An auditor that lost its log though nobody touched it has no excuse."""
        touched = any(kind.startswith("auditor") for kind, _ in self._server_outages({}))
        if new_log_at and touched:
            yield self._market_line("auditor_wipe", new_log_at, new_log_at)

    def broker_faults(
        self, brokers: Sequence[Server], programs: Iterable[Program], started_at: Starts, field: bool = False
    ) -> Iterator[dict[str, Any]]:
        """A broker that is killed or paused hits its hosts, until they have had time to reach one that runs.

        A host's log can only take away from that: it may say that the host was elsewhere, or moved sooner.
        In the `field` each agent is a host, and has its own lines in its emulator's log.
        """
        address = {server_name(number): server.address for number, server in enumerate(brokers)}
        events = [(kind, each) for kind, each in self._server_outages(started_at) if each.name in address]
        hosts = [program for program in programs if program.agents and events]
        stays = [
            ([parse_peer(stay.node).number] if field and stay.node else host.agents, stay)
            for host in hosts
            for stay in stays_of(self._run.log(host.name))
        ]
        for kind, outage in events:
            at = outage.at
            moved_by = _first_running_at(address, [each for _, each in events], outage) + _RECOVERY_S
            hit: defaultdict[int, set[int]] = defaultdict(set)
            for agents, stay in stays:
                if stay.address == address[outage.name] and stay.at < at < stay.until + _REACH_S:
                    for interval in self._touched(at, min(stay.until + _REACH_S, moved_by)):
                        hit[interval].update(agents)
            for interval, excused in hit.items():
                yield {
                    "interval": interval,
                    "until": interval,
                    "kind": kind,
                    "agents": sorted(excused),
                    "at": at,
                    "out_of_reach_s": MOVING_S,
                }

    def concentrator_faults(self, directory: Directory, started_at: Starts) -> Iterator[dict[str, Any]]:
        """One hits its usual cells, and any that it may have had from another that was down at the time."""
        fleet, listed = directory.fleet, len(directory.concentrators)
        events = [each for each in self._server_outages(started_at) if each[0].startswith("concentrator")]
        for kind, outage in events:
            down = {
                parse_peer(other.name).number
                for _, other in events
                if other.at <= outage.at <= self._next_gate_at(other.until + _RECOVERY_S)
            }
            cells = [cell for cell in fleet.cells[1:] if fleet.cell_concentrators[cell][0] in down]
            agents = sorted(agent for cell in cells for agent in fleet.cell(cell).agent_numbers.tolist())
            moved_at = outage.until if len(down) == listed else outage.at
            for interval in self._touched(outage.at, moved_at + _RECOVERY_S):
                yield {
                    "interval": interval,
                    "until": interval,
                    "kind": kind,
                    "agents": agents,
                    "at": outage.at,
                    "out_of_reach_s": MOVING_S,
                }

    def _next_gate_at(self, at: float) -> float:
        return float(self._gates_at[self._gates_at >= at].min(initial=math.inf))

    def _server_outages(self, started_at: Starts) -> Iterator[tuple[str, Pause]]:
        """Each with its kind. A node whose starts are not known is taken to be back at once."""
        outages = [("stall", pause) for pause in self._pauses]
        for death in self._deaths:
            if not death.crash:
                starts_at = started_at.get(death.name, [death.at])
                back_at = min((at for at in starts_at if at >= death.at), default=math.inf)
                outages.append(("kill", Pause(death.name, death.at, back_at)))
        for what, outage in outages:
            role = outage.name.rpartition("-")[0].removesuffix("_store")
            if role != "host":
                yield f"{role}_{what}", outage

    def _market_line(self, kind: str, at: float, until: float) -> dict[str, Any]:
        first = max(self._touched(0, at), default=0)
        last = max(self._touched(0, until), default=0)
        return {"interval": first, "until": last, "kind": kind, "agents": [], "at": at}

    def _kills(self, host: Program, starts: list[dict[str, Any]]) -> Iterator[tuple[str, float, int]]:
        """A kill that the scenario asked for has its line already, but may outlast its interval."""
        notes = read_lines(self._run.notes(host.index))
        own = [line for line in notes if line["kind"] == "host_kill" and line["agents"] == host.agents]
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

    def _comebacks(self, host: Program) -> Iterator[dict[str, Any]]:
        """A home that was kept down has an excuse only for the gates that it could not be ready for."""
        if not (back_at := self._run.read_comebacks(host.index)):
            return
        at = min(back_at.values())
        for interval in self._touched(at, max(back_at.values()) + RESTART_S):
            down = [home for home in sorted(back_at) if back_at[home] + RESTART_S >= self._gates_at[interval]]
            yield {"interval": interval, "until": interval, "kind": "kept_down", "agents": down, "at": at}

    def _wipes(self, starts: list[dict[str, Any]]) -> Iterator[tuple[str, float, int]]:
        for start in starts[1:]:
            if start["empty_disk"]:
                yield "disk_wipe", start["at"], max(self._touched(0, start["at"]), default=0)

    def _touched(self, from_at: float, until: float) -> list[int]:
        return [int(n) for n in np.flatnonzero((self._ends_at >= from_at) & (self._gates_at <= until))]


def _first_running_at(brokers: Iterable[str], outages: Sequence[Pause], outage: Pause) -> float:
    """When there is a broker to move to. One that fails soon after this outage begins does not count."""
    near = [each for each in outages if each.at <= outage.at + _RECOVERY_S]
    return min(max([outage.at, *(each.until for each in near if each.name == name)]) for name in brokers)

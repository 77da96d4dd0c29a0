"""What was measured in an assembled run of the field, in the forms that `tables` needs."""

from collections import defaultdict
from collections.abc import Sequence
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.machines.assemble import parcels_of
from benchmarks.machines.layout import read_layout
from benchmarks.machines.logbook import Reply
from hushgrid.market.units import Floats, Index
from hushgrid.protocol.record import parse_record
from hushgrid.protocol.times import IntervalTimes
from hushgrid.system.errors import BadInput
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.field.faults import handicaps


class Measured:
    def __init__(self, folder: Path, sources: Sequence[Path]) -> None:
        self._run, self.layout = RunFolder(folder / "run"), read_layout(folder / "prepared" / "setup")
        plan, parcels = self._run.read_plan(), parcels_of(folder, sources)
        endings = [parcel.ending for parcel in parcels if parcel.ending]
        if not (plan.field and endings):
            raise BadInput(f"{folder} was not played with --field, or not to its end")
        self.records = [*map(parse_record, endings[-1]["records"])]
        times = (msgspec.convert(each, IntervalTimes) for ending in endings for each in ending["times"])
        self.times = {each.interval: each for each in times}
        self.samples = {parcel.machine: parcel.samples for parcel in parcels if parcel.samples}
        """By machine."""
        self.machine_of = {name: n for n, each in enumerate(self.layout.machines) for name in each.names}
        self.process = np.array(plan.field.emulator)
        """By agent."""
        self._swarm = {f"host-{number}" for number in plan.field.swarm}
        self._replies = [reply for parcel in parcels for reply in parcel.replies]
        self._handicaps = handicaps(plan.faults, plan.field.homes())._asdict()
        self._cuts = msgspec.json.decode((self._run.root / "machines.json").read_bytes())["cuts"]
        self._crashed, self._stalled = defaultdict[int, set[int]](set), defaultdict[int, set[int]](set)
        for fault in read_lines(self._run.root / "faults.jsonl"):
            if "out_of_reach_s" not in fault:  # a home whose server failed is still healthy
                is_only_slow = fault["kind"] == "slow_host" and "until" not in fault  # and not frozen
                hit = self._stalled if is_only_slow else self._crashed
                for interval in range(fault["interval"], fault.get("until", fault["interval"]) + 1):
                    hit[interval].update(fault["agents"])
        self.acts = cache(self._acts)
        self.clearing_s = [
            self.acts(each.interval)[1].max(initial=each.committed_at - each.gate_closed_at)
            for each in self.records
        ]
        """Unlike the summary's, these wait for homes whose servers failed, and not for frozen ones."""

    def role_of(self, name: str) -> str:
        role = name.rpartition("-")[0]
        return "swarm" if name in self._swarm else "emulator" if role == "host" else role

    def strike_in(self, interval: int) -> str:
        held = f"{sum(machine.held_cores for machine in self.layout.machines)} cores"
        for kind, first, until in map(msgspec.structs.astuple, self.layout.strikes):
            if first <= interval < until:
                return held if kind == "cores" else f"{kind} lost"
            if interval == until and kind != "cores":
                return f"{kind} back"
        record = self.records[interval]
        is_cut = any(at < record.committed_at and record.gate_closed_at < until for at, until in self._cuts)
        return "cut" if is_cut else ""

    def healthy_left_out(self, interval: int) -> set[int]:
        return {*self.records[interval].left_out} - self._crashed[interval] - self._stalled[interval]

    def kind_of(self, home: int, interval: int) -> str:
        """Returns what the scenario did to it."""
        kinds = ["crashed"] if home in self._crashed[interval] else []
        kinds += [kind.replace("_", " ") for kind, homes in self._handicaps.items() if home in homes]
        return kinds[0] if kinds else "healthy"

    def answers(self, interval: int) -> list[list[Reply]]:
        """Returns, for each time that the cells were asked for their sums, the answers."""
        record, by_turn = self.records[interval], defaultdict[int, list[Reply]](list)
        began_at = max([record.gate_closed_at, *(each.committed_at for each in self.records[:interval])])
        for reply in self._replies:
            if reply.times and began_at < reply.at < record.committed_at:
                by_turn[reply.turn].append(reply)
        return sorted(by_turn.values(), key=lambda replies: replies[0].at)

    def _acts(self, interval: int) -> tuple[Index, Floats]:
        """Returns the participants that stayed up, and how long after the gate each acted."""
        record, wanted = self.records[interval], pc.field("interval") == interval
        rows = pq.read_table(self._run.root / "setpoints", columns=["agent", "acted_at"], filters=wanted)
        acted_at = np.full(len(self.process), np.nan)
        np.fmax.at(acted_at, rows["agent"].to_numpy(), rows["acted_at"].to_numpy())
        acted_at[[*record.left_out, *self._crashed[interval]]] = np.nan
        agents = np.flatnonzero(acted_at > 0).astype(np.int32)
        return agents, acted_at[agents] - record.gate_closed_at

    def used(self, machine: int, counter: str, interval: int, from_s: float, until_s: float) -> float:
        """Returns what a counter gained between two times after that gate."""
        gate_at, samples = self.records[interval].gate_closed_at, self.samples.get(machine)
        return samples.between(counter, gate_at + from_s, gate_at + until_s) if samples else 0.0

    def cpu_ms(self, name: str, interval: int, from_s: float, until_s: float) -> float:
        counters = f"{name} user_ms", f"{name} kernel_ms"
        return sum(self.used(self.machine_of[name], each, interval, from_s, until_s) for each in counters)

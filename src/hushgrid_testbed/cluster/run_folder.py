"""Where everything is in a run's folder.

    nodes/NAME/     a node's whole disk, and nothing else: it may be wiped or rolled back
    setup/NAME/     what the testbed gives that node (keys, config, a host's feed) and the notes it leaves
    logs/NAME.log

Paths inside configs are relative, so a prepared folder can be copied to other machines.
"""

from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from hushgrid.market.units import Index
from hushgrid_testbed.faults.injection import Faults


class Field(msgspec.Struct, frozen=True):
    """With `--field`, agent n is host n of the directory, and the run's `host` processes emulate them."""

    emulator: list[int]
    """By agent."""
    generators: list[int]
    swarm: list[int] = []
    """With `--swarm`, the processes that are the load generator's."""

    def homes(self) -> Index:
        return np.setdiff1d(np.arange(len(self.emulator)), self.generators).astype(np.int32)

    def agents_of(self, emulator: int) -> list[int]:
        return [agent for agent, each in enumerate(self.emulator) if each == emulator]


class Plan(msgspec.Struct, frozen=True):
    """What every node of a run is told, beyond its own config."""

    faults: Faults
    record_transcripts: bool
    hosts: int
    coordinators: int
    homes: int
    intervals: int
    deadline_s: float | None = None
    period_s: float | None = None
    auditors: int = 1
    concentrators: int = 0
    field: Field | None = None
    liars: list[int] = []


@dataclass(frozen=True)
class RunFolder:
    root: Path

    @property
    def setup(self) -> Path:
        return self.root / "setup"

    @property
    def logs(self) -> Path:
        return self.root / "logs"

    @property
    def plan(self) -> Path:
        return self.setup / "plan.json"

    @property
    def released(self) -> Path:
        """Nodes wait for this to exist before they read their configs."""
        return self.setup / "released"

    @property
    def metered(self) -> Path:
        """With a grid connection, it holds the newest interval whose gate may close."""
        return self.setup / "metered"

    def is_metered(self, interval: int) -> bool:
        return self.metered.exists() and int(self.metered.read_text()) >= interval

    @property
    def enrolments(self) -> Path:
        """If homes join or leave, it has a line for each directory."""
        return self.root / "enrolments.jsonl"

    @property
    def message_logs(self) -> Path:
        """Where nodes log their messages while they run, if asked to. They end up in `transcripts`."""
        return self.setup / "messages"

    @property
    def transcripts(self) -> Path:
        return self.root / "transcripts"

    def read_plan(self) -> Plan:
        return msgspec.json.decode(self.plan.read_bytes(), type=Plan)

    def disk(self, name: str) -> Path:
        return self.root / "nodes" / name

    def journal(self, host: int) -> Path:
        return self.disk(f"host-{host}") / "journal"

    def log(self, name: str) -> Path:
        return self.logs / f"{name}.log"

    def config(self, name: str) -> Path:
        return self.setup / name / "node.toml"

    def loaded(self, name: str) -> Path:
        """A node makes this once it has imported its code."""
        return self.setup / name / "loaded"

    def feed(self, host: int) -> Path:
        return self.setup / f"host-{host}" / "feed"

    def roster(self, host: int) -> Path:
        return self.setup / f"host-{host}" / "roster"

    def notes(self, host: int) -> Path:
        return self.setup / f"host-{host}" / "faults.jsonl"

    def starts(self, host: int) -> Path:
        return self.setup / f"host-{host}" / "starts.jsonl"

    def comebacks(self, host: int) -> Path:
        """If this exists, one of the swarm's processes keeps each home down until the Unix time in it."""
        return self.setup / f"host-{host}" / "comebacks.json"

    def read_comebacks(self, host: int) -> dict[int, float]:
        path = self.comebacks(host)
        return msgspec.json.decode(path.read_bytes(), type=dict[int, float]) if path.exists() else {}

    def load(self, host: int) -> Path:
        """What each phase of an interval cost one of the swarm's processes."""
        return self.setup / f"host-{host}" / "load.jsonl"

    def counts(self, host: int) -> Path:
        return self.setup / f"host-{host}" / "counts.jsonl"

"""One machine's results in one small file. Nothing is rounded; only logs are cut short.

A host's times of acting are put on the clock of the coordinator that signed each record.
"""

import lzma
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.machines.clocks import Reading, ahead_s
from benchmarks.machines.layout import read_layout
from benchmarks.machines.logbook import Logbook, Reply, entries
from benchmarks.machines.samples import Samples, read_samples
from hushgrid.market.setpoints import Setpoints
from hushgrid.services.host.journal import FileJournal, record_in
from hushgrid.transport.broker_links import CONNECTED
from hushgrid_testbed.cluster.disks import HostDisk, journalled_rows
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.supervisor import Death, Pause

SUFFIX = ".parcel"
_LOG_TAIL_BYTES = {
    "host": 4000,
    "coordinator": 100_000,
    "ledger": 30_000,
    "auditor": 30_000,
    "auditor_store": 30_000,
    "worker": 4000,
    "broker": 4000,
    "concentrator": 30_000,
}


class Act(msgspec.Struct, frozen=True, array_like=True):
    """What the equipment was told, as witnessed off the host's disk."""

    interval: int
    hash: str | None
    journalled: bool
    """The journal, as it is now, gives those devices the same setpoints."""


class Parcel(msgspec.Struct, kw_only=True):
    machine: int
    packed_at: float
    deaths: list[Death]
    pauses: list[Pause]
    struck_at: float | None
    files: dict[str, bytes]
    """Logs and the testbed's notes, by their paths in a run's folder."""
    setpoints: list[bytes] = []
    acts: list[Act] = []
    clock_offset_s: float = 0.0
    clock_doubt_s: float = 0.0
    seen: list[tuple[float, bytes]] = []
    ending: dict[str, Any] | None = None
    processes: dict[str, Any] | None = None
    emulated: dict[int, list[tuple[bytes, bytes]]] = {}
    """By emulator: its homes' setpoints, joined for each record, and each row's own price."""
    samples: Samples | None = None
    """They are on the first coordinator's clock, and so are the replies."""
    replies: list[Reply] = []


def pack(work: Path, index: int, path: Path) -> None:
    run, book = RunFolder(work), Logbook(work)
    machine = read_layout(run.setup).machines[index]
    logs = {run.log(name): _LOG_TAIL_BYTES[name.split("-")[0]] for name in machine.names}
    notes = [of(host) for host in machine.hosts for of in (run.notes, run.starts, run.counts, run.comebacks)]
    parcel = Parcel(
        machine=index,
        packed_at=time.time(),
        deaths=entries(book.deaths),
        pauses=entries(book.pauses),
        struck_at=book.struck.stat().st_mtime if book.struck.exists() else None,
        files={
            str(file.relative_to(work)): _tail(file, logs[file]) if file in logs else file.read_bytes()
            for file in [*logs, *notes]
            if file.exists()
        },
        seen=entries(book.seen),
        ending=next(reversed(entries(book.ending)), None),
        processes=next(reversed(entries(book.processes)), None),
    )
    if machine.host is not None:
        _add_journal(parcel, FileJournal(run.journal(machine.host), None), book)
    for emulator in machine.emulators:
        _add_homes(parcel, run, emulator, book)
    if book.samples.exists():
        offset_s, _ = ahead_s(entries(book.clock), 0, parcel.packed_at)
        parcel.samples = read_samples(book.samples, offset_s)
        parcel.replies = [
            msgspec.convert([at + offset_s, *rest], Reply) for at, *rest in entries(book.replies)
        ]
    if parcel.struck_at and machine.hosts:
        parcel.struck_at += ahead_s(entries(book.clock), 0, parcel.struck_at)[0]
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(lzma.compress(msgspec.msgpack.encode(parcel)))


def unpack(path: Path) -> Parcel:
    return msgspec.msgpack.decode(lzma.decompress(path.read_bytes()), type=Parcel)


def _add_journal(parcel: Parcel, journal: FileJournal, book: Logbook) -> None:
    readings, saved = entries(book.clock), {}
    for interval in journal.intervals("setpoints"):
        setpoints = saved[interval] = Setpoints.from_bytes(journal.load("setpoints", interval) or b"")
        record = journal.load("record", interval)
        parcel.setpoints.append(_on_signers_clock(parcel, setpoints, record, readings).to_bytes())
    for act in map(Setpoints.from_bytes, entries(book.acts)):
        parcel.acts.append(Act(act.interval, act.hash, _agrees(act, saved.get(act.interval))))


def _add_homes(parcel: Parcel, run: RunFolder, emulator: int, book: Logbook) -> None:
    field, readings = run.read_plan().field, entries(book.clock)
    assert field
    joined = parcel.emulated[emulator] = []
    with closing(HostDisk(run, emulator)) as disk:
        disk.look()
        for group in journalled_rows(run, emulator, field.agents_of(emulator)):
            for setpoints, own_price in group:
                acted = setpoints.agent[setpoints.acted_at > 0]
                record = disk.load(int(acted[0]), "record", setpoints.interval) if len(acted) else None
                moved = _on_signers_clock(parcel, setpoints, record, readings)
                joined.append((moved.to_bytes(), own_price.tobytes()))


def _on_signers_clock(
    parcel: Parcel, setpoints: Setpoints, record: bytes | None, readings: list[Reading]
) -> Setpoints:
    if not record or (at := np.fmax.reduce(setpoints.acted_at, initial=0.0)) <= 0:
        return setpoints
    offset_s, doubt_s = ahead_s(readings, record_in(record).coordinator, float(at))
    parcel.clock_offset_s = max(parcel.clock_offset_s, abs(offset_s))
    parcel.clock_doubt_s = max(parcel.clock_doubt_s, doubt_s)
    return replace(setpoints, acted_at=setpoints.acted_at + offset_s)


def _tail(log: Path, size: int) -> bytes:
    """Whole lines, and before them all that say which broker a node was on."""
    data = log.read_bytes()
    cut = data.rfind(b"\n", 0, max(0, len(data) - size)) + 1
    stays = [line for line in data[:cut].splitlines(keepends=True) if CONNECTED.encode() in line]
    return b"".join(stays) + data[cut:]


def _agrees(act: Setpoints, saved: Setpoints | None) -> bool:
    if saved is None or saved.hash != act.hash:
        return False
    return np.array_equal(act.setpoint_kw, saved.setpoint_kw[np.isin(saved.agent, act.agent)])

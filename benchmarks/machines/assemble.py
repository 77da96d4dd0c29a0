"""Builds the folder that `hushgrid check` takes from the machines' parcels, and holds it against them.

A machine that was replaced may have a parcel from before and one from after. What was witnessed along the
way must agree with the ledger as it was read at the end: every record that anyone saw or acted on is in it,
no host went back to an older record, and each journal still gives the setpoints that were acted on.
"""

import math
import shutil
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.machines.layout import AUTHORITY_KEY_FILE, Layout, read_layout
from benchmarks.machines.parcel import SUFFIX, Parcel, unpack
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.directory.files import read_directory
from hushgrid.fleet.identity import read_key
from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol.record import Record, parse_record
from hushgrid.services.host.journal import FileJournal
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import DIRECTORY_FILE
from hushgrid_testbed.cluster.brokers import stays_of
from hushgrid_testbed.cluster.disks import Groups, journalled_rows
from hushgrid_testbed.cluster.gather import gather
from hushgrid_testbed.cluster.outages import Outages
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.summary import Summary, write_summary
from hushgrid_testbed.cluster.supervisor import Death, Pause, Program
from hushgrid_testbed.scenario.scenario import load_scenario


def assemble(folder: Path, sources: Sequence[Path], cuts: Sequence[Pause]) -> tuple[Summary, dict[str, Any]]:
    """Writes `folder/run`. `cuts` are nodes that were cut off from outside, which only the cutter knows."""
    prepared, run = RunFolder(folder / "prepared"), RunFolder(folder / "run")
    layout = read_layout(prepared.setup)
    parcels = parcels_of(folder, sources)
    lives = _lives(parcels)
    shutil.rmtree(run.root, ignore_errors=True)
    run.setup.mkdir(parents=True)
    shutil.copy(prepared.plan, run.plan)
    deaths = [death for n, own in lives.items() for death in _restore(run, layout, n, own)]
    endings = [parcel.ending for parcel in parcels if parcel.ending]
    bodies = (
        endings[-1]["records"]
        if endings
        else [b for _, b in max((p.seen for p in parcels), key=len, default=[])]
    )
    if not bodies:
        raise BadInput(f"none of {len(parcels)} parcels holds a record; see {run.logs}")
    records = [parse_record(body) for body in bodies]
    pauses = [*cuts, *(pause for own in lives.values() for parcel in own for pause in parcel.pauses)]
    outages, field = Outages(run, records, deaths, pauses), run.read_plan().field
    host = np.array(field.emulator) if field else load_scenario(folder / "scenario").host
    kept = [parcel for own in lives.values() for parcel in own]
    programs = [Program("host", n, [], np.flatnonzero(host == n).tolist()) for n in range(layout.hosts)]
    missing = [n for n in range(len(layout.machines)) if n not in lives]
    faults = [fault for program in programs for fault in outages.faults(program)]
    faults += outages.server_faults({})
    if field:
        started_at = {
            name: at for one in kept if one.processes for name, at in one.processes["started_at"].items()
        }
        present = [program for program in programs if run.log(program.name).exists()]
        faults += outages.broker_faults(layout.brokers(), present, started_at, field=True)
        faults += outages.concentrator_faults(_directory(prepared), started_at)
    for number in (number for n in missing for number in layout.machines[n].hosts):
        whole_run = {"interval": 0, "until": len(records) - 1, "at": records[0].gate_closed_at}
        faults.append(whole_run | {"kind": "disk_wipe", "agents": programs[number].agents})
    openings = max((ending["openings"] for ending in endings), key=len, default=[])
    clearing_s = gather(run, records, openings, faults, _emulated_rows(kept) if field else journalled_rows)
    figures = {
        "machines_missing": missing,
        "cuts": sorted({(cut.at, cut.until) for cut in cuts}),
        "ledgers_read_back": len(endings),
        "records_seen": sum(len(parcel.seen) for parcel in kept),
        "acts_seen": sum(act.hash is not None for parcel in kept for act in parcel.acts),
        "holds_seen": sum(act.hash is None for parcel in kept for act in parcel.acts),
        "contradictions": [found for own in lives.values() for found in _contradictions(own, records)],
        "crashes": sorted({death.name for death in deaths if death.crash}),
        "clock_offset_s": max(parcel.clock_offset_s for parcel in kept),
        "clock_doubt_s": max(parcel.clock_doubt_s for parcel in kept),
        "worst_s_by_the_leader": max(
            (s for end in endings for s in end["clearing_s"].values()), default=None
        ),
        "server_cpu_s": [{role: round(s, 2) for role, s in end["cpu_s"].items() if s > 0} for end in endings],
        "killed_after_gate_s": _kills(layout, kept, records),
        "largest_parcel_bytes": max(path.stat().st_size for path in _paths(folder, sources)),
    }
    if field:
        figures |= _field_figures(run, kept, records)
    (run.root / "machines.json").write_bytes(msgspec.json.format(msgspec.json.encode(figures)))
    return write_summary(run, records, clearing_s, None), figures


def parcels_of(folder: Path, sources: Sequence[Path]) -> list[Parcel]:
    """The oldest comes first."""
    with ThreadPoolExecutor() as pool:
        return sorted(pool.map(unpack, _paths(folder, sources)), key=lambda parcel: parcel.packed_at)


def _paths(folder: Path, sources: Sequence[Path]) -> list[Path]:
    return [path for source in sources for path in source.rglob(folder.name + "-*" + SUFFIX)]


def _directory(prepared: RunFolder) -> Directory:
    authority = read_key(prepared.setup / AUTHORITY_KEY_FILE).public_key()
    return read_directory(prepared.setup / DIRECTORY_FILE, authority)


def _emulated_rows(parcels: Sequence[Parcel]) -> Callable[[RunFolder, int, list[int]], Groups]:
    packed = {emulator: rows for parcel in parcels for emulator, rows in parcel.emulated.items()}

    def rows_of(_run: RunFolder, emulator: int, _agents: list[int]) -> Groups:
        if rows := packed.get(emulator):
            yield [(Setpoints.from_bytes(setpoints), np.frombuffer(price)) for setpoints, price in rows]

    return rows_of


def _field_figures(run: RunFolder, parcels: Sequence[Parcel], records: Sequence[Record]) -> dict[str, Any]:
    """Times count from the start of the first emulator on any machine."""
    used = [parcel.processes for parcel in parcels if parcel.processes]
    starts = (at for each in used for name, at in each["started_at"].items() if name.startswith("host"))
    began_at = min((at[0] for at in starts), default=math.nan)
    stays = (stay for log in run.logs.glob("host-*.log") for stay in reversed(stays_of(log)))
    connected_at = {stay.node: stay.at for stay in stays}
    cpu_s = sum((Counter(each["cpu_s"]) for each in used), Counter())
    return {
        "frozen": dict(Counter(pause.name.rpartition("-")[0] for each in parcels for pause in each.pauses)),
        "agents_connected": len(connected_at),
        "all_connected_after_s": round(max(connected_at.values(), default=math.nan) - began_at, 1),
        "first_gate_after_s": round(records[0].gate_closed_at - began_at, 1),
        "left_out": [len(record.left_out) for record in records],
        "commit_s": [round(record.committed_at - record.gate_closed_at, 1) for record in records],
        "cpu_s_with_the_start": {role: round(s) for role, s in cpu_s.items()},
        "peak_memory_bytes": sum(each["memory_bytes"] for each in used),
    }


def _lives(parcels: Sequence[Parcel]) -> dict[int, list[Parcel]]:
    """By machine, the newest parcel from each machine that has had that number."""
    lives: defaultdict[int, list[Parcel]] = defaultdict(list)
    for parcel in parcels:
        own = lives[parcel.machine]
        if own and all(
            getattr(parcel, key)[:1] == getattr(own[-1], key)[:1] for key in ("seen", "setpoints")
        ):
            own.pop()
        own.append(parcel)
    return lives


def _restore(run: RunFolder, layout: Layout, index: int, lives: Sequence[Parcel]) -> list[Death]:
    machine = layout.machines[index]
    for parcel in lives:
        for name, data in parcel.files.items():
            (run.root / name).parent.mkdir(parents=True, exist_ok=True)
            with (run.root / name).open("ab") as file:
                file.write(data)
        for data in parcel.setpoints if machine.host is not None else []:
            journal = FileJournal(run.journal(machine.host), None)
            journal.save("setpoints", Setpoints.from_bytes(data).interval, data)
    replaced = [Death(name, parcel.packed_at, -9) for parcel in lives[:-1] for name in machine.names]
    return replaced + [death for parcel in lives for death in parcel.deaths]


def _contradictions(lives: Sequence[Parcel], records: Sequence[Record]) -> Iterator[str]:
    hashes, newest = {record.interval: record.hash for record in records}, -1
    for parcel in lives:
        who = f"machine {parcel.machine}"
        bodies = [body for _, body in parcel.seen] + (parcel.ending["records"] if parcel.ending else [])
        for record in map(parse_record, bodies):
            if hashes.get(record.interval) != record.hash:
                yield f"{who} read a record for interval {record.interval} that the ledger no longer has"
        for act in (act for act in parcel.acts if act.hash is not None):
            if hashes.get(act.interval) != act.hash:
                yield f"{who} acted on a record for interval {act.interval} that is not in the ledger"
            if act.interval < newest:
                yield f"{who} acted on interval {act.interval} after interval {newest}"
            if not act.journalled:
                yield f"{who} has no journal of the setpoints that it acted on in interval {act.interval}"
            newest = max(newest, act.interval)


def _kills(layout: Layout, parcels: Sequence[Parcel], records: Sequence[Record]) -> dict[str, list[float]]:
    """By role: how many machines died, and the first and last moments."""
    after_s: defaultdict[str, list[float]] = defaultdict(list)
    for parcel in parcels:
        if layout.kills and parcel.struck_at and layout.kills.interval < len(records):
            role = "leader" if layout.machines[parcel.machine].coordinator is not None else "hosts"
            after_s[role].append(round(parcel.struck_at - records[layout.kills.interval].gate_closed_at, 2))
    return {role: [len(times), min(times), max(times)] for role, times in after_s.items()}

"""Play a scenario on many machines: `provision` here, `play` on each, then `assemble` here.

Machines carry only the libraries that nodes need, so each command imports its own code.
"""

import argparse
import random
import statistics
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec

from benchmarks.machines.layout import COORDINATORS, Kills, Layout, Strike, read_layout
from hushgrid.fleet.directory import CELL_HOSTS
from hushgrid.market.timetable import Timetable
from hushgrid.system.errors import BadInput

T = TypeVar("T")

_FIELD_LINES = {
    "delay_ms": 30.0,
    "jitter_ms": 10.0,
    "far_homes": 0.02,
    "slow_disks": 0.01,
    "thin_lines": 0.01,
}


def provision(given: argparse.Namespace) -> int:
    from benchmarks.field import real_lines
    from benchmarks.machines import placing
    from benchmarks.machines.provision import provision
    from hushgrid.authority.inventory import Role, read_inventory
    from hushgrid.protocol.coordinator.tuning import Tuning
    from hushgrid_testbed.cluster.prepare import Options
    from hushgrid_testbed.scenario.generate import STANDARD_FAULTS, Recipe
    from hushgrid_testbed.scenario.recipe import DEFAULT_MIN_SHARE

    inventory = read_inventory(given.inventory)
    options = Options(
        coordinators=COORDINATORS,
        auditors=COORDINATORS,
        ledger="etcd",
        deadline_s=given.deadline_s,
        period_s=given.period_s,
        tuning=msgspec.convert(tomllib.loads("\n".join(given.tuning)), Tuning),
        field=given.field,
        swarm=given.swarm,
        cell_hosts=given.cell_hosts,
        sites=len(placing.sites_of(inventory)),
    )
    held = _parsed("--held", dict(given.held), dict[Role, Annotated[int, msgspec.Meta(ge=0)]])
    machines = placing.place_servers(inventory, given.cell_hosts, given.field, held)
    for_homes, kills = placing.with_role(inventory, "homes"), None
    hosts = len(for_homes)
    if not 0 <= given.kill_hosts < hosts:
        raise BadInput(f"{given.inventory} has {hosts} machines for homes, which is too few")
    if given.kill_hosts and given.field and for_homes != placing.with_role(inventory, "cells"):
        raise BadInput("in the field, --kill-hosts needs the roles `cells` and `homes` on the same machines")
    if given.kill_in is not None:
        if not 0 <= given.kill_in < given.intervals:
            raise BadInput(f"--kill-in must be from 0 to {given.intervals - 1}")
        victims = random.Random(given.seed).sample(range(hosts), given.kill_hosts)
        kills = Kills(given.kill_in, victims, given.down_s)
    lines = (_FIELD_LINES if given.field else {}) | (real_lines.FAULTS if given.real_lines else {})
    faults = msgspec.structs.replace(STANDARD_FAULTS, seed=given.seed, churn_over=given.churn_over, **lines)
    if given.spare_servers:
        faults = msgspec.structs.replace(faults, spare_servers=True)
    fleet = {
        "seed": given.seed,
        "hosts": None if given.field else hosts,
        "price_jumps": True,
        "min_share": DEFAULT_MIN_SHARE,
        "faults": faults,
    }
    recipe = Recipe(inventory.homes, given.generators, given.intervals, **fleet)
    timetable = Timetable(given.period_s, 0.0, given.deadline_s, given.intervals)
    layout = Layout(machines, given.port, recipe, timetable, kills, _strikes(given), given.back_over_s)
    provision(given.folder, given.kits / f"{given.folder.name}.kit", inventory, layout, options)
    return 0


def _strikes(given: argparse.Namespace) -> list[Strike]:
    strikes = _parsed("--strike", given.strike, list[Strike])
    if strikes and not (given.swarm and given.period_s):
        raise BadInput("--strike needs --swarm and --period-s")
    if not all(0 < strike.first < strike.until <= given.intervals for strike in strikes):
        raise BadInput(f"--strike takes two intervals from 1 to {given.intervals}, the earlier one first")
    if bool(given.held) != any(strike.kind == "cores" for strike in strikes):
        raise BadInput("--held and --strike cores need each other")
    carriers = [strike for strike in strikes if strike.kind == "carrier"]
    fits = (
        len(carriers) == 1
        and 0 < given.back_over_s / 2 <= (carriers[0].until - carriers[0].first - 1) * given.period_s
    )
    if given.back_over_s and not fits:
        raise BadInput("--back-over-s needs one --strike carrier, which lasts half as long and a period more")
    return strikes


def _parsed(flag: str, words: object, kind: type[T]) -> T:
    try:
        return msgspec.convert(words, kind, strict=False)
    except msgspec.ValidationError as error:
        raise BadInput(f"{flag}: {error}") from error


def unpack(given: argparse.Namespace) -> int:
    from benchmarks.machines.unpacking import unpack

    unpack(given.kit, given.index, given.work / given.kit.stem, given.disks / given.kit.stem)
    return 0


def play(given: argparse.Namespace) -> int:
    from benchmarks.machines.play import GaveUp, Player
    from benchmarks.machines.unpacking import with_its_first_gate

    unpack(given)
    work = given.work / given.kit.stem
    layout = with_its_first_gate(work, given.first_gate_at)
    try:
        Player(layout, given.index, work, given.timeout_s, given.settle_s).play()
    except GaveUp:
        print(f"gave up on {given.kit.stem}", file=sys.stderr)
        return 1
    finally:
        pack(given)
    return 0


def pack(given: argparse.Namespace) -> int:
    from benchmarks.machines import parcel

    name = f"{given.kit.stem}-{given.index}{parcel.SUFFIX}"
    parcel.pack(given.work / given.kit.stem, given.index, given.results / name)
    return 0


def assemble(given: argparse.Namespace) -> int:
    from benchmarks.machines.assemble import assemble
    from hushgrid_testbed.cluster.supervisor import Pause

    layout = read_layout(given.folder / "prepared" / "setup")
    groups = layout.sites | {str(n): [n] for n in range(len(layout.machines))}
    nodes = {group: [name for n in own for name in layout.machines[n].names] for group, own in groups.items()}
    cuts = [
        Pause(name, float(at), float(until))
        for names, at, until in given.cut
        for each in names.split(",")
        for name in nodes.get(each, [each])
    ]
    run, figures = assemble(given.folder, given.parcels, cuts)
    check = [
        sys.executable,
        "-P",
        "-m",
        "hushgrid.cli",
        "check",
        given.folder / "scenario",
        given.folder / "run",
    ]
    kept = subprocess.run(check, check=False).returncode == 0
    print(*(f"{key}: {str(value)[:500]}" for key, value in figures.items()), sep="\n")
    sound = kept and figures["ledgers_read_back"] and not (figures["contradictions"] or figures["crashes"])
    verdict = "clean" if sound else "NOT CLEAN"
    if missing := figures["machines_missing"]:
        verdict += f", BUT {len(missing)} MACHINES SENT NO PARCEL"
    print(
        f"{given.folder.name}: {run.homes:,} homes in {run.hosts} processes, {run.intervals} intervals: "
        f"median {run.clearing_s_median:.2f} s, p99 {run.clearing_s_p99:.2f} s, "
        f"worst {run.clearing_s_worst:.2f} s, {run.stale} stale, "
        f"passes {statistics.mean(run.passes):.2f} (most {max(run.passes)}), "
        f"rounds a pass {sum(run.rounds) / max(1, sum(run.passes)):.0f}, "
        f"{run.bytes_per_home_mean / 1000:.1f} kB a home, {verdict}"
    )
    return 0 if sound and not missing else 1


def tables(given: argparse.Namespace) -> int:
    from benchmarks.machines.measured import Measured
    from benchmarks.machines.tables import tables

    print(*tables(Measured(given.folder, given.parcels), given.interval), sep="\n")
    return 0


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="machines", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(action, summary):
        added = commands.add_parser(action.__name__, help=summary, description=summary)
        added.set_defaults(action=action)
        return added.add_argument

    add = command(provision, "make a run's scenario, with the standard faults and price jumps, and its kit")
    add("folder", type=Path, help="a new folder, whose name is the run's")
    add("--inventory", type=Path, required=True, help="a TOML file of the machines, their roles and sites")
    add("--kits", type=Path, required=True, help="the folder for NAME.kit, which every machine needs")
    add("--generators", type=int, default=60)
    add("--intervals", type=int, default=30)
    add("--seed", type=int, default=1, help="draws the fleet, and the hosts to kill")
    add(
        "--port",
        type=int,
        default=7400,
        help="the first of a machine's; give runs that follow each other their own",
    )
    add("--field", action="store_true", help="every home on its own line, with 60 ms round trips and jitter")
    add("--spare-servers", action="store_true", help="inject no delay between servers: sites have their own")
    add("--real-lines", action="store_true", help="inject no usual delay or loss: the network has its own")
    add("--churn-over", choices=("clearing", "period"), default="clearing", help="when homes crash")
    add("--swarm", action="store_true", help="in the field: the load generator plays all but 1%% of them")
    add("--cell-hosts", type=int, default=CELL_HOSTS)
    add("--tuning", action="append", default=[], metavar="KEY=VALUE", help="of the coordinators")
    add("--deadline-s", type=float, default=240.0)
    add("--period-s", type=float, help="by default, intervals are played back to back")
    add("--kill-in", type=int, metavar="INTERVAL", help="kill the leader's machine in mid-clearing")
    add(
        "--kill-hosts",
        type=int,
        default=0,
        help="and, before it, so many hosts, or brokers and concentrators",
    )
    add("--down-s", type=float, default=30.0, help="how long the killed stay down")
    strike = "freeze the leader's `site` or a `carrier`, or hold the servers' `cores`, between two intervals"
    add("--strike", nargs=3, action="append", default=[], metavar=("WHAT", "FIRST", "UNTIL"), help=strike)
    back = "a carrier's homes come back one by one over so long, around the gate of UNTIL"
    add("--back-over-s", type=float, default=0.0, help=back)
    held = "what that leaves a role on each of its machines"
    add("--held", nargs=2, action="append", default=[], metavar=("ROLE", "CORES"), help=held)
    for action, summary in (
        (unpack, "make this machine's keys and bids, which `play` would otherwise do first"),
        (play, "run this machine's nodes, then pack"),
        (pack, "pack the results so far"),
    ):
        add = command(action, summary)
        add("kit", type=Path)
        add("--index", type=int, required=True, help="this machine's place in the inventory, from 0")
        add("--work", type=Path, required=True, help="for keys, logs and what is witnessed")
        if action is not unpack:
            add("--results", type=Path, required=True, help="the folder for this machine's parcel")
        if action is not pack:
            add("--disks", type=Path, required=True, help="for the nodes' disks")
        if action is play:
            add("--first-gate-at", type=float, help="with a period: a Unix time, the same on every machine")
            add("--timeout-s", type=float, default=600.0)
            add("--settle-s", type=float, default=6.0, help="for links to come up once every host has")
    add = command(assemble, "build FOLDER/run from the parcels, check it, and print its figures")
    add("folder", type=Path)
    add("parcels", type=Path, nargs="+", help="folders to search for them")
    cut = "what was cut off, such as host-1,host-4, machines 7,9 or a site, and between which Unix times"
    add("--cut", nargs=3, action="append", default=[], metavar=("HOSTS", "FROM", "UNTIL"), help=cut)
    add = command(tables, "say where the time went, in an assembled run of the field")
    add("folder", type=Path)
    add("parcels", type=Path, nargs="+", help="folders to search for them")
    add("--interval", type=int, action="append", default=[], help="by default the median and the slowest")
    return parser


if __name__ == "__main__":
    arguments = make_parser().parse_args()
    try:
        sys.exit(arguments.action(arguments))
    except BadInput as error:
        sys.exit(str(error))

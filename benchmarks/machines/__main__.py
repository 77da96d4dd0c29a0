"""Play a scenario on many machines: `provision` here, `play` on each, then `assemble` here.

Machines carry only the libraries that nodes need, so each command imports its own code.
"""

import argparse
import random
import statistics
import subprocess
import sys
import time
import tomllib
from dataclasses import replace
from pathlib import Path

import msgspec

from benchmarks.machines.layout import SITES, Kills, Layout, place, place_field, place_sites, read_layout
from hushgrid.fleet.directory import CELL_HOSTS
from hushgrid.market.timetable import Timetable
from hushgrid.system.errors import BadInput

_FIELD_LINES = {
    "delay_ms": 30.0,
    "jitter_ms": 10.0,
    "far_homes": 0.02,
    "slow_disks": 0.01,
    "thin_lines": 0.01,
}


def provision(given: argparse.Namespace) -> int:
    from benchmarks.machines.provision import provision
    from hushgrid.protocol.coordinator.tuning import Tuning
    from hushgrid_testbed.cluster.prepare import Options
    from hushgrid_testbed.scenario.generate import STANDARD_FAULTS, Recipe

    tuning = msgspec.convert(tomllib.loads("\n".join(given.tuning)), Tuning)
    options = Options(None, 3, "etcd", given.deadline_s, given.period_s, tuning=tuning, auditors=3)
    addresses = given.addresses.read_text().split()
    machines = place(addresses, given.ledger_apart)
    if given.servers_a_site is not None and not given.field:
        raise BadInput("--servers-a-site needs --field")
    if given.field:
        if given.ledger_apart:
            raise BadInput("--field does not go with --ledger-apart")
        options = replace(options, field=True, cell_hosts=given.cell_hosts)
        cells = options.cells_of_homes(given.homes)
        options = replace(options, concentrators=cells)
        if given.servers_a_site is None:
            machines = place_field(addresses, cells, given.emulators)
        else:
            options = replace(options, sites=SITES)
            brokers = options.broker_count(given.homes)
            machines = place_sites(addresses, given.servers_a_site, brokers, cells, given.emulators)
    hosts, kills = sum(each.host is not None or bool(each.concentrators) for each in machines), None
    if not 0 <= given.kill_hosts < hosts:
        raise BadInput(f"{given.addresses} leaves {hosts} machines for hosts, which is too few")
    if given.kill_hosts and given.servers_a_site:
        raise BadInput("--kill-hosts does not go with sites: cut one off, and tell `assemble` with --cut")
    if given.kill_in is not None:
        if not 0 <= given.kill_in < given.intervals:
            raise BadInput(f"--kill-in must be from 0 to {given.intervals - 1}")
        victims = random.Random(given.seed).sample(range(hosts), given.kill_hosts)
        kills = Kills(given.kill_in, victims, given.down_s)
    faults = msgspec.structs.replace(
        STANDARD_FAULTS, churn_over=given.churn_over, **(_FIELD_LINES if given.field else {})
    )
    fleet = {
        "seed": given.seed,
        "hosts": None if given.field else hosts,
        "price_jumps": True,
        "faults": faults,
    }
    recipe = Recipe(given.homes, given.generators, given.intervals, **fleet)
    first_gate_at = float(round(time.time() + given.first_gate_in_s)) if given.period_s else 0.0
    timetable = Timetable(given.period_s, first_gate_at, given.deadline_s, given.intervals)
    layout = Layout(machines, given.port, recipe, timetable, kills, given.machines_a_cell)
    provision(given.folder, given.kits / f"{given.folder.name}.kit", layout, options)
    for site, own in layout.sites.items():
        print(f"{site} has machines {', '.join(map(str, own))}")
    if first_gate_at:
        print(f"Gate n closes at Unix time {first_gate_at:.0f} + {given.period_s:g} n")
    return 0


def play(given: argparse.Namespace) -> int:
    from benchmarks.machines.play import GaveUp, Player, unpack

    work = given.work / given.kit.stem
    layout = unpack(given.kit, given.index, work, given.disks / given.kit.stem)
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


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="machines", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(action, summary):
        added = commands.add_parser(action.__name__, help=summary, description=summary)
        added.set_defaults(action=action)
        return added.add_argument

    add = command(provision, "make a run's scenario, with the standard faults and price jumps, and its kit")
    add("folder", type=Path, help="a new folder, whose name is the run's")
    add("--addresses", type=Path, required=True, help="a file with each machine's name or IPv4 address")
    add("--kits", type=Path, required=True, help="the folder for NAME.kit, which every machine needs")
    add("--homes", type=int, required=True)
    add("--generators", type=int, default=60)
    add("--intervals", type=int, default=30)
    add("--seed", type=int, default=1, help="draws the fleet, and the hosts to kill")
    add(
        "--port",
        type=int,
        default=7400,
        help="the first of a machine's; give runs that follow each other their own",
    )
    add("--ledger-apart", action="store_true", help="etcd on machines 3 to 5, not beside the coordinators")
    add("--field", action="store_true", help="every home on its own line, with 60 ms round trips and jitter")
    add("--churn-over", choices=("clearing", "period"), default="clearing", help="when homes crash")
    add("--emulators", type=int, default=4, help="in the field: for each machine, best one a core")
    add("--servers-a-site", type=int, help="in the field: three sites, each with so many machines for cells")
    add("--machines-a-cell", type=int, default=4, help="over which its homes are spread")
    add("--cell-hosts", type=int, default=CELL_HOSTS)
    add("--tuning", action="append", default=[], metavar="KEY=VALUE", help="of the coordinators")
    add("--deadline-s", type=float, default=240.0)
    add("--period-s", type=float, help="by default, intervals are played back to back")
    add("--first-gate-in-s", type=float, default=120.0, help="with a period: from now")
    add("--kill-in", type=int, metavar="INTERVAL", help="kill the leader's machine in mid-clearing")
    add(
        "--kill-hosts",
        type=int,
        default=0,
        help="and, before it, so many hosts, or brokers and concentrators",
    )
    add("--down-s", type=float, default=30.0, help="how long the killed stay down")
    for action, summary in ((play, "run this machine's nodes, then pack"), (pack, "pack the results so far")):
        add = command(action, summary)
        add("kit", type=Path)
        add("--index", type=int, required=True, help="this machine's place among the addresses, from 0")
        add("--work", type=Path, required=True, help="for keys, logs and what is witnessed")
        add("--results", type=Path, required=True, help="the folder for this machine's parcel")
        if action is play:
            add("--disks", type=Path, required=True, help="for the nodes' disks")
            add("--timeout-s", type=float, default=600.0)
            add("--settle-s", type=float, default=6.0, help="for links to come up once every host has")
    add = command(assemble, "build FOLDER/run from the parcels, check it, and print its figures")
    add("folder", type=Path)
    add("parcels", type=Path, nargs="+", help="folders to search for them")
    cut = "what was cut off, such as host-1,host-4, machines 7,9 or site-0, and between which Unix times"
    add("--cut", nargs=3, action="append", default=[], metavar=("HOSTS", "FROM", "UNTIL"), help=cut)
    return parser


if __name__ == "__main__":
    arguments = make_parser().parse_args()
    try:
        sys.exit(arguments.action(arguments))
    except BadInput as error:
        sys.exit(str(error))

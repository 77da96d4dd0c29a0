"""Takes a field of homes and all its servers to the next release and its pass, and back, under faults.

    python -m benchmarks.field.upgrade FOLDER [--homes 2500] [--seed 0] [--control]

The board uses only its own commands, and the enrolment service carries each directory. Servers are restarted
one by one, in random order and whether or not a clearing is under way. Meanwhile the plan's share rises.
An emulator is one box for all its homes. It fetches and installs as a box does, and this script restarts it
between two gates. With `--control` the homes only claim to speak the next pass, so the run must fail.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomli_w

from hushgrid.authority.older_formats import directory_of
from hushgrid.authority.register import Register
from hushgrid.authority.settings import Settings
from hushgrid.authority.storage import Store
from hushgrid.fleet.fleet import PROTOCOL
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.system.config import read_toml, write_table
from hushgrid.transport.config import load_config
from hushgrid.updates.box import Disk
from hushgrid.updates.node import load_node
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS, Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.testbed.cluster.runs import hushgrid
from tests.upgrades.releases import (
    CLAIMS_THE_NEXT_PASS,
    NEXT_PROTOCOL,
    NEXT_RELEASE,
    build_release,
    web_server,
)
from tests.upgrades.support import Releases, install_for_servers

INTERVALS = 24
SHARES = (0.0, 0.1, 0.4, 0.7, 1.0)
SWITCHES = (
    (NEXT_PROTOCOL, "1"),
    (NEXT_PROTOCOL, "2-3"),
    (NEXT_PROTOCOL, "all"),
    (PROTOCOL, "0-2"),
    (PROTOCOL, "all"),
)
_DELIVERY_S = 4.0
_CONTROL_RELEASE = "99.0.1"


class Upgrade:
    def __init__(self, launcher, folder, stack, seed):
        self.launcher, self.folder, self.grid = launcher, folder, folder / "grid"
        self.draw = random.Random(seed)
        self.releases = Releases(folder / "releases")
        self.steps = []
        self._found_the_authority()
        url = stack.enter_context(web_server(self.releases.public))
        self.enroll(sys.executable, "updates", url, "--releases", self.releases.folder)
        log = stack.enter_context((folder / "enrolment.log").open("w"))
        command = [sys.executable, "-m", "hushgrid.cli", "enroll", self.grid, "serve"]
        stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).terminate)

    def _found_the_authority(self):
        """The testbed signs a directory, but keeps no register for the board's commands to open."""
        made, authority = self.launcher.prepared.provisioned, self.grid / "authority"
        authority.mkdir(parents=True)
        register = Register(made.authority, Store.new())
        register.go_on_from(
            directory_of(made.directory, made.authority.key, ()), made.directory.fleet.version
        )
        register.store.rows("delete from versions")
        register.hosts.cells.changed.update(made.directory.fleet.cells)
        register.save(authority)
        timetable = load_config(self.launcher.run.config("coordinator-0"), CoordinatorConfig).timetable
        write_table(authority / "settings.toml", Settings(timetable))

    def enroll(self, python, *words):
        subprocess.check_output([python, "-m", "hushgrid.cli", "enroll", self.grid, *map(str, words)])

    def next_record(self):
        self.launcher.poll()
        self.launcher.wait_for(len(self.launcher.records))

    def restart(self, name, python):
        program, nodes = self.launcher.programs[name], self.launcher.nodes
        if program.argv[0] != python:
            program.argv[0] = python
            os.kill(before := nodes.pid(name), signal.SIGTERM)
            while nodes.pid(name) in (None, before):
                time.sleep(0.05)

    def move_servers(self, python, within_s):
        names = [name for name, program in self.launcher.programs.items() if program.role != "host"]
        for name in self.draw.sample(names, len(names)):
            next_at = time.monotonic() + within_s / len(names)
            self.restart(name, python)
            while time.monotonic() < next_at or not self.launcher.stores_serve:
                time.sleep(0.2)

    def install(self, name):
        """Returns the Python that the plan gives this emulator, by its first home's lot and charter."""
        disk = Disk(self.folder / "boxes" / name, "host")
        node = load_node("host", self.launcher.run.config(f"host-{self.launcher.programs[name].agents[0]}"))
        in_use = Path(self.launcher.programs[name].argv[0]).parts
        return str(disk.installations.python(disk.follow_the_plan(node, in_use).installation))

    def move_all(self, python, release, shares):
        emulators = [name for name, program in self.launcher.programs.items() if program.agents]
        with ThreadPoolExecutor(1 + len(emulators)) as threads:
            servers = threads.submit(self.move_servers, python, len(shares) * self.launcher.options.period_s)
            for share in shares:
                self.releases.do("plan", release, "--share", share)
                pythons = [*threads.map(self.install, emulators)]
                self.next_record()
                time.sleep(_DELIVERY_S)
                [*threads.map(self.restart, emulators, pythons)]
            servers.result()
        self.next_record()
        self.note(f"share {shares[-1]:g}")

    def switch(self, python, protocol, cells):
        self.enroll(python, "protocol", protocol, "--cells", cells)
        self.next_record()
        self.next_record()
        self.note(f"protocol {protocol} --cells {cells}")

    def note(self, step):
        """Notes what the leader's `status` says of releases and protocols."""
        configs = [self.launcher.run.config(f"coordinator-{number}") for number in range(3)]
        lines = [
            " ".join(line.split())
            for each in configs
            for line in hushgrid("status", each).stdout.splitlines()
        ]
        said = [line for line in lines if line.startswith(("releases", "protocols"))]
        self.steps.append([step, len(self.launcher.records) - 1, *said])
        print(self.steps[-1], file=sys.stderr, flush=True)

    def play(self, control):
        self.releases.do("add", build_release(self.folder / "wheels", NEXT_RELEASE))
        if control:
            self.releases.do(
                "add", build_release(self.folder / "wheels", _CONTROL_RELEASE, CLAIMS_THE_NEXT_PASS)
            )
        for_boxes = _CONTROL_RELEASE if control else NEXT_RELEASE
        updates = Register.load(self.grid / "authority").servers.charter.updates
        new = install_for_servers(self.folder / "servers", updates)
        self.launcher.wait_for(1)
        self.move_all(new, for_boxes, SHARES[1:])
        for protocol, cells in SWITCHES:
            self.switch(new, protocol, cells)
        self.move_all(sys.executable, for_boxes, SHARES[-2::-1])


def play(folder, homes, emulators, period_s, seed, control):
    folder = folder.absolute()
    generate(folder / "scenario", Recipe(homes, 6, INTERVALS, seed=seed, faults=STANDARD_FAULTS))
    settings = folder / "scenario/scenario.toml"
    settings.write_text(tomli_w.dumps(read_toml(settings) | {"min_share": 0.75}))
    servers = {"coordinators": 3, "ledger": "etcd", "auditors": 2, "brokers": 4, "concentrators": 2}
    times = {"period_s": period_s, "deadline_s": 0.8 * period_s}
    options = Options(emulators, field=True, cell_hosts=homes // 5, **servers, **times)
    with Launcher(load_scenario(folder / "scenario"), folder / "run", options) as launcher:
        launcher.start()
        with contextlib.ExitStack() as stack:
            upgrade = Upgrade(launcher, folder, stack, seed)
            upgrade.play(control)
        deaths = [*launcher.nodes.deaths]
        launcher.finish()
    return {
        "homes": homes,
        "seed": seed,
        "control": control,
        "stale": {record.interval: record.reason for record in launcher.records if record.reason},
        "took_part": [record.homes for record in launcher.records],
        "commit_s": [round(record.committed_at - record.gate_closed_at, 1) for record in launcher.records],
        "restarts": len(deaths),
        "crashes": [death.name for death in deaths if death.crash],
        "steps": upgrade.steps,
        "check": hushgrid("check", folder / "scenario", folder / "run").returncode,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--homes", type=int, default=2500)
    parser.add_argument("--emulators", type=int, default=20)
    parser.add_argument("--period-s", type=float, default=45.0)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--control", action="store_true")
    print(json.dumps(figures := play(**vars(parser.parse_args()))))
    sys.exit(bool(figures["stale"] or figures["check"] or figures["crashes"]))


if __name__ == "__main__":
    main()

"""Clears a field of real homes while every interval brings a new directory, and servers are killed.

    python -m benchmarks.field.changes FOLDER [--homes 1200] [--cell-hosts 200]

Only the leader is given each directory, so every other node must get it from the leader. Each change revokes
one home, and rates one home of every cell anew. Every third also changes the charter.
"""

import argparse
import dataclasses
import json
import os
import shutil
import signal
import time
from pathlib import Path

import numpy as np

from benchmarks.field.bad_homes import finish, launcher_for
from hushgrid.fleet.directory.files import PARTS_FOLDER, write_directory
from hushgrid.fleet.directory.splitting import publish
from hushgrid.fleet.identity import CERTIFICATE_FILE, read_certificate
from hushgrid.transport.config import DIRECTORY_FILE

INTERVALS = 9
PERIOD_S = 30.0
KILLED = {2: "concentrator-0", 4: "auditor-0", 6: "coordinator-0"}
"""By the interval after whose record it is killed, just as the change is on its way."""


def changed(directory, interval, serial, host):
    fleet = directory.fleet
    rating_kw = np.full(fleet.agents, np.inf) if fleet.rating_kw is None else fleet.rating_kw.copy()
    rated = [fleet.cell(cell).agent_numbers[interval] for cell in fleet.cells if cell]
    rating_kw[rated] = np.minimum(rating_kw[rated] + 1, 1000)
    min_homes = fleet.min_homes + (interval % 3 == 0)
    return dataclasses.replace(
        directory,
        fleet=dataclasses.replace(fleet, version=fleet.version + 1, rating_kw=rating_kw, min_homes=min_homes),
        revoked=directory.revoked | {serial},
        revoked_hosts=directory.revoked_hosts | {serial: host},
    )


def play(folder, homes, cell_hosts, emulators):
    with launcher_for(
        folder, homes, INTERVALS, emulators, cell_hosts=cell_hosts, period_s=PERIOD_S
    ) as launcher:
        made, config = launcher.prepared.provisioned, launcher.run.config("coordinator-0")
        given = Path(shutil.copy(made.folder / DIRECTORY_FILE, config.parent))
        if (made.folder / PARTS_FOLDER).exists():
            shutil.copytree(made.folder / PARTS_FOLDER, config.parent / PARTS_FOLDER)
        config.write_text(config.read_text().replace(f"../{DIRECTORY_FILE}", DIRECTORY_FILE))
        directory, published = made.directory, made.published
        revoked = np.flatnonzero(directory.fleet.homes)[1 - INTERVALS :].tolist()
        launcher.start()
        for interval, host in enumerate(revoked):
            launcher.wait_for(interval)
            time.sleep(3)
            serial = read_certificate(made.folder / f"host-{host}" / CERTIFICATE_FILE).serial_number
            directory = changed(directory, interval, serial, host)
            published = publish(directory, made.authority.key, published)
            write_directory(given, published.signed_index, published.parts.get)
            if victim := KILLED.get(interval):
                time.sleep(np.random.default_rng().uniform(0, 0.5))
                os.kill(launcher.nodes.pid(victim), signal.SIGKILL)
        launcher.wait_for(INTERVALS - 1)
        figures = finish(launcher, folder, revoked, "liar")
    left_out = [np.intersect1d(record.left_out, revoked).tolist() for record in launcher.records]
    return figures | {"each_revoked_by_the_next_gate": left_out == [revoked[:n] for n in range(INTERVALS)]}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--homes", type=int, default=1200)
    parser.add_argument("--cell-hosts", type=int, default=200)
    parser.add_argument("--emulators", type=int, default=3)
    print(json.dumps(play(**vars(parser.parse_args()))))


if __name__ == "__main__":
    main()

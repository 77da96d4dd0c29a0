"""A market that is made from an inventory, copied as the manual says, and run as its units say."""

import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from tests.authority.accounts import restore
from tests.authority.enrolled import give_standing_bids, hushgrid, output_of
from tests.authority.inventories import SITES, folder_of, group, init, setting, written
from tests.support import eventually

FIRST_UID = 61_000


class Machines:
    """Each machine is a folder. This does for a unit what systemd would, and the test acts as root."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.grid = folder, folder / "grid"
        self.running: dict[tuple[str, str], subprocess.Popen] = {}
        self._users: dict[str, int] = {}

    def copy_what_is_new(self) -> None:
        """Then it deletes the keys that stay behind."""
        for source in (self.grid / "machines").iterdir():
            target = self.folder / source.name
            old = {each.name for each in target.glob("*") if each.is_dir()}
            shutil.copytree(source, target, ignore=lambda *_, old=old: old, dirs_exist_ok=True)
        for pattern in ("nodes/*", "ledger/member-*", "auditor-log/member-*"):
            for folder in self.grid.glob(pattern):
                shutil.rmtree(folder)

    def start_all(self) -> None:
        for units in self.folder.glob("*/units"):
            for unit in units.read_text().split():
                if (units.parent.name, unit) not in self.running:
                    self.start(units.parent.name, unit)

    def start(self, machine: str, unit: str) -> None:
        home = self.folder / machine / folder_of(unit)
        uid = self._users.setdefault(setting(unit, "User"), FIRST_UID + len(self._users))
        program, *options, _owner, _folder = setting(unit, "ExecStartPre").lstrip("+-").split()
        subprocess.run([program, *options, f"{uid}:{uid}", home], check=True)
        home.chmod(int(setting(unit, "StateDirectoryMode"), 8))
        command = [
            "env",
            "-C",
            home,
            sys.executable,
            "-Bm",
            "hushgrid.cli",
            *setting(unit, "ExecStart").split()[1:],
        ]
        user = {"user": uid, "group": uid, "extra_groups": [], "umask": int(setting(unit, "UMask"), 8)}
        self.running[machine, unit] = subprocess.Popen(command, cwd="/", **user)

    def stop(self, machine: str, unit: str) -> None:
        with self.running.pop((machine, unit)) as process:
            process.terminate()

    def place_of(self, node: str) -> tuple[str, str]:
        return next(each for each in self.running if folder_of(each[1]) == node)

    def of_node(self, node: str) -> Path:
        return next(self.folder.glob(f"127.*/{node}"))

    def restart(self, node: str) -> None:
        self.stop(*(place := self.place_of(node)))
        self.start(*place)

    def enroll(self, *words: object) -> str:
        printed = output_of("enroll", self.grid, *words)
        for folder in self.folder.glob("127.*/coordinator-*"):
            shutil.copy(self.grid / "directory.signed", folder)
        return printed

    def await_fresh(self) -> None:
        since, out = time.time(), self.folder / "ledger.jsonl"

        def has_one() -> bool:
            assert not [place for place, process in self.running.items() if process.poll() is not None]
            out.unlink(missing_ok=True)
            if hushgrid("ledger", "export", self.grid / "ledger/client/ledger.toml", "--out", out)[0]:
                return False
            records = map(json.loads, out.read_text().splitlines())
            return any(each["status"] == "fresh" and each["gate_closed_at"] > since for each in records)

        eventually(has_one, meanwhile=lambda: time.sleep(0.5))


@pytest.fixture
def machines():
    with tempfile.TemporaryDirectory() as name:  # no other user can enter pytest's own folders
        Path(name).chmod(0o755)
        made, umask = Machines(Path(name)), os.umask(0o027)
        try:
            yield made
        finally:
            os.umask(umask)
            for process in made.running.values():
                process.terminate()
            for process in made.running.values():
                process.wait()


def others_can_run_it() -> bool:
    paths = Path(__file__).resolve(), Path(sys.executable).resolve(), Path(sys.prefix).resolve()
    return os.geteuid() == 0 and all(each.stat().st_mode & 1 for path in paths for each in path.parents)


@pytest.mark.processes(minutes=3)
@pytest.mark.skipif(not others_can_run_it(), reason="it takes root, and a clone that other users can read")
def test_it_starts_grows_changes_a_key_and_is_restored(machines):
    network = f"127.{random.SystemRandom().randrange(1, 255)}.{random.SystemRandom().randrange(255)}"
    roles = ["coordinator ledger cells"] * 3 + ["auditor"] * 3
    fleet = [group(f"{network}.{n + 1}", own, SITES[n % 3]) for n, own in enumerate(roles)]
    grid, homes = machines.grid, machines.folder / "homes"
    assert init(machines.folder, 100, fleet, "--period-s", 5, "--min-homes", 5)[0] == 0
    machines.enroll("host", "--homes", 5, "--generators", 1, "--fuse", "3x25")
    host = shutil.copytree(grid / "nodes/host-0", homes / "host-0")
    give_standing_bids(host, [*(f"{n},base,2,2,0,0" for n in range(5)), "5,unit,0,-100,0,100"])
    homes.chmod(0o755)
    (homes / "units").write_text("hushgrid-host@0\n")
    machines.copy_what_is_new()
    machines.start_all()
    machines.await_fresh()

    fleet.append(group(proofs := f"{network}.7", "workers", SITES[0], cores=1))
    printed = machines.enroll("inventory", written(machines.folder, 5000, fleet))
    assert "Added 1 pairs of brokers" in printed
    machines.copy_what_is_new()
    (workers := machines.folder / proofs / "auditor-worker").mkdir(exist_ok=True)
    for name in re.search(r"Copy (.*) from auditor-0's machine", printed)[1].split(", "):
        shutil.copy(machines.of_node("auditor-0") / name, workers)
    config = machines.of_node("auditor-0") / "node.toml"
    config.write_text(re.search(r"workers = .*\n", printed)[0] + config.read_text())
    machines.start_all()
    machines.restart("auditor-0")
    machines.await_fresh()

    machines.enroll("backup", "--out", machines.folder / "backup")
    machines.enroll("renew", "coordinator-1", "--new-key")
    for name in "node.key", "node.crt", "broker.jwt", "ledger-client.pem":
        (path := machines.of_node("coordinator-1") / name).unlink()
        shutil.copy(grid / "nodes/coordinator-1" / name, path)
    machines.restart("coordinator-1")
    machines.enroll("revoke", "coordinator-1", "--superseded")
    machines.await_fresh()

    machines.stop(*(lost := machines.place_of("auditor-1")))
    shutil.rmtree(machines.of_node("auditor-1"))
    restore(grid, machines.folder / "backup", whole_disk=False)
    machines.enroll("recover")
    machines.enroll("renew", "auditor-1", "--new-key")
    shutil.copytree(grid / "nodes/auditor-1", machines.folder / lost[0] / "auditor-1")
    machines.start(*lost)
    for node in "auditor-0", "auditor-2", "coordinator-0", "coordinator-2":
        machines.stop(*machines.place_of(node))
    machines.await_fresh()

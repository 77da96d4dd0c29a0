"""One file of machines gives every server's folder and units, and says if the machines are too few."""

import os
import random
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from hushgrid.authority.deployment import opened
from hushgrid.authority.register import Register
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.worker_keys import check_introduction, introduction, workers_key
from hushgrid.system.errors import Rejected
from hushgrid.transport.config import load_config
from tests.authority.accounts import restore
from tests.authority.enrolled import hushgrid
from tests.authority.inventories import SITES, UNITS, folder_of, group, init, setting, units_of, written
from tests.support import eventually


def at_three_sites(cells: int = 1) -> list[dict]:
    return [
        each
        for site in SITES
        for each in (
            group(f"ops-{site}", "coordinator ledger", site),
            group(f"board-{site}", "auditor", site),
            group(f"proofs-{site}", "workers", site, cores=2),
            group(" ".join(f"cells-{site}{n}" for n in range(cells)), "cells", site),
        )
    ]


PILOT = [group("ops", "coordinator cells"), group("board", "auditor")]


def test_each_unit_of_each_machine_finds_its_config_and_every_server_has_its_site(tmp_path):
    code, printed = init(tmp_path, 30_000, at_three_sites())
    assert code == 0 and "enough for 30,000 homes" in printed
    grid, units = tmp_path / "grid", units_of(tmp_path / "grid")
    assert units["ops-b"] == ["hushgrid-coordinator@1", "hushgrid-ledger@1"]
    assert units["proofs-c"] == ["hushgrid-auditor-worker@7320", "hushgrid-auditor-worker@7321"]
    for machine, own in units.items():
        for unit in own:
            config = next(
                word for word in setting(unit, "ExecStart").split() if word.endswith((".toml", ".conf"))
            )
            assert (grid / "machines" / machine / folder_of(unit) / config).is_file()
    index = Register.load(grid / "authority").directory.index
    assert (len(index.brokers), len(index.concentrators)) == (4, 12)
    for name, site in index.sites:
        if "//" not in name:
            (machine,) = (path.parent.name for path in grid.glob(f"machines/*/{name}"))
            assert machine.partition("-")[2][0] == site
    assert not (grid / "machines/proofs-a/auditor-worker/auditor.key").exists()


@pytest.mark.usefixtures("grow")
def test_a_pilot_grows_by_the_same_file_and_nothing_moves(tmp_path):
    assert init(tmp_path, 3000, PILOT)[0] == 0
    grid, before = tmp_path / "grid", units_of(tmp_path / "grid")
    assert before["ops"] == ["hushgrid-coordinator@0", "hushgrid-broker@0", "hushgrid-broker@1"]
    key = (grid / "nodes/broker-0/broker.key").read_bytes()

    larger = written(
        tmp_path, 20_000, [*PILOT, group("east west", "cells"), group("proofs", "workers", cores=2)]
    )
    code, printed = hushgrid("enroll", grid, "inventory", larger)
    assert code == 0 and "Added 2 pairs of brokers, and 8 concentrators" in printed
    assert "auditor-0 has other workers" in printed
    assert tomllib.loads((grid / "nodes/auditor-0/node.toml").read_text())["workers"] == [
        "proofs:7320",
        "proofs:7321",
    ]
    after = units_of(grid)
    assert after["ops"][:3] == before["ops"] and (grid / "nodes/broker-0/broker.key").read_bytes() == key
    assert all((grid / f"nodes/broker-{n}/nats.conf").exists() for n in range(6))
    version = Register.load(grid / "authority").version

    assert "Added 0 pairs of brokers, and 0 concentrators" in hushgrid("enroll", grid, "inventory", larger)[1]
    assert (units_of(grid), Register.load(grid / "authority").version) == (after, version)

    code, printed = hushgrid("enroll", grid, "inventory", written(tmp_path, 20_000, PILOT))
    assert code == 2 and "the inventory has no such machine" in printed
    assert (units_of(grid), Register.load(grid / "authority").version) == (after, version)


def test_too_few_machines_are_named_with_what_they_lack(tmp_path):
    code, printed = hushgrid("inventory", written(tmp_path, 400_000, at_three_sites(cells=2)))
    assert code == 1
    assert "the machines for cells have 48 cores, and 400,000 homes need 200" in printed
    assert "without a, the machines for cells have 128 GB of memory, and 400,000 homes need 134" in printed
    assert "the auditor at board-c has 2 cores for proofs, and needs 16" in printed
    assert hushgrid("inventory", written(tmp_path, 40_000, at_three_sites()))[0] == 0


@pytest.mark.parametrize(
    ("machines", "said"),
    [
        ([group("one", "coordinator cells auditor")], "must not run on a machine of the operator's"),
        ([group("ops:7400", "coordinator cells"), PILOT[1]], "with no port"),
        ([*PILOT, group("../up", "cells")], "is not a machine's name"),
        ([*PILOT, group("ops", "cells")], "ops is listed twice"),
        ([PILOT[0], group("OPS.", "auditor")], "OPS. is listed twice"),
        ([group("[::1]", "coordinator cells"), group("[0:0::01]", "auditor")], "is listed twice"),
        (
            [group("127.0.0.1", "coordinator cells"), group("[::ffff:127.0.0.1]", "auditor")],
            "is listed twice",
        ),
        ([*PILOT, group("more", "coordinator")], "the role `ledger` takes 3 machines"),
        ([*PILOT, group("more", "broker")], "'broker'"),
        ([group("ops", "coordinator"), PILOT[1]], "no machine has the role `cells`"),
        ([PILOT[0], group("board", "auditor", "far")], "one site's loss would stop the market"),
    ],
)
def test_a_bad_inventory_is_refused_with_its_cause_and_nothing_is_made(tmp_path, machines, said):
    for code, printed in (init(tmp_path, 100, machines), hushgrid("inventory", tmp_path / "fleet.toml")):
        assert code == 2 and said in printed
    assert not (tmp_path / "grid").exists()


def test_an_address_beside_an_inventory_is_refused(tmp_path):
    assert "leave out --broker" in init(tmp_path, 100, PILOT, "--broker", "x:1")[1]


@pytest.fixture
def grow(tmp_path, monkeypatch):
    """Runs `enroll inventory`, and calls none of the made-up machines."""
    monkeypatch.setattr("hushgrid.authority.enquiry.Enquiry._with_each", lambda *_, **__: {})
    return lambda *fleet: hushgrid("enroll", tmp_path / "grid", "inventory", written(tmp_path, *fleet))


def workers_of(grid: Path, replica: int) -> list[str]:
    return tomllib.loads((grid / f"nodes/auditor-{replica}/node.toml").read_text()).get("workers", [])


def forget_the_workers(grid: Path) -> None:
    """Release 0.4.0 did not note them."""
    with opened(grid) as deployment:
        deployment.register.servers.change_notes(workers=())
        deployment.save()


@pytest.mark.parametrize("is_noted", [True, False], ids=["noted", "made by an earlier release"])
def test_a_machine_changes_sides_only_once_it_runs_nothing_for_the_other_party(tmp_path, grow, is_noted):
    grid, south, spare = tmp_path / "grid", group("south", "cells"), group("spare", "workers", cores=1)
    assert init(tmp_path, 10_000, [*PILOT, south, spare])[0] == 0
    if not is_noted:
        forget_the_workers(grid)
    units = units_of(grid)
    for changed in [group("SOUTH", "workers"), spare], [south, group("spare", "cells")]:
        code, printed = grow(10_000, [*PILOT, *changed])
        assert code == 2 and "must not run on a machine of the operator's" in printed
    assert units_of(grid) == units
    assert "spare works for auditor-0 no more" in grow(10_000, [*PILOT, south])[1]
    assert workers_of(grid, 0) == [] and not [*grid.glob("machines/spare/*/*")]
    assert grow(40_000, [*PILOT, south, group("spare", "cells")])[0] == 0


def test_a_machine_that_is_spelled_anew_keeps_its_servers_and_their_ports(tmp_path, grow):
    assert init(tmp_path, 3000, PILOT)[0] == 0
    assert grow(20_000, [group("OPS.", "coordinator cells"), PILOT[1]])[0] == 0
    pairs = Register.load(tmp_path / "grid/authority").directory.index.brokers
    assert len({address.rpartition(":")[2] for pair in pairs for address in pair}) == 6
    assert sorted(units_of(tmp_path / "grid")) == ["OPS.", "board"]


@pytest.mark.parametrize("is_noted", [True, False], ids=["noted", "made by an earlier release"])
@pytest.mark.parametrize("is_deleted", [False, True], ids=["kept", "deleted"])
def test_growing_moves_no_worker_and_needs_no_folder_that_was_copied(tmp_path, grow, is_deleted, is_noted):
    grid, centre = tmp_path / "grid", [group("ops", "coordinator cells"), group("b0 b1 b2", "auditor")]
    small = group("s1 s2", "workers", cores=1)
    assert init(tmp_path, 10_000, [*centre, group("l1 l2", "workers", cores=2), small])[0] == 0
    before = units_of(grid)
    assert workers_of(grid, 2) == ["s1:7320", "s2:7320"]
    if not is_noted:
        forget_the_workers(grid)
    for folder in ("nodes", "auditor-log") if is_deleted else ():
        shutil.rmtree(grid / folder)
    code, printed = grow(30_000, [*centre, group("l1 l2 l3", "workers", cores=2), small])
    assert code == 0 and printed.count("has other workers") == 1
    assert "workers = ['l1:7320', 'l1:7321', 'l3:7320', 'l3:7321']" in printed
    assert ("from auditor-0's machine to auditor-worker on l3" in printed) == is_deleted
    assert all(set(own) <= set(units_of(grid)[machine]) for machine, own in before.items())
    shutil.copytree(grid / "machines", tmp_path / "copies")  # so no link dangles


def test_a_later_coordinator_and_a_replica_that_is_made_anew_can_reach_their_etcds(tmp_path, grow):
    grid = tmp_path / "grid"
    assert init(tmp_path, 100, at_three_sites())[0] == 0
    trusted = {
        name: (grid / name / "client/ledger-authority.crt").read_text() for name in ("ledger", "auditor-log")
    }
    assert hushgrid("enroll", grid, "backup", "--out", tmp_path / "backup")[0] == 0
    restore(grid, tmp_path / "backup")
    assert hushgrid("enroll", grid, "coordinator", "--address", "more:7400", "--site", "a")[0] == 0
    assert hushgrid("enroll", grid, "renew", "auditor-1", "--new-key")[0] == 0
    for node, table, etcd in ("coordinator-3", "ledger", "ledger"), ("auditor-1", "log", "auditor-log"):
        copy = shutil.move(grid / "nodes" / node, tmp_path / node)
        name = tomllib.loads((copy / "node.toml").read_text())[table]["ca_file"]
        assert (copy / name).read_text() == trusted[etcd]


def test_every_units_user_can_enter_a_copy_of_a_machines_folder_whatever_the_umask(tmp_path):
    before = os.umask(0o077)
    try:
        assert init(tmp_path, 100, PILOT)[0] == 0
    finally:
        os.umask(before)
    assert {each.stat().st_mode & 0o777 for each in (tmp_path / "grid/machines").iterdir()} == {0o755}


@pytest.mark.parametrize("unit", sorted(UNITS.glob("*.service")), ids=lambda path: path.stem)
def test_each_unit_takes_over_what_root_has_put_in_its_folder(unit):
    settings = dict(line.split("=", 1) for line in unit.read_text().splitlines() if "=" in line)
    program, *_, owner, folder = settings["ExecStartPre"].split()
    assert (program, owner, folder) == ("+-chown", f"{settings['User']}:", settings["WorkingDirectory"])


@pytest.mark.processes(minutes=2)
def test_copies_of_the_machines_folders_run_by_their_units_and_write_a_record(tmp_path):
    network = f"127.{random.SystemRandom().randrange(1, 255)}.{random.SystemRandom().randrange(255)}"
    roles = ["coordinator ledger cells"] * 3 + ["auditor"] * 3
    machines = [group(f"{network}.{n + 1}", own, SITES[n % 3]) for n, own in enumerate(roles)]
    assert init(tmp_path, 100, machines, "--period-s", 3)[0] == 0
    assert hushgrid("enroll", tmp_path / "grid", "host", "--homes", 1, "--fuse", "3x25")[0] == 0
    host = shutil.copytree(tmp_path / "grid/nodes/host-0", tmp_path / "host")
    shutil.copytree(tmp_path / "grid/machines", tmp_path / "copies")
    units, running = units_of(tmp_path / "grid"), []
    shutil.rmtree(tmp_path / "grid")
    try:
        running.append(subprocess.Popen([sys.executable, "-m", "hushgrid.cli", "host", host / "node.toml"]))
        for machine, unit in ((machine, unit) for machine, own in units.items() for unit in own):
            command = [sys.executable, "-m", "hushgrid.cli", *setting(unit, "ExecStart").split()[1:]]
            running.append(subprocess.Popen(command, cwd=tmp_path / "copies" / machine / folder_of(unit)))
        config = tmp_path / "copies" / f"{network}.2" / "coordinator-1/node.toml"
        export = "ledger", "export", config, "--out", (out := tmp_path / "ledger.jsonl")

        def has_a_record() -> bool:
            out.unlink(missing_ok=True)
            return hushgrid(*export)[0] == 0 and bool(out.read_text())

        eventually(has_a_record, 90)
        assert all(process.poll() is None for process in running)
    finally:
        for process in running:
            process.terminate()
        for process in running:
            process.wait()


def test_a_replica_takes_no_first_contact_on_trust_from_an_inventorys_worker(tmp_path):
    assert init(tmp_path, 30_000, at_three_sites())[0] == 0
    machines = shutil.copytree(tmp_path / "grid/machines", tmp_path / "copies")
    (folder,) = machines.glob("*/auditor-0")
    replica = load_config(folder / "node.toml", AuditorConfig)
    replica.data_dir.mkdir()
    address = replica.workers[-1]
    worker = load_config(machines / address.partition(":")[0] / "auditor-worker/node.toml", AuditorConfig)
    with pytest.raises(Rejected, match="not the one"):
        check_introduction(introduction(workers_key(tmp_path / "thief"), b"link"), b"link", address, replica)
    check_introduction(introduction(workers_key(worker.data_dir), b"link"), b"link", address, replica)

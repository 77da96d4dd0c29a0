"""The many-machine benchmark, with loopback addresses for machines."""

import json
import lzma
import random
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
import tomli_w

from benchmarks.machines.__main__ import make_parser, provision
from benchmarks.machines.clocks import ahead_s
from benchmarks.machines.layout import AUTHORITY_KEY_FILE, read_layout
from benchmarks.machines.parcel import unpack
from benchmarks.machines.strikes import Strikes
from benchmarks.machines.unpacking import unpack as unpack_kit
from hushgrid.fleet.directory import files
from hushgrid.fleet.identity import read_key
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import DIRECTORY_FILE
from hushgrid_testbed.cluster.outages import Outages
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.supervisor import Program

COMMAND = [sys.executable, "-m", "benchmarks.machines"]
REPOSITORY = Path(__file__).parents[2]
CENTRE = ["coordinator ledger auditor"] * 3


def machines(*arguments: object) -> subprocess.Popen[str]:
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.Popen(command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True)


def assemble(folder: Path) -> tuple[int, dict]:
    process = machines("assemble", folder / "trial", folder / "results")
    print(process.communicate()[0])
    return process.returncode, json.loads((folder / "trial" / "run" / "machines.json").read_text())


def inventory(tmp_path: Path, homes: int, roles: list[str], sites: str = "a") -> Path:
    """The machines go to the sites in turn."""
    network = f"127.{random.SystemRandom().randrange(1, 255)}.{random.SystemRandom().randrange(255)}"
    size = {"cores": 1, "memory_gb": 4}
    listed = [
        {"addresses": [f"{network}.{n + 1}"], "roles": own.split(), "site": sites[n % len(sites)]}
        for n, own in enumerate(roles)
    ]
    (tmp_path / "inventory.toml").write_text(
        tomli_w.dumps({"homes": homes, "machines": [each | size for each in listed]})
    )
    return tmp_path / "inventory.toml"


def provision_here(tmp_path: Path, listed: Path, fleet: str) -> RunFolder:
    command = f"provision {tmp_path}/big --inventory {listed} --kits {tmp_path} --field --intervals 1 {fleet}"
    provision(make_parser().parse_args(command.split()))
    return RunFolder(tmp_path / "big" / "prepared")


def play(tmp_path: Path, homes: int, roles: list[str], *fleet: object) -> None:
    count, places = len(roles), ["--inventory", inventory(tmp_path, homes, roles), "--kits", tmp_path]
    assert machines("provision", tmp_path / "trial", *places, *fleet).wait() == 0
    players = [
        machines(
            *("play", tmp_path / "trial.kit", "--index", n, "--settle-s", 1, "--timeout-s", 400),
            *("--work", tmp_path / f"work-{n}", "--disks", tmp_path / f"disks-{n}"),
            *("--results", tmp_path / "results"),
        )
        for n in range(count)
    ]
    assert [player.wait() for player in players] == [0] * count


@pytest.mark.processes(minutes=2)
def test_a_swarm_in_cells_makes_its_own_keys_and_its_times_are_tabled(tmp_path: Path) -> None:
    cells = ["--field", "--swarm", "--cell-hosts", 100, "--tuning", "silence_s=4.0"]
    play(tmp_path, 200, [*CENTRE, "workers", "cells homes", "cells"], "--intervals", 1, *cells)
    code, figures = assemble(tmp_path)
    assert (code, figures["agents_connected"]) == (0, 260)

    tables = machines("tables", tmp_path / "trial", tmp_path / "results").communicate()[0]
    rows = {line.split(" | ")[0][2:]: line.split(" | ")[1:] for line in tables.splitlines()[::-1]}
    assert {"all bids", "**the leader has 2 sums**", "all homes have acted"} <= rows.keys()
    waits = [row for what, row in rows.items() if what.endswith((")", "no one host")) and row]
    assert [sum(int(row[column]) for row in waits) for column in (0, 1)] == [2, 1]
    assert all(float(rows[role][2]) > 0 for role in ("broker", "concentrator", "worker", "swarm"))


@pytest.mark.processes(minutes=2)
def test_a_run_outlives_its_leader_and_a_lost_record_would_show(tmp_path: Path) -> None:
    play(tmp_path, 300, CENTRE + ["homes"] * 6, "--intervals", 2, "--kill-in", 1, "--down-s", 2)
    code, figures = assemble(tmp_path)
    assert (code, figures["contradictions"]) == (0, [])
    assert figures["killed_after_gate_s"]["leader"][0] == 1

    for path in (tmp_path / "results").iterdir():
        if (parcel := unpack(path)).ending:
            parcel.ending["records"].pop()
            path.write_bytes(lzma.compress(msgspec.msgpack.encode(parcel)))
    code, figures = assemble(tmp_path)
    assert code == 1
    assert any("no longer has" in found for found in figures["contradictions"])
    assert any("not in the ledger" in found for found in figures["contradictions"])


def test_a_clock_is_read_by_the_quickest_recent_round_trip() -> None:
    readings = [(0, 0.0, 0.5, 0.001), (0, 999.0, 0.07, 0.1), (0, 1000.0, 0.03, 0.002), (1, 1000.0, 9.0, 0.0)]
    assert ahead_s(readings, 0, 1000.0) == pytest.approx((0.03, 0.001))


def test_servers_are_at_their_sites_and_a_cell_is_on_its_first_brokers_machine(tmp_path: Path) -> None:
    listed = inventory(tmp_path, 480, CENTRE + ["cells homes"] * 6, sites="abc")
    run = provision_here(tmp_path, listed, "--swarm --cell-hosts 40 --generators 2")
    authority = read_key(run.setup / AUTHORITY_KEY_FILE).public_key()
    directory, field = files.read_directory(run.setup / DIRECTORY_FILE, authority), run.read_plan().field
    machine_of = {name: each for each in read_layout(run.setup).machines for name in each.names}
    servers = {name for name in machine_of if name.startswith(("broker-", "concentrator-", "coordinator-"))}
    assert servers and servers <= {name for name, _ in directory.index.sites}
    for name, site in directory.index.sites:
        assert machine_of[name].site == "abc"[int(site.removeprefix("site-"))]
    assert len(directory.fleet.cells) == 13
    for cell in directory.fleet.cells[1:]:
        concentrator = directory.fleet.cell_concentrators[cell][0]
        addresses = directory.cells[cell].roll.brokers[0], directory.concentrators[concentrator]
        homes = {f"host-{field.emulator[home]}" for home in directory.fleet.cell(cell).agent_numbers}
        places = {machine_of[name].address for name in (*homes, f"concentrator-{concentrator}")}
        assert len(places | {address.partition(":")[0] for address in addresses}) == 1


class _Nodes(list):
    def __getattr__(self, action: str):
        return lambda name: self.append((action, name))


def test_a_fleet_that_is_too_small_for_a_concentrator_is_placed(tmp_path: Path) -> None:
    run = provision_here(tmp_path, inventory(tmp_path, 160, [*CENTRE, "cells homes"]), "--cell-hosts 100")
    machine = read_layout(run.setup).machines[3]
    assert machine.emulators
    assert not machine.concentrators


def test_a_strike_takes_the_leaders_servers_or_two_fifths_of_every_cell(tmp_path: Path) -> None:
    listed = inventory(tmp_path, 240, CENTRE + ["cells homes"] * 3, sites="abc")
    strikes = "--intervals 3 --period-s 9 --strike carrier 1 2 --strike site 2 3"
    run = provision_here(tmp_path, listed, f"--swarm --cell-hosts 40 --generators 2 {strikes}")
    layout, field, nodes = read_layout(run.setup), run.read_plan().field, _Nodes()
    for machine in layout.machines:
        striking = Strikes(layout, machine, run, nodes)
        striking.hear_of_a_leader(1)
        striking.strike_on_time()  # the first gate was in 1970
    frozen = {name for action, name in nodes if action == "pause"}
    hosts = {name for name in frozen if name.startswith("host")}
    at_b = {name for machine in layout.machines if machine.site == "b" for name in machine.names}
    assert frozen - hosts == {name for name in at_b if not name.startswith("host")} > {"coordinator-1"}
    assert hosts == {name for action, name in nodes if action == "kill"}
    authority = read_key(run.setup / AUTHORITY_KEY_FILE).public_key()
    fleet = files.read_directory(run.setup / DIRECTORY_FILE, authority).fleet
    for cell in fleet.cells[1:]:
        is_lost = [f"host-{field.emulator[home]}" in hosts for home in fleet.cell(cell).agent_numbers]
        assert sum(is_lost) / len(is_lost) == pytest.approx(0.4, abs=0.03)


def test_homes_that_come_back_one_by_one_are_excused_only_for_the_gates_that_they_miss(
    tmp_path: Path,
) -> None:
    listed = inventory(tmp_path, 400, [*CENTRE, "cells homes"])
    fleet = "--swarm --cell-hosts 200 --generators 2 --intervals 6 --period-s 20 --back-over-s 60"
    with pytest.raises(BadInput, match="--back-over-s needs"):
        provision_here(tmp_path, listed, f"{fleet} --strike carrier 1 3")
    run = provision_here(tmp_path, listed, f"{fleet} --strike carrier 1 4")
    layout = read_layout(run.setup)
    machine = layout.machines[3]
    process = machine.carriers[0]
    for each in machine.carriers:
        run.comebacks(each).parent.mkdir(exist_ok=True)
    Strikes(layout, machine, run, _Nodes()).strike_on_time()
    back_at = run.read_comebacks(process)
    assert [*back_at] == run.read_plan().field.agents_of(process)
    assert 50 <= min(back_at.values()) < 55 and 105 < max(back_at.values()) <= 110

    records = [Mock(gate_closed_at=20.0 * n, committed_at=20.0 * n + 5) for n in range(7)]
    faults = Outages(run, records, [], []).faults(Program("host", process, [], [*back_at]))
    assert {fault["interval"]: fault["agents"] for fault in faults} == {
        n: [home for home, at in back_at.items() if at >= 20 * n - 5] for n in (3, 4, 5)
    }


def test_an_inventory_that_lacks_a_role_is_refused_by_name(tmp_path: Path) -> None:
    listed = inventory(tmp_path, 120, [*CENTRE, "cells homes", "cells homes", "homes"], sites="abc")
    with pytest.raises(BadInput, match="the role `cells` must be at a, b, c"):
        provision_here(tmp_path, listed, "--cell-hosts 40")


def test_every_machine_gets_the_parts_of_a_directory_that_is_too_large_for_one_file(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "MOST_BYTES_IN_ONE_FILE", 0)
    listed = inventory(tmp_path, 120, [*CENTRE, "cells", "homes"])
    provision_here(tmp_path, listed, "--cell-hosts 40 --generators 2")
    unpack_kit(tmp_path / "big.kit", 4, tmp_path / "work", tmp_path / "disks")
    assert any((tmp_path / "work" / "setup" / files.PARTS_FOLDER).iterdir())

"""The many-machine benchmark, with loopback addresses for machines."""

import json
import lzma
import random
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from benchmarks.machines.__main__ import make_parser, provision
from benchmarks.machines.clocks import ahead_s
from benchmarks.machines.layout import SITES, place_sites
from benchmarks.machines.parcel import unpack
from benchmarks.machines.play import unpack as unpack_kit
from hushgrid.fleet.directory import files
from hushgrid_testbed.cluster.provision import site_of

COMMAND = [sys.executable, "-m", "benchmarks.machines"]
REPOSITORY = Path(__file__).parents[2]


def machines(*arguments: object) -> subprocess.Popen[str]:
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.Popen(command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True)


def assemble(folder: Path) -> tuple[int, dict]:
    process = machines("assemble", folder / "trial", folder / "results")
    print(process.communicate()[0])
    return process.returncode, json.loads((folder / "trial" / "run" / "machines.json").read_text())


def play(tmp_path: Path, count: int, *fleet: object) -> None:
    network = f"127.{random.SystemRandom().randrange(1, 255)}.{random.SystemRandom().randrange(255)}"
    (tmp_path / "addresses").write_text("\n".join(f"{network}.{n + 1}" for n in range(count)))
    places = ["--addresses", tmp_path / "addresses", "--kits", tmp_path]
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
def test_homes_in_cells_make_their_own_keys_and_all_connect(tmp_path: Path) -> None:
    cells = ["--field", "--cell-hosts", 100, "--emulators", 1, "--tuning", "silence_s=4.0"]
    play(tmp_path, 7, "--homes", 200, "--intervals", 1, *cells)
    code, figures = assemble(tmp_path)
    assert (code, figures["agents_connected"]) == (0, 260)


@pytest.mark.processes(minutes=2)
def test_a_run_outlives_its_leader_and_a_lost_record_would_show(tmp_path: Path) -> None:
    play(tmp_path, 9, "--homes", 300, "--intervals", 2, "--kill-in", 1, "--down-s", 2)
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


def test_each_server_is_on_a_machine_at_the_site_that_the_index_gives_it_and_no_home_is() -> None:
    placed = place_sites([f"node{n}" for n in range(12)], 2, brokers=14, concentrators=30, emulators=4)
    sites = {name: machine.site for machine in placed for name in machine.names}
    homes = {f"host-{n}": None for n in range(1 + 3 * 4)}
    assert len(sites) == 4 * SITES + 14 + 30 + len(homes)
    assert sites == {name: site_of(name, SITES) for name in sites} | homes


def test_every_machine_gets_the_parts_of_a_directory_that_is_too_large_for_one_file(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "MOST_BYTES_IN_ONE_FILE", 0)
    addresses = tmp_path / "machines.txt"
    addresses.write_text("\n".join(f"127.0.0.{n}" for n in range(1, 8)))
    fleet = "--field --servers-a-site 1 --homes 120 --cell-hosts 40 --generators 2 --intervals 1"
    command = f"provision {tmp_path}/big --addresses {addresses} --kits {tmp_path} {fleet}"
    provision(make_parser().parse_args(command.split()))
    unpack_kit(tmp_path / "big.kit", 6, tmp_path / "work", tmp_path / "disks")
    assert any((tmp_path / "work" / "setup" / files.PARTS_FOLDER).iterdir())

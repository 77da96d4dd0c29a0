import argparse
import csv
import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from hushgrid.cli.main import main
from hushgrid.cli.ratings import parse_rating
from hushgrid.fleet.directory import END_OF_TIME
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import is_requested, sign_record
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.transport.auditor_keys import FileAuditorKeys
from hushgrid.transport.config import load_config
from hushgrid.transport.membership import FileMembership
from tests.authority.enrolled import CONFIGS, give_standing_bids
from tests.support import eventually, free_broker
from tests.transport.support import free_addresses


@pytest.fixture
def hushgrid(tmp_path, monkeypatch, capsys):
    """Runs a command in this process, and returns what it printed."""
    monkeypatch.chdir(tmp_path)

    def run(line, code=0):
        monkeypatch.setattr(sys, "argv", ["hushgrid", *line.split()])
        returned, printed = main(), "".join(capsys.readouterr())
        assert returned == code, printed
        return printed

    return run


@pytest.fixture
def node(tmp_path):
    def membership(name):
        config = load_config(tmp_path / "grid/nodes" / name / "node.toml", CONFIGS[name.split("-")[0]])
        return FileMembership(config)

    return membership


@pytest.fixture
def auditor(tmp_path):
    def keys(number=0):
        config = load_config(tmp_path / f"grid/nodes/auditor-{number}/node.toml", AuditorConfig)
        return FileAuditorKeys(config, FileMembership(config))

    return keys


@pytest.fixture
def grid(hushgrid):
    hushgrid("init grid --fuse 3x25 --limit-kw 500")
    hushgrid("enroll grid host --address a.example:7401 --homes 3 --generators 1")
    hushgrid("enroll grid host --address b.example:7401 --homes 2")


def test_each_enrolment_is_a_cohort_and_numbers_are_never_reused(grid, hushgrid, node, tmp_path):
    seed = node("host-0").fleet.seed
    hushgrid("enroll grid retire 1-2 host-1")
    hushgrid("enroll grid agents host-0 --homes 1")
    fleet = node("coordinator-0").fleet
    assert (fleet.version, fleet.seed, fleet.min_homes) == (5, seed, 3000)
    assert fleet.cohort.tolist() == [0, 0, 0, 0, 1, 1, 2] and fleet.host.tolist() == [0, 0, 0, 0, 1, 1, 0]
    assert (
        tmp_path / "grid/nodes/host-0/agents.csv"
    ).read_text() == "agent,role\n0,home\n3,generator\n6,home\n"
    timetable = load_config(tmp_path / "grid/nodes/host-1/node.toml", HostConfig).timetable
    assert timetable.first_gate_at % 300 == 0 and abs(timetable.first_gate_at - time.time()) < 400


def test_a_deployment_with_direct_links_can_move_to_brokers(hushgrid, node, tmp_path):
    hushgrid("init grid --fuse 3x25 --limit-kw 500 --direct")
    assert "--address" in hushgrid("enroll grid host --homes 1", code=2)
    hushgrid("enroll grid host --address a:1 --homes 1")
    assert "broker.jwt" in hushgrid("enroll grid brokers b:1 c:1")
    hushgrid("enroll grid host --homes 1")
    nodes = tmp_path / "grid/nodes"
    tokens = {path.parent.name: path.read_text() for path in nodes.glob("*/broker.jwt")}
    assert tokens.keys() == {"coordinator-0", "host-0", "host-1"}
    assert node("host-1").directory.brokers == (("b:1", "c:1"),)
    assert "broker" not in (nodes / "host-1/node.toml").read_text()
    assert "nats://b:2" in (nodes / "broker-1/nats.conf").read_text()
    assert "broker.jwt" in hushgrid("enroll grid renew host-0")
    assert (nodes / "host-0/broker.jwt").read_text() != tokens["host-0"]


@pytest.fixture
def cells(hushgrid):
    """Host 0 has the generator, and the others are in three cells."""
    hushgrid("init grid --fuse 3x25 --limit-kw 500 --cell-hosts 40")
    hushgrid("enroll grid host --generators 1")
    return hushgrid("enroll grid hosts --count 120")


@pytest.mark.slow
def test_hosts_in_bulk_get_their_cells_directory_and_a_change_is_news_to_one_cell(cells, hushgrid, node):
    assert "now has 4 cells" in cells and "with no concentrator" in cells
    before, host = node("coordinator-0").directory, node("host-7")
    assert host.signed == before.for_hosts(host.fleet.cell_number) and host.fleet.hosts == 40
    assert host.key_problem is None
    for line, number in (("revoke host-7", 7), ("host --homes 1", 121)):
        hushgrid(f"enroll grid {line}")
        after = node("coordinator-0").directory
        changed = [cell for cell in range(4) if after.for_hosts(cell) != before.for_hosts(cell)]
        assert changed == [after.fleet.cell_of(number)]
        before = after
    host.adopt(after.for_hosts(host.fleet.cell_number))
    assert "revoked" in host.key_problem


def test_a_pair_that_is_too_full_is_named_until_another_is_added(cells, hushgrid, node):
    assert "too many hosts: 0." in hushgrid("enroll grid hosts --count 160")
    hushgrid("enroll grid brokers a:1 b:1")
    assert "too many" not in hushgrid("enroll grid brokers --pair 1 a:1 c:1")
    assert re.search(r"broker-2 +c:1 +main +pair 1, for cells: \d", hushgrid("enroll grid list"))
    assert ("a:1", "c:1") in node("coordinator-0").directory.brokers


def test_hosts_in_bulk_can_keep_their_own_keys(grid, hushgrid, node, auditor, tmp_path):
    for name in "ab":
        hushgrid(f"enroll {name} request")
        shutil.copy(tmp_path / name / "node.csr", tmp_path / f"{name}.csr")
    shutil.copy(tmp_path / "a.csr", tmp_path / "twice.csr")
    assert "is host-2's" in hushgrid("enroll grid hosts --requests .", code=2)
    (tmp_path / "twice.csr").unlink()
    assert "host-3 is b.csr" in hushgrid("enroll grid hosts --requests .")
    shutil.copy(tmp_path / "b/node.key", tmp_path / "grid/nodes/host-3")
    assert node("host-3").seal_key == auditor().secrets().seal_key(3)


def test_a_restored_authority_gets_above_a_directory_that_only_a_host_holds(cells, hushgrid, node, tmp_path):
    shutil.copytree(tmp_path / "grid/authority", tmp_path / "backup")
    shutil.copy(tmp_path / "grid/directory.signed", tmp_path / "whole")
    host = node("host-7")
    hushgrid("enroll grid revoke host-7")
    host.adopt((tmp_path / "grid/directory.signed").read_bytes())
    (tmp_path / "part").write_bytes(host.signed)
    shutil.copytree(tmp_path / "backup", tmp_path / "grid/authority", dirs_exist_ok=True)
    assert "only its own cell's" in hushgrid("enroll grid recover --directory part", code=2)
    held = host.fleet.version
    hushgrid("enroll grid recover --directory part whole")
    host.adopt((tmp_path / "grid/directory.signed").read_bytes())
    assert host.fleet.version > held and "revoked" in host.key_problem


def test_the_authoritys_key_is_on_no_node(grid, tmp_path):
    secret = (tmp_path / "grid/authority/authority.key").read_bytes()
    assert not any(secret in path.read_bytes() for path in (tmp_path / "grid/nodes").glob("*/*"))
    assert all(path.stat().st_mode & 0o077 == 0 for path in tmp_path.glob("grid/**/*.key"))


def test_only_replicas_have_the_auditors_key_and_the_authority_can_restore_it(grid, hushgrid, tmp_path):
    path = tmp_path / "grid/nodes/auditor-0/auditor.key"
    secret = path.read_bytes()
    assert [file for file in tmp_path.rglob("*") if file.is_file() and secret in file.read_bytes()] == [path]
    shutil.rmtree(path.parent)
    hushgrid("enroll grid retire 0")
    assert not path.exists()
    hushgrid("enroll grid renew auditor-0 --new-key")
    assert path.read_bytes() == secret


def test_replicas_share_a_key_and_a_log_of_their_own(hushgrid, node, auditor, tmp_path):
    hushgrid(
        "init grid --limit-kw 500 --auditor 127.0.0.1:1 --auditor 127.0.0.1:2 --auditor-etcd http://board:1"
    )
    hushgrid("enroll grid auditor --address 127.0.0.1:3")
    hushgrid("enroll grid move auditor-1 --address 127.0.0.1:4")
    assert "replace-auditor-key" in hushgrid("enroll grid revoke auditor-0")
    assert node("coordinator-0").directory.auditor.replicas == ("127.0.0.1:1", "127.0.0.1:4", "127.0.0.1:3")
    assert re.search(r"auditor-0 .* revoked\nauditor-1 +127.0.0.1:4 .* valid", hushgrid("enroll grid list"))
    assert auditor(1).countersign(b"record") == auditor(2).countersign(b"record")
    log = load_config(tmp_path / "grid/nodes/auditor-2/node.toml", AuditorConfig).log
    assert log.endpoints == ("http://board:1",)
    assert "board" not in (tmp_path / "grid/nodes/coordinator-0/node.toml").read_text()


def test_a_replaced_auditors_key_signs_outlooks_only_for_the_intervals_that_had_closed(
    hushgrid, node, auditor
):
    hushgrid(f"init grid --fuse 3x25 --limit-kw 500 --period-s 86400 --first-gate-at {time.time() - 820_800}")
    old = auditor().countersign(b"record")
    hushgrid("enroll grid replace-auditor-key")
    assert node("coordinator-0").verify_auditor(10, b"record", old)
    for flags, first_refused in (("", 10), ("--compromised-since 4", 4), ("", 4)):
        assert "key 1 has ended" in hushgrid(f"enroll grid revoke-auditor-keys {flags}")
        verify = node("coordinator-0").verify_auditor
        assert verify(first_refused - 1, b"record", old) and not verify(first_refused, b"record", old)
    assert verify(10, b"record", auditor().countersign(b"record"))


def test_the_thief_of_a_revoked_hosts_key_does_not_know_its_seals(grid, hushgrid, node, auditor):
    stolen = node("host-0").seal_key
    assert auditor().secrets().seal_key(0) == stolen
    hushgrid("enroll grid revoke host-0")
    assert auditor().secrets().seal_key(0) != stolen
    assert "To do" not in hushgrid("enroll grid renew host-0 --new-key")
    assert auditor().secrets().seal_key(0) == node("host-0").seal_key != stolen


def test_a_node_can_keep_its_own_key(grid, hushgrid, node, auditor, tmp_path):
    hushgrid("enroll mine request")
    hushgrid("enroll grid host --address c.example:1 --homes 1 --csr mine/node.csr")
    assert not (tmp_path / "grid/nodes/host-2/node.key").exists()
    shutil.copy(tmp_path / "mine/node.key", tmp_path / "grid/nodes/host-2")
    assert node("host-2").fleet.agents_of(2).tolist() == [6]
    assert node("host-2").seal_key == auditor().secrets().seal_key(2)
    assert "is host-2's" in hushgrid("enroll grid renew coordinator-0 --csr mine/node.csr", code=2)


def test_renewal_keeps_the_key_and_revocation_takes_every_certificate(grid, hushgrid, node):
    first = node("coordinator-0")
    hushgrid("enroll grid renew coordinator-0 --days 700")
    second = node("coordinator-0")
    assert second.identity.key.private_bytes_raw() == first.identity.key.private_bytes_raw()
    assert second.identity.credential.expires_at > first.identity.credential.expires_at
    assert second.fleet.version == first.fleet.version + 1
    assert second.directory.record_keys == first.directory.record_keys
    assert second.directory.index.keys_expire_at == (second.identity.credential.expires_at,)
    hushgrid("enroll grid renew auditor-0 --days 700")
    assert node("coordinator-0").fleet.version == second.fleet.version
    hushgrid("enroll grid revoke coordinator-0 --superseded")
    assert node("coordinator-0").directory.revoked == {first.identity.credential.serial}
    hushgrid("enroll grid revoke coordinator-0")
    assert "revoked" in hushgrid("enroll grid list")
    assert "--new-key" in hushgrid("enroll grid renew coordinator-0", code=2)
    hushgrid("enroll grid renew coordinator-0 --new-key")
    third = node("coordinator-0")
    assert third.directory.revoked == {old.identity.credential.serial for old in (first, second)}
    assert third.verify(0, 0, b"new", third.sign(b"new"))
    assert not third.verify(0, 9, b"old", first.sign(b"old"))


@pytest.mark.parametrize("flags", ["", "--compromised-since 4"])
def test_a_key_that_has_ended_signs_nothing_new_and_its_records_stand(hushgrid, node, flags):
    hushgrid(f"init grid --fuse 3x25 --limit-kw 500 --period-s 86400 --first-gate-at {time.time() - 820_800}")
    old = node("coordinator-0")
    hushgrid("enroll grid renew coordinator-0 --new-key")
    assert "key 1 has ended" in hushgrid(f"enroll grid revoke coordinator-0 --superseded {flags}")
    new = node("coordinator-0")
    record = Record(interval=9, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
    assert is_requested(sign_record(record, 0, old), new)
    assert [new.verify(0, END_OF_TIME, b"new", each.sign(b"new")) for each in (old, new)] == [False, True]
    assert new.directory.has_revoked(old.identity.credential)


def test_ratings_and_the_least_share_reach_the_nodes(hushgrid, node):
    hushgrid("init grid --limit-kw 500 --rating-kw 40 --min-homes 1")
    hushgrid("enroll grid host --address a.example:7401 --homes 2 --generators 1")
    hushgrid("enroll grid agents host-0 --homes 2 --generators 1 --rating-kw 9 --generator-rating-kw 5000")
    assert node("coordinator-0").fleet.min_share == 0.75
    hushgrid("enroll grid rate 1 --rating-kw 250")
    assert "needs 2 homes" in hushgrid("enroll grid rules --min-share 0.5")
    fleet = node("coordinator-0").fleet
    assert fleet.rating_kw.tolist() == [40, 250, 10_000, 9, 9, 5000] and fleet.min_share == 0.5


@pytest.mark.parametrize("rating", ["none", "inf", "nan", "0", "1e8"])
def test_no_option_leaves_an_agent_without_a_rating(rating):
    with pytest.raises(argparse.ArgumentTypeError, match="every agent needs a rating"):
        parse_rating(rating)


@pytest.fixture
def format_1(tmp_path):
    """Made by commit fec1eb0. Its keys guard nothing, and no test looks at its certificates' dates.

    Coordinator 0 got a new key, and the `replaced` one was revoked. So was coordinator 1's only key.
    """
    shutil.copytree(Path(__file__).with_name("format_1"), tmp_path, dirs_exist_ok=True)


def test_a_deployment_in_format_1_is_continued_without_its_revoked_keys(format_1, hushgrid, node, tmp_path):
    current, revoked = node("coordinator-0"), node("coordinator-1")
    shutil.copytree(tmp_path / "replaced", tmp_path / "grid/nodes/coordinator-0", dirs_exist_ok=True)
    by_replaced = node("coordinator-0").sign(b"record")
    assert current.key_problem is None and "revoked" in revoked.key_problem
    assert not current.verify(0, 0, b"record", by_replaced)

    assert "now at version 6" in hushgrid("enroll grid migrate --rating-kw 50 --generator-rating-kw 50")
    assert "version" not in hushgrid("enroll grid list")
    hushgrid("enroll grid agents host-0 --homes 1")
    host = node("host-0")
    assert host.verify(0, 0, b"record", current.sign(b"record"))
    assert not host.verify(0, 0, b"record", by_replaced)
    assert not host.verify(1, 0, b"record", revoked.sign(b"record"))
    assert host.fleet.seed == current.fleet.seed and host.fleet.min_share == 0
    assert host.fleet.rating_kw.tolist() == [50] * 5


def test_a_register_in_format_1_is_checked_against_the_certificates(format_1, hushgrid, tmp_path):
    path = tmp_path / "grid/authority/register.json"
    saved = json.loads(path.read_text())
    saved["issued"][2]["serial"] ^= 1
    path.write_text(json.dumps(saved))
    assert "lacks host-0's certificate" in hushgrid("enroll grid migrate", code=2)


def test_a_deployment_in_format_2_is_told_what_it_lacks(hushgrid, node, auditor, tmp_path):
    """Made by commit d747515. Host 1 keeps its `own` key. Coordinator 0's first key ended at interval 4."""
    shutil.copytree(Path(__file__).with_name("format_2"), tmp_path, dirs_exist_ok=True)
    assert node("host-0").seal_key is None
    printed = hushgrid("enroll grid migrate --generator-rating-kw 500")
    assert "now at version 6" in printed and "auditor --address" in printed and "left out: host-1." in printed
    assert "request again" in hushgrid("enroll grid renew host-1 --csr own/node.csr", code=2)

    hushgrid("enroll grid auditor --address 127.0.0.1:1 --auditor-etcd http://board:1")
    hushgrid("enroll grid auditor --address 127.0.0.1:2")
    hushgrid("enroll own request")
    assert "chain --period-s" in printed
    timetable = load_config(tmp_path / "grid/nodes/host-0/node.toml", HostConfig).timetable
    hushgrid(f"enroll grid chain --period-s {timetable.period_s} --first-gate-at {timetable.first_gate_at}")
    assert "To do" not in hushgrid("enroll grid renew host-1 --csr own/node.csr")
    shutil.copy(tmp_path / "own/node.key", tmp_path / "grid/nodes/host-1")
    for number in range(2):
        host = node(f"host-{number}")
        host.adopt((tmp_path / "grid/directory.signed").read_bytes())
        assert host.seal_key == auditor(1).secrets().seal_key(number)
    assert [key.last_interval for key in host.directory.record_keys[0]] == [4, None]


@pytest.mark.parametrize(
    ("line", "said"),
    [
        ("init grid", "holds a deployment already"),
        ("init other --price-floor 5 --price-cap 5", "floor must be below the cap"),
        ("init other", "give --island if it has no connection, or the connection's terms"),
        ("init other --ledger etcd", "--etcd"),
        ("init other --limit-kw 5 --target-kw 6", "can't be above `limit_kw`"),
        ("init other --island --limit-kw 5", "has no --limit-kw"),
        ("init other --shed-load", "is for an --island"),
        ("init other --coordinator a:1 --coordinator b:1", "--ledger etcd"),
        ("init other --auditor a:1 --auditor b:1", "--auditor-etcd"),
        ("init other --ledger etcd --etcd http://a:1 --auditor-etcd http://a:1", "an etcd of its own"),
        ("init other --auditor-etcd https://a:1", "--auditor-etcd-ca"),
        ("enroll grid auditor --address c:1", "one replica"),
        ("enroll grid auditor --address c:1 --auditor-etcd http://a:1", "the first replica fixed"),
        ("enroll grid revoke-auditor-keys", "replace it first"),
        ("init other --period-s 60 --deadline-s 61", "--deadline-s"),
        ("init other --broker a:1 --broker a:2", "would share one"),
        ("enroll grid brokers nowhere", "not an address"),
        ("enroll grid brokers 127.0.0.1:7201", "would share one"),
        ("enroll grid brokers a.example:7401", "another node is at"),
        ("enroll grid brokers --pair 0 a:1 b:1", "keep one"),
        ("enroll grid brokers --pair 1 a:1 b:1", "no pair 1"),
        ("enroll grid hosts --count 0", "at least one host"),
        ("enroll grid hosts --requests nowhere", "at least one host"),
        ("enroll grid retire concentrator-0", "not enrolled"),
        ("init other --cell-hosts 1", "from 2 to"),
        ("enroll other list", "hushgrid init"),
        ("enroll grid host --address a.example:7401 --homes 1", "another node is at"),
        ("enroll grid host --address nowhere --homes 1", "not an address"),
        ("enroll grid host --address c:1", "--homes"),
        ("enroll grid host --address c:1 --homes 1 --csr grid/directory.signed", "not a request"),
        ("enroll grid agents coordinator-0 --homes 1", "only hosts"),
        ("enroll grid retire 0 6", "agents 0-5"),
        ("enroll grid revoke host-2", "not enrolled"),
        ("enroll grid revoke host-1 --compromised-since 3", "for a coordinator"),
        ("enroll grid rules --min-share 1.5", "from 0 to 1"),
        ("init other --min-share nan", "from 0 to 1"),
    ],
)
def test_a_refused_command_changes_nothing(grid, hushgrid, tmp_path, line, said):
    def files():
        return {path: path.is_file() and path.read_bytes() for path in tmp_path.rglob("*")}

    before = files()
    assert said in hushgrid(line, code=2)
    assert files() == before


@pytest.fixture
def start(tmp_path):
    processes = []

    def started(name):
        role = name.split("-")[0]
        config = "nats.conf" if role == "broker" else "node.toml"
        argv = [sys.executable, "-m", "hushgrid.cli", role, f"grid/nodes/{name}/{config}"]
        with (tmp_path / f"{name}.log").open("a") as log:
            processes.append(subprocess.Popen(argv, cwd=tmp_path, stderr=log))
        return processes[-1]

    yield started
    for process in processes:
        process.kill()
        process.wait()


@pytest.mark.processes
@pytest.mark.parametrize("direct", [True, False], ids=["direct", "broker"])
def test_a_deployment_clears_takes_in_a_host_and_cuts_one_off(hushgrid, start, tmp_path, direct):
    addresses, nodes = free_addresses(9), tmp_path / "grid/nodes"
    servers = f"--coordinator {addresses.pop()} --auditor {addresses.pop()}"
    servers += " --direct" if direct else f" --broker {free_broker()}"
    hushgrid(f"init grid --fuse 3x25 --island {servers} --min-homes 5 --period-s 4")

    def enrol(number, generators):
        address = f"--address {addresses.pop()}" if direct else ""
        hushgrid(f"enroll grid host {address} --homes 5 --generators {generators}")
        folder, rows = nodes / f"host-{number}", {"home": "base,2,2,0,0", "generator": "unit,0,-100,0,100"}
        agents = csv.DictReader((folder / "agents.csv").read_text().splitlines())
        give_standing_bids(folder, (f"{agent['agent']},{rows[agent['role']]}" for agent in agents))

    def generates(kw):
        path = nodes / "host-0/bids/setpoints.csv"
        rows = csv.DictReader(path.read_text().splitlines() if path.exists() else [])
        return any(row["stale_for"] == "0" and abs(float(row["setpoint_kw"]) + kw) < 0.1 for row in rows)

    for number in range(5):
        enrol(number, generators=int(number == 0))
    if not direct:
        start("broker-0")
    running = [
        start(name) for name in ("auditor-0", "coordinator-0", *(f"host-{number}" for number in range(5)))
    ]
    eventually(lambda: generates(50))
    enrol(5, generators=0)
    running.append(start("host-5"))
    eventually(lambda: generates(60))
    hushgrid("enroll grid revoke host-2")
    eventually(lambda: generates(50))
    health = json.loads((nodes / "coordinator-0/data/health.json").read_text())
    assert health["dropped"]["revoked"] and health["health"]["hosts"][2]["state"] == "gone"
    for process in running:
        process.terminate()
    assert [process.wait(60) for process in running] == [0] * 8


@pytest.mark.processes
def test_a_coordinator_keeps_its_console_running_and_takes_it_along(hushgrid, start, tmp_path):
    address, console = free_addresses(2)
    hushgrid(f"init grid --fuse 3x25 --limit-kw 500 --coordinator {address}")
    config = tmp_path / "grid/nodes/coordinator-0/node.toml"
    plain = config.read_text()
    config.write_text(f"{plain}\n[http]\nlisen = '{console}'\n")
    assert "`lisen`" in hushgrid(f"coordinator {config}", code=2)
    config.write_text(f"{plain}\n[http]\nlisten = '{console}'\n")
    coordinator = start("coordinator-0")
    children = psutil.Process(coordinator.pid).children
    (first,) = eventually(children)
    first.kill()
    (second,) = eventually(lambda: [child for child in children() if child != first])
    coordinator.terminate()
    assert coordinator.wait(60) == 0 and not second.is_running()


@pytest.mark.processes
def test_a_host_builds_its_equipment_from_the_named_factory(hushgrid, start, tmp_path):
    coordinator, host = free_addresses(2)
    hushgrid(f"init grid --fuse 3x25 --limit-kw 500 --coordinator {coordinator}")
    hushgrid(f"enroll grid host --address {host} --homes 1")
    (tmp_path / "gateway.py").write_text(
        "def make(config):\n    raise SystemExit(40 + config.expire_after)\n"
    )
    config = tmp_path / "grid/nodes/host-0/node.toml"
    plain = config.read_text()
    for line, code in (('equipment = "gateway:make"', 52), ('equipment = "gateway:missing"', 2), ("", 2)):
        config.write_text(plain.replace('bids = "bids"', line))
        assert start("host-0").wait(60) == code
    assert (tmp_path / "host-0.log").read_text().count("`equipment`") == 2


@pytest.mark.slow
def test_the_operator_proposes_envelopes_and_the_board_signs_them_from_midnight(
    grid, hushgrid, node, tmp_path, monkeypatch
):
    import pandapower

    network = pandapower.create_empty_network()
    upstream, *streets = pandapower.create_buses(network, 4, [20.0, 0.4, 0.4, 0.4])
    for street in streets[:2]:
        pandapower.create_transformer(network, upstream, street, "0.25 MVA 20/0.4 kV")
    pandapower.create_line(network, streets[0], streets[2], 0.1, "NAYY 4x50 SE")
    pandapower.create_loads(network, streets[1:], [0.236, 0.2])
    pandapower.to_json(network, tmp_path / "net.json")
    (tmp_path / "homes.csv").write_text("agent,bus,draws_kw,gives_kw\n0,1,7.5,0\n1,3,,5\n4,2,11,\n")
    assert "transformer 1 has room for 1.5 kW" in hushgrid("envelopes net.json homes.csv --out e.csv")
    monkeypatch.setattr(time, "time", lambda now=time.time: now() + 600)  # so that a gate has closed
    hushgrid("enroll grid terms --envelopes e.csv --trust-clock")
    hushgrid("enroll grid terms --fee 150 --trust-clock")

    fleet = node("coordinator-0").fleet
    terms = fleet.terms[-1]
    assert (terms.fee, terms.agent.tolist(), terms.import_kw.tolist()) == (150, [0, 1, 4], [30, 30, 2])
    assert terms.version == fleet.version and fleet.terms_at(terms.first_interval - 1).version == 0
    timetable = load_config(tmp_path / "grid/nodes/host-0/node.toml", HostConfig).timetable
    starts_at = timetable.gate_at(terms.first_interval)
    assert time.localtime(starts_at)[3:5] < (0, 5) and starts_at > time.time()
    for row, said in ("0,0,5", "at least 2 kW"), ("3,5,5", "not an enrolled home"), ("0,x,5", "line 2"):
        (tmp_path / "e.csv").write_text(f"agent,import_kw,export_kw\n{row}\n")
        assert said in hushgrid("enroll grid terms --envelopes e.csv", code=2)
    assert "the fee must be" in hushgrid("enroll grid terms --fee -1 --trust-clock", code=2)


@pytest.mark.parametrize("row", ["0,4,5,3,2", "0,4", "0"], ids=["decimal commas", "cut short", "no limits"])
def test_envelopes_with_too_many_or_too_few_cells_are_not_signed(grid, hushgrid, tmp_path, row):
    (tmp_path / "e.csv").write_text(f"agent,import_kw,export_kw\n1,,5\n{row}\n")
    assert "line 3" in hushgrid("enroll grid terms --envelopes e.csv", code=2)

"""The directory names the chain, its timetable and its ledger, and nothing else counts."""

import dataclasses
import re
import shutil
import time
import tomllib
from datetime import date, timedelta
from pathlib import Path

import pytest
import tomli_w

from hushgrid.authority.deployment import opened
from hushgrid.fleet.fleet import PROTOCOL, Protocols
from hushgrid.ledger.location import LedgerConfig
from hushgrid.ledger.source import records_at
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import is_genuine, is_requested, sign_record
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.transport.auditor_keys import FileAuditorKeys
from hushgrid.transport.peers import objection
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.ledger.support import contents
from tests.support import eventually, free_port

PERIOD_S = 3
STANDBY = "coordinator-1"
HOSTS = ("host-0", "host-1", "host-2", "host-3")
NODES = (AUDITOR, COORDINATOR, *HOSTS)
DEMAND_KW = 10 * len(HOSTS)
OLD_ETCD = "--ledger", "etcd", "--etcd", "http://old.example:2379"


def deployed(folder: Path, *options: object, age: int = 0) -> Enrolled:
    """Its first gate closed `age` intervals ago."""
    timetable = "--period-s", PERIOD_S, "--first-gate-at", int(time.time()) - age * PERIOD_S
    return Enrolled(folder, len(HOSTS), *timetable, *options)


def etcd_options(etcd: LedgerConfig) -> list[str]:
    files = {"ca": etcd.ca_file, "prefix": etcd.prefix}
    return [f"--etcd={url}" for url in etcd.endpoints] + [f"--etcd-{k}={v}" for k, v in files.items()]


def edit(enrolled: Enrolled, name: str, table: str, **keys: object) -> None:
    """A key that is given as None is taken out."""
    path = enrolled.machine(name) / "node.toml"
    config = tomllib.loads(path.read_text())
    config[table] = {key: value for key, value in (config[table] | keys).items() if value is not None}
    path.write_text(tomli_w.dumps(config))


def let_in(enrolled: Enrolled, etcd: LedgerConfig) -> None:
    """The members are running already, so coordinators get a key that they know."""
    for name in (COORDINATOR, STANDBY):
        edit(enrolled, name, "ledger", cert_file=str(etcd.cert_file), key_file=str(etcd.key_file))


def said_for(table: str, printed: str) -> dict:
    """The lines that a command says to put under that table."""
    return tomllib.loads(re.search(rf"Under \[{table}\].*\n((?:    .*\n)+)", printed)[1])


def take_directory(enrolled: Enrolled, printed: str, *names: str) -> None:
    for name in names:
        enrolled.copy("directory.signed", name)
        edit(enrolled, name, "timetable", **said_for("timetable", printed))


def log_of(enrolled: Enrolled, name: str) -> str:
    return (enrolled.machine(name) / "log").read_text()


def refusal_of(enrolled: Enrolled, name: str) -> str:
    """The last words of a node that has been started, and must end by itself as with a bad config."""
    eventually(lambda: enrolled.exit_code(name) is not None)
    assert enrolled.exit_code(name) == 2, log_of(enrolled, name)
    enrolled.stop(name)
    return log_of(enrolled, name).splitlines()[-1]


def ledger_of(enrolled: Enrolled) -> list[Record]:
    return list(records_at(enrolled.machine(COORDINATOR) / "node.toml"))


def stale(interval: int) -> Record:
    return Record(interval=interval, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)


def new_chain(enrolled: Enrolled, options: str = "") -> str:
    return enrolled.enroll(f"new-chain --first-gate-at {int(time.time()) + 3600} {options}")


# A wrong config.


@pytest.mark.parametrize("name", [COORDINATOR, AUDITOR, "host-0"])
@pytest.mark.parametrize(
    ("key", "value"),
    [("first_gate_at", None), ("period_s", 6), ("period_s", "none"), ("deadline_s", 24), ("intervals", 5)],
)
def test_no_node_runs_on_another_timetable(tmp_path, name, key, value):
    enrolled = deployed(tmp_path)
    edit(enrolled, name, "timetable", **{key: value})
    with pytest.raises(BadInput, match=f"`timetable.{key}` is"):
        enrolled.membership(name)


@pytest.mark.parametrize(
    "keys",
    [
        {"prefix": "/hushgrid"},
        {"endpoints": ["http://old.example:2378"]},
        {"kind": "sqlite", "endpoints": None},
    ],
)
def test_no_coordinator_runs_on_another_ledger(tmp_path, keys):
    enrolled = deployed(tmp_path, *OLD_ETCD)
    edit(enrolled, COORDINATOR, "ledger", **keys)
    with pytest.raises(BadInput, match=f"`ledger.{next(iter(keys))}` is"):
        enrolled.membership(COORDINATOR)


@pytest.mark.processes(minutes=2)
@pytest.mark.parametrize(("table", "key"), [("timetable", "first_gate_at"), ("ledger", "prefix")])
def test_a_mistyped_coordinator_writes_nothing_and_a_sound_one_takes_over(tmp_path, cluster, table, key):
    options = "--ledger", "etcd", *etcd_options(cluster.ledger), "--coordinator", f"127.0.0.1:{free_port()}"
    with deployed(tmp_path, *options) as enrolled:
        let_in(enrolled, cluster.ledger)
        timetable = enrolled.config(STANDBY).timetable
        typo = {"first_gate_at": timetable.first_gate_at - 3600, "prefix": cluster.ledger.prefix[:-1]}
        edit(enrolled, STANDBY, table, **{key: typo[key]})
        enrolled.start(*NODES)
        enrolled.await_fresh(DEMAND_KW)
        enrolled.stop(COORDINATOR)
        before, its_ledger = contents(cluster.ledger), enrolled.config(STANDBY).ledger

        enrolled.start(STANDBY)
        eventually(
            lambda: enrolled.exit_code(STANDBY) is not None or '"leading"' in log_of(enrolled, STANDBY)
        )
        assert enrolled.exit_code(STANDBY) == 2 and f"`{table}.{key}` is" in log_of(enrolled, STANDBY)
        assert len(contents(its_ledger)) <= (len(before) + 1 if table == "timetable" else 0)

        enrolled.start(COORDINATOR)
        enrolled.await_fresh(DEMAND_KW)
        followed, records = enrolled.generator()["hash"], contents(cluster.ledger)
        assert followed in {record.hash for record in records}
        assert all(each.gate_closed_at == timetable.gate_at(each.interval) < time.time() for each in records)


def test_the_period_of_a_chain_can_not_be_changed(tmp_path):
    enrolled = deployed(tmp_path)
    for option in ("--period-s", "--first-gate-at"):
        code, printed = hushgrid("enroll", enrolled.grid, "chain", option, 6)
        assert code == 2 and "new-chain" in printed
    code, printed = hushgrid("enroll", enrolled.grid, "new-chain", "--first-gate-at", 1000)
    assert code == 2 and "still to come" in printed


def test_the_deadline_can_be_changed(tmp_path):
    enrolled = deployed(tmp_path)
    signed = sign_record(stale(9999), 0, enrolled.membership(COORDINATOR))
    take_directory(enrolled, enrolled.enroll("chain --deadline-s 2"), "host-0")
    assert enrolled.config("host-0").timetable.deadline_s == 2
    assert is_requested(signed, enrolled.membership("host-0"))


@pytest.mark.processes(minutes=2)
def test_an_older_deployment_keeps_to_its_ledgers_timetable_and_can_list_its_chain(tmp_path):
    with deployed(tmp_path, age=20) as enrolled:
        enrolled.sign_chain(None)
        enrolled.start(*NODES)
        enrolled.await_fresh(DEMAND_KW)
        enrolled.stop(COORDINATOR)
        before = ledger_of(enrolled)
        for period_s in (2 * PERIOD_S, PERIOD_S / 2):
            edit(enrolled, COORDINATOR, "timetable", period_s=period_s)
            enrolled.start(COORDINATOR)
            assert "`timetable.period_s`" in refusal_of(enrolled, COORDINATOR)
            assert ledger_of(enrolled) == before
        edit(enrolled, COORDINATOR, "timetable", period_s=PERIOD_S)
        enrolled.start(COORDINATOR)

        assert "To do" in enrolled.enroll("list")
        first_gate_at = before[0].gate_closed_at
        words = "enroll", enrolled.grid, "chain", "--period-s", PERIOD_S, "--first-gate-at", first_gate_at + 1
        assert hushgrid(*words)[0] == 2
        assert "To do" not in enrolled.enroll(f"chain --period-s {PERIOD_S} --first-gate-at {first_gate_at}")
        enrolled.copy("directory.signed")
        eventually(lambda: all("adopted a directory" in log_of(enrolled, host) for host in HOSTS))
        enrolled.await_fresh(DEMAND_KW)
        assert not any("aside" in log_of(enrolled, host) for host in HOSTS)


# Moving the ledger.


def test_after_a_move_a_coordinator_on_the_old_ledger_stops_and_its_records_stand(tmp_path):
    enrolled = deployed(tmp_path, *OLD_ETCD, age=100)
    left_behind, host = enrolled.membership(COORDINATOR), enrolled.membership("host-0")
    enrolled.enroll("chain --etcd http://new.example:2379")
    host.adopt(moved := (enrolled.grid / "directory.signed").read_bytes())

    assert is_genuine(enrolled.committed(stale(100), left_behind), host)
    assert not is_genuine(sign_record(stale(101), 0, left_behind), host)
    with pytest.raises(Rejected):
        left_behind.adopt(moved)
    with pytest.raises(BadInput, match=r"`ledger\.endpoints` is"):
        enrolled.membership(COORDINATOR)

    enrolled.enroll("coordinator --address new.example:7400")
    enrolled.hand_out()
    assert enrolled.config(STANDBY).ledger.endpoints == ("http://new.example:2379",)


def test_the_tables_that_a_move_prints_are_all_that_the_nodes_need_for_tls(tmp_path):
    enrolled = deployed(tmp_path, "--auditor-etcd", "http://old.example:7310")
    files = " ".join(f"--auditor-etcd-{name} {tmp_path / name}" for name in ("ca", "cert", "key"))
    ledger = f"--etcd https://new.example:2379 --etcd-ca {tmp_path / 'ledger.crt'}"
    printed = enrolled.enroll(f"chain {ledger} --auditor-etcd https://new.example:7310 {files}")
    edit(enrolled, COORDINATOR, "ledger", **said_for("ledger", printed))
    edit(enrolled, AUDITOR, "log", **said_for("log", printed))

    ledger, log = enrolled.config(COORDINATOR).ledger, enrolled.config(AUDITOR).log
    assert ledger.ca_file == tmp_path / "ledger.crt"
    assert ledger.cert_file == ledger.key_file == enrolled.machine(COORDINATOR) / "ledger-client.pem"
    assert [log.ca_file, log.cert_file, log.key_file] == [tmp_path / name for name in ("ca", "cert", "key")]


@pytest.mark.processes(minutes=2)
def test_the_ledger_moves_as_its_page_says(tmp_path, cluster):
    with deployed(tmp_path) as enrolled:
        config, backup = enrolled.machine(COORDINATOR) / "node.toml", tmp_path / "backup.db"
        enrolled.start(*NODES)
        enrolled.await_fresh(DEMAND_KW)
        enrolled.stop(COORDINATOR)
        before = ledger_of(enrolled)
        assert hushgrid("ledger", "backup", config, "--out", backup)[0] == 0
        printed = enrolled.enroll(" ".join(["chain", *etcd_options(cluster.ledger)]))
        enrolled.copy("directory.signed")
        enrolled.start(COORDINATOR)
        assert "`ledger.kind` is" in refusal_of(enrolled, COORDINATOR)

        files = {key: str(getattr(cluster.ledger, key)) for key in ("ca_file", "cert_file", "key_file")}
        edit(enrolled, COORDINATOR, "ledger", **said_for("ledger", printed) | files)
        assert hushgrid("ledger", "restore", backup, "--into", config)[0] == 0
        enrolled.start(COORDINATOR)
        enrolled.await_fresh(DEMAND_KW)
        assert contents(cluster.ledger)[: len(before)] == before
        assert not any("aside" in log_of(enrolled, host) for host in HOSTS)


@pytest.mark.processes(minutes=2)
@pytest.mark.parametrize("left_behind", [1, 4])
def test_a_move_that_leaves_the_newest_records_behind_gets_them_back(tmp_path, cluster, left_behind):
    """The coordinator runs on after the backup and the command, and devices act on what it writes."""
    with deployed(tmp_path) as enrolled:
        config, backup = enrolled.machine(COORDINATOR) / "node.toml", tmp_path / "backup.db"
        enrolled.start(*NODES)
        enrolled.await_fresh(DEMAND_KW)
        assert hushgrid("ledger", "backup", config, "--out", backup)[0] == 0
        printed = enrolled.enroll(" ".join(["chain", *etcd_options(cluster.ledger)]))
        last = enrolled.config(COORDINATOR).timetable.interval_at(time.time()) + left_behind
        eventually(lambda: (row := enrolled.generator()).get("hash") and int(row["interval"]) >= last)
        enrolled.stop(COORDINATOR)
        if (row := enrolled.generator()).get("hash"):  # the stop may have come late
            last = max(last, int(row["interval"]))
        followed = ledger_of(enrolled)[: last + 1]

        enrolled.copy("directory.signed")
        files = {key: str(getattr(cluster.ledger, key)) for key in ("ca_file", "cert_file", "key_file")}
        edit(enrolled, COORDINATOR, "ledger", **said_for("ledger", printed) | files)
        assert hushgrid("ledger", "restore", backup, "--into", config)[0] == 0
        enrolled.start(COORDINATOR)
        enrolled.await_fresh(DEMAND_KW)
        assert contents(cluster.ledger)[: last + 1] == followed
        assert not any("aside" in log_of(enrolled, host) for host in HOSTS)


@pytest.mark.processes(minutes=2)
def test_nor_does_one_with_a_mistyped_prefix_before_the_chain_is_listed(tmp_path, cluster):
    options = "--ledger", "etcd", *etcd_options(cluster.ledger), "--coordinator", f"127.0.0.1:{free_port()}"
    with deployed(tmp_path, *options) as enrolled:
        let_in(enrolled, cluster.ledger)
        enrolled.sign_chain(None)
        edit(enrolled, STANDBY, "ledger", prefix=cluster.ledger.prefix[:-1] + "-typo/")
        enrolled.start(*NODES)
        enrolled.await_fresh(DEMAND_KW)
        enrolled.start(STANDBY)
        eventually(lambda: "another store" in log_of(enrolled, COORDINATOR) + log_of(enrolled, STANDBY))
        enrolled.await_fresh(DEMAND_KW)
        one, other = (contents(enrolled.config(name).ledger) for name in (COORDINATOR, STANDBY))
        assert one[: len(other)] == other[: len(one)]
        assert "other_chain" not in log_of(enrolled, COORDINATOR) + log_of(enrolled, STANDBY)


# A new chain.


@pytest.mark.processes(minutes=2)
def test_a_new_chain_with_another_period_clears_and_owes_nothing_to_the_old(tmp_path):
    """Host 3 is not told, and no journal is removed. At first the old ledger and log stay in place too."""
    with deployed(tmp_path, age=40) as enrolled:
        enrolled.start(*NODES)
        enrolled.await_fresh(DEMAND_KW)
        for name in NODES[:-1]:
            enrolled.stop(name)
        old = ledger_of(enrolled)
        printed = enrolled.enroll("new-chain --period-s 4")
        take_directory(enrolled, printed, *NODES[:-1])
        enrolled.copy("auditor.key", AUDITOR)

        enrolled.start(AUDITOR, COORDINATOR)
        assert "move the old ledger" in refusal_of(enrolled, COORDINATOR)
        eventually(lambda: "move the old log" in log_of(enrolled, AUDITOR))
        enrolled.stop(AUDITOR)
        for name in (AUDITOR, COORDINATOR):
            (enrolled.machine(name) / "data").rename(tmp_path / name)
        enrolled.start(*NODES[:-1])
        assert "`timetable.first_gate_at` is" in refusal_of(enrolled, "host-3")
        eventually(lambda: enrolled.generator().get("hash") not in {"", None, *(each.hash for each in old)})
        enrolled.await_fresh(DEMAND_KW - 10)

        edit(enrolled, "host-3", "timetable", **said_for("timetable", printed))
        enrolled.enroll(f"host --address 127.0.0.1:{free_port()} --homes 5")
        enrolled.copy("directory.signed")
        enrolled.start("host-3", *enrolled.hand_out())
        enrolled.await_fresh(DEMAND_KW + 10)
        timetable = enrolled.config(COORDINATOR).timetable
        assert timetable.period_s == 4
        assert all(
            r.gate_closed_at == timetable.gate_at(r.interval) < time.time() for r in ledger_of(enrolled)
        )
        assert list(records_at(tmp_path / COORDINATOR / "ledger.db")) == old


def test_no_signature_of_the_old_chain_counts_in_the_new(tmp_path):
    enrolled = deployed(tmp_path, age=100)
    old_record = sign_record(stale(0), 0, enrolled.membership(COORDINATOR))
    auditor = FileAuditorKeys(enrolled.config(AUDITOR), enrolled.membership(AUDITOR))
    countersignature = auditor.countersign(b"record")
    old_directory = (enrolled.grid / "directory.signed").read_bytes()
    take_directory(enrolled, new_chain(enrolled), COORDINATOR, "host-0")

    host = enrolled.membership("host-0")
    assert is_requested(sign_record(stale(0), 0, enrolled.membership(COORDINATOR)), host)
    assert not is_requested(old_record, host)
    assert not host.verify_auditor(0, b"record", countersignature)
    assert (enrolled.grid / "chain-0.signed").read_bytes() == old_directory


def test_a_revoked_key_signs_nothing_in_a_new_chain(tmp_path):
    """Its thief can read the new directory, and so sign for the new chain."""
    enrolled = deployed(tmp_path, age=100)
    enrolled.enroll(f"renew {COORDINATOR} --new-key")
    thief = enrolled.membership(COORDINATOR)
    enrolled.enroll(f"revoke {COORDINATOR} --superseded")
    take_directory(enrolled, new_chain(enrolled), COORDINATOR, AUDITOR, "host-0")
    assert objection(enrolled.membership(AUDITOR).directory, thief.identity.credential) == "revoked"


def test_on_etcd_each_chain_has_its_own_prefix_and_the_terms_carry_over(tmp_path):
    enrolled = deployed(tmp_path, *OLD_ETCD, age=100)
    enrolled.enroll("terms --fee 150 --trust-clock")
    later = date.today() + timedelta(days=30)
    enrolled.enroll(f"terms --fee 200 --from {later}")
    new_chain(enrolled)
    printed = enrolled.enroll(f"new-chain --first-gate-at {int(time.time()) + 2 * 86_400}")
    take_directory(enrolled, printed, COORDINATOR)
    with pytest.raises(BadInput, match="/hushgrid/chain-2/"):
        enrolled.membership(COORDINATOR)
    edit(enrolled, COORDINATOR, "ledger", **said_for("ledger", printed))
    fleet, timetable = enrolled.membership(COORDINATOR).fleet, enrolled.config(COORDINATOR).timetable
    eve = timetable.interval_at(time.mktime(later.timetuple()) - 0.5)
    assert [fleet.terms_at(interval).fee for interval in (0, eve, eve + 1)] == [150, 150, 200]


def test_a_new_chain_begins_with_the_protocol_to_which_each_cell_had_switched(tmp_path):
    enrolled = deployed(tmp_path, age=100)
    with opened(enrolled.grid) as deployment:
        cells = deployment.register.hosts.cells
        cells[0] = dataclasses.replace(cells[0], protocols=Protocols(PROTOCOL, 50, PROTOCOL - 1))
        deployment.save()
    take_directory(enrolled, new_chain(enrolled), COORDINATOR)
    assert enrolled.membership(COORDINATOR).fleet.protocols.at(0) == PROTOCOL


def test_the_printed_table_for_a_sqlite_ledger_names_the_file_that_it_is_in(tmp_path):
    enrolled = deployed(tmp_path, age=100)
    written = tomllib.loads((enrolled.machine(COORDINATOR) / "node.toml").read_text())["ledger"]
    assert said_for("ledger", enrolled.enroll("chain --deadline-s 1"))["path"] == written["path"]


def test_an_authority_from_a_backup_does_not_bring_the_old_chain_back(tmp_path):
    enrolled = deployed(tmp_path, age=100)
    shutil.copytree(enrolled.grid / "authority", tmp_path / "backup")
    take_directory(enrolled, new_chain(enrolled), COORDINATOR)
    coordinator = enrolled.membership(COORDINATOR)
    shutil.copytree(tmp_path / "backup", enrolled.grid / "authority", dirs_exist_ok=True)
    enrolled.enroll("rules --min-share 0.6")
    enrolled.enroll("rules --min-share 0.7")
    with pytest.raises(Rejected):
        coordinator.adopt((enrolled.grid / "directory.signed").read_bytes())
    assert "earlier chain" in coordinator.conflict

    enrolled.enroll(f"recover --directory {enrolled.machine(COORDINATOR) / 'directory.signed'}")
    enrolled.enroll("host --address new.example:7401 --homes 1")
    (name,) = enrolled.hand_out()
    assert enrolled.config(name).timetable == enrolled.config(COORDINATOR).timetable
    assert enrolled.membership(name).directory.chain_number == 1

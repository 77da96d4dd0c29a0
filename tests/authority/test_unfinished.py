"""A change that was cut short is finished by the next command, with its keys and all its other files."""

import subprocess
import sys
from unittest import mock

import pytest

from hushgrid.authority.deployment import opened
from hushgrid.authority.register import Register
from hushgrid.authority.storage import Store
from hushgrid.fleet.identity import read_certificate, read_key, read_key_of
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.support import free_broker, free_port


@pytest.fixture
def enrolled(tmp_path):
    return Enrolled(tmp_path, 1)


def _cut_short(enrolled, line, at="directory.signed"):
    if at == "the commit":
        with mock.patch.object(Store, "commit", side_effect=OSError("full")):
            assert hushgrid("enroll", enrolled.grid, *line.split())[0] == 2
        return
    path = enrolled.grid / at
    (obstacle := path.with_name(f".{path.name}.draft")).mkdir()  # stands for a full disk, or a kill
    assert hushgrid("enroll", enrolled.grid, *line.split())[0] == 2
    obstacle.rmdir()


def _register(enrolled):
    return Register.load(enrolled.grid / "authority")


def _assert_has_its_newest_key(enrolled, name):
    folder = enrolled.grid / "nodes" / name
    certificate = read_certificate(folder / "node.crt")
    assert certificate.serial_number == _register(enrolled).issued.newest()[name].serial
    read_key_of(certificate, folder / "node.key")


@pytest.mark.parametrize("line", ["replace-auditor-key", "new-chain --first-gate-at 4000000000"])
def test_the_auditors_new_key_is_written_and_the_steps_come_in_their_order(enrolled, line):
    _cut_short(enrolled, line, f"nodes/{AUDITOR}/auditor.key")
    printed = enrolled.enroll("list")
    written = read_key(enrolled.grid / "nodes" / AUDITOR / "auditor.key")
    assert written.public_key() == _register(enrolled).servers.auditor_key.public_key()
    assert "auditor.key" in printed and ("First copy" in printed) == (line != "replace-auditor-key")


@pytest.mark.parametrize("name", [COORDINATOR, "host-0", AUDITOR])
@pytest.mark.parametrize("then", ["list", "renew {}"])
@pytest.mark.parametrize("at", [None, "directory.signed", "the commit"])
def test_a_new_key_is_not_lost_whatever_comes_next(enrolled, name, then, at):
    _cut_short(enrolled, f"renew {name} --new-key")
    if at:
        _cut_short(enrolled, then.format(name), at)
    enrolled.enroll(then.format(name))
    _assert_has_its_newest_key(enrolled, name)
    assert not (enrolled.grid / "authority/unfinished").exists()


def test_a_change_that_never_reached_the_register_is_not_finished(enrolled):
    _cut_short(enrolled, f"renew {COORDINATOR} --new-key", "the commit")
    with opened(enrolled.grid) as deployment:  # as when a home joins meanwhile
        deployment.register.hosts.add_agents(0, 1, 0, (100, 100))
        deployment.register.save(deployment.authority_folder)
    printed = enrolled.enroll("list")
    assert "Renewed" not in printed and "Run it again" in printed
    _assert_has_its_newest_key(enrolled, COORDINATOR)


def test_new_hosts_agents_and_brokers_get_their_files(enrolled):
    _cut_short(enrolled, "agents host-0 --homes 1")
    _cut_short(enrolled, f"host --address 127.0.0.1:{free_port()} --homes 1")
    _cut_short(enrolled, f"brokers {free_broker()}")
    enrolled.enroll("list")
    nodes = enrolled.grid / "nodes"
    assert "6,home" in (nodes / "host-0/agents.csv").read_text()
    _assert_has_its_newest_key(enrolled, "host-1")
    assert (nodes / "broker-0/broker.key").exists() and (nodes / "host-0/broker.jwt").exists()


def test_the_keys_that_wait_are_private_and_damage_to_them_shows(enrolled):
    _cut_short(enrolled, f"renew {COORDINATOR} --new-key")
    path = enrolled.grid / "authority/unfinished"
    assert not path.stat().st_mode & 0o077
    path.write_bytes(path.read_bytes()[:-1])
    code, printed = hushgrid("enroll", enrolled.grid, "list")
    assert code == 2 and "is damaged" in printed


_KILLED_IN_MID_CHANGE = """
import os, sys, pathlib
from hushgrid.authority.deployment import opened
with opened(pathlib.Path(sys.argv[1])) as deployment:
    deployment.register.store.rows("pragma cache_size = 1")
    deployment.register.hosts.add_agents(0, 50_000, 0, (100, 100))
    deployment.register.sign()
    os.kill(os.getpid(), 9)
"""


@pytest.mark.processes
def test_a_kill_while_the_registers_file_is_half_written_undoes_that_change_alone(enrolled):
    path, before = enrolled.grid / "authority/register.db", enrolled.enroll("list")
    whole = path.read_bytes()
    subprocess.run([sys.executable, "-c", _KILLED_IN_MID_CHANGE, enrolled.grid], check=False)
    assert path.read_bytes() != whole
    assert enrolled.enroll("list") == before

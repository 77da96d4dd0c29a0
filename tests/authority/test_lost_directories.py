"""A node that has missed the newest directory, or lost it with its `data_dir`, gets it."""

import shutil

import pytest
from msgspec.structs import replace

from hushgrid.transport.membership import KEPT_FILE, SPARE_FILE, FileMembership
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.authority.joining import Board
from tests.support import eventually, free_broker, free_port

HOST = "host-0"


def newest(enrolled: Enrolled) -> bytes:
    return (enrolled.grid / "directory.signed").read_bytes()


def await_the_newest(enrolled: Enrolled, name: str) -> None:
    kept = enrolled.machine(name) / "data" / KEPT_FILE
    eventually(lambda: kept.exists() and kept.read_bytes() == newest(enrolled))


@pytest.mark.processes
def test_the_service_hands_over_again_what_the_auditor_once_had(tmp_path):
    with Board(tmp_path, 1, "--period-s", 2, broker=True) as board:
        board.enroll("host --homes 1")
        board.start("broker-0", AUDITOR, COORDINATOR)
        board.serve()
        await_the_newest(board, AUDITOR)
        board.stop(COORDINATOR)
        shutil.rmtree(board.machine(COORDINATOR) / "data")
        with (board.machine(COORDINATOR) / "node.toml").open("a") as config:
            config.write(f'\n[dial]\n{AUDITOR} = "127.0.0.1:1"\n')
        board.start(COORDINATOR)
        await_the_newest(board, COORDINATOR)


@pytest.mark.processes
def test_the_auditor_gives_it_to_a_coordinator_that_does_not_lead(tmp_path):
    """This one can't, since its ledger is away."""
    with Enrolled(tmp_path, 1, "--ledger", "etcd", "--etcd", "http://127.0.0.1:1") as enrolled:
        enrolled.enroll(f"host --address 127.0.0.1:{free_port()} --homes 1")
        enrolled.copy("directory.signed", AUDITOR)
        enrolled.start(AUDITOR, COORDINATOR)
        await_the_newest(enrolled, COORDINATOR)


def test_a_host_finds_its_brokers_after_every_change_of_them(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    first, second, third = free_broker(), free_broker(), free_broker()
    for addresses in [(first,), (first, second), (third, second)]:
        enrolled.enroll(f"brokers {'--pair 0' * (len(addresses) - 1)} {' '.join(addresses)}")
        enrolled.membership(HOST).adopt(newest(enrolled))
        (enrolled.machine(HOST) / "data" / KEPT_FILE).unlink()
        assert enrolled.membership(HOST).directory.brokers == (addresses,)


def test_so_does_one_that_may_write_only_beside_its_config(tmp_path):
    enrolled, broker = Enrolled(tmp_path, 1), free_broker()
    keys = shutil.copytree(enrolled.machine(HOST), tmp_path / "keys")
    (keys / SPARE_FILE).mkdir()
    config = replace(enrolled.config(HOST), keys=keys)
    enrolled.enroll(f"brokers {broker}")
    FileMembership(config).adopt(newest(enrolled))
    (enrolled.machine(HOST) / "data" / KEPT_FILE).unlink()
    assert FileMembership(config).directory.brokers == ((broker,),)


def test_one_that_cannot_keep_a_spare_copy_says_so_and_goes_on(tmp_path, caplog):
    enrolled = Enrolled(tmp_path, 1)
    (enrolled.machine(HOST) / SPARE_FILE).mkdir()
    enrolled.enroll(f"brokers {free_broker()}")
    enrolled.membership(HOST).adopt(newest(enrolled))
    assert "the brokers have changed" in caplog.text
    assert enrolled.membership(HOST).signed == newest(enrolled)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its data_dir lists the brokers")
def test_such_a_host_finds_its_brokers_too(tmp_path):
    enrolled, broker = Enrolled(tmp_path, 1), free_broker()
    (enrolled.machine(HOST) / SPARE_FILE).mkdir()
    enrolled.enroll(f"brokers {broker}")
    enrolled.membership(HOST).adopt(newest(enrolled))
    (enrolled.machine(HOST) / "data" / KEPT_FILE).unlink()
    assert enrolled.membership(HOST).directory.brokers == ((broker,),)

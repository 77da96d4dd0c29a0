"""A command that reports a revocation leaves no key, certificate or token in force."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from hushgrid.cli import token
from hushgrid.cli.main import main
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid, output_of


@pytest.fixture
def enrolled(tmp_path):
    return Enrolled(tmp_path, 1, broker=True)


@pytest.mark.parametrize("name", [COORDINATOR, "host-0", AUDITOR])
def test_a_request_for_the_old_key_is_no_change_of_key(enrolled, name):
    machine = enrolled.machine(name)
    stolen = (machine / "node.key").read_bytes()
    output_of("enroll", machine, "request")
    code, printed = hushgrid("enroll", enrolled.grid, "renew", name, "--csr", machine / "node.csr")
    assert code == 2 and "request --new-key" in printed

    assert hushgrid("enroll", machine, "request", "--new-key")[0] == 0
    assert (machine / "node.old-1.key").read_bytes() == stolen != (machine / "node.key").read_bytes()
    enrolled.enroll(f"renew {name} --csr {machine / 'node.csr'}")
    enrolled.enroll(f"revoke {name} --superseded")
    for file in ("node.crt", "directory.signed"):
        enrolled.copy(file, name)
    assert enrolled.membership(name).key_problem is None


def test_a_key_that_is_said_to_be_compromised_is_ended_or_the_command_is_refused(enrolled):
    def is_refused():
        words = "revoke", COORDINATOR, "--superseded", "--compromised-since", 0
        return hushgrid("enroll", enrolled.grid, *words)[0] == 2

    assert is_refused()
    enrolled.enroll(f"renew {COORDINATOR}")
    assert is_refused()
    assert "has the same key" in enrolled.enroll(f"revoke {COORDINATOR} --superseded")
    assert is_refused()
    enrolled.enroll(f"renew {COORDINATOR} --new-key")
    assert not is_refused()
    enrolled.enroll(f"renew {COORDINATOR}")
    assert is_refused()  # though it would end the first key


@pytest.mark.parametrize("file", ["directory.signed", f"nodes/{COORDINATOR}/directory.signed"])
def test_a_revocation_that_was_cut_short_is_finished_before_list_shows_it(enrolled, file):
    path = enrolled.grid / file
    before = path.read_bytes()
    (obstacle := path.with_name(f".{path.name}.draft")).mkdir()  # stands for a full disk, or Ctrl-C
    for words in (["revoke", "host-0"], ["list"]):
        assert hushgrid("enroll", enrolled.grid, *words)[0] == 2
    obstacle.rmdir()
    listed = enrolled.enroll("list")
    assert "revoked" in listed and "First copy" in listed and path.read_bytes() != before
    assert "First copy" not in enrolled.enroll("list")


def test_list_leaves_the_newer_directories_beside_a_restored_authority(enrolled, tmp_path):
    backup = shutil.copytree(enrolled.grid / "authority", tmp_path / "backup")
    enrolled.enroll("revoke host-0")
    newer = (enrolled.grid / "directory.signed").read_bytes()
    shutil.copytree(backup, enrolled.grid / "authority", dirs_exist_ok=True)
    enrolled.enroll("list")
    assert (enrolled.grid / "directory.signed").read_bytes() == newer


@pytest.mark.slow
def test_two_token_commands_at_once_both_have_their_effect(enrolled, monkeypatch):
    config = enrolled.machine(COORDINATOR) / "node.toml"
    output_of("token", config, "thief")
    has_read, may_write, mint = threading.Event(), threading.Event(), token.mint_token

    def mint_slowly(*arguments):
        has_read.set()
        may_write.wait(2)  # in vain, if the other command waits for this one
        return mint(*arguments)

    monkeypatch.setattr(token, "mint_token", mint_slowly)
    monkeypatch.setattr("sys.argv", ["hushgrid", "token", str(config), "newcomer"])
    with ThreadPoolExecutor() as pool:
        adding = pool.submit(main)
        has_read.wait()
        assert hushgrid("token", config, "thief", "--revoke")[0] == 0
        may_write.set()
    assert adding.result() == 0
    assert "newcomer" in config.read_text() and "thief" not in config.read_text()


def test_a_token_is_revoked_in_the_file_that_a_link_names(enrolled, tmp_path: Path):
    config = enrolled.machine(COORDINATOR) / "node.toml"
    output_of("token", config, "thief")
    (tmp_path / "link.toml").symlink_to(config)
    assert hushgrid("token", tmp_path / "link.toml", "thief", "--revoke")[0] == 0
    assert "thief" not in config.read_text()

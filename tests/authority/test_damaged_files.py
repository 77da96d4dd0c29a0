"""A flipped bit in the files that say who is enrolled is never believed."""

import contextlib
import re
import shutil
import sqlite3

import pytest

from hushgrid.authority.register import Register
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.names import Peer
from hushgrid.system.errors import BadInput
from tests.authority.enrolled import COORDINATOR, Enrolled, hushgrid, output_of

_HOST = Peer("host", 0)


@pytest.fixture
def enrolled(tmp_path):
    return Enrolled(tmp_path, 1)


def _each_flip(path):
    """Flips a bit in each byte of the file in turn, but for those amid a database's empty space."""
    whole = path.read_bytes()
    for at in range(len(whole)):
        if not any(whole[max(0, at - 16) : at + 16]):
            continue
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        yield at


def _flip_the_middle(path):
    middle = path.stat().st_size // 2
    next(at for at in _each_flip(path) if at == middle)


@pytest.mark.parametrize(
    "damage",
    [
        "update certificates set serial = serial + 1",
        "update parts set part = substr(part, 2)",
        "update hosts set cell = 1",
        "delete from hosts",
    ],
)
def test_damage_that_sqlite_cant_see_does_not_make_a_revocation_miss(enrolled, damage):
    with contextlib.closing(sqlite3.connect(enrolled.grid / "authority/register.db")) as db, db:
        db.execute(damage)
    code, printed = hushgrid("enroll", enrolled.grid, "revoke", "host-0")
    assert code == 2 and "register.db" in printed and "backup" in printed


def test_a_backup_restores_and_none_is_made_of_a_damaged_register(enrolled, tmp_path):
    listed, authority = enrolled.enroll("list"), enrolled.grid / "authority"
    enrolled.enroll(f"backup --out {tmp_path / 'good'}")
    assert not (tmp_path / "good/authority.key").stat().st_mode & 0o077
    with contextlib.closing(sqlite3.connect(authority / "register.db")) as db, db:
        db.execute("update certificates set counter = 7 where role = 'host'")
    for name, said in ("good", "exists already"), ("bad", "is damaged"):
        code, printed = hushgrid("enroll", enrolled.grid, "backup", "--out", tmp_path / name)
        assert code == 2 and said in printed
    assert not [*tmp_path.glob("*bad*")]
    shutil.rmtree(authority)
    (tmp_path / "good").rename(authority)
    assert enrolled.enroll("list") == listed


@pytest.mark.slow
@pytest.mark.parametrize("file", ["register.db", "authority.key", "authority.crt"])
def test_the_authority_names_a_damaged_file(enrolled, file):
    def loaded():
        register = Register.load(enrolled.grid / "authority")
        with contextlib.closing(register.store):
            return register.certificates(_HOST), register.authority.certificate, register.directory.parts

    whole = loaded()
    for _ in _each_flip(enrolled.grid / "authority" / file):
        try:
            assert loaded() == whole
        except BadInput as error:
            assert file in str(error)


@pytest.mark.parametrize("file", ["node.key", "node.crt", "authority.crt"])
def test_a_node_names_a_damaged_key_or_certificate(enrolled, file):
    def loaded():
        identity = Identity(enrolled.machine("host-0"), _HOST)
        return identity.credential, identity.authority, identity.key.public_key()

    whole = loaded()
    for _ in _each_flip(enrolled.machine("host-0") / file):
        try:
            assert loaded() == whole
        except BadInput as error:
            assert file in str(error)


def test_damaged_copies_are_set_aside_and_reported(enrolled, caplog):
    coordinator, data = enrolled.membership(COORDINATOR), enrolled.machine(COORDINATOR) / "data"
    enrolled.enroll("retire 0")
    coordinator.adopt((enrolled.grid / "directory.signed").read_bytes())
    copies = list(data.iterdir())
    for copy in copies:
        _flip_the_middle(copy)
    restarted = enrolled.membership(COORDINATOR)
    assert set(data.glob("*.damaged")) == {copy.with_name(f"{copy.name}.damaged") for copy in copies}
    assert caplog.text.count("set aside") == len(copies) == 2
    assert restarted.sign(b"record") == coordinator.sign(b"record")


def test_a_damaged_token_is_named(enrolled):
    config = enrolled.machine(COORDINATOR) / "node.toml"
    output_of("token", config, "ana")
    config.write_text(
        re.sub(r'(?<=sha256 = ").', lambda digit: f"{int(digit[0], 16) ^ 1:x}", config.read_text())
    )
    code, printed = hushgrid("token", config, "bo")
    assert code == 2 and "ana is damaged" in printed

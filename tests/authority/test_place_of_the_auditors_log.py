"""A replica of the auditor serves only from the log that the board has signed for."""

import shutil

import pytest

from hushgrid.authority.register import Register
from hushgrid.system.errors import BadInput
from tests.authority.enrolled import AUDITOR, Enrolled
from tests.support import free_port

_ETCD = "http://127.0.0.1:7310"


@pytest.fixture
def enrolled(tmp_path):
    return Enrolled(tmp_path, 1, "--auditor-etcd", _ETCD)


def _edit(enrolled, old, new):
    path = enrolled.machine(AUDITOR) / "node.toml"
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def _assert_does_not_start(enrolled, key):
    with pytest.raises(BadInput, match=f"`log.{key}` is"):
        enrolled.membership(AUDITOR)


@pytest.mark.parametrize(
    ("key", "old", "new"),
    [("prefix", "[log]\n", '[log]\nprefix = "/hushgrid"\n'), ("endpoints", _ETCD, "http://127.0.0.1:7311")],
)
def test_a_replica_with_another_log_does_not_start(enrolled, key, old, new):
    enrolled.membership(AUDITOR)
    _edit(enrolled, old, new)
    _assert_does_not_start(enrolled, key)


def test_a_new_chain_needs_its_own_prefix_even_with_settings_from_before_it(enrolled, tmp_path):
    settings = shutil.copy(enrolled.grid / "authority/settings.toml", tmp_path)
    enrolled.enroll("new-chain --first-gate-at 4000000000")
    enrolled.copy("directory.signed", AUDITOR)
    _assert_does_not_start(enrolled, "prefix")

    shutil.copy(settings, enrolled.grid / "authority")
    enrolled.enroll(f"auditor --address 127.0.0.1:{free_port()}")
    enrolled.hand_out()
    assert enrolled.membership("auditor-1") and enrolled.config("auditor-1").log.prefix.endswith("chain-1/")


def test_the_board_can_sign_the_place_late_and_move_it(enrolled):
    enrolled.sign_chain(Register.load(enrolled.grid / "authority").directory.chain._replace(log=None))
    assert "chain --auditor-etcd" in enrolled.enroll("list")
    printed = enrolled.enroll("chain --auditor-etcd http://127.0.0.1:7311")
    assert "Under [log]" in printed and "To do" not in printed
    enrolled.copy("directory.signed", AUDITOR)
    _assert_does_not_start(enrolled, "endpoints")
    _edit(enrolled, _ETCD, "http://127.0.0.1:7311")
    enrolled.membership(AUDITOR)

"""No command replaces a key, even with the register or `authority/` moved aside."""

import shutil

import pytest

from tests.authority.enrolled import Enrolled, hushgrid


@pytest.fixture
def enrolled(tmp_path):
    return Enrolled(tmp_path, 1, broker=True)


def files(folder, pattern="*"):
    return {path: path.read_bytes() for path in folder.rglob(pattern) if path.is_file()}


def refused(folder, *words):
    before = files(folder)
    code, printed = hushgrid(*words)
    assert code == 2 and files(folder) == before, printed
    return printed


@pytest.mark.parametrize(
    "moved",
    [["authority/register.db"], ["authority"], ["authority/register.db", "nodes", "directory.signed"]],
    ids=" ".join,
)
def test_init_is_neither_advised_nor_allowed_in_what_is_left_of_a_deployment(enrolled, tmp_path, moved):
    for number, name in enumerate(moved):
        (enrolled.grid / name).rename(tmp_path / f"elsewhere-{number}")
    assert "holds a deployment already" in refused(tmp_path, "init", enrolled.grid)
    advice = refused(tmp_path, "enroll", enrolled.grid, "list")
    assert "hushgrid init" not in advice and "backup" in advice


def test_a_restored_authority_does_not_give_a_hosts_folder_to_a_new_host(enrolled, tmp_path):
    backup = shutil.copytree(enrolled.grid / "authority", tmp_path / "backup")
    enrolled.enroll("host --homes 1")
    shutil.copytree(backup, enrolled.grid / "authority", dirs_exist_ok=True)
    for line in ("host --homes 1", "hosts --count 2"):
        assert "host-1/node.key" in refused(tmp_path, "enroll", enrolled.grid, *line.split())


@pytest.mark.parametrize("line", ["renew host-0 --new-key", "replace-auditor-key", "brokers --pair 0 b:1 {}"])
def test_a_change_of_key_keeps_every_earlier_one(enrolled, line):
    broker = enrolled.membership("host-0").directory.brokers[0][0]
    for _ in range(2):
        before = set(files(enrolled.grid, "*.key").values())
        enrolled.enroll(line.format(broker))
        assert before < set(files(enrolled.grid, "*.key").values())
    assert all(path.stat().st_mode & 0o077 == 0 for path in enrolled.grid.rglob("*.key"))


def test_a_link_to_a_key_on_a_disk_that_is_away_is_not_replaced(tmp_path):
    (tmp_path / "node.key").symlink_to(tmp_path / "unmounted/node.key")
    refused(tmp_path, "enroll", tmp_path, "request")
    assert (tmp_path / "node.key").is_symlink()


@pytest.mark.parametrize("folder", ["machines/host-0", "grid/authority", "machines/broker-0"])
def test_join_refuses_a_folder_that_holds_anothers_keys_before_it_asks(enrolled, tmp_path, folder):
    (invitation,) = (word for word in enrolled.enroll("invite").split() if word.startswith("hushgrid-"))
    (tmp_path / folder / "node.toml").unlink(missing_ok=True)
    assert "another --dir" in refused(tmp_path, "join", invitation, "--dir", tmp_path / folder, "--wait-s", 1)


def test_envelopes_are_not_written_over_a_key(enrolled, tmp_path):
    import pandapower

    network = pandapower.create_empty_network()
    buses = pandapower.create_buses(network, 2, [20.0, 0.4])
    pandapower.create_transformer(network, *buses, "0.25 MVA 20/0.4 kV")
    pandapower.to_json(network, tmp_path / "net.json")
    (tmp_path / "homes.csv").write_text("agent,bus,draws_kw,gives_kw\n0,1,7.5,0\n")
    inputs, key = (tmp_path / "net.json", tmp_path / "homes.csv"), enrolled.grid / "authority/authority.key"
    assert "exists already" in refused(tmp_path, "envelopes", *inputs, "--out", key)

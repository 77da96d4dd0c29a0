"""Every server has a site, and no command signs a layout that one site's loss would stop."""

import re

import pytest

from hushgrid.authority.register import Register
from tests.authority.enrolled import hushgrid

THREE_SITES = {
    "a": "coordinator-0,auditor-0,broker-0,http://a:1,http://a:2",
    "b": "coordinator-1,auditor-1,broker-1,http://b:1,http://b:2",
    "c": "http://c:1,http://c:2",
}


@pytest.fixture
def enroll(tmp_path):
    options = [f"--etcd http://{site}:1 --auditor-etcd http://{site}:2" for site in "abc"]
    options += [f"--coordinator {site}:3 --auditor {site}:4 --broker {site}:5" for site in "ab"]
    assert hushgrid("init", tmp_path, "--island", "--ledger", "etcd", *" ".join(options).split())[0] == 0

    def run(line, code=0):
        before = Register.load(tmp_path / "authority").signed_index
        returned, printed = hushgrid("enroll", tmp_path, *line.split())
        assert returned == code, printed
        assert not code or Register.load(tmp_path / "authority").signed_index == before
        return printed

    return run


def sites(**moved):
    site_of = {
        name: site for site, names in (*THREE_SITES.items(), *moved.items()) for name in names.split(",")
    }
    return "sites " + " ".join(f"{site}={name}" for name, site in site_of.items())


def test_a_new_deployment_is_one_site_and_so_are_the_servers_that_it_gains(enroll, tmp_path):
    enroll("concentrator --address a:9")
    enroll("brokers a:20")
    listed = dict(Register.load(tmp_path / "authority").directory.index.sites)
    assert len(listed) == 14 and set(listed.values()) == {"main"}


@pytest.mark.parametrize(
    ("moved", "said"),
    [
        ("coordinator-1", "0 of the coordinators"),
        ("auditor-1", "0 of the auditors"),
        ("broker-1", "0 of pair 0's brokers"),
        ("http://c:1", "1 of the ledger's members"),
        ("http://c:2", "1 of the auditor's log's members"),
    ],
)
def test_a_site_that_the_market_could_not_do_without_is_refused(enroll, moved, said):
    assert f"without a, {said} would be left" in enroll(sites(a=moved), code=2)


def test_every_later_change_is_held_to_that(enroll):
    enroll(sites())
    assert "need one too: broker-2, broker-3" in enroll("brokers b:20 c:20", code=2)
    assert "pair 1's brokers" in enroll("brokers b:20 c:20 --site c --site c", code=2)
    enroll("brokers b:20 c:20 --site b --site c")
    assert "the auditors" in enroll("move auditor-1 --address a:30 --site a", code=2)
    assert "need one too: http://d:1" in enroll("chain --etcd http://d:1", code=2)
    assert re.search(r"broker-3 +c:20 +c +pair 1", enroll("list"))


def test_the_first_concentrators_come_together(enroll):
    enroll(sites())
    assert "the concentrators" in enroll("concentrator --address a:9 --site a", code=2)
    enroll("concentrator --address a:9 --site a --address c:9 --site c")
    assert "the concentrators" in enroll("retire concentrator-0", code=2)
    enroll("revoke concentrator-0")  # a thief is cut off, whatever that leaves
    enroll("retire concentrator-0 concentrator-1")


def test_a_revoked_server_stands_in_for_nobody_and_holds_up_no_other_change(enroll):
    enroll(sites())
    enroll("concentrator --address a:9 --site a --address b:9 --site b --address c:9 --site c")
    enroll("coordinator --address c:3 --site c")
    for name in ("concentrator-1", "coordinator-1", "auditor-1"):
        enroll(f"revoke {name}")
    assert "without a, 0 of the concentrators" in enroll("retire concentrator-2", code=2)
    assert "without a, 0 of the coordinators" in enroll("move coordinator-2 --address a:30 --site a", code=2)
    enroll("retire concentrator-1")


def test_a_broker_that_stays_keeps_its_site_in_either_order(enroll):
    enroll(sites())
    enroll("brokers --pair 0 b:5 a:20")
    assert re.search(r"broker-0 +b:5 +b .*\nbroker-1 +a:20 +a ", enroll("list"))


@pytest.mark.parametrize(
    ("given", "said"),
    [
        ("a", "not a site with"),
        ("A!=broker-0", "not a site's name"),
        ("a=host-0", "not a server"),
        ("a=broker-0 b=broker-0", "two sites"),
    ],
)
def test_a_mistake_is_named(enroll, given, said):
    assert said in enroll(f"sites {given}", code=2)

"""After `recover`, keys made since the backup can be revoked, and used invitations stay used."""

import shutil
import time
from contextlib import closing

import pytest

from hushgrid.authority.deployment import opened
from hushgrid.authority.register import Newcomer, Register
from hushgrid.fleet.identity import Identity, read_certificate
from hushgrid.fleet.invitations import draw_number
from hushgrid.fleet.ledger_access import COORDINATORS_FILE, LEDGER_KEY_FILE, revoked_in
from hushgrid.fleet.names import parse_peer
from hushgrid.ledger.signer import Signer
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.transport.config import load_config
from hushgrid.transport.peers import objection
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.ledger.support import Cluster
from tests.support import eventually, free_port
from tests.transport.clients import Holder
from tests.transport.support import Network

CONCENTRATOR = "concentrator-0"


@pytest.fixture
def enrolled(tmp_path):
    enrolled = Enrolled(tmp_path, 2, broker=True)
    enrolled.enroll(f"concentrator --address 127.0.0.1:{free_port()}")
    shutil.copytree(enrolled.grid, tmp_path / "backup")
    return enrolled


def _restore(enrolled):
    """Returns the folder as it was before, and the command that recovers from its directory."""
    lost = enrolled.grid.rename(enrolled.grid.with_name("lost"))
    enrolled.grid.with_name("backup").rename(enrolled.grid)
    return lost, f"recover --directory {lost / 'directory.signed'}"


def _revoked(enrolled):
    return Register.load(enrolled.grid / "authority").directory.revoked


@pytest.mark.parametrize("name", [AUDITOR, CONCENTRATOR])
@pytest.mark.parametrize("is_complete", [True, False])
@pytest.mark.parametrize("can_be_had", [True, False])
def test_a_new_key_is_asked_for_and_can_be_revoked(enrolled, name, is_complete, can_be_had):
    enrolled.enroll(f"renew {name} --new-key")
    if is_complete:
        enrolled.enroll(f"revoke {name} --superseded")
    lost, recover = _restore(enrolled)
    path = lost / "nodes" / name / "node.crt"
    code, printed = hushgrid("enroll", enrolled.grid, *recover.split())
    assert code == 2 and name in printed

    enrolled.enroll(f"{recover} --certificate {path}" if can_be_had else f"{recover} --drop-unknown")
    if can_be_had:
        assert read_certificate(path).serial_number not in _revoked(enrolled)
        enrolled.enroll(f"revoke {name}")
    assert read_certificate(path).serial_number in _revoked(enrolled)


def test_a_hosts_change_of_key_that_was_half_done_is_revoked(enrolled):
    enrolled.enroll("renew host-1 --new-key")
    lost, recover = _restore(enrolled)
    assert "do not list, of: host-1." in enrolled.enroll(recover)
    assert _revoked(enrolled) == {read_certificate(lost / "nodes/host-1/node.crt").serial_number}


@pytest.mark.parametrize("is_noted", [True, False])
def test_a_home_that_joined_is_known_again_or_is_dropped_with_its_invitation(enrolled, monkeypatch, is_noted):
    monkeypatch.setattr("hushgrid.authority.members.JOINS_NOTED", int(is_noted))
    with opened(enrolled.grid) as deployment:  # as the enrolment service does
        (joined,) = deployment.register.admit([Newcomer(draw_number(), b"k" * 32, b"x" * 32, 10.0)], 2e9)
        deployment.save()
    _, recover = _restore(enrolled)
    if is_noted:
        enrolled.enroll(recover)
        assert Register.load(enrolled.grid / "authority").issued.with_serial(joined.serial) == joined
        enrolled.enroll(f"revoke {joined.node}")
    else:
        assert hushgrid("enroll", enrolled.grid, *recover.split())[0] == 2
        enrolled.enroll(f"{recover} --drop-unknown")
    assert _revoked(enrolled) == {joined.serial}


@pytest.mark.parametrize("name", [AUDITOR, CONCENTRATOR, COORDINATOR, "host-1"])
def test_a_renewal_that_has_superseded_the_backups_certificate_is_asked_for(enrolled, name):
    """If `recover` revoked it or ended its key unasked, the market would stop."""
    enrolled.enroll(f"renew {name}")
    enrolled.enroll(f"revoke {name} --superseded")
    lost, recover = _restore(enrolled)
    path = lost / "nodes" / name / "node.crt"
    code, printed = hushgrid("enroll", enrolled.grid, *recover.split())
    assert code == 2 and name in printed
    assert "no certificate" not in enrolled.enroll(f"{recover} --certificate {path}")
    assert read_certificate(path).serial_number not in _revoked(enrolled)


@pytest.mark.parametrize("name", [COORDINATOR, "host-1"])
def test_a_node_that_was_revoked_outright_is_not_asked_for(enrolled, name):
    enrolled.enroll(f"revoke {name}")
    _, recover = _restore(enrolled)
    assert f"--new-key: {name}." in enrolled.enroll(recover)


def _objection(enrolled, name, folder):
    """That of a node with the newest directory to the certificate in that folder."""
    credential = Identity(folder / "nodes" / name, parse_peer(name)).credential
    return objection(Register.load(enrolled.grid / "authority").directory, credential)


def _forget_a_renewal(enrolled, name, options=""):
    """No node hears of it. Returns the folder that has its certificate."""
    enrolled.enroll(f"renew {name} {options}")
    lost, _ = _restore(enrolled)
    enrolled.enroll(f"recover --directory {enrolled.grid / 'directory.signed'}")
    return lost


@pytest.mark.parametrize("name", [AUDITOR, CONCENTRATOR, COORDINATOR, "host-1"])
@pytest.mark.parametrize("options", ["", "--new-key"])
def test_a_renewal_beside_the_backups_certificate_is_revoked_with_its_node(enrolled, name, options):
    lost = _forget_a_renewal(enrolled, name, options)
    assert _objection(enrolled, name, lost) is None
    enrolled.enroll(f"revoke {name}")
    assert _objection(enrolled, name, lost) == "revoked"
    enrolled.enroll(f"renew {name} --new-key")
    assert _objection(enrolled, name, enrolled.grid) is None


def test_or_as_superseded(enrolled):
    lost = _forget_a_renewal(enrolled, AUDITOR)
    renewed_by = time.time()
    eventually(lambda: int(time.time()) > renewed_by)  # certificates are dated to the second
    enrolled.enroll(f"renew {AUDITOR} --new-key")
    enrolled.enroll(f"revoke {AUDITOR} --superseded")
    assert [_objection(enrolled, AUDITOR, folder) for folder in (lost, enrolled.grid)] == ["revoked", None]


def test_and_stays_revoked_after_another_restore(enrolled):
    lost = _forget_a_renewal(enrolled, AUDITOR).rename(enrolled.grid.with_name("first"))
    shutil.copytree(enrolled.grid, enrolled.grid.with_name("backup"))
    enrolled.enroll(f"revoke {AUDITOR}")
    path = lost / "nodes" / AUDITOR / "node.crt"
    assert f"--new-key: {AUDITOR}." in enrolled.enroll(f"{_restore(enrolled)[1]} --certificate {path}")
    assert _objection(enrolled, AUDITOR, lost) == "revoked"


@pytest.mark.parametrize("options", ["", "--new-key"])
def test_what_is_posted_under_it_is_void_too(enrolled, options):
    """Etcd and the brokers go by serial numbers, so they may go on letting its holder in."""
    folder = _forget_a_renewal(enrolled, COORDINATOR, options) / "nodes" / COORDINATOR
    thief = Signer.from_files(load_config(folder / "node.toml", CoordinatorConfig))
    post, leader = thief.sign("grid", 0.0, b"a price"), Signer.from_files(enrolled.config(COORDINATOR))
    assert leader.judge("grid", post) == "genuine"
    enrolled.enroll(f"revoke {COORDINATOR}")
    enrolled.copy("directory.signed")
    assert leader.judge("grid", post) == "revoked"


def test_each_version_of_the_directory_is_dated(enrolled):
    began_at = time.time()
    enrolled.enroll(f"revoke {COORDINATOR} --compromised-since 0")
    enrolled.copy("directory.signed")
    assert began_at <= enrolled.membership(COORDINATOR).directory.index.signed_at <= time.time()


def test_every_file_counts_when_an_option_is_given_twice(enrolled):
    for name in (COORDINATOR, "host-1"):
        enrolled.enroll(f"renew {name}")
        enrolled.enroll(f"revoke {name} --superseded")
    lost, recover = _restore(enrolled)
    given = " ".join(
        f"--certificate {lost / 'nodes' / name / 'node.crt'}" for name in (COORDINATOR, "host-1")
    )
    older = enrolled.grid / "directory.signed"
    assert "no certificate" not in enrolled.enroll(f"{recover} --directory {older} {given} --drop-unknown")
    assert len(_revoked(enrolled)) == 2


@pytest.mark.processes
@pytest.mark.parametrize(
    "commands", [("revoke {}", "renew {} --new-key"), ("renew {} --new-key", "revoke {} --superseded")]
)
def test_a_coordinators_forgotten_key_to_the_ledger_is_revoked_with_it(tmp_path, commands):
    with closing(Cluster(tmp_path / "etcd")) as cluster:  # no member is started
        etcd = [f"--etcd={url}" for url in cluster.ledger.endpoints] + [f"--etcd-ca={cluster.ledger.ca_file}"]
    enrolled = Enrolled(tmp_path, 1, "--ledger=etcd", *etcd)
    shutil.copytree(enrolled.grid, tmp_path / "backup")
    lost = _forget_a_renewal(enrolled, COORDINATOR, "--new-key")

    def is_refused(folder):
        serial = read_certificate(folder / "nodes" / COORDINATOR / LEDGER_KEY_FILE).serial_number
        return f"{serial:x}" in revoked_in((enrolled.grid / COORDINATORS_FILE).read_bytes())

    assert not is_refused(lost)  # the node may be using it
    for command in commands:
        enrolled.enroll(command.format(COORDINATOR))
    assert is_refused(lost) and not is_refused(enrolled.grid)


@pytest.mark.processes
@pytest.mark.parametrize("name", [CONCENTRATOR, "host-1"])
def test_the_token_of_a_forgotten_certificate_is_revoked_with_its_node(tmp_path, enrolled, name):
    lost = _forget_a_renewal(enrolled, name)
    ((address,),) = enrolled.membership(COORDINATOR).directory.brokers
    with enrolled, closing(Network(tmp_path / "thief")) as net:
        enrolled.start("broker-0", COORDINATOR)
        thief = Holder(net, lost / "nodes" / name, address)
        net.until(lambda: thief.nats.up)
        enrolled.enroll(f"revoke {name}")
        enrolled.enroll(f"renew {name} --new-key")
        successor = Holder(net, enrolled.grid / "nodes" / name, address)
        net.until(lambda: successor.nats.up)
        shutil.copytree(
            enrolled.grid / "nodes" / COORDINATOR, enrolled.machine(COORDINATOR), dirs_exist_ok=True
        )
        net.until(lambda: thief.is_refused)
        assert successor.nats.up


def test_a_coordinators_key_that_recover_ends_keeps_its_posts_until_it_is_revoked(enrolled):
    enrolled.enroll(f"renew {COORDINATOR} --new-key")
    enrolled.enroll(f"{_restore(enrolled)[1]} --drop-unknown")
    charter = Register.load(enrolled.grid / "authority").servers.charter
    assert charter.revoked_keys and not charter.stolen_keys
    enrolled.enroll(f"revoke {COORDINATOR}")
    assert Register.load(enrolled.grid / "authority").servers.charter.stolen_keys > charter.revoked_keys

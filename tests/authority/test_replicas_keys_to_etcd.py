"""A replica of the auditor can be shut out of the log's etcd only if its key to that is its own."""

import shutil

import pytest

from hushgrid.authority.deployment import opened
from hushgrid.fleet.identity import read_certificate
from hushgrid.fleet.ledger_access import LEDGER_KEY_FILE, revoked_serials
from hushgrid.ledger.etcd_store import connect
from hushgrid.system.config import load_table
from hushgrid.system.errors import BadInput
from hushgrid_etcd.clients import Clients
from hushgrid_etcd.config import MemberConfig
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, output_of
from tests.etcd.support import can_write, let_in_by
from tests.ledger.support import ALL
from tests.support import eventually, free_port

STOLEN = "auditor-1"


@pytest.fixture
def cluster(unstarted_cluster):
    return unstarted_cluster


@pytest.fixture
def enrolled(tmp_path, cluster):
    """No member is started, and the ledger's etcd never is."""
    options = [f"--auditor-etcd={url}" for url in cluster.ledger.endpoints]
    options += [f"--auditor-etcd-ca={cluster.ledger.ca_file}", f"--auditor=127.0.0.1:{free_port()}"]
    options += ["--ledger=etcd", "--etcd=https://ledger.example:1", f"--etcd-ca={cluster.ledger.ca_file}"]
    with Enrolled(tmp_path, 1, *options) as enrolled:
        for file in cluster.etcd.member_files:
            shutil.copy(enrolled.grid / "auditors.crt", file.parent)
        yield enrolled


@pytest.mark.processes
def test_each_replica_has_its_own_key_to_the_logs_etcd(enrolled):
    assert len({enrolled.config(name).log.key_file.read_bytes() for name in (AUDITOR, STOLEN)}) == 2


@pytest.mark.processes(minutes=2)
def test_the_logs_members_shut_out_a_revoked_replica_for_good_and_never_let_a_coordinator_in(
    cluster, enrolled
):
    honest, stolen = (enrolled.config(name).log for name in (AUDITOR, STOLEN))
    cluster.heal()
    with connect(stolen) as held_open, connect(honest) as welcome:
        eventually(lambda: all(can_write(held_open, url) for url in stolen.endpoints), 90)
        assert not let_in_by(cluster, enrolled.config(COORDINATOR).ledger)
        assert "share one key" not in enrolled.enroll(f"revoke {STOLEN}")
        enrolled.copy("directory.signed", AUDITOR)
        enrolled.start(AUDITOR)

        def is_shut_out(url):
            """The second write shows that the member was there to refuse the first."""
            return not can_write(held_open, url) and can_write(welcome, url)

        eventually(lambda: all(map(is_shut_out, 2 * stolen.endpoints)), 120)
    enrolled.stop(AUDITOR)
    cluster.kill(*ALL)
    cluster.heal()
    eventually(lambda: let_in_by(cluster, honest) == [*ALL], 90)
    assert not let_in_by(cluster, stolen)


@pytest.mark.processes
def test_a_member_serves_only_one_role(cluster, enrolled):
    shutil.copy(enrolled.grid / "coordinators.crt", cluster.etcd.member_files[0].parent)
    with pytest.raises(BadInput, match="keep only"):
        Clients(load_table(cluster.etcd.member_files[0], MemberConfig))


LOG = "--auditor-etcd=https://log.example:1", "--auditor-etcd-ca=ca"


def is_admitted(enrolled, folder):
    serial = read_certificate(folder / "nodes" / AUDITOR / LEDGER_KEY_FILE).serial_number
    with opened(enrolled.grid) as deployment:
        return f"{serial:x}" not in revoked_serials(deployment.register.servers.charter, "auditor")


def restore(enrolled, backup):
    lost = enrolled.grid.rename(enrolled.grid.with_name("lost"))
    backup.rename(enrolled.grid)
    return lost


def test_a_replica_whose_log_moves_to_an_etcd_gets_a_key_to_it(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    assert "auditors.crt" in enrolled.enroll(f"chain {' '.join(LOG)}")
    assert is_admitted(enrolled, enrolled.grid)
    enrolled.enroll(f"revoke {AUDITOR}")
    assert not is_admitted(enrolled, enrolled.grid)


def test_a_key_that_recover_is_shown_outlasts_the_one_before_it(tmp_path):
    enrolled = Enrolled(tmp_path, 1, *LOG)
    backup = shutil.copytree(enrolled.grid, tmp_path / "backup")
    enrolled.enroll(f"renew {AUDITOR} --new-key")
    lost = restore(enrolled, backup)
    enrolled.enroll(
        f"recover --directory {enrolled.grid}/directory.signed --certificate {lost}/nodes/{AUDITOR}/node.crt"
    )
    enrolled.enroll(f"revoke {AUDITOR} --superseded")
    assert is_admitted(enrolled, lost) and not is_admitted(enrolled, enrolled.grid)


def test_an_authority_whose_backup_names_the_shared_key_still_renews_a_replicas_own(tmp_path):
    enrolled = Enrolled(tmp_path, 1, *LOG, "--auditor-etcd-cert=cert", "--auditor-etcd-key=key")
    backup = shutil.copytree(enrolled.grid, tmp_path / "backup")
    enrolled.enroll(f"chain {' '.join(LOG)}")
    enrolled.enroll(f"recover --directory {restore(enrolled, backup)}/directory.signed")
    assert LEDGER_KEY_FILE in enrolled.enroll(f"renew {AUDITOR} --new-key")
    enrolled.enroll(f"revoke {AUDITOR} --superseded")
    assert is_admitted(enrolled, enrolled.grid)


def test_a_board_that_gives_the_replicas_a_key_to_share_is_told_what_that_costs(tmp_path):
    log = [
        "--auditor-etcd=https://log.example:1",
        *(f"--auditor-etcd-{x}={x}" for x in ("ca", "cert", "key")),
    ]
    assert "share one key" in output_of(
        "init", tmp_path / "grid", "--island", f"--auditor=127.0.0.1:{free_port()}", *log
    )
    assert "share one key" in output_of("enroll", tmp_path / "grid", "revoke", AUDITOR)

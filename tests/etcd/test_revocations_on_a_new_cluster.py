"""Members with empty disks learn of revoked keys from `coordinators.crt`, and remember what they learn."""

import shutil
from contextlib import closing
from itertools import product

import pytest
from cryptography import x509
from msgspec.structs import replace

from hushgrid.fleet.identity import read_certificate
from hushgrid.system.config import load_table
from hushgrid_etcd.clients import Clients
from hushgrid_etcd.config import MemberConfig
from tests.authority.enrolled import Enrolled
from tests.etcd.support import HONEST, STOLEN, deployment, let_in_by
from tests.ledger.support import ALL, Cluster
from tests.support import eventually, free_port

pytestmark = pytest.mark.processes


@pytest.fixture
def cluster(tmp_path):
    """No member is started."""
    with closing(Cluster(tmp_path / "etcd")) as cluster:
        yield cluster


@pytest.fixture
def enrolled(tmp_path, cluster):
    etcd = [f"--etcd={url}" for url in cluster.ledger.endpoints] + [f"--etcd-ca={cluster.ledger.ca_file}"]
    enrolled = Enrolled(tmp_path, 1, "--ledger=etcd", *etcd, f"--coordinator=127.0.0.1:{free_port()}")
    for file in cluster.etcd.member_files:
        shutil.copy(enrolled.grid / "coordinators.crt", file.parent)
    return enrolled


def refused_by(member):
    return [each.serial_number for each in x509.load_pem_x509_crl(member.write_files().revoked.read_bytes())]


def test_a_new_cluster_refuses_a_revoked_key_although_no_coordinator_has_run(cluster, enrolled):
    """One member with the newest file is enough."""
    enrolled.enroll(f"revoke {STOLEN}")
    shutil.copy(enrolled.grid / "coordinators.crt", cluster.etcd.member_files[2].parent)
    cluster.heal()
    eventually(lambda: let_in_by(cluster, enrolled.config(HONEST).ledger) == [*ALL], 90)
    assert not let_in_by(cluster, enrolled.config(STOLEN).ledger)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="members know only what their file says")
def test_so_does_a_member_whose_file_is_older_than_the_revocation(tmp_path, cluster, enrolled):
    enrolled.enroll(f"revoke {STOLEN}")
    config = replace(load_table(cluster.etcd.member_files[0], MemberConfig), data_dir=tmp_path)
    serial = read_certificate(enrolled.config(STOLEN).ledger.cert_file).serial_number
    assert serial in refused_by(Clients(config))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the authority did not make the shared key")
def test_the_key_that_a_revoked_coordinator_shares_is_refused_too(tmp_path, cluster):
    with deployment(tmp_path, cluster, shares_a_key=True) as enrolled:
        enrolled.enroll(f"revoke {STOLEN}")
        cluster.kill(*ALL)
        for file, certificate in product(cluster.etcd.member_files, enrolled.grid.glob("coordinators.crt")):
            shutil.copy(certificate, file.parent)
        cluster.heal()
        assert not let_in_by(cluster, enrolled.config(STOLEN).ledger)


def test_a_member_remembers_a_revocation_without_its_data_dir(tmp_path, cluster, enrolled):
    config = load_table(cluster.etcd.member_files[0], MemberConfig)
    serial = read_certificate(enrolled.config(STOLEN).ledger.cert_file).serial_number
    for folder in ("lost", "new"):
        (tmp_path / folder).mkdir()
    member = Clients(replace(config, data_dir=tmp_path / "lost"))
    member.learn([f"{serial:x}"])
    member.refuse_new_connections()
    assert refused_by(Clients(replace(config, data_dir=tmp_path / "new"))) == [serial]


def test_a_member_starts_although_it_cant_write_beside_its_certificates(tmp_path, cluster, enrolled):
    config = load_table(cluster.etcd.member_files[0], MemberConfig)
    config.ca_file.with_name("revoked-clients.crl").mkdir()
    member = Clients(replace(config, data_dir=tmp_path))
    member.learn(["ab"])
    assert refused_by(member) == [0xAB]
    assert refused_by(Clients(replace(config, data_dir=tmp_path))) == [0xAB]  # from `data_dir` alone

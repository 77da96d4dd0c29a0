"""Members with empty disks learn of revoked keys from `coordinators.crt`, and remember what they learn."""

import re
import shutil
import time
from itertools import product
from unittest import mock

import pytest
from cryptography import x509
from msgspec.structs import replace

from hushgrid.fleet.identity import read_certificate
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.config import load_table
from hushgrid_etcd.clients import Clients
from hushgrid_etcd.config import MemberConfig
from tests.authority.enrolled import Enrolled, hushgrid, output_of
from tests.etcd.support import HONEST, STOLEN, deployment, let_in_by
from tests.ledger.support import ALL
from tests.support import eventually, free_port

pytestmark = pytest.mark.processes

DAY_S = 86_400


@pytest.fixture
def cluster(unstarted_cluster):
    return unstarted_cluster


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


def hand_out_a_file(cluster, enrolled, age_s):
    with mock.patch.object(time, "time", lambda real=time.time: real() - age_s):
        enrolled.enroll("list")
    for file in cluster.etcd.member_files:
        shutil.copy(enrolled.grid / "coordinators.crt", file.parent)


def test_an_empty_cluster_waits_until_one_member_has_a_recent_file(cluster, enrolled, capfd):
    logged = []

    def members_that_said(words):
        logged.append(capfd.readouterr().err)
        lines = [line for line in "".join(logged).splitlines() if words in line]
        return [number for number in ALL if any(f"ledger-{number}" in line for line in lines)]

    hand_out_a_file(cluster, enrolled, 2 * DAY_S)
    enrolled.enroll(f"revoke {STOLEN}")
    cluster.start(*ALL)
    eventually(lambda: members_that_said("may lack a revocation") or members_that_said("a new ledger"), 120)
    assert not members_that_said("a new ledger")
    shutil.copy(enrolled.grid / "coordinators.crt", cluster.etcd.member_files[1].parent)
    eventually(lambda: let_in_by(cluster, enrolled.config(HONEST).ledger) == [*ALL], 120)
    assert not let_in_by(cluster, enrolled.config(STOLEN).ledger)


@pytest.mark.parametrize("age_s", [2 * DAY_S, -2 * DAY_S, None], ids=["old", "ahead", "an earlier release's"])
def test_the_command_that_the_refusal_names_gives_a_file_that_will_do(tmp_path, cluster, enrolled, age_s):
    hand_out_a_file(cluster, enrolled, age_s or 0)
    path = cluster.etcd.member_files[0].with_name("coordinators.crt")
    if age_s is None:
        path.write_text(re.sub("written .*\n", "", path.read_text()))
    member = Clients(replace(load_table(cluster.etcd.member_files[0], MemberConfig), data_dir=tmp_path))
    with pytest.raises(Unavailable, match="enroll DIR list"):
        member.require_a_recent_list()
    hand_out_a_file(cluster, enrolled, 0)
    member.require_a_recent_list()


def test_members_that_have_just_served_need_no_new_file_if_they_lose_data_dir(cluster, enrolled):
    cluster.heal()
    eventually(lambda: let_in_by(cluster, enrolled.config(HONEST).ledger) == [*ALL], 120)
    own_lists = [file.with_name("revoked-clients.crl") for file in cluster.etcd.member_files]
    eventually(lambda: all(path.exists() for path in own_lists), 120)
    cluster.kill(*ALL)
    hand_out_a_file(cluster, enrolled, 2 * DAY_S)
    for number in ALL:
        cluster.swap_disk(number, None)
    cluster.heal()
    eventually(lambda: let_in_by(cluster, enrolled.config(HONEST).ledger) == [*ALL], 120)


def test_their_own_list_stands_for_a_day_after_they_last_served(tmp_path, cluster, enrolled):
    config = replace(load_table(cluster.etcd.member_files[0], MemberConfig), data_dir=tmp_path)
    serving, now = Clients(config), time.time()
    for day in range(3):
        with mock.patch.object(time, "time", return_value=now + day * DAY_S):
            serving.keep_list_recent()
    with mock.patch.object(time, "time", return_value=now + 2.9 * DAY_S):
        Clients(config).require_a_recent_list()
    with mock.patch.object(time, "time", return_value=now + 3.1 * DAY_S), pytest.raises(Unavailable):
        Clients(config).require_a_recent_list()


def test_a_restore_tells_new_members_of_a_revocation_that_their_file_lacks(tmp_path, cluster, enrolled):
    enrolled.enroll(f"revoke {STOLEN}")
    enrolled.copy("directory.signed", HONEST)
    cluster.heal()
    stolen, honest = enrolled.config(STOLEN), enrolled.config(HONEST)
    eventually(lambda: let_in_by(cluster, stolen.ledger) == [*ALL], 90)
    output_of("ledger", "backup", honest.source, "--out", tmp_path / "backup.db")
    eventually(
        lambda: hushgrid("ledger", "restore", tmp_path / "backup.db", "--into", honest.source)[0] == 0, 120
    )
    eventually(
        lambda: not let_in_by(cluster, stolen.ledger) and let_in_by(cluster, honest.ledger) == [*ALL], 120
    )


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

"""A revoked coordinator loses the lead and its way into etcd. If it keeps that, it still sets no price."""

import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import httpx
import psutil
import pytest
from cryptography import x509
from msgspec.structs import replace

from hushgrid.fleet.identity import read_certificate
from hushgrid.fleet.ledger_access import DIRECTORIES
from hushgrid.ledger.etcd_store import connect
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.posts import Posts
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.stored_posts import Stored, post_in
from hushgrid.market.controls import Posted, Span
from hushgrid.market.posts import Post
from hushgrid.system.config import load_table
from hushgrid.transport.config import write_config
from hushgrid.transport.membership import KEPT_FILE
from hushgrid_etcd import supervisor
from hushgrid_etcd.clients import Clients
from hushgrid_etcd.config import MemberConfig
from hushgrid_etcd.provision import provision
from hushgrid_etcd.rules import Status
from tests.authority.enrolled import AUDITOR, Enrolled, hushgrid
from tests.etcd.support import HONEST, HOSTS, STOLEN, archives_open_to, can_write, deployment, let_in_by, log
from tests.ledger.support import ALL, chain, contents, fill
from tests.support import eventually


@pytest.fixture
def cluster(unstarted_cluster):
    return unstarted_cluster


@pytest.mark.processes(minutes=2)
@pytest.mark.parametrize("shares_a_key", [False, True], ids=["own keys", "shared key"])
def test_devices_leave_a_revoked_leader_once_a_follower_has_the_directory(tmp_path, cluster, shares_a_key):
    with deployment(tmp_path, cluster, shares_a_key, broker=True) as enrolled:
        enrolled.start("broker-0", AUDITOR, STOLEN, *HOSTS)
        enrolled.await_fresh(20)
        enrolled.start(HONEST)
        eventually(lambda: '"connected"' in log(enrolled, HONEST))
        printed = enrolled.enroll(f"revoke {STOLEN}")
        enrolled.copy("directory.signed", HONEST)
        signed = (enrolled.grid / "directory.signed").read_bytes()
        for name in (AUDITOR, *HOSTS):
            kept = enrolled.machine(name) / "data" / KEPT_FILE
            eventually(lambda kept=kept: kept.read_bytes() == signed, 90)
        enrolled.await_fresh(20)
        assert '"leading"' in log(enrolled, HONEST) and ("share one key" in printed) == shares_a_key
        assert enrolled.generator()["hash"] in [
            record.hash for record in contents(enrolled.config(HONEST).ledger)
        ]


@pytest.mark.processes(minutes=2)
def test_no_member_lets_a_revoked_coordinator_write_by_an_old_connection_or_after_a_restart(
    tmp_path, cluster
):
    with deployment(tmp_path, cluster) as enrolled:
        stolen, honest = enrolled.config(STOLEN).ledger, enrolled.config(HONEST).ledger
        with connect(stolen) as held_open:
            eventually(lambda: all(can_write(held_open, url) for url in stolen.endpoints), 60)
            cluster.kill(2)
            enrolled.enroll(f"revoke {STOLEN}")
            enrolled.copy("directory.signed", HONEST)
            enrolled.start(HONEST)

            def is_shut_out(url):
                """The second write shows that the member was there to refuse the first."""
                return not can_write(held_open, url) and can_write(welcome, url)

            with connect(honest) as welcome:
                for url in stolen.endpoints[:2]:
                    eventually(lambda url=url: is_shut_out(url) and is_shut_out(url), 120)
            assert not let_in_by(cluster, stolen)
        enrolled.stop(HONEST)
        with connect(honest) as client:  # so that members have only their own memory
            request = {"key": encoded("hushgrid-directories/1")}
            Gateway(client, honest.endpoints).call("kv/deleterange", request, within_s=90)
        for down in ((), ALL):
            cluster.kill(*down)
            cluster.swap_disk(2, None)
            cluster.etcd.member_files[2].with_name("revoked-clients.crl").unlink(missing_ok=True)
            cluster.heal()
            eventually(lambda: let_in_by(cluster, honest) == [*ALL])
            assert not let_in_by(cluster, stolen)
            assert (archives_open_to(cluster, honest), archives_open_to(cluster, stolen)) == ([*ALL], [])


@pytest.mark.processes(minutes=2)
def test_a_member_sees_a_revocation_although_a_thief_has_posted_more_than_it_can_list(tmp_path, cluster):
    cluster.heal()
    etcd = f"--etcd={cluster.ledger.endpoints[0]}", f"--etcd-ca={cluster.ledger.ca_file}"
    enrolled = Enrolled(tmp_path, 1, "--ledger=etcd", *etcd)
    enrolled.enroll(f"revoke {STOLEN}")
    post = {
        "key": encoded(f"{DIRECTORIES}1"),
        "value": encoded((enrolled.grid / "directory.signed").read_bytes()),
    }
    config = load_table(cluster.etcd.member_files[0], MemberConfig)
    shutil.copy(enrolled.grid / "coordinators.crt", config.ca_file.parent)  # too late for the real member
    member, is_watching = Clients(replace(config, data_dir=tmp_path)), threading.Event()

    def list_too_slowly(request):
        if request.url.path.endswith("/kv/range"):
            is_watching.set()
            raise httpx.ReadTimeout("hundreds of megabytes")

    with connect(cluster.ledger) as slow, connect(cluster.ledger) as client, ThreadPoolExecutor() as pool:
        slow.event_hooks["request"].append(list_too_slowly)
        watching = pool.submit(member._watch_once, slow, cluster.ledger.endpoints[0])
        eventually(is_watching.is_set)
        Gateway(client, cluster.ledger.endpoints).call("kv/put", post, within_s=90)
        eventually(lambda: member.revoked or watching.done())
        member.interrupt_watch()
    assert member.revoked


@pytest.mark.processes(minutes=2)
def test_a_thief_that_etcd_lets_in_sets_no_price_and_what_it_deletes_comes_back(tmp_path, cluster):
    """Nothing can take a shared key from it, and it has a revoked coordinator's own key as well."""
    with deployment(tmp_path, cluster, shares_a_key=True, island=False) as enrolled:
        stolen, honest = enrolled.config(STOLEN), enrolled.config(HONEST)
        enrolled.enroll(f"revoke {STOLEN}")
        enrolled.copy("directory.signed", HONEST)
        enrolled.start(AUDITOR, HONEST, *HOSTS)
        thiefs_store, store = open_notices(stolen.ledger), open_notices(honest.ledger)
        thief = Posts(stolen, thiefs_store, Signer.from_files(stolen))
        posts = Posts(honest, store, Signer.from_files(honest))
        eventually(lambda: posts.add(lambda _: Post(prices=(Span(0, 9999, 60.0),))))

        def prices_from(interval):
            return [record.wholesale_price for record in contents(honest.ledger)[interval:]]

        def stored():
            return [post_in(each).prices for each in Stored.from_bytes(store.notice("grid")).posts]

        eventually(lambda: 60.0 in prices_from(0))
        first, true, false = prices_from(0).index(60.0), stored(), (Span(0, 9999, 900.0),)
        delete = {"key": encoded(f"{stolen.ledger.prefix}grid")}
        with closing(thiefs_store), closing(store), connect(stolen.ledger) as client:
            for harm in (
                lambda: thief.add(lambda _: Post(prices=false)),
                lambda: thiefs_store.change("grid", lambda _: Posted(wholesale=false).to_bytes()),
                lambda: Gateway(client, stolen.ledger.endpoints).call("kv/deleterange", delete),
            ):
                records = len(prices_from(0))
                eventually(
                    lambda records=records: len(prices_from(records)) >= 2,
                    meanwhile=lambda harm=harm: (harm(), time.sleep(0.1)),
                )
                eventually(lambda: stored() == true)
        assert set(prices_from(first)) == {60.0}


@pytest.mark.parametrize(
    "command", ["init {0}/other --ledger=etcd", "enroll {0}/grid chain", "enroll {0}/grid new-chain"]
)
def test_no_command_gives_coordinators_a_key_to_share(tmp_path, command):
    signed = Enrolled(tmp_path, 1, "--first-gate-at", 0).grid / "directory.signed"
    before, etcd = signed.read_bytes(), "--etcd=https://a:1 --etcd-ca=a --etcd-cert=b --etcd-key=c"
    code, printed = hushgrid(*f"{command.format(tmp_path)} {etcd}".split())
    assert code == 2 and "can't be revoked" in printed
    assert signed.read_bytes() == before and not (tmp_path / "other").exists()


@pytest.mark.processes(minutes=2)
def test_the_pages_steps_end_an_earlier_releases_shared_key_and_keep_the_ledger(tmp_path, cluster):
    with deployment(tmp_path, cluster, shares_a_key=True) as enrolled:
        fill(cluster.ledger, records := chain(2))
        status = "status", enrolled.machine(HONEST) / "node.toml"
        assert "share one key to etcd" in hushgrid(*status)[1]
        enrolled.enroll(f"revoke {STOLEN}")
        members = load_table(cluster.etcd.member_files[0], MemberConfig).members
        new = provision(tmp_path / "new", members, cluster.disks, tls=True)
        endpoints = " ".join(f"--etcd={url}" for url in new.ledger.endpoints)
        enrolled.enroll(f"chain {endpoints} --etcd-ca={new.ledger.ca_file}")
        enrolled.enroll(f"renew {HONEST}")
        cluster.kill(*ALL)
        for file, old in zip(new.member_files, cluster.etcd.member_files, strict=True):
            for each in (*file.parent.glob("ledger*"), enrolled.grid / "coordinators.crt"):
                shutil.copy(each, old.parent)
        cluster.start(*ALL)
        for file in ("directory.signed", "node.crt", "ledger-client.pem"):
            enrolled.copy(file, HONEST)
        config, own = enrolled.config(HONEST), enrolled.machine(HONEST) / "ledger-client.pem"
        ledger = replace(config.ledger, ca_file=new.ledger.ca_file, cert_file=own, key_file=own)
        write_config(config.source, replace(config, ledger=ledger))
        honest = enrolled.config(HONEST).ledger
        eventually(lambda: let_in_by(cluster, honest) == [*ALL], 90)
        said = hushgrid(*status)[1]
        assert contents(honest) == records and "not reported yet" in said and "share one key" not in said, (
            said
        )
        assert not let_in_by(cluster, replace(enrolled.config(STOLEN).ledger, ca_file=honest.ca_file))


@pytest.mark.processes(minutes=2)
def test_a_nodes_usual_certificate_does_not_open_the_ledger(tmp_path, cluster):
    enrolled = deployment(tmp_path, cluster)
    eventually(lambda: let_in_by(cluster, enrolled.config(HONEST).ledger) == [*ALL], 60)
    for machine in map(enrolled.machine, (HONEST, AUDITOR, "host-0")):
        ledger = replace(cluster.ledger, cert_file=machine / "node.crt", key_file=machine / "node.key")
        assert not let_in_by(cluster, ledger) and not archives_open_to(cluster, ledger)


@pytest.mark.processes(minutes=2)
def test_a_running_coordinator_changes_its_key_to_the_ledger_with_its_own(tmp_path, cluster):
    with deployment(tmp_path, cluster) as enrolled:
        enrolled.start(AUDITOR, HONEST, *HOSTS)
        eventually(lambda: enrolled.generator().get("stale_for") == "0")
        old = shutil.copy(enrolled.machine(HONEST) / "ledger-client.pem", tmp_path / "old.pem")
        assert "ledger-client.pem" in enrolled.enroll(f"renew {HONEST} --new-key")
        for file in ("directory.signed", "node.key", "node.crt", "ledger-client.pem"):
            enrolled.copy(file, HONEST)
        enrolled.enroll(f"revoke {HONEST} --superseded")
        enrolled.copy("directory.signed", HONEST)
        eventually(lambda: not let_in_by(cluster, replace(cluster.ledger, cert_file=old, key_file=old)))
        enrolled.await_fresh(20)


@pytest.mark.processes(minutes=2)
def test_a_routine_change_of_a_coordinators_key_leaves_a_quorum_running(tmp_path, cluster):
    def etcds():
        return {child for each in cluster.processes.values() for child in psutil.Process(each.pid).children()}

    with deployment(tmp_path, cluster) as enrolled:
        enrolled.start(HONEST)
        eventually(lambda: let_in_by(cluster, enrolled.config(HONEST).ledger) == [*ALL], 60)
        enrolled.enroll(f"renew {HONEST} --new-key")
        for file in ("directory.signed", "node.key", "node.crt", "ledger-client.pem"):
            enrolled.copy(file, HONEST)
        before, welcome, outages = etcds(), enrolled.config(HONEST).ledger, []
        eventually(lambda: let_in_by(cluster, welcome) == [*ALL], 60)
        enrolled.enroll(f"revoke {HONEST} --superseded")
        enrolled.copy("directory.signed", HONEST)
        eventually(lambda: not before & etcds(), 120, lambda: outages.append(not let_in_by(cluster, welcome)))
        assert let_in_by(cluster, welcome) and not any(outages)


@pytest.mark.processes(minutes=2)
def test_a_member_that_awaits_its_turn_refuses_new_connections(tmp_path, cluster):
    """Member 0's list is written as its supervisor would, and its etcd is not restarted."""
    with deployment(tmp_path, cluster) as enrolled:
        stolen, honest = enrolled.config(STOLEN).ledger, enrolled.config(HONEST).ledger
        eventually(lambda: let_in_by(cluster, stolen) == [*ALL], 60)
        config = load_table(cluster.etcd.member_files[0], MemberConfig)
        member = Clients(config)
        member.learn([f"{read_certificate(stolen.cert_file).serial_number:x}"])
        member.refuse_new_connections()
        assert let_in_by(cluster, stolen) == [1, 2] and let_in_by(cluster, honest) == [*ALL]


@pytest.mark.processes(minutes=2)
def test_the_last_member_lists_a_revoked_key_at_once_and_waits_for_the_others_45_s_at_most(tmp_path, cluster):
    """No etcd runs. The others say for ever that they are restarting."""
    etcd = f"--etcd={cluster.ledger.endpoints[0]}", f"--etcd-ca={cluster.ledger.ca_file}"
    enrolled = Enrolled(tmp_path, 1, "--ledger=etcd", *etcd)
    config = load_table(cluster.etcd.member_files[2], MemberConfig)
    shutil.copy(enrolled.grid / "coordinators.crt", config.ca_file.parent)
    member = supervisor.Supervisor(config)
    with member._client:
        member._others = lambda: [Status(number=at, peer_urls=(), state="running") for at in (0, 1)]
        files = member._clients.write_files()
        member._clients.learn(["ab"])
        assert not member._may_restart(no_news_at=time.monotonic())
        assert [each.serial_number for each in x509.load_pem_x509_crl(files.revoked.read_bytes())] == [0xAB]
        assert member._may_restart(no_news_at=time.monotonic() - 45.0)
    os.close(member._lock)

import signal
import socket
import time
from contextlib import closing, suppress
from types import SimpleNamespace

import httpx
import pytest
from msgspec.structs import replace

from hushgrid.ledger import etcd, renewal
from hushgrid.ledger.gateway import Gateway, Refused, client_context, encoded, http_client
from hushgrid.ledger.location import LedgerConfig, open_ledger, open_reader
from hushgrid.protocol.ledger import Conflict, Unavailable
from hushgrid.system.config import load_table
from hushgrid_etcd.config import MemberConfig
from tests.ledger.support import Cluster, chain, commit, contents, eventually


@pytest.mark.processes
def test_a_leader_that_wakes_up_deposed_commits_nothing(cluster, monkeypatch):
    first, late = chain(2)
    with closing(open_ledger(cluster.ledger, 0)) as paused, closing(open_ledger(cluster.ledger, 0)) as twin:
        commit(paused, first)
        monkeypatch.setattr(renewal, "_OWNER_SILENCE_S", 1.0)  # silent to etcd, as under SIGSTOP
        eventually(twin.lead)
        with pytest.raises(Conflict):
            paused.append(late)  # it follows the head, and the numbers are equal: only the lease differs
        assert not paused.lead()
    assert contents(cluster.ledger) == [first]


@pytest.mark.processes
def test_nor_does_it_replace_its_successors_sealed_totals(cluster, monkeypatch):
    with closing(open_ledger(cluster.ledger, 0)) as paused, closing(open_ledger(cluster.ledger, 1)) as heir:
        eventually(paused.lead)
        with monkeypatch.context() as patch:
            patch.setattr(renewal, "_OWNER_SILENCE_S", 0.0)
            eventually(heir.lead)
        eventually(lambda: heir.post(b"the heir's", "sealed_totals"))
        assert not paused.post(b"late", "sealed_totals")
        eventually(lambda: heir.notice("sealed_totals") == b"the heir's")


@pytest.mark.processes
def test_a_leader_whose_large_packets_are_dropped_loses_the_lead_before_it_has_to_write(cluster, monkeypatch):
    def if_small(url, body, timeout_s):
        if len(body) > 1400:
            raise httpx.ReadTimeout("dropped")
        return Gateway._post(holed._gateway, url, body, timeout_s)

    with closing(open_ledger(cluster.ledger, 0)) as holed, closing(open_ledger(cluster.ledger, 1)) as heir:
        eventually(holed.lead)
        monkeypatch.setattr(holed._gateway, "_post", if_small)
        eventually(lambda: [holed.lead(), heir.lead()] == [False, True])


@pytest.mark.parametrize(("own_is", "then_asked"), [("up", "own"), ("down", "third")])
def test_a_coordinator_goes_back_to_its_own_member_once_a_second_has_confirmed_a_change(own_is, then_asked):
    asked = []

    def answer(request: httpx.Request) -> httpx.Response:
        asked.append(request.url.host)
        if (request.url.host, own_is) == ("own", "down"):
            raise httpx.ConnectError("refused")
        return httpx.Response(200, json={"kvs": [{"value": encoded(b"new")}]})

    members = ["http://own", "http://second", "http://third"]
    with closing(etcd.EtcdReader(httpx.Client(transport=httpx.MockTransport(answer)), members, "")) as reader:
        assert reader.notice() == b"new" and len(set(asked)) > 1
        asked.clear()
        assert reader.notice() == b"new" and asked == [then_asked]


def test_a_silent_member_is_not_asked_to_confirm_each_change():
    asked, value = [], b""

    def answer(request: httpx.Request) -> httpx.Response:
        asked.append(request.url.host)
        if request.url.host == "second":
            raise httpx.ReadTimeout("frozen")
        return httpx.Response(200, json={"kvs": [{"value": encoded(value)}]})

    members = ["http://own", "http://second", "http://third"]
    with closing(etcd.EtcdReader(httpx.Client(transport=httpx.MockTransport(answer)), members, "")) as reader:
        for value in (b"first", b"next"):
            assert reader.notice() == value
    assert asked == ["own", "second", "third", "own", "third"]


@pytest.mark.parametrize("code", [7, 8, 9, 16])
def test_one_members_refusal_stands_only_if_no_other_does_better(code):
    refusing = {"a"}

    def member(request):
        if request.url.host in refusing:
            return httpx.Response(400, json={"code": code, "error": "no", "message": "not for a learner"})
        return httpx.Response(200, json={"from": request.url.host})

    with httpx.Client(transport=httpx.MockTransport(member)) as client:
        gateway = Gateway(client, ["http://a", "http://b"])
        assert gateway.call("kv/range", {}) == {"from": "b"}
        refusing.add("b")
        with pytest.raises(Refused, match="not for a learner"):
            gateway.call("kv/range", {})


@pytest.mark.parametrize("write_s", [0.9, 1.9])
def test_writes_get_through_to_slow_disks(write_s, monkeypatch):
    now, waits_s = [0.0], []

    def sleep(seconds):
        now[0] += seconds

    def member(request):
        waits_s.append(request.extensions["timeout"]["read"])
        sleep(min(waits_s[-1], write_s))
        if waits_s[-1] < write_s:
            raise httpx.ReadTimeout("slow")
        return httpx.Response(200, json={})

    monkeypatch.setattr(
        "hushgrid.ledger.gateway.time", SimpleNamespace(monotonic=lambda: now[0], sleep=sleep)
    )
    with httpx.Client(transport=httpx.MockTransport(member)) as client:
        gateway = Gateway(client, ["http://a", "http://b", "http://c"])
        with suppress(Unavailable):
            gateway.call("kv/txn", {})
        for _ in range(3):
            gateway.call("kv/txn", {})
        write_s = 0.01
        for _ in range(2):
            gateway.call("kv/txn", {})
    assert waits_s[-1] == 0.4


@pytest.mark.processes
def test_a_busy_leader_keeps_the_lead_even_if_etcd_revokes_its_lease(cluster, monkeypatch):
    monkeypatch.setattr(etcd, "GRACE_S", 2.0)  # a test machine may be starved
    with closing(open_ledger(cluster.ledger, 0)) as busy, closing(open_ledger(cluster.ledger, 1)) as rival:
        eventually(busy.lead)
        busy._gateway.call("lease/revoke", {"ID": busy._lease.id})  # as an etcd leader may, after a pause
        until = time.monotonic() + etcd.GRACE_S + 1
        while time.monotonic() < until:
            assert not rival.lead()
            time.sleep(0.1)
        busy.append(chain(1)[0])


@pytest.mark.processes
def test_an_append_whose_answer_is_lost_counts_once(cluster, monkeypatch):
    post, lost = Gateway._post, []

    def forgetful(self, url, body, timeout_s):
        answer = post(self, url, body, timeout_s)
        if url.endswith("txn") and not lost:
            lost.append(answer)
            raise httpx.ReadTimeout("lost")
        return answer

    with closing(open_ledger(cluster.ledger, 0)) as ledger:
        eventually(ledger.lead)
        monkeypatch.setattr(Gateway, "_post", forgetful)
        ledger.append(chain(1)[0])
    assert lost[0]["succeeded"] and contents(cluster.ledger) == chain(1)


@pytest.mark.processes
def test_a_black_hole_among_the_endpoints_is_passed_over(cluster):
    with socket.create_server(("127.0.0.1", 0)) as hole:
        endpoints = (f"https://127.0.0.1:{hole.getsockname()[1]}", *cluster.ledger.endpoints)
        with closing(open_reader(replace(cluster.ledger, endpoints=endpoints))) as reader:
            assert reader.head() is None


@pytest.mark.processes
def test_appends_go_on_while_the_etcd_leader_is_paused(cluster):
    records, paused = chain(3), cluster.etcd_leader()
    alone = replace(cluster.ledger, endpoints=cluster.ledger.endpoints[paused : paused + 1])
    with closing(open_ledger(cluster.ledger, paused)) as ledger, closing(open_reader(alone)) as reader:
        commit(ledger, records[0])
        cluster.send(signal.SIGSTOP, paused)
        with pytest.raises(Unavailable):  # so stopping the supervisor has stopped its etcd
            for _ in range(5000):
                reader.head()
        commit(ledger, records[1])
        cluster.send(signal.SIGCONT, paused)
        assert contents(alone) == records[:2]
        commit(ledger, records[2])


@pytest.mark.processes
def test_every_port_turns_away_strangers(cluster, tmp_path):
    ours, theirs = cluster.ledger, Cluster(tmp_path).ledger
    member = load_table(cluster.etcd.member_files[0], MemberConfig)
    client, peer = f"{ours.endpoints[0]}/version", f"{member.peer_urls[0]}/members"
    status = f"{member.url(member.address.host, member.address.status_port)}/status"

    def admitted(ca, identity):
        files = (identity.cert_file, identity.key_file) if identity else (None, None)
        with http_client(client_context(ca.ca_file, *files)) as http:
            for url in (client, peer, status):
                try:
                    yield http.get(url, timeout=30).is_success
                except httpx.TransportError:
                    yield False

    assert list(admitted(ours, member)) == [True, True, True]
    assert list(admitted(ours, ours)) == [True, False, True]
    for ca, identity in ((ours, None), (ours, theirs), (theirs, ours)):
        assert not any(admitted(ca, identity))


@pytest.mark.parametrize(
    "table",
    [
        {"kind": "etcd"},
        {"endpoints": ("http://a:1",)},
        {"kind": "etcd", "endpoints": ("https://a:1",)},
        {"kind": "etcd", "endpoints": ("http://a:1",), "ca_file": "ca"},
        {"kind": "etcd", "endpoints": ("https://a:1",), "ca_file": "ca", "cert_file": "cert"},
    ],
)
def test_a_config_that_would_quietly_do_something_else_is_refused(table):
    with pytest.raises(ValueError):
        LedgerConfig(**table)

"""A revocation reaches every running broker through the coordinators, and no broker's files are touched."""

import json
import signal
import subprocess
import time
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import psutil
import pytest

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.hand_over import next_index, read_layout
from hushgrid.cli.broker import find_server
from hushgrid.fleet.authority import Authority
from hushgrid.fleet.broker_access import (
    GUARD,
    MAX_PAYLOAD_BYTES,
    MOST_REFUSED,
    TOKEN_FILE,
    BrokerAccess,
    GuardAccess,
    subject,
)
from hushgrid.fleet.directory.revoked_tokens import PAGE_TOKENS, sign_pages, unchecked_page
from hushgrid.fleet.names import Peer
from hushgrid.ledger.source import records_at
from hushgrid.transport.pairs import Pairs
from hushgrid.transport.revocations import KEPT_FILE, PAGE, RevokedTokens
from hushgrid_testbed.cluster.brokers import broker_argv
from tests.authority.enrolled import Enrolled
from tests.support import eventually, free_port
from tests.transport.clients import Holder
from tests.transport.support import COORDINATOR, HOST_0, HOST_1, Brokered, Network, config_of, next_version

OTHER_COORDINATOR = Peer("coordinator", 1)


class Revoking(Brokered):
    def start(self, peer):
        """A coordinator watches every broker, as a real one does."""
        end = super().start(peer)
        if peer.role == "coordinator":
            end.links.close()
            end.links = Pairs(self.loop, config_of(self.made, peer), end.membership, end)
        return end

    def holders(self, peer):
        """Returns one with this node's token at each server."""
        return [Holder(self, self.keys(peer), server.address) for server in self.servers]

    def connected(self, holders):
        self.until(lambda: all(each.nats.up for each in holders))
        return holders

    def refuses(self, holders):
        return self.until(lambda: all(each.is_refused for each in holders))

    def serial(self, peer):
        end = self.start(peer)
        end.close()
        return end.membership.identity.credential.serial

    def revoke(self, *serials):
        self.made.publish(next_version(self.made.directory, revoked=self.made.directory.revoked | {*serials}))

    def folder(self, number):
        return self.made.folder / f"broker-{number}"

    def reload_broker(self, number):
        """Returns once the server has read its config again, which a changed setting shows."""
        path, log = self.folder(number) / "nats.conf", self.folder(number) / "reloaded.log"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"log_file": str(log)}))
        self.brokers[number].send_signal(signal.SIGHUP)
        self.until(lambda: log.exists() and "Reloaded server configuration" in log.read_text())

    def stop_broker(self, number):
        helpers = psutil.Process(self.brokers[number].pid).children(recursive=True)
        self.brokers[number].kill()
        self.brokers[number].wait()
        self.until(lambda: not any(map(is_alive, helpers)))


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.fixture
def net(tmp_path):
    with closing(Revoking(tmp_path, coordinators=2)) as network:
        yield network


@pytest.mark.processes
def test_each_revocation_ends_that_tokens_connections_at_both_brokers_and_no_others(net):
    coordinator, innocent = net.start(COORDINATOR), net.connected(net.holders(HOST_1))
    for peer in HOST_0, OTHER_COORDINATOR, Peer("host", 2):
        thieves = net.connected(net.holders(peer))
        net.revoke(net.serial(peer))
        assert net.refuses(thieves)
    assert [(each.connections, each.errors) for each in innocent] == [(1, [])] * 2
    assert "unknown_peer" not in coordinator.dropped


@pytest.mark.processes
def test_a_host_of_any_cell_is_refused_though_the_coordinator_runs_only_the_first(tmp_path):
    with closing(Revoking(tmp_path, hosts=12, agents=24, cell_hosts=4)) as net:
        net.start(COORDINATOR)
        hosts = {net.made.directory.fleet.cell_of(host): Peer("host", host) for host in range(12)}
        assert len(hosts) > 2
        owners = {}
        for host in hosts.values():
            thieves = net.connected(net.holders(host))
            owners[net.serial(host)] = host.number
            net.made.publish(
                next_version(net.made.directory, revoked=frozenset(owners), revoked_hosts=owners)
            )
            assert net.refuses(thieves) and not net.made.published.index.revoked_tokens


@pytest.mark.processes
def test_a_broker_that_restarts_remembers_with_no_coordinator_up(net):
    coordinator = net.start(COORDINATOR)
    net.revoke(net.serial(HOST_0))
    net.until((net.folder(0) / KEPT_FILE).exists)
    coordinator.close()
    net.stop_broker(0)
    net.brokers[0] = net.start_broker(0)
    assert net.refuses(net.holders(HOST_0)[:1])


@pytest.mark.processes
def test_a_revoked_token_does_not_get_into_a_restarted_broker_even_once(net):
    net.start(COORDINATOR)
    net.revoke(net.serial(HOST_0), net.serial(OTHER_COORDINATOR))
    net.until((net.folder(0) / KEPT_FILE).exists)
    net.stop_broker(0)
    *thieves, innocent = (net.holders(peer)[0] for peer in (HOST_0, OTHER_COORDINATOR, HOST_1))
    net.brokers[0] = net.start_broker(0)
    assert net.refuses(thieves) and net.connected([innocent])
    assert [each.connections for each in thieves] == [0, 0]


@pytest.mark.processes
def test_a_revoked_token_does_not_get_into_a_reloaded_broker_even_once(net):
    net.start(COORDINATOR)
    thieves, innocent = net.connected(net.holders(HOST_0)), net.connected(net.holders(HOST_1))
    net.revoke(net.serial(HOST_0))
    net.refuses(thieves)
    for each in thieves:
        each.nats.close()
    net.reload_broker(0)
    thief = net.holders(HOST_0)[0]
    net.until(lambda: thief.is_refused or thief.connections)
    assert (thief.connections, innocent[0].connections) == (0, 1)


@pytest.mark.processes
def test_a_broker_that_was_down_and_has_a_damaged_file_catches_up_on_many_pages(net):
    net.stop_broker(0)
    (net.folder(0) / KEPT_FILE).write_bytes(b"\x91\xc4\x03bad")
    serials = range(1, 6 * PAGE_TOKENS)
    net.revoke(*serials)
    net.start(COORDINATOR)
    net.brokers[0] = net.start_broker(0)
    access = BrokerAccess(net.made.authority)
    tokens = [access.token(HOST_0, serial, time.time() + 3600, 1) for serial in serials[::PAGE_TOKENS]]
    assert net.refuses([Holder(net, net.keys(HOST_0), net.servers[0].address, token) for token in tokens])


@pytest.mark.processes
def test_a_guard_that_is_killed_is_replaced_and_finds_the_connections_from_before(net):
    access, address = BrokerAccess(net.made.authority), net.servers[0].address

    def connect(serials):
        tokens = [access.token(Peer("host", serial), serial, time.time() + 3600, 1) for serial in serials]
        return net.connected([Holder(net, net.keys(HOST_0), address, token) for token in tokens])

    first, innocent, last = connect([1]), connect(range(3, 303)), connect([2])
    _, guard = psutil.Process(net.brokers[0].pid).children(recursive=True)
    guard.kill()
    net.revoke(1, 2)
    net.start(COORDINATOR)
    assert net.refuses(first + last)
    assert all(each.connections == 1 and each.nats.up for each in innocent)


@pytest.mark.processes
def test_a_guard_beside_a_server_of_ones_own_revokes_there_and_outlives_its_restart_and_reload(net):
    def start_bare_server():
        net.stop_broker(0)
        argv = [find_server(), "--config", "nats.conf"]
        net.brokers[0] = subprocess.Popen(argv, cwd=net.folder(0), stderr=subprocess.DEVNULL)

    start_bare_server()
    net.brokers.append(subprocess.Popen([*broker_argv(net.folder(0) / "nats.conf"), "--guard-only"]))
    net.revoke(net.serial(HOST_0))
    net.start(COORDINATOR)
    assert net.refuses(net.holders(HOST_0)[:1])
    start_bare_server()
    assert net.refuses(net.holders(HOST_0)[:1])
    net.reload_broker(0)
    assert net.refuses(net.holders(HOST_0)[:1])


@pytest.mark.processes
def test_a_revocation_in_the_config_of_an_earlier_release_outlasts_the_guards_own(net):
    net.stop_broker(0)
    path = net.folder(0) / "nats.conf"
    config, user = json.loads(path.read_text()), BrokerAccess(net.made.authority)._user(net.serial(HOST_0))
    access = GuardAccess(config, (net.folder(0) / "guard.key").read_bytes())
    config["resolver_preload"][access.account] = access.account_jwt([user])
    path.write_text(json.dumps(config))
    net.brokers[0] = net.start_broker(0)
    net.revoke(net.serial(HOST_1))
    net.start(COORDINATOR)
    assert net.refuses(net.holders(HOST_1)[:1]) and net.refuses(net.holders(HOST_0)[:1])


@pytest.mark.processes
def test_a_guard_takes_no_forged_altered_or_older_page(net):
    net.stop_broker(0)
    folder, key = net.folder(0), net.made.authority.key
    access = GuardAccess(json.loads((folder / "nats.conf").read_text()), (folder / "guard.key").read_bytes())
    revoked = RevokedTokens(SimpleNamespace(), access, folder)
    users = [BrokerAccess(net.made.authority)._user(serial) for serial in range(4)]
    (true,), (older,) = sign_pages(key, 0, [0], 5, ()), sign_pages(key, 0, [1], 4, ())
    (forged,), (altered,) = (
        sign_pages(Authority.create().key, 0, [2], 6, ()),
        sign_pages(key, 0, [3, 9], 6, ()),
    )
    for page in true, older, forged, altered[:-1] + bytes([altered[-1] ^ 1]), b"":
        revoked.hear(subject("coordinator-0", GUARD).encode(), PAGE + page)
    assert [user in revoked for user in users] == [True, False, False, False]
    assert len(access.account_jwt(f"{n:056}" for n in range(MOST_REFUSED))) < MAX_PAYLOAD_BYTES


def test_a_page_changes_only_with_its_serial_numbers():
    key = Authority.create().key
    first = sign_pages(key, 3, [7, 8], 5, ())
    assert sign_pages(key, 3, [], 5, ()) == () and sign_pages(key, 3, [7, 8], 6, first) == first
    for serials in [7, 9], []:
        (page,) = map(unchecked_page, sign_pages(key, 3, serials, 6, first))
        assert (page.version, len(page.users)) == (6, len(serials))


@pytest.mark.processes
def test_the_enrolment_service_tells_a_broker_of_revocations_that_no_coordinator_does(tmp_path):
    names = "coordinator-0", "host-1"
    with (
        Enrolled(tmp_path, 2, "--period-s", 3, broker=True) as market,
        closing(Network(tmp_path / "thief")) as net,
    ):
        ((address,),) = market.membership("host-1").directory.brokers
        market.start("broker-0")
        innocent, *thieves = (Holder(net, market.machine(name), address) for name in ("host-0", *names))
        net.until(lambda: all(each.nats.up for each in (innocent, *thieves)))
        for name in names:
            market.enroll(f"revoke {name}")
        market.run("auditor-0", "enroll", str(market.grid), "serve")
        net.until(lambda: all(each.is_refused for each in thieves))
        assert innocent.nats.up


@pytest.mark.processes
def test_the_auditor_does_not_wait_for_a_revoked_lone_coordinator_to_bring_the_news(tmp_path):
    with Enrolled(tmp_path, 1) as market:
        market.start("auditor-0")
        eventually(lambda: "using the log" in (market.machine("auditor-0") / "log").read_text())
        market.enroll("revoke coordinator-0")
        log = market.machine("auditor-0") / "log"
        eventually(lambda: "adopted a directory" in log.read_text(), 60, lambda: next_index(market.grid, ()))


@pytest.mark.processes
def test_nor_does_it_sign_for_one_whose_partner_is_down_even_after_a_restart(tmp_path, monkeypatch):
    def refusals():
        lines = (market.machine("auditor-0") / "log").read_text().splitlines()
        return [json.loads(line)["count"] for line in lines if '"dropped"' in line and '"revoked"' in line]

    with Enrolled(tmp_path, 1, "--period-s", 2) as market:
        with monkeypatch.context() as patch:  # the partner never runs, so a SQLite ledger will do
            patch.setattr(
                Deployment, "add_coordinator", lambda self, at: self.register.add_server("coordinator", at)
            )
            market.enroll(f"coordinator --address 127.0.0.1:{free_port()}")
        for name in "coordinator-0", "auditor-0", "host-0":
            market.copy("directory.signed", name)
        market.start()
        market.await_fresh(10.0)
        market.enroll("revoke coordinator-0")
        eventually(refusals)
        refused_at = time.time()
        for times in 1, 2:
            eventually(lambda times=times: refusals().count(8) == times)
            market.stop("auditor-0")
            market.start("auditor-0")
        ledger = market.machine("coordinator-0") / "node.toml"
        assert all(record.committed_at < refused_at for record in records_at(ledger))
        assert not market.membership("auditor-0").revoked_keys  # the offer may hold a change that must wait
        market.copy("directory.signed")
        eventually(lambda: "adopted a directory" in (market.machine("auditor-0") / "log").read_text())


def test_an_offer_that_only_supersedes_a_key_stops_no_coordinator(tmp_path):
    market = Enrolled(tmp_path, 1)
    auditor = market.membership("auditor-0")
    market.enroll("renew coordinator-0 --new-key")
    market.enroll("revoke coordinator-0 --superseded")
    auditor.take_offer((market.grid / "directory.signed").read_bytes())
    assert auditor.waiting_offer() and not auditor.offer_revokes(COORDINATOR)


@pytest.mark.processes
def test_the_service_tells_a_coordinator_that_it_is_revoked_and_gives_it_no_directory(tmp_path):
    with Enrolled(tmp_path, 1, "--period-s", 5, broker=True) as market:
        market.start("broker-0", "coordinator-0")
        market.run("host-0", "enroll", str(market.grid), "serve")
        log = market.machine("coordinator-0") / "log"
        market.enroll("rules --min-homes 4")
        eventually(lambda: "adopted a directory" in log.read_text())
        market.enroll("revoke coordinator-0")
        eventually(lambda: "its certificate is revoked" in log.read_text())
        assert log.read_text().count("adopted a directory") == 1


def test_the_service_goes_on_telling_a_revoked_coordinator_while_the_auditor_trusts_it(tmp_path, monkeypatch):
    market = Enrolled(tmp_path, 1, broker=True)
    market.enroll("revoke coordinator-0")
    for in_use, told in (1, ["coordinator-0"]), (99, []):
        answers = Mock(return_value={Peer("auditor", 0): in_use})
        monkeypatch.setattr("hushgrid.authority.deployment.Deployment.tell_auditor", answers)
        for _ in range(3):
            next_index(market.grid, ())
        assert read_layout(market.grid).newly_revoked == told


def test_the_enrolment_service_answers_no_revoked_coordinator(tmp_path):
    market = Enrolled(tmp_path, 1, broker=True)
    market.enroll("revoke coordinator-0")
    assert read_layout(market.grid).coordinators == []
    market.enroll("renew coordinator-0 --new-key")
    assert read_layout(market.grid).coordinators == ["coordinator-0"]


@pytest.mark.processes
def test_the_revoke_command_ends_a_stolen_token_and_the_market_goes_on_with_its_successor(tmp_path):
    with (
        Enrolled(tmp_path, 2, "--period-s", 3, broker=True) as market,
        closing(Network(tmp_path / "thief")) as net,
    ):
        config = market.grid / "nodes/broker-0/nats.conf"
        written = config.stat().st_mtime_ns
        market.start()
        market.await_fresh(20.0)
        ((address,),) = market.membership("host-1").directory.brokers
        thief = Holder(net, market.machine("host-1"), address)
        net.until(lambda: thief.nats.up)
        market.enroll("renew host-1 --new-key")
        for file in "node.key", "node.crt", TOKEN_FILE:
            market.copy(file, "host-1")
        assert "restart" not in market.enroll("revoke host-1 --superseded")
        market.copy("directory.signed")
        eventually(lambda: thief.is_refused, 60, net.step)
        market.await_fresh(20.0)
        market.enroll("host --homes 1")
        assert config.stat().st_mtime_ns == written and market.exit_code("broker-0") is None

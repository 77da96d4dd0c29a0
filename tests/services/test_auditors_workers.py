"""A real replica with real workers, on its own machine or with addresses of their own."""

import dataclasses
import itertools
import multiprocessing
import signal
import socket
import sys
import time
from contextlib import ExitStack, suppress
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import psutil
import pytest

from hushgrid.fleet.broker_servers import Server
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.names import Peer
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.price_grid import price_grid
from hushgrid.market.timetable import Timetable
from hushgrid.proof import Commitment, Row
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.workers import Alive, owner_of
from hushgrid.protocol.opened import digest_of_inputs, to_kw
from hushgrid.protocol.record import pack_flags
from hushgrid.protocol.step import Context
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.pool import addresses_of_workers
from hushgrid.services.auditor.worker_keys import KNOWN_FILE, check_introduction, introduction, workers_key
from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.transport import worker_links
from hushgrid.transport.config import load_config
from hushgrid.transport.handed_callers import first_byte_for
from hushgrid.transport.worker_links import ConcentratorRuntime
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.cluster.provision import host_key, provision
from hushgrid_testbed.simulator.cluster import make_fleet
from hushgrid_testbed.simulator.stores import FixedMembership
from hushgrid_testbed.stand_in.cell import Homes, MadeProofs
from hushgrid_testbed.stand_in.keys import HomeKeys
from tests.protocol.auditor.support import Clock

AUDITOR, LEADER, CONCENTRATOR = (Peer(role, 0) for role in ("auditor", "coordinator", "concentrator"))
HOMES, BID_KW, PATIENCE_S = 60, 2.0, 90


def patiently(attempt):
    """Returns its first true result. A connection that fails counts as none."""
    give_up_at = time.monotonic() + PATIENCE_S
    while time.monotonic() < give_up_at:
        with suppress(OSError):
            if result := attempt():
                return result
        time.sleep(0.1)
    raise AssertionError(f"{attempt} never succeeded")


class Caller:
    def __init__(self, identity: Identity, port: int, first_byte: bytes = b"") -> None:
        """Raises `OSError` unless it is welcomed."""
        connection = socket.create_connection(("127.0.0.1", port), PATIENCE_S)
        connection.send(first_byte)
        self._tls = identity.dialling.wrap_socket(connection)
        self._file = self._tls.makefile("rb")
        self.certificate = self._tls.getpeercert(binary_form=True)
        self.frame()

    def send(self, message) -> None:
        frame = m.encode(message)
        self._tls.sendall(len(frame).to_bytes(4) + frame)

    def frame(self) -> bytes:
        if not (header := self._file.read(4)):
            raise ConnectionResetError
        return self._file.read(int.from_bytes(header))

    def hear(self, kind):
        return next(said for _ in itertools.count() if isinstance(said := m.decode(self.frame()), kind))

    def opening(self, request: m.AskOpening) -> m.Opening | None:
        """Requests are taken in order, so the answer to a second shows that the first has been dropped."""
        self.send(request)
        self.send(m.AskStanding(2, 0))
        said = self.hear(m.AuditReply)
        return said if isinstance(said, m.Opening) and self.hear(m.AuditStanding) else None


class Deployed:
    def __init__(self, folder, stack: ExitStack, is_remote: bool) -> None:
        self._stack, ports = stack, Ports()
        stack.callback(ports.close)
        self._port, self._workers_ports = ports.reserve(), [ports.reserve() for _ in range(2 * is_remote)]
        workers = tuple(f"127.0.0.1:{port}" for port in self._workers_ports) or 2
        nodes = [
            (
                f"127.0.0.1:{self._port}",
                AuditorConfig(number=0, log=LedgerConfig(), workers=workers, timetable=Timetable(None)),
            ),
            (f"127.0.0.1:{ports.reserve()}", CoordinatorConfig(number=0, ledger=LedgerConfig())),
            (f"127.0.0.1:{ports.reserve()}", ConcentratorConfig(number=0)),
        ]
        agents = np.arange(HOMES, dtype=np.int32)
        fleet = make_fleet(agents < 0, agents, 50.0, 80.0, rating_kw=np.full(HOMES, 10.0))
        broker = Server.at(f"127.0.0.1:{ports.reserve_in_a_row(2)}")
        self.made = provision(folder, fleet, nodes, [broker], cell_hosts=15)
        self.fleet = self.made.published.fleet
        self.remote = [self.start("--worker", f"127.0.0.1:{port}") for port in self._workers_ports]
        self.replica = self.start()

    def start(self, *options: str) -> psutil.Popen:
        command = [sys.executable, "-m", "hushgrid.cli", "auditor", self.made.config_path(AUDITOR), *options]
        process = psutil.Popen(command)
        self._stack.callback(lambda: process.is_running() and (process.kill(), process.wait()))
        return process

    def identity(self, peer: Peer) -> Identity:
        return Identity(self.made.config_path(peer).parent, peer)

    def call(self, peer: Peer, worker: int | None = None) -> Caller:
        if worker is not None and self._workers_ports:
            return Caller(self.identity(peer), self._workers_ports[worker])
        return Caller(self.identity(peer), self._port, b"" if worker is None else first_byte_for(worker))

    def sum(self, announce: m.Announce, number: int, present) -> m.CellTotal:
        """Has that cell's worker check its proofs."""
        cell, context, auditors = self.fleet.cell(number), Context(Clock()), self.made.published.auditor
        homes = Homes(
            None, lambda n: HomeKeys.of(host_key(self.made.authority, n), n, auditors.exchange_key), None
        )
        book = MadeProofs(context, FixedMembership(self.fleet, 0), cell, announce)
        *_, total = book.make(
            homes.of(cell), lambda _: 0 * announce.ladder + BID_KW, present[cell.agent_numbers]
        )

        def hand_in():
            worker = self.call(CONCENTRATOR, owner_of(number, [True, True]))
            for _, proofs in context.step.send:
                worker.send(proofs)
            worker.send(m.AskSeals(announce, number, book.plan, 1, total.participants))
            worker._tls.settimeout(3)  # it is silent until it has been given its cells
            return worker.hear(m.Seals).total

        patiently(hand_in)
        return total


@pytest.fixture(params=["local", "remote"])
def deployed(tmp_path, request):
    with ExitStack() as stack:
        yield Deployed(tmp_path, stack, request.param == "remote")


@pytest.mark.processes
def test_a_set_that_only_workers_have_checked_is_opened_and_again_alike_after_a_restart(deployed):
    fleet, leader = deployed.fleet, patiently(lambda: deployed.call(LEADER))
    leader.send(m.AskTerm(1, 0, None))
    leader.send(m.AskStanding(1, 0))
    probes, token = price_grid(fleet.limits)[:5].tolist(), leader.hear(m.AuditStanding).token
    announce = m.Announce(0, 1, 1, fleet.version, 0.0, probes, token)
    present = fleet.active & (fleet.agent_numbers % 10 > 0)
    totals = [deployed.sum(announce, cell, present) for cell in fleet.cells[1:]]
    inputs = digest_of_inputs([Commitment.sum([Commitment(*each.inputs) for each in totals]).data])

    leader.send(m.AskOpening(1, 0, announce, pack_flags(fleet.active), 0, True, inputs))
    assert leader.hear(m.AuditReply) == m.AuditRefusal(1, "unproved")
    request = m.AskOpening(1, 0, announce, pack_flags(present), 0, True, inputs)
    opening = patiently(lambda: leader.opening(request))
    sealed = sum(Row(*each.rows).cell(0) for each in totals)
    total_kw = to_kw(sealed - int.from_bytes(opening.total, "little", signed=True))
    assert total_kw == pytest.approx(BID_KW * present.sum())

    own_workers = deployed.replica.children()
    deployed.replica.kill()
    patiently(lambda: not any(each.is_running() and each.status() != "zombie" for each in own_workers))
    deployed.start()
    leader = patiently(lambda: deployed.call(LEADER))
    assert patiently(lambda: leader.opening(request)) == opening


@pytest.mark.processes
def test_a_worker_answers_no_coordinator_and_no_revoked_concentrator(deployed):
    worker = patiently(lambda: deployed.call(CONCENTRATOR, 0))
    for stranger in (LEADER, *[AUDITOR] * bool(deployed.replica.children())):
        with pytest.raises(ConnectionError):
            deployed.call(stranger, 0)
    made, serial = deployed.made, deployed.identity(CONCENTRATOR).credential.serial
    fleet = dataclasses.replace(made.directory.fleet, version=deployed.fleet.version + 1)
    made.publish(dataclasses.replace(made.directory, fleet=fleet, revoked=frozenset({serial})))
    with pytest.raises(ConnectionError):
        worker.frame()
    with pytest.raises(ConnectionError):
        deployed.call(CONCENTRATOR, 0)


@pytest.mark.processes
def test_the_replicas_key_does_not_pass_for_a_remote_workers(tmp_path):
    """The test stands at a dead worker's address, with the replica's key and certificate."""
    with ExitStack() as stack:
        deployed = Deployed(tmp_path, stack, is_remote=True)
        config = load_config(deployed.made.config_path(AUDITOR), AuditorConfig)
        patiently(lambda: config.workers[0] in (config.data_dir / KNOWN_FILE).read_text())
        deployed.remote[0].kill()
        deployed.remote[0].wait()
        server = stack.enter_context(socket.create_server(parse_address(config.workers[0])))
        server.settimeout(PATIENCE_S)

        def is_sent_the_secret(first_words) -> bool:
            connection = server.accept()[0]
            connection.settimeout(PATIENCE_S)
            with deployed.identity(AUDITOR).answering.wrap_socket(connection, server_side=True) as link:
                frame = msgspec.msgpack.encode(first_words(link.get_channel_binding()))
                link.sendall(bytes(4) + len(frame).to_bytes(4) + frame)
                with suppress(ConnectionError):
                    return bool(link.recv(1))
            return False

        true_key = workers_key(config.data_dir)
        assert not is_sent_the_secret(lambda _: Alive(True))
        assert not is_sent_the_secret(partial(introduction, workers_key(tmp_path / "another")))
        assert not is_sent_the_secret(lambda _: introduction(true_key, b"another link's"))
        assert is_sent_the_secret(partial(introduction, true_key))


def ask_as_a_cell(deployed, can_reach_workers: bool) -> dict[str, int]:
    """Runs a concentrator until the replica or its worker has answered. Returns what it has counted."""
    runtime = ConcentratorRuntime(load_config(deployed.made.config_path(CONCENTRATOR), ConcentratorConfig))
    announce = m.Announce(0, 1, 1, deployed.fleet.version, 0.0, price_grid(deployed.fleet.limits).tolist())
    if not can_reach_workers:
        worker_links.connect = AsyncMock(side_effect=ConnectionRefusedError)

    def poll() -> float:
        runtime.send([*runtime._listed], m.AskSeals(announce, 1, 0, 1, b""))
        return 0.1

    with runtime:
        runtime.run(Mock(poll=poll, receive=lambda *_: signal.raise_signal(signal.SIGTERM)))
    return dict(runtime.dropped)


@pytest.mark.processes
@pytest.mark.parametrize("deployed", ["remote"], indirect=True)
@pytest.mark.parametrize("can_reach_workers", [True, False])
def test_the_replica_stands_in_only_for_a_worker_that_a_concentrator_cannot_reach(
    deployed, can_reach_workers
):
    patiently(
        lambda: all(deployed.call(CONCENTRATOR).hear(m.Workers).addresses) and deployed.call(CONCENTRATOR, 0)
    )
    forks = multiprocessing.get_context("fork")
    counts = forks.Queue()
    forks.Process(target=lambda: counts.put(ask_as_a_cell(deployed, can_reach_workers)), daemon=True).start()
    assert ("worker_out_of_reach" in counts.get(timeout=PATIENCE_S)) != can_reach_workers


@pytest.mark.parametrize(
    ("hosts", "cores", "workers"), [(9999, 8, 0), (10_000, 8, 2), (10**6, 8, 8), (10**6, 1, 0)]
)
def test_by_default_only_a_large_fleet_has_workers_and_no_more_than_cores(monkeypatch, hosts, cores, workers):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(cores))
    directory = Mock(cells=range(hosts // 2500), fleet=Mock(hosts=hosts))
    assert addresses_of_workers(Mock(workers=None), directory) == [""] * workers


def test_only_the_cells_of_a_worker_that_is_down_move_and_they_spread_evenly():
    usual, now = ([owner_of(cell, [True, up, True, True]) for cell in range(25)] for up in (True, False))
    assert {before for before, after in zip(usual, now, strict=True) if before != after} == {1}
    assert [now.count(worker) for worker in (None, 0, 1, 2, 3)] == [1, 8, 0, 8, 8]
    assert owner_of(5, [False, False]) is None


@pytest.mark.parametrize("value", ["-1", "129", '["nowhere"]', '["a:1", "a:1"]', '"many"'])
def test_a_wrong_value_for_workers_is_named(tmp_path, value):
    (path := tmp_path / "node.toml").write_text(f"number = 0\nworkers = {value}\n[log]\n")
    with pytest.raises(BadInput, match="workers`"):
        load_config(path, AuditorConfig)


@pytest.mark.parametrize(("was_answered", "since"), [(False, 100.0), (True, 108.0)])
def test_a_link_that_times_out_has_failed_since_its_first_unanswered_frame(monkeypatch, was_answered, since):
    clock = Mock()
    monkeypatch.setattr(worker_links, "time", clock)
    monkeypatch.setattr(worker_links, "Link", Mock())
    loop = Mock(create_task=lambda dialling: dialling.close() or Mock())
    link = worker_links.LinkToAWorker(loop, Mock(), AUDITOR, AsyncMock(), 10.0, Mock())
    for clock.monotonic.return_value in (100.0, 101.0):
        link.send(b"proofs")
    if was_answered:
        link.link_frame(Mock(), memoryview(b"seals"))
    clock.monotonic.return_value = 108.0
    link.link_closed(Mock(), None)
    assert link.failing_since == since


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="an unnamed worker's first key is trusted"
)
def test_a_stranger_is_refused_at_an_address_whose_key_the_board_has_not_named(tmp_path):
    replica, said = (
        SimpleNamespace(keys=tmp_path, data_dir=tmp_path),
        introduction(workers_key(tmp_path), b"link"),
    )
    with pytest.raises(Rejected):
        check_introduction(said, b"link", "w1.example:7301", replica)

"""Members whose etcd can't start, whose copy is slow, or whose old log is unreadable."""

import contextlib
import shutil
import socket
import threading
import time

import pytest
from msgspec.structs import replace

from hushgrid.ledger.gateway import Gateway, client_context, encoded, http_client
from hushgrid.system.config import load_table, write_table
from hushgrid_etcd.config import MemberConfig
from hushgrid_etcd.disk import Disk
from hushgrid_etcd.process import PROGRAM_VARIABLE, find_etcd
from hushgrid_etcd.status import ask
from tests.ledger.support import ALL, chain, contents, fill
from tests.support import eventually

pytestmark = pytest.mark.processes(minutes=2)

RECORDS = chain(13)


@pytest.fixture
def cluster(own_cluster):
    return own_cluster


def config_of(cluster, number):
    return load_table(cluster.etcd.member_files[number], MemberConfig)


def failures(cluster, number):
    with http_client(client_context(None, None, None)) as client, contextlib.suppress(ConnectionError):
        return ask(client, config_of(cluster, number), number).failures
    return 0


@contextlib.contextmanager
def busy_port(cluster, _):
    with socket.create_server(("127.0.0.1", config_of(cluster, 0).address.founding_port)):
        cluster.start(0)
        yield


@contextlib.contextmanager
def crashes(cluster, tmp_path):
    """As Go does when memory is short."""
    program, short = tmp_path / "crashing-etcd", tmp_path / "short-of-memory"
    program.write_text(f'#!/bin/sh\n[ "$1" != --version -a -e {short} ] && exit 2\nexec {find_etcd()} "$@"\n')
    program.chmod(0o755)
    short.touch()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(PROGRAM_VARIABLE, str(program))
        cluster.start(0)
    yield
    short.unlink()


@pytest.mark.parametrize("fault", [busy_port, crashes])
def test_the_only_disk_with_the_newest_records_is_waited_for_while_its_etcd_cant_start(
    cluster, tmp_path, capfd, fault
):
    fill(cluster.ledger, RECORDS[:10])
    cluster.kill(1)
    old = cluster.copy_disk(1)
    cluster.heal()
    cluster.kill(2)
    fill(cluster.ledger, RECORDS[10:])
    cluster.kill(0, 1)
    cluster.swap_disk(1, old)
    for note in cluster.disks[0].rglob("verified-heads"):  # as if the scrub had not come round again
        note.unlink()
    with fault(cluster, tmp_path):
        cluster.start(1, 2)
        eventually(lambda: failures(cluster, 0) > 5 or cluster.etcd.serving())
    assert contents(cluster.ledger) == RECORDS
    assert "waiting for member 0 (it keeps starting over" in capfd.readouterr().err


def test_a_member_whose_etcd_cant_start_gives_way_to_one_that_holds_as_much(cluster):
    fill(cluster.ledger, RECORDS)
    cluster.kill(*ALL)
    best = max(ALL, key=lambda number: Disk(cluster.disks[number]).most_complete().log.last)
    for number, copy in [(number, cluster.copy_disk(best)) for number in ALL]:
        cluster.swap_disk(number, copy)
    with busy_port(cluster, None):
        cluster.start(1, 2)
        cluster.await_serving(*ALL)
    assert contents(cluster.ledger) == RECORDS


@pytest.mark.parametrize("down", [(2,), ALL], ids=["alone", "blackout"])
def test_a_member_whose_old_log_cant_be_read_sets_it_aside_and_rejoins(cluster, down):
    fill(cluster.ledger, RECORDS)
    cluster.kill(*down)
    for file in [*cluster.disks[2].rglob("*.wal"), *cluster.disks[2].rglob("verified-heads")]:
        file.unlink()
        file.symlink_to("/proc/self/mem")  # reading it gives EIO, as a bad sector does
    cluster.heal()
    assert contents(cluster.ledger) == RECORDS
    assert any(cluster.disks[2].glob("damaged-*"))


def test_the_others_say_whom_they_wait_for_if_a_member_cant_look_at_its_disk(cluster, capfd):
    cluster.kill(*ALL)
    [log] = cluster.disks[2].rglob("*.wal")
    log.unlink()
    log.mkdir()
    cluster.start(*ALL)
    eventually(lambda: "waiting for member 2 (it keeps starting over" in capfd.readouterr().err, 60)


def test_a_member_that_was_killed_in_mid_rejoin_never_holds_three_copies(cluster):
    fill(cluster.ledger, RECORDS)
    cluster.kill(2)
    disk = cluster.disks[2]
    old = shutil.move(cluster.copy_disk(2), cluster.folder / "old")
    [verified] = old.glob("life-*")
    cluster.heal()
    eventually(lambda: not (disk / verified.name).exists())
    cluster.kill(2)
    verified.rename(disk / verified.name)  # as if the kill had come just before it was deleted
    most = 0

    def has_rejoined():
        nonlocal most
        most = max(most, len([*disk.glob("life-*")]))
        return 2 in cluster.etcd.serving()

    cluster.start(2)
    eventually(has_rejoined)
    assert most == 2 and contents(cluster.ledger) == RECORDS


@contextlib.contextmanager
def relay(port, bytes_per_s):
    """From 127.0.0.1 to 127.0.0.2."""

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 14):
                sink.sendall(data)
                time.sleep(len(data) / bytes_per_s)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def carry(near):
        with near, contextlib.suppress(OSError), socket.create_connection(("127.0.0.2", port)) as far:
            threading.Thread(target=pump, args=(far, near), daemon=True).start()
            pump(near, far)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=carry, args=(server.accept()[0],), daemon=True).start()

    def listen():
        with contextlib.suppress(OSError):  # an etcd that was killed may give up its lock before its port
            return socket.create_server(("127.0.0.1", port))

    with eventually(listen) as server:
        threading.Thread(target=accept, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown(socket.SHUT_RDWR)


def test_after_a_blackout_a_copy_that_takes_25_s_is_not_begun_again(cluster, capfd):
    fill(cluster.ledger, RECORDS)
    with http_client(client_context(None, None, None)) as client:
        gateway = Gateway(client, cluster.ledger.endpoints)
        for number in range(2300):  # enough for a snapshot
            gateway.call(
                "kv/put", {"key": encoded("ballast"), "value": encoded(bytes(number % 10 * 500))}, within_s=90
            )
    cluster.kill(*ALL)
    size = max(file.stat().st_size for disk in cluster.disks for file in disk.rglob("db"))
    with contextlib.ExitStack() as relays:
        for number in ALL:
            config = config_of(cluster, number)
            write_table(cluster.etcd.member_files[number], replace(config, listen="127.0.0.2"))
            for port in config.address.ports:
                relays.enter_context(relay(port, size / 25 if port == config.address.peer_port else 1e12))
        capfd.readouterr()
        began_at = time.monotonic()
        cluster.start(*ALL)
        eventually(cluster.etcd.serving)
        assert time.monotonic() - began_at > 20
        assert "find no quorum" not in capfd.readouterr().err
        assert contents(cluster.ledger) == RECORDS

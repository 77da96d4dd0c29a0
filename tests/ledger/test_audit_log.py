"""The auditor's log, on both stores."""

import hashlib
import os
import shutil
import signal
import socket
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import msgspec
import pytest

from hushgrid.ledger.audit.location import open_audit_log, open_audit_reader
from hushgrid.ledger.audit.restarts import Restarts
from hushgrid.ledger.audit.store import KEPT_INTERVALS
from hushgrid.ledger.chain import BrokenChain
from hushgrid.ledger.etcd_store import connect, only_value
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.auditor.log import (
    Begun,
    ChainEnd,
    Countersigned,
    IntervalLog,
    Newest,
    Opened,
    SetFixed,
)
from hushgrid.protocol.ledger import Conflict, Unavailable
from hushgrid_etcd.process import find_etcd
from hushgrid_etcd.replica import Replica
from tests.ledger.support import ALL, chain, eventually, fill
from tests.support import free_port


def entries_of(interval):
    fixed = SetFixed(interval, 0, 7, b"digest", b"participants", b"left out", 200, 210)
    return [Begun(interval, b"token", 1.5), fixed, Opened(interval, 0, 40.0), Countersigned(interval, b"r")]


def add(log, entries):
    """As an auditor would: it reads again after any failure, and finds out whether the append took."""

    def added():
        newest = log.newest()
        return (newest.log and entries[-1] in newest.log.entries) or log.append(newest, entries)

    eventually(added)


@pytest.fixture
def opened():
    with ExitStack() as stack:
        yield lambda config, opener=open_audit_log: stack.enter_context(closing(opener(config)))


@pytest.fixture
def file(tmp_path):
    return LedgerConfig(path=tmp_path / "disk" / "log.db")


def test_replicas_and_members_read_what_was_appended(config, opened):
    log = opened(config)
    empty = log.newest()
    assert empty.log is None
    for interval in (3, 4, 9):
        add(log, entries_of(interval)[:1])
        add(log, entries_of(interval)[1:])
    wanted = [IntervalLog(tuple(entries_of(interval))) for interval in (3, 4, 9)]
    newest = opened(config).newest()
    assert (newest.created_at, newest.log) == (empty.created_at, wanted[-1])
    reader = opened(config, open_audit_reader)
    assert (reader.read(0, 100), reader.read(4, 1), reader.read(5, 1)) == (wanted, wanted[1:2], wanted[2:])
    assert (reader.read(10, 1), reader.read(2**70, 2**70), reader.newest_interval()) == ([], [], 9)


def test_an_append_after_an_old_read_is_refused(config, opened):
    one, other = opened(config), opened(config)
    before = one.newest()
    add(other, entries_of(0))
    for log in (one, other, opened(config)):
        with pytest.raises(Conflict):
            log.append(before, [Begun(0, b"another token", 2.0)])
    assert one.newest().log == IntervalLog(tuple(entries_of(0)))


def test_the_chains_end_is_kept_beside_the_entries_and_is_replaced_only_after_a_fresh_read(config, opened):
    one, other = opened(config), opened(config)
    first, second = (ChainEnd(term, 1, 5, b"header", True) for term in (7, 8))
    before = other.newest()
    one.append(one.newest(), [], first)
    with pytest.raises(Conflict):
        other.append(before, [], second)
    add(other, entries_of(0))
    assert opened(config).newest().end == first
    one.append(one.newest(), [], second)
    assert opened(config).newest() == Newest(before.created_at, IntervalLog(tuple(entries_of(0))), second)


def test_racing_replicas_never_pass_a_limit_that_each_checks(config, opened):
    add(opened(config), entries_of(0)[:1])

    def race(log, replica):
        granted = []
        while len((newest := log.newest()).log.openings) < 24:
            entry = Opened(0, replica, float(len(newest.log.openings)))
            with suppress(Conflict, Unavailable):
                log.append(newest, [entry])
                granted.append(entry)
        return granted

    with ThreadPoolExecutor(3) as pool:
        granted = [entry for some in pool.map(race, [opened(config) for _ in ALL], ALL) for entry in some]
    openings = opened(config).newest().log.openings
    assert [entry.price for entry in openings] == list(range(24))
    assert set(granted) <= set(openings)


def test_old_intervals_are_deleted(config, opened):
    log = opened(config)
    for interval in (0, 1, 2, KEPT_INTERVALS + 1):
        add(log, entries_of(interval))
    assert [page.interval for page in log.read(0, 9)] == [2, KEPT_INTERVALS + 1]


@pytest.mark.parametrize("period_s", [10, 300])
def test_five_weeks_are_kept_whatever_the_period(config, opened, period_s):
    """It kept 10,000 intervals."""
    timetable = Timetable(period_s, first_gate_at=-1e9, deadline_s=period_s)
    log = opened(config, lambda config: open_audit_log(config, timetable=timetable))
    five_weeks_on = 1 + 35 * 86_400 // period_s
    for interval in (0, 1, five_weeks_on):
        add(log, entries_of(interval))
    assert [page.interval for page in log.read(0, 9)] == [1, five_weeks_on]


def test_a_log_begun_by_a_clock_that_was_ahead_serves_once_that_is_put_right(config, opened, monkeypatch):
    log, tomorrow = opened(config), time.time() + 86_400
    with monkeypatch.context() as patched:
        patched.setattr(time, "time", lambda: tomorrow)
        add(log, entries_of(0))
    newest = log.newest()
    assert newest.created_at <= time.time()
    assert newest.log == IntervalLog(tuple(entries_of(0)))


def test_a_reader_creates_nothing(file, opened):
    with pytest.raises(Unavailable):
        opened(file, open_audit_reader).read(0, 1)
    assert not file.path.parent.exists()


def test_a_ledger_is_not_taken_for_a_damaged_log(file, opened):
    fill(file, chain(1))
    with pytest.raises(Unavailable, match="a file of its own"):
        opened(file).newest()


def test_a_disk_wiped_under_the_auditor_is_a_new_log(file, opened):
    log = opened(file)
    add(log, entries_of(0)[:1])
    before = log.newest()
    shutil.rmtree(file.path.parent)
    assert log.newest().log is None
    assert log.newest().created_at > before.created_at
    with pytest.raises(Conflict):
        log.append(before, entries_of(0)[1:])


def test_a_file_that_goes_back_within_an_interval_is_set_aside(file, opened):
    log = opened(file)
    add(log, entries_of(0)[:1])
    backup = shutil.copy(file.path, file.path.parent.with_name("backup"))
    add(log, entries_of(0)[1:])
    shutil.rmtree(file.path.parent)
    file.path.parent.mkdir()
    backup.rename(file.path)
    assert log.newest().log is None
    assert "set aside" in log.reports()[0]


@pytest.mark.slow
def test_whichever_byte_of_the_file_rots_the_log_is_whole_or_new_or_refused(file):
    with closing(open_audit_log(file)) as log:
        add(log, entries_of(0))
        add(log, entries_of(1)[:2])
        add(log, entries_of(1)[2:])
        written = log.newest()
    intact = file.path.read_bytes()
    healed = 0
    for at in [at for at, byte in enumerate(intact) if byte][::3]:
        shutil.rmtree(file.path.parent)
        file.path.parent.mkdir()
        file.path.write_bytes(intact[:at] + bytes([intact[at] ^ 1 << at % 8]) + intact[at + 1 :])
        with closing(open_audit_log(file)) as log, suppress(Unavailable):
            newest = log.newest()
            if newest != written:
                assert newest.log is None
                assert newest.created_at > written.created_at
                healed += len(log.reports())
    assert healed > 50


def long_entries_of(interval):
    """Too long for one of SQLite's own pages."""
    return [Begun(interval, b"token", 1.5), Countersigned(interval, bytes(6000))]


def rotten_copies(file):
    """Leaves each in the file's place in turn: one bit is flipped, in the header of the file or of a page."""
    with closing(open_audit_log(file)) as log:
        for interval in range(3):
            add(log, long_entries_of(interval))
    intact = file.path.read_bytes()
    for at in (at for at in range(len(intact)) if at < 112 or at % 4096 < 16):
        shutil.rmtree(file.path.parent)
        file.path.parent.mkdir()
        file.path.write_bytes(intact[:at] + bytes([intact[at] ^ 1]) + intact[at + 1 :])
        yield at


@pytest.mark.slow
def test_whichever_header_rots_at_most_one_interval_is_lost(file):
    for at in rotten_copies(file):
        failures = 0
        with closing(open_audit_log(file)) as log:
            for interval in range(3, 6):
                try:
                    log.append(log.newest(), long_entries_of(interval))
                except Unavailable:
                    failures += 1
            assert failures <= len(log.reports()) <= 1, at


@pytest.mark.slow
def test_whichever_header_rots_readers_get_to_the_newest_interval(file):
    for at in rotten_copies(file):
        with closing(open_audit_log(file)) as log, closing(open_audit_reader(file)) as reader:
            newest = log.newest().log
            assert reader.read(0, 9)[-1:] == ([newest] if newest else []), at


def test_an_old_page_that_rots_is_left_out_and_reported(file, opened):
    log = opened(file)
    for interval in range(3):
        add(log, entries_of(interval))
    with closing(sqlite3.connect(file.path)) as database, database:
        database.execute("UPDATE pages SET data = data || 'x' WHERE interval = 0")
    reader = opened(file, open_audit_reader)
    assert [page.interval for page in reader.read(0, 2)] == [1, 2]
    assert reader.reports() == ["the entries of interval 0 are damaged"]


@pytest.fixture
def unsupervised(tmp_path):
    """A supervisor would stop its member if it saw the damage first."""
    url, peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
    flags = [f"--data-dir={tmp_path / 'etcd'}", f"--listen-peer-urls={peer}"]
    flags += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
    with subprocess.Popen([find_etcd(), *flags]) as etcd:
        yield LedgerConfig("etcd", endpoints=(url,))
        etcd.kill()
    shutil.rmtree(tmp_path / "etcd")


@pytest.mark.processes
@pytest.mark.parametrize("key", ["audit/newest", "audit/pages/000000000001"])
def test_damage_in_etcd_is_seen_by_the_supervisor_and_healed_by_the_auditor(unsupervised, opened, key):
    config = unsupervised
    log = opened(config)
    add(log, entries_of(0))
    add(log, entries_of(1))
    with connect(config) as client:
        gateway, replica = Gateway(client, config.endpoints), Replica(client, config.endpoints[0])
        list(replica.walk())
        where = {"key": encoded(config.prefix + key)}
        altered = only_value(gateway.call("kv/range", where))[:-1]
        gateway.call("kv/put", where | {"value": encoded(altered)})
        with pytest.raises(BrokenChain):
            list(replica.walk())
        restarted = opened(config)
        assert restarted.newest().log is None
        assert any("a new one was begun" in report for report in restarted.reports())
    assert restarted.read(0, 1) == [IntervalLog(tuple(entries_of(0)))]


@pytest.mark.processes
def test_the_log_outlives_a_paused_member_a_wiped_one_and_a_blackout(cluster, opened):
    log = opened(cluster.ledger)
    add(log, entries_of(0))
    created_at = log.newest().created_at
    cluster.send(signal.SIGSTOP, 0)
    add(log, entries_of(1))
    cluster.kill(0)
    cluster.swap_disk(0, None)
    cluster.heal()
    add(log, entries_of(2))
    cluster.kill(*ALL)
    cluster.heal()
    restarted = opened(cluster.ledger)
    assert restarted.newest().created_at == created_at
    assert [page.interval for page in restarted.read(0, 9)] == [0, 1, 2]


@pytest.mark.processes
@pytest.mark.parametrize("how", ["not at all", "key by key", "with the members' disks"])
def test_a_replica_counts_a_break_if_a_write_that_it_never_saw_is_undone(cluster, opened, how):
    away, other = opened(cluster.ledger), opened(cluster.ledger)
    add(other, entries_of(0))
    before, breaks, key = away.newest(), away.breaks, encoded(f"{cluster.ledger.prefix}audit/newest")
    if how == "with the members' disks":
        copies = [cluster.copy_disk(number) for number in ALL]
    with connect(cluster.ledger) as client:
        gateway = Gateway(client, cluster.ledger.endpoints)
        head = only_value(gateway.call("kv/range", {"key": key}))
        add(other, entries_of(1))
        if how == "key by key":
            gateway.call("kv/put", {"key": key, "value": encoded(head)})
    if how == "with the members' disks":
        cluster.kill(*ALL)
        for number in ALL:
            cluster.swap_disk(number, copies[number])
        cluster.heal()
    is_undone = how != "not at all"
    with pytest.raises((Conflict, Unavailable)):  # as if it had been paused between its read and its write
        away.append(before, entries_of(2))
    eventually(away.newest)
    assert (away.newest() == before, away.breaks > breaks) == (is_undone, is_undone)


@pytest.mark.processes
@pytest.mark.parametrize("since", ["nothing", "a copy written back", "a blackout"])
def test_a_replica_that_boots_in_mid_interval_traces_a_log_that_has_only_grown(cluster, opened, since):
    log, keys = opened(cluster.ledger), ("audit/newest", "audit/pages/000000000000")
    with connect(cluster.ledger) as client:
        gateway = Gateway(client, cluster.ledger.endpoints)
        eventually(lambda: Restarts(gateway).has_run_since(time.time() - 2))
        add(log, [Begun(0, b"token", time.time())])
        wheres = [{"key": encoded(cluster.ledger.prefix + key)} for key in keys]
        copy = [where | {"value": encoded(only_value(gateway.call("kv/range", where)))} for where in wheres]
        add(log, entries_of(0)[1:3])
        if since == "a copy written back":
            gateway.call("kv/txn", {"success": [{"request_put": each} for each in copy]}, within_s=90)
    if since == "a blackout":
        cluster.kill(*ALL)
        cluster.heal()

    def after_a_boot():
        booted = opened(cluster.ledger)
        eventually(booted.newest)
        return booted.newest()

    if since == "nothing":
        eventually(lambda: after_a_boot().is_traced)
    else:
        assert (newest := after_a_boot()).log and not newest.is_traced


def hang_up(log):
    log._store._gateway.connection.get_extra_info("socket").shutdown(socket.SHUT_RDWR)


@pytest.mark.processes
def test_an_append_whose_connection_is_lost_is_not_sent_again(cluster, opened):
    log = opened(cluster.ledger)
    add(log, entries_of(0))
    before = log.newest()
    hang_up(log)
    with pytest.raises(Unavailable):
        log.append(before, entries_of(1))
    assert log.newest() == before


@pytest.mark.processes
def test_new_connections_and_other_replicas_writes_are_no_break(unsupervised, opened):
    log, other = opened(unsupervised), opened(unsupervised)
    add(log, entries_of(0))
    breaks, where = log.newest().breaks, {"key": encoded(f"{unsupervised.prefix}audit/newest")}
    hang_up(log)
    for entry in entries_of(1):
        add(other, [entry])
    assert log.newest().breaks == breaks
    with connect(unsupervised) as client:
        gateway = Gateway(client, unsupervised.endpoints)
        head = msgspec.msgpack.decode(only_value(gateway.call("kv/range", where))[32:])
        fields_of_0_3_0 = "created_at", "interval", "page_checksum", "end"
        body = msgspec.msgpack.encode({name: head[name] for name in fields_of_0_3_0})
        gateway.call("kv/put", where | {"value": encoded(hashlib.sha256(body).digest() + body)})
    assert log.newest().breaks == breaks


def test_only_a_log_that_replicas_can_share_counts_the_time_before_a_start_as_a_break(config, opened):
    log = opened(config)
    log.newest()
    assert log.breaks == (config.kind == "etcd")


@pytest.mark.parametrize("is_appended", [True, False])
def test_the_last_record_that_an_earlier_release_allowed_is_inherited(file, opened, is_appended):
    [record], log = chain(1), opened(file)
    claim = [-7, 2, 0, record.body, b"", is_appended, 0, b"signature", {}, False, b"certificate", 0]
    head = msgspec.msgpack.encode({"created_at": log.newest().created_at, "interval": None, "claim": claim})
    with closing(sqlite3.connect(file.path)) as database, database:
        database.execute("UPDATE head SET data = ?", (hashlib.sha256(head).digest() + head,))
    add(log, entries_of(1))
    end = ChainEnd(head=record.header) if is_appended else ChainEnd(inherited=record.hash)
    assert opened(file).newest().end == end


@pytest.mark.processes
def test_a_large_fleets_sets_are_written_to_etcd_once_and_in_small_requests(cluster, opened, monkeypatch):
    def measured(gateway, url, body, timeout_s):
        answer = post(gateway, url, body, 60.0)
        sizes.append(len(body))
        return answer

    def kept_parts():
        keys = {"key": encoded(f"{prefix}audit/parts/"), "range_end": encoded(f"{prefix}audit/parts0")}
        return int(Gateway(client, cluster.ledger.endpoints).call("kv/range", keys).get("count", 0))

    sizes, post, log, prefix = [], Gateway._post, opened(cluster.ledger), cluster.ledger.prefix
    monkeypatch.setattr(Gateway, "_post", measured)
    begun, _, *rest = entries_of(0)
    entries = [begun, *(SetFixed(0, n, 7, b"", os.urandom(1_200_000), b"", 1) for n in range(2)), *rest]
    for entry in entries:
        add(log, [entry])
    assert max(sizes) < 1_000_000 and sum(sizes) < 3_400_000
    assert opened(cluster.ledger).newest().log == IntervalLog(tuple(entries))
    with connect(cluster.ledger) as client:
        assert prefix not in Replica(client, cluster.ledger.endpoints[0]).ledgers()
        assert kept_parts() == 6
        add(log, entries_of(KEPT_INTERVALS))
        assert kept_parts() == 0

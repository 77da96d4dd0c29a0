"""An auditor whose log is put back to a copy from the same interval opens no second exact set."""

import os
import shutil
from pathlib import Path

import pytest

from hushgrid.protocol.auditor.log import Begun, IntervalLog, Opened
from hushgrid.protocol.auditor.rules import MAX_EXACT
from hushgrid.services.auditor import note
from hushgrid_testbed.simulator.audit import audit
from tests.authority.enrolled import Enrolled
from tests.protocol.auditor.support import TIMETABLE, Replica, fleet_of, record_of, refused, without
from tests.protocol.simulated.strikes import reasons, small_fleet, struck_at_every_step
from tests.protocol.support import once_at

FLEET = fleet_of(40)
EVERYONE, LESS_ONE = FLEET.active, without(FLEET.active, 7)


class Machine:
    """An auditor's, with its note in a real file."""

    def __init__(self, path):
        self.path, self.auditor = path, Replica(FLEET)
        self.clock, self.log = self.auditor.clock, self.auditor.log
        self.restart()

    def restart(self):
        self.clock.time += 1
        self.auditor = Replica(FLEET, twin=self.auditor, recall=note.recall_from(self.path, self.clock))


@pytest.fixture
def machine(tmp_path):
    return Machine(tmp_path / "note")


def spoil(machine, monkeypatch, how):
    match how:
        case "rebooted":
            monkeypatch.setattr(note, "boot_id", lambda: "another")
        case "note deleted":
            machine.path.unlink()
        case "note damaged":
            machine.path.write_bytes(machine.path.read_bytes()[:-3])
    if how != "running":
        machine.restart()


@pytest.mark.parametrize("how", ["running", "restarted", "rebooted", "note deleted", "note damaged"])
@pytest.mark.parametrize("entries_kept", [1, 3, 4])
def test_nothing_new_is_allowed_on_a_copy_until_the_next_gate(machine, monkeypatch, how, entries_kept):
    first, second = machine.auditor.announce(1), machine.auditor.announce(2)
    for column in range(MAX_EXACT):
        assert not refused(machine.auditor.open(first, EVERYONE, column))
    del machine.log.entries[entries_kept:]
    spoil(machine, monkeypatch, how)
    for _ in range(2):
        auditor = machine.auditor
        assert refused(auditor.open(second, LESS_ONE))
        assert refused(auditor.open(second, LESS_ONE, exact=False))
        assert refused(auditor.open(first, EVERYONE, MAX_EXACT))
        assert refused(auditor.countersign(record_of(FLEET, first, EVERYONE, (0, 0))))
        machine.restart()
    machine.clock.time += TIMETABLE.period_s
    assert not refused(machine.auditor.open(machine.auditor.announce(interval=1), LESS_ONE))


def test_a_copy_that_has_grown_as_long_in_another_way_is_noticed(machine):
    other = Replica(FLEET, twin=machine.auditor)
    first, second = machine.auditor.announce(1), machine.auditor.announce(2)
    machine.auditor.open(first, EVERYONE)
    del machine.log.entries[1:]
    other.open(second, LESS_ONE, exact=False)
    assert refused(machine.auditor.open(second, LESS_ONE)) == "log_in_doubt"


def test_other_copies_that_are_put_back_first_do_not_push_the_interval_out_of_the_note(machine):
    """On a log without the interval, the auditor begins it anew with another token."""
    first, second = machine.auditor.announce(1), machine.auditor.announce(2)
    copy = list(machine.log.entries)
    assert not refused(machine.auditor.open(first, EVERYONE))
    for _ in range(100):
        machine.log.entries = []
        machine.auditor.standing()
    machine.log.entries = copy
    assert refused(machine.auditor.open(second, LESS_ONE)) == "log_in_doubt"


def test_the_note_does_not_grow_with_the_intervals(machine):
    sizes = []
    for interval in range(60):
        machine.auditor.standing(interval)
        machine.clock.time += TIMETABLE.period_s
        sizes.append(machine.path.stat().st_size)
    assert sizes[-1] == sizes[30]


def test_the_note_is_kept_in_memory_and_where_no_other_user_can_reach_it(tmp_path, monkeypatch):
    """A container's temporary folder is put back with its disk, and its boot is that of the machine."""
    monkeypatch.delenv("RUNTIME_DIRECTORY", raising=False)
    one, another = (note.note_of(tmp_path / name / "node.toml") for name in ("one", "another"))
    assert one != another and one.parent == Path(f"/dev/shm/hushgrid-{os.geteuid()}")
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    assert note.note_of(tmp_path / "node.toml").parent == tmp_path
    tmp_path.chmod(0o1777)
    assert note.note_of(tmp_path / "node.toml") is None


def test_a_note_that_could_not_be_kept_up_vouches_for_nothing(machine, monkeypatch):
    def full(*_, **__):
        raise OSError("no space left")

    first, second = machine.auditor.announce(1), machine.auditor.announce(2)
    monkeypatch.setattr(note, "replace_file", full)
    assert not refused(machine.auditor.open(first, EVERYONE))
    del machine.log.entries[1:]
    machine.restart()
    assert refused(machine.auditor.open(second, LESS_ONE)) == "log_in_doubt"


def test_a_restart_on_a_whole_log_costs_nothing(machine):
    announce = machine.auditor.announce()
    for column in range(2):
        machine.restart()
        assert not refused(machine.auditor.open(announce, EVERYONE, column))
    machine.restart()
    assert not refused(machine.auditor.countersign(record_of(FLEET, announce, EVERYONE)))
    assert IntervalLog(tuple(machine.log.entries)).record


@pytest.mark.slow
def test_a_lone_auditors_reboot_costs_that_interval_at_most():
    def reboot(cluster, peer):
        cluster.notes.append({"interval": 0, "kind": "log_lost"})
        cluster.kill(peer, 2, power_loss=True)

    for cluster in struck_at_every_step(small_fleet, "auditor", reboot):
        assert reasons(cluster) in ([None, None], ["auditor_refused", None])


def test_a_lone_auditors_power_cut_costs_nothing_if_no_host_has_used_its_token():
    cluster = small_fleet()
    once_at(
        cluster, "sending AuditStanding", 0, lambda: cluster.kill(cluster.auditors[0], 2, power_loss=True)
    )
    cluster.run()
    assert (reasons(cluster), audit(cluster)) == ([None, None], [])
    assert [each.interval for each in cluster.audit_log.entries if isinstance(each, Begun)] == [0, 0, 1]


def test_hosts_refuse_the_new_token_of_a_lone_auditor_that_boots_on_a_copy_from_before_its_openings():
    cluster = small_fleet(coordinators=3)

    def strike(peer, name):
        if name == "sending AskSealsShown":
            cluster.on_moment = lambda *_: None
            del cluster.audit_log.entries[1:]
            cluster.notes.append({"interval": 0, "kind": "log_lost"})
            cluster.kill(cluster.auditors[0], 1, power_loss=True)
            cluster.kill(peer, 100)

    cluster.on_moment = strike
    cluster.run()
    assert (reasons(cluster), audit(cluster)) == (["auditor_refused", None], [])
    assert [each.interval for each in cluster.audit_log.entries if isinstance(each, Begun)] == [0, 0, 1]


def test_no_disk_can_tell_a_power_cut_before_the_exact_opening_from_a_restore_after_it():
    """So a lone auditor that went on after the first would open two sets in the second."""

    def disks_and_whether_opened(moment):
        cluster, copy, left = small_fleet(), [], []

        def on_moment(peer, name):
            opened = any(isinstance(each, Opened) and each.exact for each in cluster.audit_log.entries)
            if name == "before logging" and not opened:
                copy[:] = cluster.audit_log.entries
                hosts = {host: dict(disk.entries) for host, disk in cluster.disks.items()}
                left[:] = [] if moment == "after" else [list(copy), hosts, False]
            if moment == "after" and name.startswith("sending Ask") and opened and not left:
                left[:] = [
                    list(copy),
                    {host: dict(disk.entries) for host, disk in cluster.disks.items()},
                    True,
                ]

        cluster.on_moment = on_moment
        cluster.network.run_until(lambda: cluster.interval == 1, 600)
        return left

    *cut, was_opened_before = disks_and_whether_opened("before")
    *restored, was_opened_after = disks_and_whether_opened("after")
    assert cut == restored and all(cut[1].values()) and (was_opened_before, was_opened_after) == (False, True)


_NOBODY_REMEMBERS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="every disk may as well have been put back"
)


@pytest.mark.parametrize("at_their_etcd_too", [False, pytest.param(True, marks=_NOBODY_REMEMBERS)])
def test_a_power_cut_at_every_replica_costs_no_interval(at_their_etcd_too):
    cluster = small_fleet(auditors=2)

    def strike():
        cluster.audit_log.breaks += at_their_etcd_too
        for replica in cluster.auditors:
            cluster.kill(replica, 2, power_loss=True)

    once_at(cluster, "sending AskOpening", 0, strike)
    cluster.run()
    assert reasons(cluster) == [None, None]


def test_the_reboot_of_the_replica_in_use_costs_nothing_even_if_it_answers_first():
    cluster = small_fleet(auditors=2)

    def strike():
        cluster.kill(cluster.auditors[0], 0.1, power_loss=True)
        cluster.network.processes[cluster.auditors[1]].pause(15)

    once_at(cluster, "sending AskOpening", 0, strike)
    cluster.run()
    assert reasons(cluster) == [None, None]


_WAS_AWAY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a replica knows only what it has seen of the log itself"
)


@pytest.mark.parametrize("reads_the_log", [True, pytest.param(False, marks=_WAS_AWAY)])
def test_a_replica_that_was_never_asked_opens_no_second_set_on_a_copy(machine, reads_the_log):
    other = Replica(FLEET, twin=machine.auditor)
    first, second = machine.auditor.announce(1), machine.auditor.announce(2)
    machine.auditor.open(first, EVERYONE)
    if reads_the_log:
        other.machine.note_log(machine.log.newest())
    del machine.log.entries[1:]
    assert refused(other.open(second, LESS_ONE))


@pytest.mark.processes
def test_a_new_deployment_in_the_same_folder_clears_with_no_boot_in_between(tmp_path):
    for _ in range(2):
        with Enrolled(tmp_path / "site", 1, "--period-s", 2) as enrolled:
            enrolled.start()
            enrolled.await_fresh(10)
        shutil.rmtree(tmp_path / "site")

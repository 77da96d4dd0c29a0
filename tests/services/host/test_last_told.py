"""What devices were last told outranks a journal that is old or lost."""

import csv
import shutil
from dataclasses import replace
from pathlib import Path

import pytest

from hushgrid.market.timetable import Timetable
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.last_told import LastTold, note_for
from tests.authority.enrolled import Enrolled
from tests.protocol.support import LEADER, once_at
from tests.services.host.one_street import (
    BASE,
    EMPTY_BATTERY,
    FULL_CAR,
    GENERATOR,
    HOME,
    NEIGHBOUR,
    UNIT,
    Street,
    failing,
    gate_s,
    output_kw,
    restart_with,
)
from tests.services.host.support import setpoints_of, switch_the_generator_off
from tests.support import eventually


@pytest.fixture(params=["the note", "the gateway's file"])
def street(request, monkeypatch, tmp_path) -> Street:
    """The generator gives 14 kW in interval 0, and will give 36 from then on."""
    street = Street(monkeypatch, note=tmp_path / "note" if request.param == "the note" else None)

    def from_the_file():
        FileGateway(tmp_path).act(street.acts[-1])
        return FileGateway(tmp_path).told()

    if request.param == "the gateway's file":
        street.ask_the_equipment = from_the_file
    street.play_through(0)
    street.load_kw = 3.0
    return street


def has_booted(street) -> bool:
    return street.note is None


def rows_of(setpoints) -> set[tuple]:
    columns = setpoints.agent, setpoints.device, setpoints.setpoint_kw.round(6), setpoints.stale_for
    return {(agent, setpoints.names[device], *rest) for agent, device, *rest in zip(*columns, strict=True)}


@pytest.mark.parametrize("street", ["neither"], indirect=True)
def test_a_host_that_has_booted_on_a_new_disk_takes_no_fresh_setpoint_away(street):
    test_devices_keep_their_fresh_setpoints_and_then_hold_them(street, "lost", leader_is_away=False)


@pytest.mark.parametrize("leader_is_away", [False, True])
@pytest.mark.parametrize("disk", ["old", "lost", "copied in the pass"])
def test_devices_keep_their_fresh_setpoints_and_then_hold_them(street, disk, leader_is_away):
    copy = {} if disk == "lost" else dict(street.disk.entries)
    if disk == "copied in the pass":
        once_at(street.cluster, "before appending", 1, lambda: copy.update(street.disk.entries))
    street.play_to(gate_s(1) + 3)
    fresh, street.load_kw = street.acts[-1], 2.0
    assert output_kw(street) == pytest.approx(36) and not fresh.stale_for.any()
    if leader_is_away:
        street.cluster.kill(LEADER, down_s=1000)
    before = restart_with(street, copy)
    street.play_to(gate_s(2) - 0.1)
    assert all(rows_of(each) == rows_of(fresh) for each in street.acts[before:])

    street.lose_the_ledger()
    street.play_through(2)
    if leader_is_away and has_booted(street):
        assert len(street.acts) == before  # so the gateway goes on with the file as it is
        return
    assert (output_kw(street), street.told_kw(HOME)) == (pytest.approx(36), street.told_kw(HOME, fresh))
    assert street.stale_for(GENERATOR) == street.stale_for(HOME) == {1}
    street.rows = [UNIT, BASE, FULL_CAR, EMPTY_BATTERY]
    street.play_through(3)
    assert (street.told_kw(HOME), street.stale_for(HOME)) == ({"base": 1, "car": 0, "battery": 0}, {2})


def test_the_next_record_does_not_say_that_they_failed_to_act(street):
    street.play_to(gate_s(1) + 3)
    restart_with(street, {})
    street.play_through(2)
    record = street.cluster.ledger.records[2]
    assert (record.status, record.not_acted.tolist(), street.stale_for(NEIGHBOUR)) == ("fresh", [], {0})


def test_a_host_that_is_back_too_late_calls_none_of_them_fresh(street):
    street.play_to(gate_s(1) + 3)
    for auditor in street.cluster.auditors:
        street.cluster.kill(auditor, down_s=1000)
    street.cluster.kill(street.host, down_s=gate_s(2) + 1 - street.cluster.network.now)
    street.disk.become({})
    before = len(street.acts)
    street.play_through(2)
    assert street.acts[before:] and all(each.stale_for.all() for each in street.acts[before:])
    assert (output_kw(street), street.told_kw(HOME)["car"]) == (pytest.approx(36), 7)


def test_setpoints_that_the_equipment_had_yet_to_take_reach_it(monkeypatch, tmp_path):
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_through(0)
    street.load_kw, street.before_acting = 3.0, failing(OSError("no answer"))
    street.play_to(gate_s(1) + 3)
    street.cluster.kill(LEADER, down_s=1000)
    street.before_acting = lambda: None
    restart_with(street, {})
    street.play_to(gate_s(1) + 5)
    assert (output_kw(street), street.stale_for(HOME)) == (pytest.approx(36), {0})


@pytest.mark.parametrize("asks_the_devices", [False, True])
def test_those_of_another_chain_are_never_fresh_and_keep_no_record_out(monkeypatch, asks_the_devices):
    street = Street(monkeypatch)
    street.asks_the_devices = asks_the_devices
    street.play_to(gate_s(0) + 3)
    street.ask_the_equipment = lambda: replace(street.acts[0], interval=5000, hash="ab")
    street.cluster.kill(LEADER, down_s=gate_s(2) - 5 - street.cluster.network.now)
    before = restart_with(street, {})
    street.play_through(1)
    assert len(street.acts) == before
    street.play_through(3)
    assert (street.acts[-1].interval, street.stale_for(HOME)) == (3, {0})


def test_a_disk_that_was_copied_between_a_gate_and_its_pass_sends_no_device_back(street):
    street.cluster.kill(LEADER, down_s=gate_s(1) + 2 - street.cluster.network.now)
    street.play_to(gate_s(1) + 1.5)
    copy = dict(street.disk.entries)
    street.play_to(gate_s(1) + 9)
    street.cluster.kill(LEADER, down_s=1000)
    before = restart_with(street, copy)
    street.play_through(2)
    told = [street.told_kw(GENERATOR, each) for each in street.acts[before - 1 :]]
    assert told == [{"unit": -36}] * (1 if has_booted(street) else 2)


@pytest.mark.parametrize("starts", [1, 2])
def test_nor_does_an_old_disk_with_a_clock_as_old(street, starts):
    copy = dict(street.disk.entries)
    street.play_through(2)
    street.cluster.kill(LEADER, down_s=1000)
    street.cluster.clock_offsets_s[street.host] = gate_s(0) - gate_s(2)
    before = restart_with(street, copy)
    street.play_through(3)
    assert output_kw(street) == pytest.approx(36)
    if starts == 2:
        restart_with(street, street.disk.entries)
    street.play_through(5)
    told_kw = {kw for each in street.acts[before:] for kw in street.told_kw(GENERATOR, each).values()}
    assert told_kw == (set() if has_booted(street) else {-36})
    assert all(each.stale_for.all() for each in street.acts[before:])


@pytest.mark.parametrize("street", ["the note"], indirect=True)
@pytest.mark.parametrize("case", ["across a gate", "with the leader in reach", "twice", "after a pass"])
def test_a_host_that_restarts_in_an_outage_holds_on_for_twelve_intervals(street, case):
    if case == "after a pass":
        once_at(street.cluster, "before appending", 1, street.lose_the_ledger)
    elif "leader" in case:
        street.lose_the_ledger()
    else:
        street.cluster.kill(LEADER, down_s=1000)
    downs_at_s = {"twice": (gate_s(1) + 5, gate_s(2) + 15), "after a pass": (gate_s(1) + 5,)}
    for down_at_s in downs_at_s.get(case, (gate_s(1) - 1,)):
        street.play_to(down_at_s)
        street.cluster.kill(street.host, down_s=2)
    for interval in (3, 12):
        street.play_through(interval)
        assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(14), {interval})
    street.play_through(13)
    assert street.acts[-1].expired.all()


@pytest.mark.parametrize("disk", ["its own", "old", "lost"])
def test_after_a_boot_across_a_gate_devices_hold_what_they_say_that_they_have(monkeypatch, disk):
    street = Street(monkeypatch)
    street.ask_the_equipment, street.asks_the_devices = lambda: street.acts[-1], True
    street.play_through(0)
    copy, street.load_kw = dict(street.disk.entries) if disk == "old" else {}, 3.0
    street.play_through(1)
    street.cluster.kill(LEADER, down_s=1000)
    street.cluster.kill(street.host, down_s=gate_s(3) + 1 - street.cluster.network.now)
    if disk != "its own":
        street.disk.become(copy)
    street.play_through(13)
    assert (output_kw(street), street.stale_for(GENERATOR)) == (pytest.approx(36), {12})
    street.play_through(14)
    assert street.acts[-1].expired.all()


@pytest.mark.parametrize("harm", [lambda text: text[:-3], lambda text: text.replace("1.0", "nan"), str.title])
def test_a_file_that_was_altered_is_not_believed(tmp_path, harm):
    gateway, path = FileGateway(tmp_path), tmp_path / "setpoints.csv"
    gateway.act(setpoints_of(4))
    assert rows_of(LastTold(None, gateway.told).recall().setpoints) == rows_of(setpoints_of(4))
    path.write_text(harm(path.read_text()) + "5,0,unit\n" * (harm is str.title))
    assert LastTold(None, gateway.told).recall() is None


def test_no_note_is_kept_where_another_user_could_replace_it(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    assert note_for(tmp_path / "journal", Timetable()).parent == tmp_path
    tmp_path.chmod(0o777)
    assert note_for(tmp_path / "journal", Timetable()) is None


@pytest.mark.processes
def test_a_real_host_marks_its_rows_as_it_stops_and_holds_them_without_its_journal(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    with Enrolled(tmp_path, 6, "--period-s", 3) as enrolled:
        host = enrolled.machine("host-0")

        def rows() -> dict[str, dict[str, str]]:
            lines = (host / "bids/setpoints.csv").read_text().splitlines()
            return {row["agent"]: row for row in csv.DictReader(lines)}

        enrolled.start()
        enrolled.await_fresh(60)
        assert enrolled.terminate("host-0") == 0
        enrolled.stop("coordinator-0")
        at_the_stop = rows()
        assert len(at_the_stop) == 6 and all(row["stale_for"] != "0" for row in at_the_stop.values())

        shutil.rmtree(host / "data/journal")
        enrolled.start("host-0")
        eventually(lambda: int(enrolled.generator().get("interval", 0)) > int(at_the_stop["5"]["interval"]))
        for agent, row in rows().items():
            is_held = row["setpoint_kw"] == at_the_stop[agent]["setpoint_kw"] and row["expired"] == "0"
            assert is_held or int(row["stale_for"]) > 12
        assert rows().keys() == at_the_stop.keys()


def test_a_new_chain_that_begins_in_an_outage_revives_no_setpoint_of_the_old_one(monkeypatch):
    street = Street(monkeypatch)
    street.play_to(gate_s(0) + 3)
    street.ask_the_equipment = lambda: replace(street.acts[0], interval=5000, hash="ab")
    street.cluster.kill(LEADER, down_s=1000)
    before = restart_with(street, {})
    street.play_through(2)
    assert len(street.acts) == before


@pytest.mark.parametrize("record_stands", [False, True])
def test_a_stopped_host_whose_journal_is_moved_away_needs_the_leader_to_call_its_rows_fresh(
    monkeypatch, tmp_path, record_stands
):
    """That is how the runbook takes a host off a fork."""
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_to(gate_s(0) + 3)
    street.cluster.network.processes[street.host].node.host.mark_stale()
    street.play_to(gate_s(0) + 4)
    if not record_stands:
        last_told = LastTold(tmp_path / "note")
        noted = last_told.recall()
        last_told.keep(replace(noted.setpoints, hash="ab" * 32), noted.fresh_until, noted.progress)
    street.cluster.kill(LEADER, down_s=3)
    before = restart_with(street, {})
    street.play_to(gate_s(1) - 1)
    fresh = {each.hash for each in street.acts[before:] if not each.stale_for.all()}
    assert fresh <= {street.cluster.ledger.records[0].hash}
    assert street.stale_for(HOME) == ({0} if record_stands else set())


def test_a_note_from_another_boot_is_not_believed(tmp_path, monkeypatch):
    LastTold(tmp_path / "note").keep(setpoints_of(4), 1e9, "taken")
    assert LastTold(tmp_path / "note").recall().source == "note"
    monkeypatch.setattr("hushgrid.services.host.last_told.boot_id", lambda: "another", raising=False)
    assert LastTold(tmp_path / "note").recall() is None


@pytest.mark.parametrize("name", ["home", "host@"])
def test_each_unit_keeps_its_note_through_a_restart(name):
    """Its `RemoveIPC` would delete one in `/dev/shm`."""
    unit = (Path(__file__).parents[3] / f"deploy/systemd/hushgrid-{name}.service").read_text()
    own = f"RuntimeDirectory=hushgrid-{name.replace('@', '-%i')}"
    assert {own, "RuntimeDirectoryMode=0700", "RuntimeDirectoryPreserve=yes"} <= set(unit.splitlines())


def test_nor_do_those_rows_go_back_an_interval_while_it_waits_for_the_leader(monkeypatch, tmp_path):
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_to(gate_s(1) + 3)
    fresh = street.acts[-1]
    street.cluster.network.processes[street.host].node.host.mark_stale()
    street.play_to(gate_s(1) + 4)
    street.cluster.kill(LEADER, down_s=8)
    before = restart_with(street, {})
    street.play_to(gate_s(2) - 1)
    assert [(each.interval, rows_of(each)) for each in street.acts[before:]] == [(1, rows_of(fresh))]


@pytest.mark.parametrize("source", ["the cell's copy", "the equipment"])
def test_a_machine_that_another_stood_in_for_sends_no_device_back_if_anything_live_says_so(
    monkeypatch, tmp_path, source
):
    """Its own disk and note are those of a host that was only down."""
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_through(0)
    copy, note, street.load_kw = dict(street.disk.entries), (tmp_path / "note").read_bytes(), 3.0
    street.play_through(1)
    if source == "the equipment":
        street.ask_the_equipment, street.asks_the_devices = lambda: street.acts[-1], True
        street.cluster.kill(LEADER, down_s=1000)
    else:
        street.lose_the_ledger()
    before = restart_with(street, copy)
    (tmp_path / "note").write_bytes(note)
    street.play_through(2)
    assert {street.told_kw(GENERATOR, each)["unit"] for each in street.acts[before:]} == {-36}
    assert street.stale_for(GENERATOR) == {1}


def test_nor_do_a_wiped_hosts_when_the_deadline_is_close_to_the_next_gate(monkeypatch, tmp_path):
    monkeypatch.setattr("tests.services.host.one_street.DEADLINE_S", 19.5)
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_to(gate_s(2) - 1.9)
    street.cluster.kill(LEADER, down_s=1000)
    before = restart_with(street, {})
    street.play_to(gate_s(3) + 3)
    ages = {(each.interval, *set(each.stale_for.tolist())) for each in street.acts[before:]}
    assert ages == {(1, 1), (2, 1)}


@pytest.mark.parametrize(
    ("is_out", "disk", "says_so"),
    [
        (True, "old", True),
        (True, "lost", True),
        (False, "old", True),
        (False, "old", False),
        (True, "old", False),
        (True, "old", "by its file"),
        (True, "lost", "by its file"),
        (False, "old", "by its file"),
    ],
)
def test_equipment_outranks_an_old_journal_on_who_is_out(monkeypatch, tmp_path, is_out, disk, says_so):
    """It was taken out, or put back, in interval 1."""

    switch_the_generator_off(monkeypatch, lambda record: (record.interval == 1) == is_out)
    street = Street(monkeypatch)
    street.play_through(0)
    copy = dict(street.disk.entries) if disk == "old" else {}
    street.play_through(1)
    told = street.acts[-1] if says_so else replace(street.acts[-1], switched_off=())
    street.ask_the_equipment, street.asks_the_devices = lambda: told, True
    if says_so == "by its file":
        FileGateway(tmp_path).act(told)
        street.ask_the_equipment, street.asks_the_devices = FileGateway(tmp_path).told, False
        street.lose_the_ledger()  # a file needs the auditor's head, which a coordinator passes on
    else:
        street.cluster.kill(LEADER, down_s=1000)
    street.rows = [UNIT._replace(p_max_kw=-3), *street.rows[1:]]
    restart_with(street, copy)
    street.play_through(2)
    assert street.acts[-1].interval == 2
    assert street.told_kw(GENERATOR) == {"unit": 0 if is_out else -14}


def test_a_file_from_before_that_column_is_still_read(tmp_path):
    FileGateway(tmp_path).act(replace(setpoints_of(4), switched_off=(0,)))
    assert FileGateway(tmp_path).told().switched_off == (0,)
    path = tmp_path / "setpoints.csv"
    path.write_text("".join(line.rpartition(",")[0] + "\n" for line in path.read_text().splitlines()))
    assert FileGateway(tmp_path).told().switched_off == ()

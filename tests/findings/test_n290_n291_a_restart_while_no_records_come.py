"""After a restart while no records come, devices went unsteered until the next deadline (N290, N291).

Also what they take up after a boot (N221), and a note that was newer than the journal (N310).
"""

import time
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from hushgrid.protocol.device.jobs import Hold
from hushgrid.services.host.store import Store
from tests.devices.homes import AGENT, fresh
from tests.findings.one_street import GENERATOR, HOME, UNIT, Street, gate_s
from tests.findings.simulated import LEADER
from tests.findings.test_n130_to_n133_taking_up_a_setpoint import ENVELOPE, SOLAR
from tests.findings.test_n170_n171_a_hold_goes_on import AS_AT_FIRST, CUT
from tests.findings.test_n220_n221_restart_across_a_gate import restarted
from tests.findings.test_w16_old_and_lost_disks import restart_with


def store_of(agent) -> Store:
    """Its solar was told to give 2 kW in interval 0."""
    fleet = mock.Mock(limits=(-1000, 1000), rating_kw=None, generator_numbers=AGENT[:0])
    fleet.active, fleet.terms_at = np.ones(1, bool), lambda _: ENVELOPE
    fleet.rating_of = np.full(1, 99.0).take
    senses = mock.Mock(now=time.monotonic, wall=time.time)
    store = Store(agent.journal, agent.home, senses, mock.Mock(fleet=fleet), 12)
    store._last, store._complete_through = fresh(solar=-2), 1
    return store


@pytest.mark.parametrize("reports", ["before", "after"])
def test_a_device_holds_whether_it_reports_before_the_first_hold_or_after(tmp_path, reports):
    agent = restarted(tmp_path, SOLAR + "[devices.base]\n", gates_later=1)
    agent.report("base", power_kw=0.3)
    store = store_of(agent)
    if reports == "before":
        agent.report("solar", power_kw=-2, available_kw=6)
    store.hold(Hold(1, AGENT, 1))
    agent.report("solar", power_kw=-2, available_kw=6)
    command = agent.ports["solar"].command
    assert command and command[:2] == (-2, True)


def test_so_it_does_if_a_record_leaves_its_home_out_before_the_meter_has_reported(tmp_path):
    agent = restarted(tmp_path, SOLAR + "[devices.base]\n", gates_later=1)
    agent.home.bids(1, AGENT)
    agent.home.act(replace(fresh(solar=-2), interval=1, stale_for=np.ones(1, np.int32)))
    agent.report("solar", power_kw=-2, available_kw=6)
    command = agent.ports["solar"].command
    assert command and command[:2] == (-2, True)


def test_a_device_that_is_silent_at_a_gate_still_spoils_no_bid(tmp_path):
    agent = restarted(tmp_path, SOLAR + "[devices.base]\n", gates_later=1)
    agent.report("base", power_kw=0.3)
    agent.home._started_at -= 1e6
    assert not len(agent.home.bids(1, AGENT).unsound_agents())


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_home_takes_up_what_its_host_holds_as_it_starts_unless_it_is_paused(tmp_path, is_paused):
    agent = restarted(tmp_path, SOLAR, gates_later=1)
    store, agent.home.adapters, agent.home._choices = store_of(agent), mock.Mock(), mock.Mock()
    agent.ports["solar"].paused = is_paused
    agent.home.host.to_take_up = lambda: store.to_take_up(AGENT, 1)
    agent.home.start()
    for _ in range(2):
        agent.report("solar", power_kw=-2, available_kw=6)
        command = agent.ports["solar"].command
        assert (command and command[:2]) == (None if is_paused else (-2, True))
        store.hold(Hold(1, AGENT, 1))


def test_a_restart_between_a_gate_and_its_deadline_takes_up_the_last_setpoint(tmp_path):
    agent = restarted(tmp_path, SOLAR, gates_later=1)
    agent.home.resume_saved(fresh(solar=-2))
    agent.report("solar", power_kw=-2, available_kw=6)
    command = agent.ports["solar"].command
    assert command and command[:2] == (-2, True)


def taken_up(street: Street, entries: dict | None = None, down_s: float = 0.0):
    """By a host that restarts now, on its own disk or on those entries."""
    street.cluster.kill(street.host, down_s=0.1 + down_s)
    street.disk.become(street.disk.entries if entries is None else entries)
    street.play_to(street.cluster.network.now + 0.2 + down_s)
    return street.cluster.network.processes[street.host].node.host.to_take_up()


def in_an_outage(monkeypatch, note=None) -> Street:
    street = Street(monkeypatch, note=note)
    street.play_through(0)
    street.cluster.kill(LEADER, down_s=1000)
    return street


@pytest.mark.parametrize("has_booted", [False, True])
@pytest.mark.parametrize("interval", [0, 1, 2, 12, 13])
def test_what_is_taken_up_ages_and_expires_like_a_hold(monkeypatch, tmp_path, interval, has_booted):
    street = in_an_outage(monkeypatch, None if has_booted else tmp_path / "note")
    street.play_to(max(street.cluster.network.now, gate_s(interval) + 3))
    setpoints = taken_up(street)
    assert (setpoints.interval, set(setpoints.stale_for)) == (interval, {interval})
    assert set(setpoints.expired) == {interval > 12} and not np.isnan(setpoints.acted_at).any()
    assert interval > 12 or street.told_kw(HOME, setpoints) == street.told_kw(HOME, street.acts[0])


def test_it_keeps_the_cut_of_the_gate_that_has_just_closed(monkeypatch):
    street = in_an_outage(monkeypatch)
    street.rows = CUT
    street.play_to(gate_s(1) + 3)
    street.rows = AS_AT_FIRST
    assert street.told_kw(GENERATOR, taken_up(street)) == {UNIT.device: -5}


@pytest.mark.parametrize("has_booted", [False, True])
def test_it_is_never_from_an_old_copy_of_the_disk(monkeypatch, tmp_path, has_booted):
    street = Street(monkeypatch, note=None if has_booted else tmp_path / "note")
    street.play_through(0)
    copy, street.load_kw = dict(street.disk.entries), 3.0
    street.play_through(1)
    street.cluster.kill(LEADER, down_s=1000)
    setpoints = taken_up(street, copy)
    assert setpoints is None if has_booted else street.told_kw(GENERATOR, setpoints) == {"unit": -36}
    assert has_booted or setpoints.stale_for.all()


def test_a_home_that_has_been_retired_takes_up_nothing(tmp_path):
    store = store_of(restarted(tmp_path, SOLAR, gates_later=1))
    assert not len(store.to_take_up(AGENT[:0], 1).agent)


def test_nor_is_anything_taken_up_by_a_clock_that_is_behind(monkeypatch):
    street = Street(monkeypatch)
    street.play_through(2)
    street.cluster.kill(LEADER, down_s=1000)
    street.cluster.clock_offsets_s[street.host] = gate_s(0) - gate_s(2)
    assert taken_up(street) is None


def test_n221_after_a_boot_across_a_gate_a_generator_that_is_out_gets_its_zero_alone(monkeypatch):
    monkeypatch.setattr(Store, "_switched_off", lambda _, record: (GENERATOR,) if record else ())
    setpoints = taken_up(in_an_outage(monkeypatch), down_s=10)
    assert (setpoints.interval, setpoints.switched_off) == (1, (GENERATOR,)) and setpoints.expired.all()


@pytest.mark.parametrize("is_out", [False, True])
def test_n310_the_note_outranks_an_old_journal_on_whether_a_generator_is_out(monkeypatch, tmp_path, is_out):
    """It was taken out, or put back, in interval 1."""

    def switched_off(_, record):
        return (GENERATOR,) if record and (record.interval == 1) == is_out else ()

    monkeypatch.setattr(Store, "_switched_off", switched_off)
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_through(0)
    copy = dict(street.disk.entries)
    street.play_through(1)
    street.cluster.kill(LEADER, down_s=1000)
    street.rows = [UNIT._replace(p_max_kw=-3), *street.rows[1:]]
    restart_with(street, copy)
    street.play_through(2)
    assert street.told_kw(GENERATOR) == {"unit": 0 if is_out else -14}

"""What a home takes up when its agent restarts while no records come."""

from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from hushgrid.protocol.device.frozen import Frozen
from hushgrid.protocol.device.jobs import Hold
from hushgrid.services.host.store import Store
from tests.devices.homes import AGENT, ENVELOPE, SOLAR, fresh, restarted
from tests.protocol.support import LEADER
from tests.services.host.one_street import (
    AS_AT_FIRST,
    CUT,
    GENERATOR,
    HOME,
    UNIT,
    Street,
    gate_s,
    restart_with,
)
from tests.services.host.support import switch_the_generator_off, worker_of


def solar_kw(agent, available_kw=6):
    agent.report("solar", power_kw=0, available_kw=available_kw)
    command = agent.ports["solar"].command
    return command and command.setpoint_kw


def store_of(agent) -> Store:
    """Its solar was told to give 2 kW in interval 0."""
    fleet = mock.Mock(limits=(-1000, 1000), rating_kw=None, generator_numbers=AGENT[:0])
    fleet.active, fleet.terms_at = np.ones(1, bool), lambda _: ENVELOPE
    fleet.rating_of = np.full(1, 99.0).take
    return worker_of(agent.journal, agent.home, fleet, settled=fresh(solar=-2))[1]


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


@pytest.mark.parametrize("interval", [0, 1, 2, 12, 13])
def test_after_a_boot_it_takes_up_nothing_but_is_told_once_the_head_has_come(monkeypatch, interval):
    street = Street(monkeypatch)
    street.play_through(0)
    street.lose_the_ledger()
    street.cluster.kill(street.host, down_s=max(0.1, gate_s(interval) + 13 - street.cluster.network.now))
    before = len(street.acts)
    street.cluster.network.run_until(lambda: street.host in street.cluster.network.processes, 1000)
    assert street.cluster.network.processes[street.host].node.host.to_take_up() is None
    street.play_to(gate_s(interval + 1) - 0.1)
    told = street.acts[before]
    assert (told.interval, set(told.stale_for), set(told.expired)) == (interval, {interval}, {interval > 12})
    assert interval > 12 or street.told_kw(HOME, told) == street.told_kw(HOME, street.acts[0])


@pytest.mark.parametrize("interval", [0, 1, 2, 12, 13])
def test_what_is_taken_up_ages_and_expires_like_a_hold(monkeypatch, tmp_path, interval):
    street = in_an_outage(monkeypatch, tmp_path / "note")
    street.play_to(max(street.cluster.network.now, gate_s(interval) + 3))
    setpoints = taken_up(street)
    assert (setpoints.interval, set(setpoints.stale_for)) == (interval, {interval})
    assert set(setpoints.expired) == {interval > 12} and not np.isnan(setpoints.acted_at).any()
    assert interval > 12 or street.told_kw(HOME, setpoints) == street.told_kw(HOME, street.acts[0])


@pytest.mark.parametrize("since", ["only a restart", "a boot", "an hour"])
def test_a_clock_alone_does_not_make_a_saved_setpoint_fresh(monkeypatch, tmp_path, since):
    """Each time, the clock says that its interval is under way."""
    street = in_an_outage(monkeypatch, None if since == "a boot" else tmp_path / "note")
    down_s = 3600.0 if since == "an hour" else 0.0
    street.cluster.clock_offsets_s[street.host] = -down_s
    for setpoints in taken_up(street, down_s=down_s), taken_up(street):
        assert (setpoints and setpoints.has_fresh_rows) == {"only a restart": True, "an hour": False}.get(
            since
        )


def test_it_keeps_the_cut_of_the_gate_that_has_just_closed(monkeypatch, tmp_path):
    street = in_an_outage(monkeypatch, tmp_path / "note")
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
    assert has_booted or setpoints.hash == street.cluster.ledger.records[1].hash


def test_a_home_that_has_been_retired_takes_up_nothing(tmp_path):
    store = store_of(restarted(tmp_path, SOLAR, gates_later=1))
    assert not len(store.to_take_up(AGENT[:0], 1).agent)


def test_nor_is_anything_taken_up_by_a_clock_that_is_behind(monkeypatch, tmp_path):
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_through(2)
    street.cluster.kill(LEADER, down_s=1000)
    street.cluster.clock_offsets_s[street.host] = gate_s(0) - gate_s(2)
    assert taken_up(street) is None


@pytest.mark.parametrize("has_booted", [False, True])
def test_after_a_restart_across_a_gate_a_generator_that_is_out_gets_its_zero(
    monkeypatch, tmp_path, has_booted
):
    switch_the_generator_off(monkeypatch, lambda _: True)
    street = Street(monkeypatch, note=None if has_booted else tmp_path / "note")
    street.play_through(0)
    street.lose_the_ledger()
    before, setpoints = len(street.acts), taken_up(street, down_s=10)
    if has_booted:
        street.play_to(gate_s(1) + 9)
        setpoints = street.acts[before]
    assert (setpoints.switched_off, street.told_kw(GENERATOR, setpoints)) == ((GENERATOR,), {"unit": 0})


@pytest.mark.parametrize("is_out", [False, True])
def test_the_note_outranks_an_old_journal_on_whether_a_generator_is_out(monkeypatch, tmp_path, is_out):
    """It was taken out, or put back, in interval 1."""

    switch_the_generator_off(monkeypatch, lambda record: (record.interval == 1) == is_out)
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_through(0)
    copy = dict(street.disk.entries)
    street.play_through(1)
    street.cluster.kill(LEADER, down_s=1000)
    street.rows = [UNIT._replace(p_max_kw=-3), *street.rows[1:]]
    restart_with(street, copy)
    street.play_through(2)
    assert street.told_kw(GENERATOR) == {"unit": 0 if is_out else -14}


def taken_up_under_a_cloud(folder):
    """In interval 2, at whose gate the panels could give only 0.5 kW."""
    before = restarted(folder, SOLAR, gates_later=2)
    solar_kw(before, 0.5)
    agent = restarted(folder, SOLAR, gates_later=2)
    agent.journal.save("bids", 2, Frozen.of(2, before.home.bids(2, AGENT), 1, None, 0).to_bytes())
    store = store_of(agent)
    store._bidding.forget(3)  # as a host does when it starts
    agent.home.resume_saved(store.to_take_up(AGENT, 2))
    assert solar_kw(agent) == -0.5
    return agent, store


def test_the_hold_of_the_interval_before_undoes_no_cut(tmp_path):
    agent, store = taken_up_under_a_cloud(tmp_path)
    for interval in (1, 2):
        store.hold(Hold(interval, AGENT, 2))
        assert solar_kw(agent) == -0.5


def test_but_it_is_given_if_the_clock_was_ahead(tmp_path):
    agent, store = taken_up_under_a_cloud(tmp_path)
    store.hold(Hold(0, AGENT, 1))
    assert agent.home._household.status().interval == 0

"""A jump of a host's wall clock costs it nothing if others bear out its time, and else ends freshness."""

from itertools import product

import pytest

from hushgrid.protocol import messages as m
from hushgrid.services.host.store import Store
from tests.protocol.clocks.suspended import EVERYONE, HOST, Machines, in_cells
from tests.protocol.clocks.wrong_clocks import gate_s
from tests.protocol.support import LEADER, once_at, outcomes, sending_through
from tests.services.host.moments import alone_from_the_save, before_it_acts
from tests.services.host.one_street import Street


def fresh_intervals(machines, host=HOST):
    acts = (act.setpoints for act in machines.cluster.acts if act.host == host.number)
    return sorted({each.interval for each in acts if each.has_fresh_rows})


def set_at(machines, who, moment, ahead_s=3600):
    """In interval 1."""
    peers, interval = machines.named(who), 1 + (moment == "sending Commit")
    once_at(machines.cluster, moment, interval, lambda: machines.step(peers, ahead_s))


BEFORE_THE_BID, AFTER_THE_BID = ("Prepare", "Begin"), ("Branch", "AskSeals", "Commit")
ALL_AT_ONCE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="they may all have slept")


@pytest.mark.parametrize(
    ("who", "message"),
    [
        *product(
            ["a host", "the leader", "concentrators", "the leader and a host"], BEFORE_THE_BID + AFTER_THE_BID
        ),
        *product(["hosts"], BEFORE_THE_BID),
        *(pytest.param("hosts", message, marks=ALL_AT_ONCE) for message in AFTER_THE_BID),
    ],
)
def test_a_clock_that_is_only_set_forward_in_a_pass_costs_no_setpoint(monkeypatch, who, message):
    machines = Machines(monkeypatch, 3, **in_cells() if who == "concentrators" else {})
    set_at(machines, who, f"sending {message}")
    assert_that_it_costs_nothing(machines)


@pytest.mark.parametrize("ahead_s", [-3600, -8, 8])
@pytest.mark.parametrize("setup", [dict, in_cells])
def test_nor_does_one_that_is_set_back_or_by_a_little(monkeypatch, setup, ahead_s):
    machines = Machines(monkeypatch, 3, **setup())
    set_at(machines, "a host", "sending AskSeals", ahead_s)
    assert_that_it_costs_nothing(machines)


def assert_that_it_costs_nothing(machines):
    cluster = machines.cluster
    machines.play_to(gate_s(1.9))
    assert any(cluster.clock_offsets_s.values())
    assert all(not machines.last_told(host).stale_for.any() for host in cluster.hosts)
    assert machines.finish() == []
    assert outcomes(cluster) == [EVERYONE] * 3
    assert all(fresh_intervals(machines, host) == [0, 1, 2] for host in cluster.hosts)
    assert not any(len(record.not_acted) for record in cluster.ledger.records)


@pytest.mark.parametrize("moment", ["sending Branch", "sending Commit"])
@pytest.mark.parametrize("lost", [m.AskHead, m.AskClock], ids=["auditor", "neighbours"])
def test_a_jump_that_only_the_cell_explains_costs_the_host_that_interval_alone(monkeypatch, lost, moment):
    def send(world, peer, message):
        if not isinstance(message, lost):
            world.send([peer], message)

    machines = Machines(monkeypatch, 3, wrap=sending_through(HOST, send))
    set_at(machines, "a host", moment)
    assert_that_it_costs_that_interval_alone(machines)


def test_a_wrong_clock_that_is_set_right_costs_nothing_though_no_neighbour_answers(monkeypatch):
    def send(world, peer, message):
        if not isinstance(message, m.AskClock):
            world.send([peer], message)

    machines = Machines(monkeypatch, 3, wrap=sending_through(HOST, send))
    machines.play_to(gate_s(0.5))
    machines.step([HOST], 3600.0)
    once_at(machines.cluster, "sending Branch", 1, lambda: machines.step([HOST], 0.0))
    assert machines.finish() == []
    assert fresh_intervals(machines) == [0, 1, 2]


def assert_that_it_costs_that_interval_alone(machines):
    assert machines.finish() == []
    assert fresh_intervals(machines) == [0, 2]
    assert outcomes(machines.cluster)[2] == EVERYONE
    first, second, third = machines.cluster.ledger.records
    agents = set(machines.cluster.setup.fleet.agents_of(HOST.number).tolist())
    assert second.status == "stale" or agents <= {*second.left_out.tolist(), *third.not_acted.tolist()}
    held = [
        act.setpoints
        for act in machines.cluster.acts
        if act.host == HOST.number and act.setpoints.interval < 2
    ]
    assert len({each.setpoint_kw.tobytes() for each in held}) == 1 and held[0].hash == first.hash


@pytest.mark.parametrize("moment", ["sending Branch", "sending Commit"])
def test_so_does_a_step_forward_of_all_hosts_at_once(monkeypatch, moment):
    machines = Machines(monkeypatch, 3)
    set_at(machines, "hosts", moment)
    assert_that_it_costs_that_interval_alone(machines)


def test_hosts_that_slept_together_do_not_vouch_for_each_other(monkeypatch):
    """The leader and the auditor slept too, and resume with their wall clocks where they stopped."""
    machines = Machines(monkeypatch, 4)
    cluster = machines.cluster

    def strike():
        machines.suspend(machines.named("all"), 35.0)
        machines.step([LEADER, *cluster.auditors], -35.0)

    once_at(cluster, "sending Commit", 2, lambda: machines.network.after(0, strike))
    machines.play_to(gate_s(3.9))
    assert cluster.clock_offsets_s[LEADER]
    assert not any(1 in fresh_intervals(machines, host) for host in cluster.hosts)


def test_a_host_that_sleeps_after_it_has_bid_follows_a_record_that_is_still_in_time(monkeypatch):
    machines = Machines(monkeypatch, 3)
    once_at(machines.cluster, "sending AskSeals", 1, lambda: machines.suspend([HOST], 7.0))
    assert machines.finish() == []
    assert fresh_intervals(machines) == [0, 1, 2] and machines.taken_too_late == []


@pytest.mark.parametrize("by_s", [30.0, -30.0])
def test_setpoints_that_were_fresh_stay_stale_although_the_clock_is_set_right_and_the_host_restarts(
    monkeypatch, tmp_path, by_s
):
    """The auditor is away until after that, so nothing bears out the time."""
    street = Street(monkeypatch, note=tmp_path / "note")
    street.play_to(4)
    street.cluster.kill(street.cluster.auditors[0], down_s=11.0)
    for at_s, ahead_s in (6, by_s), (8, 0.0):
        street.cluster.clock_offsets_s[street.host] = ahead_s
        street.play_to(at_s)
    street.play_to(14)
    street.cluster.kill(street.host, down_s=0.1)
    street.play_to(20)
    assert [each.has_fresh_rows for each in street.acts[:2]] == [True, False]
    assert not any(each.has_fresh_rows for each in street.acts[1:])
    assert len({each.setpoint_kw.tobytes() for each in street.acts}) == 1


def on_its_way(monkeypatch, machines, strike):
    """Strikes as interval 1's record goes to the devices. Returns what they are told from then on."""
    cluster, before = machines.cluster, []

    def watch():
        before.append(len(cluster.acts))
        strike()

    before_it_acts(monkeypatch, cluster, HOST, 1, watch)
    return lambda: [
        (act.setpoints.interval, "stale" if act.setpoints.stale_for.all() else "fresh")
        for act in cluster.acts[before[0] :]
        if act.host == HOST.number
    ]


@pytest.mark.parametrize("setup", [dict, in_cells])
@pytest.mark.parametrize(("from_s", "to_s"), [(0.0, 30.0), (-3600.0, 0.0)])
def test_a_clock_that_is_set_past_a_records_end_in_the_act_makes_it_stale(monkeypatch, setup, from_s, to_s):
    machines = Machines(monkeypatch, 3, **setup())
    machines.play_to(gate_s(0.2))
    machines.step([HOST], from_s)
    told = on_its_way(monkeypatch, machines, lambda: machines.step([HOST], to_s))
    assert machines.finish() == []
    assert {state for interval, state in told() if interval == 1} == {"stale"} and told()[-1] == (2, "fresh")
    assert outcomes(machines.cluster) == [EVERYONE] * 3


def test_with_nobody_to_ask_a_jump_in_the_save_that_follows_the_act_ends_freshness(monkeypatch):
    machines = Machines(monkeypatch, 3)
    told = alone_from_the_save(machines, HOST, lambda: machines.step([HOST], 30.0))
    machines.play_to(gate_s(1) + 4)
    assert told() == [(1, False)]


def test_its_devices_hold_at_once_with_nobody_to_ask(monkeypatch):
    machines = Machines(monkeypatch, 3)

    def strike():
        machines.step([HOST], 30.0)
        machines.network.after(0, lambda: machines.restart([LEADER], down_s=1000))

    told = on_its_way(monkeypatch, machines, strike)
    machines.play_to(gate_s(1) + 4)
    assert told() == [(1, "stale")]


@pytest.mark.parametrize("leader_slept_too", [False, True])
def test_after_a_real_suspension_the_record_is_not_fresh(monkeypatch, leader_slept_too):
    """That leader resumes with its wall clock where it stopped."""
    machines = Machines(monkeypatch, 6)

    def strike():
        machines.suspend_in_a_job(HOST, 35.0)
        if leader_slept_too:
            machines.suspend([LEADER], 35.0)
            machines.step([LEADER], -35.0)

    told = on_its_way(monkeypatch, machines, strike)
    machines.play_to(gate_s(5.9))
    assert machines.taken_too_late == []
    assert told()[0][1] == "stale" and told()[-1] == (5, "fresh")


@pytest.mark.parametrize("slept_s", [0.0, 35.0])
def test_a_crash_just_after_the_jump_breaks_no_promise(monkeypatch, slept_s):
    machines = Machines(monkeypatch, 5)

    def strike():
        machines.step([HOST], 30.0)
        machines.network.after(0, lambda: machines.restart([HOST], down_s=slept_s + 0.1))

    told = on_its_way(monkeypatch, machines, strike)
    assert machines.finish() == []
    assert machines.taken_too_late == [] and (1, "fresh") not in told()


@pytest.mark.parametrize("has_slept", [False, True])
def test_so_it_is_with_a_jump_after_the_setpoints_are_worked_out(monkeypatch, has_slept):
    machines, offer = Machines(monkeypatch, 5), Store.offer
    store, struck = machines.network.processes[HOST].node.host._store, []

    def strike_first(self):
        if self is store and self.state.memory.interval == 1 and not struck:
            struck.append(True)
            machines.suspend_in_a_job(HOST, 35.0) if has_slept else machines.step([HOST], 35.0)
        return offer(self)

    monkeypatch.setattr(Store, "offer", strike_first)
    told = on_its_way(monkeypatch, machines, lambda: None)
    assert machines.finish() == []
    assert told()[0] == (1, "stale")
    assert machines.taken_too_late == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody can be asked in the middle of an act")
def test_a_step_of_a_hosts_clock_while_it_acts_costs_it_nothing(monkeypatch):
    machines = Machines(monkeypatch, 3)
    before_it_acts(monkeypatch, machines.cluster, HOST, 1, lambda: machines.step([HOST], 3600))
    machines.finish()
    assert fresh_intervals(machines) == [0, 1, 2]

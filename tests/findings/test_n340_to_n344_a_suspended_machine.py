"""N340 to N344: while a virtual machine is suspended, its monotonic clocks stand still."""

from types import SimpleNamespace

import numpy as np
import pytest

from hushgrid.console import clock as consoles
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.fleet.names import Peer
from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol import messages as m
from hushgrid.protocol.clocks import WallClock
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.findings import one_street
from tests.findings.simulated import LEADER, once_at, outcomes, sending_through, steady
from tests.findings.wrong_clocks import PERIOD_S, YEAR_S, Clocks, gate_s

HOST = Peer("host", 3)
EVERYONE = "fresh", set()


def in_cells():
    """Host 0 has the generators, and a concentrator runs two cells of homes."""
    generators = len(steady(12, 1).roles) - 12
    fleet = {"host_cell": np.array([0, 1, 2, 1, 2], np.int32), "cell_versions": (1, 1, 1)}
    return {"host": np.r_[[0] * generators, 1 + np.arange(12) % 4], "concentrators": 1, "fleet": fleet}


class Machines(Clocks):
    def __init__(self, monkeypatch, intervals, **setup):
        super().__init__(monkeypatch, intervals, **setup)
        self.taken_too_late: list[tuple[int, int]] = []
        """Hosts and intervals."""
        act = VirtualEquipment.act

        def watched(equipment, setpoints):
            if not setpoints.stale_for.all() and self.network.now > gate_s(setpoints.interval + 1):
                self.taken_too_late.append((equipment.host, setpoints.interval))
            act(equipment, setpoints)

        monkeypatch.setattr(VirtualEquipment, "act", watched)

    def suspend(self, peers, seconds):
        for peer in peers:
            self.network.processes[peer].suspend(seconds)

    def suspend_in_a_job(self, peer, seconds):
        """A job takes no time here. So its rest sees the wall clock's jump, and then the time passes."""
        self.step([peer], seconds)
        self.network.after(0, lambda: (self.step([peer], 0.0), self.suspend([peer], seconds)))

    def named(self, who):
        cluster = self.cluster
        servers = cluster.coordinators + cluster.auditors
        groups = {
            "a host": [HOST],
            "the leader": [LEADER],
            "the leader and a host": [LEADER, HOST],
            "the servers and a host": [*servers, HOST],
            "a concentrator and a host": [*cluster.concentrators, HOST],
            "all": cluster.nodes,
        }
        return groups.get(who) or getattr(cluster, who)

    def last_told(self, host):
        return [act.setpoints for act in self.cluster.acts if act.host == host.number][-1]


def play_a_suspension(machines, who, moment, seconds):
    def strike():
        machines.network.after(0, lambda: machines.suspend(machines.named(who), seconds))

    if isinstance(moment, str):
        once_at(machines.cluster, moment, 1 + (moment == "sending Commit"), strike)
    else:
        machines.network.after(gate_s(moment), strike)
    broken = machines.finish()
    assert (machines.taken_too_late, broken) == ([], [])
    first_gate_after = int((moment if isinstance(moment, float) else 1) + seconds / PERIOD_S) + 1
    assert outcomes(machines.cluster)[first_gate_after:] == [EVERYONE] * (6 - first_gate_after)


@pytest.mark.parametrize("moment", ["sending Announce", "sending RollCall", "sending Commit", 0.9])
@pytest.mark.parametrize(
    "who",
    ["a host", "hosts", "the leader", "auditors", "the leader and a host", "the servers and a host", "all"],
)
def test_nothing_old_is_fresh_and_the_next_gate_has_everyone(monkeypatch, who, moment):
    play_a_suspension(Machines(monkeypatch, 6), who, moment, 35.0)


@pytest.mark.parametrize("who", ["a host", "the leader", "all"])
def test_so_it_is_after_a_short_one(monkeypatch, who):
    play_a_suspension(Machines(monkeypatch, 6), who, 0.9, 7.0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N344: none of its clocks shows that it slept")
def test_and_if_the_wall_clock_stood_still_too(monkeypatch):
    machines = Machines(monkeypatch, 4)

    def strike():
        machines.suspend([HOST], 35.0)
        machines.step([HOST], -35.0)

    once_at(machines.cluster, "sending Commit", 2, strike)
    machines.play_to(gate_s(3))
    assert machines.taken_too_late == []


@pytest.mark.parametrize("moment", ["sending Commit", 0.9])
@pytest.mark.parametrize("who", ["concentrators", "a concentrator and a host", "the leader", "all"])
def test_so_it_is_with_cells(monkeypatch, who, moment):
    play_a_suspension(Machines(monkeypatch, 6, **in_cells()), who, moment, 35.0)


def test_a_record_is_not_fresh_if_the_machine_slept_while_it_was_saved(monkeypatch):
    machines = Machines(monkeypatch, 3)

    def sleep_in_the_save(peer, name):
        if peer == HOST and machines.cluster.interval == 2 and "record" in name:
            machines.cluster.on_moment = lambda *_: None
            machines.suspend_in_a_job(HOST, 35.0)

    machines.cluster.on_moment = sleep_in_the_save
    machines.play_to(gate_s(1.5) + 35.0)
    told = [act.setpoints for act in machines.cluster.acts if act.host == HOST.number]
    assert {bool(each.stale_for.all()) for each in told if each.interval == 1} == {True}


def test_bids_that_were_read_by_the_clock_that_stood_still_are_not_used(monkeypatch):
    """The leader is away until the host has reached the gate by that clock, and has restarted."""
    machines = Machines(monkeypatch, 3)
    machines.play_to(gate_s(1) - 1)
    machines.restart([LEADER], down_s=11)
    machines.suspend([HOST], 7)
    machines.play_to(gate_s(1) + 9)
    machines.restart([HOST])
    assert machines.finish() == []
    assert outcomes(machines.cluster) == [EVERYONE, ("fresh", {HOST.number}), EVERYONE]


def test_nor_are_they_read_after_a_suspension_that_came_just_after_the_gate(monkeypatch):
    machines = Machines(monkeypatch, 3)
    machines.play_to(gate_s(1) - 1)
    machines.network.processes[HOST]._worker_free_at = gate_s(1) + 1
    machines.restart([LEADER], down_s=10)
    machines.play_to(gate_s(1) + 0.5)
    machines.suspend([HOST], 7)
    assert machines.finish() == []
    assert outcomes(machines.cluster) == [EVERYONE, ("fresh", {HOST.number}), EVERYONE]


@pytest.mark.parametrize("who", ["a host", "a concentrator and a host"])
def test_a_fast_clock_that_is_set_right_at_the_resume_hides_no_suspension(monkeypatch, who):
    machines = Machines(monkeypatch, 6, **in_cells())
    machines.play_to(gate_s(0.2))
    machines.step(machines.named(who), 3600)
    machines.network.after(PERIOD_S, lambda: machines.step(machines.named(who), 0))
    play_a_suspension(machines, who, "sending Commit", 35.0)


@pytest.mark.parametrize("seconds", [35.0, YEAR_S])
def test_with_no_leader_to_ask_setpoints_turn_stale_but_do_not_expire(monkeypatch, seconds):
    machines = Machines(monkeypatch, 30)
    machines.play_to(gate_s(0.2))
    machines.restart([LEADER], down_s=1000)
    machines.step([HOST], seconds)
    machines.play_to(gate_s(0.2) + 4)
    assert set(machines.last_told(HOST).stale_for.tolist()) == {1}


def test_a_restart_does_not_offer_them_as_fresh_again(monkeypatch, tmp_path):
    street = one_street.Street(monkeypatch, tmp_path / "note")
    street.play_to(one_street.gate_s(1) + 2)
    street.cluster.kill(LEADER, 1000)
    street.cluster.network.processes[street.host].node.host.mark_stale()
    street.play_to(one_street.gate_s(1) + 3)
    street.cluster.kill(street.host, 0.1)
    street.cluster.clock_offsets_s[street.host], before = 35.0, len(street.acts)
    street.play_to(one_street.gate_s(1) + 9)
    assert all(told.stale_for.all() for told in street.acts[before:])


@pytest.mark.parametrize("moment", ["sending Announce", "sending RollCall", "sending Commit"])
@pytest.mark.parametrize("who", ["a host", "hosts", "the leader", "concentrators", "the leader and a host"])
def test_a_clock_that_is_only_set_forward_in_a_pass_costs_no_setpoint(monkeypatch, who, moment):
    machines = Machines(monkeypatch, 3, **in_cells() if who == "concentrators" else {})
    peers = machines.named(who)
    once_at(machines.cluster, moment, 1 + (moment == "sending Commit"), lambda: machines.step(peers, 3600))
    machines.play_to(gate_s(1.9))
    assert all(not machines.last_told(host).stale_for.any() for host in machines.cluster.hosts)
    assert machines.finish() == []
    assert outcomes(machines.cluster) == [EVERYONE] * 3


def test_nor_does_the_loss_of_the_leaders_answer(monkeypatch):
    lost = []

    def send(world, peer, message):
        if isinstance(message, m.Commit) and message.jump and not lost:
            lost.append(message)
        else:
            world.send([peer], message)

    machines = Machines(monkeypatch, 3, wrap=sending_through(LEADER, send))
    machines.play_to(gate_s(0.2))
    machines.step([HOST], 3600)
    assert machines.finish() == []
    assert lost and outcomes(machines.cluster) == [EVERYONE] * 3


@pytest.mark.parametrize("held_up_at", range(8))
def test_a_pause_between_two_readings_is_no_jump(held_up_at):
    readings = iter([100.0 * (at > held_up_at) for at in range(12)])
    clock = WallClock(SimpleNamespace(now=lambda: next(readings), wall=lambda: 5000 + next(readings)))
    assert not any(clock.has_jumped(1.0) for _ in range(3))


@pytest.mark.parametrize("hosts_time_leaps", [True, False])
def test_a_homes_setpoints_and_readings_age_if_its_host_finds_that_it_slept(hosts_time_leaps):
    port, agent = (
        parse_device("battery", {"capacity_kwh": 10, "max_kw": 5}, "test").port,
        np.zeros(1, np.int32),
    )
    port.report("power_kw", 0)
    port.report("soc_percent", 50)
    wall_s = [1000.0]
    household = Household(
        {"battery": port},
        300,
        now=lambda: 0.0,
        wall=lambda: wall_s[0],
        hosts_time=lambda: wall_s[0] if hosts_time_leaps else 1000.0,
    )
    household.bids(0, agent)
    household.act(
        Setpoints(0, "hash", 80.0, ("battery",), agent, *map(np.array, ([0], [2.0], [0], [False], [0.0])))
    )
    wall_s[0] += 301
    household.tick()
    assert port.command.stale == bool(household.status().stale_for) == hosts_time_leaps
    wall_s[0] += 301
    household.bids(2, agent)
    assert ("silent" in str(household.status().devices["battery"].problem)) == hosts_time_leaps


def test_a_console_has_the_time_again_with_the_first_record(monkeypatch):
    clocks = SimpleNamespace(monotonic=0.0, wall=0.0)
    monkeypatch.setattr(
        consoles, "time", SimpleNamespace(monotonic=lambda: clocks.monotonic, time=lambda: clocks.wall)
    )
    clock = consoles.Clock()
    for clocks.monotonic, clocks.wall in (0.0, 1000.0), (300.0, 1300.0), (301.0, 1900.0):
        clock.see(SimpleNamespace(committed_at=clocks.wall))
    assert clock.now() == 1900.0

"""After a boot, the auditor's signed head shows a host that its journal has the newest record."""

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from tests.protocol.clocks.suspended import HOST, Machines, in_cells
from tests.protocol.clocks.wrong_clocks import gate_s as cells_gate_s
from tests.protocol.support import LEADER, sending_through
from tests.services.host.one_street import HOME, Street, gate_s, restart_with


def booted_in_an_outage(monkeypatch, alter=lambda head: head) -> tuple[Street, int]:
    """Returns the street, and how many acts came before. `alter` changes each head that the host is sent."""

    def send(world, peer, message):
        is_a_head = isinstance(message, m.SignedHead) and peer.number == 0
        if message := alter(message) if is_a_head else message:
            world.send([peer], message)

    street = Street(monkeypatch, wrap=sending_through(LEADER, send))
    street.play_through(1)
    street.lose_the_ledger()
    street.play_to(gate_s(2) + 14)
    return street, restart_with(street, street.disk.entries)


def test_the_hold_goes_on_although_the_first_answers_are_lost(monkeypatch):
    heads = []

    def lose_three(head):
        heads.extend([head] * (head.next_interval == 2))
        return head if len(heads) > 3 else None

    street, _ = booted_in_an_outage(monkeypatch, lose_three)
    street.play_through(4)
    assert (street.told_kw(HOME)["car"], street.stale_for(HOME), len(heads)) == (7, {3}, 4)


@pytest.mark.parametrize("change", [{"signature": bytes(32)}, {"at": 1e9}, {"nonce": 1}], ids=str)
def test_a_head_that_is_altered_confirms_nothing(monkeypatch, change):
    street, before = booted_in_an_outage(monkeypatch, lambda head: replace(head, **change))
    street.play_through(4)
    assert len(street.acts) == before


def test_nor_does_one_that_a_coordinator_kept_from_when_the_disk_was_copied(monkeypatch):
    kept = []

    def play_again(world, peer, message):
        if isinstance(message, m.SignedHead) and message.next_interval:
            kept.append(message)
            message = replace(kept[0], nonce=message.nonce)
        world.send([peer], message)

    street = Street(monkeypatch, wrap=sending_through(LEADER, play_again))
    street.play_through(0)
    copy = dict(street.disk.entries)
    restart_with(street, copy)
    street.play_through(1)
    street.lose_the_ledger()
    street.cluster.kill(LEADER, down_s=0.1)
    before = restart_with(street, copy)
    street.play_through(3)
    assert (kept[0].next_interval, kept[-1].next_interval, len(street.acts)) == (1, 2, before)


@pytest.mark.parametrize("ahead_s", [-40.0, 3600.0])
def test_a_host_that_boots_with_a_wrong_clock_says_nothing_until_that_is_set(monkeypatch, ahead_s):
    street, before = booted_in_an_outage(monkeypatch)
    street.cluster.clock_offsets_s[street.host] = ahead_s
    street.play_through(3)
    assert len(street.acts) == before
    street.cluster.clock_offsets_s.clear()
    street.play_through(4)
    assert (street.told_kw(HOME)["car"], street.stale_for(HOME)) == (7, {3})


def test_within_its_interval_a_setpoint_is_given_again_as_fresh(monkeypatch):
    street = Street(monkeypatch)
    street.play_to(gate_s(1) + 3)
    street.lose_the_ledger()
    before = restart_with(street, street.disk.entries)
    street.play_to(gate_s(2) - 0.1)
    assert [(street.told_kw(HOME, each), each.stale_for.any()) for each in street.acts[before:]] == [
        (street.told_kw(HOME, street.acts[before - 1]), False)
    ]


def test_a_concentrator_passes_it_on_with_no_leader(monkeypatch):
    machines = Machines(monkeypatch, 5, **in_cells())
    machines.play_to(cells_gate_s(0.5))
    machines.cluster.ledger.down_until = float("inf")
    machines.play_to(cells_gate_s(2.9))
    machines.restart([HOST], down_s=5)
    machines.play_to(cells_gate_s(3.95))
    assert machines.network.processes[LEADER].node.node.health().leading is False
    assert set(machines.last_told(HOST).stale_for.tolist()) == {3}


def test_hosts_cannot_flood_the_auditor_with_questions(monkeypatch):
    asked = []

    def send(world, peer, message):
        asked.append(isinstance(message, m.AskHead))
        world.send([peer], message)

    street = Street(monkeypatch, wrap=sending_through(LEADER, send))
    street.play_through(0)
    asked.clear()
    for nonce in range(1000):
        street.cluster.network.processes[LEADER].node.receive(street.host, m.AskHead(nonce, 0))
        street.play_to(street.cluster.network.now + 0.001)
    assert 1 <= sum(asked) <= 21

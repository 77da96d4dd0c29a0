"""What only a cell of many hosts does: it spares a queue, and times its dead together. Times are virtual."""

from functools import partial

import pytest

from hushgrid.fleet.wiring import host_edges
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import ProveBids
from hushgrid_testbed.faults.injection import Faults
from tests.protocol.street import GENERATORS, LEADER, Street, home_at
from tests.protocol.support import LONG_WAIT_S, USUAL_WAIT_S

HOMES = 70
ALL_HOMES = range(GENERATORS, GENERATORS + HOMES)
FAR = {*ALL_HOMES[:6]}
GATE_S = 20.0


def with_far_homes(homes=HOMES) -> Street:
    street = Street(homes=homes, first_gate_s=GATE_S, faults=Faults(delay_ms=10))
    street.delay(FAR, 0.6)
    return street


def silent_between(street: Street, hosts, from_s: float, to_s: float) -> None:
    network = street.cluster.network
    street.alter(hosts, object, lambda said: None if from_s <= network.now - GATE_S < to_s else said)


@pytest.mark.slow
@pytest.mark.parametrize("homes", [200, HOMES])
def test_a_far_home_that_died_before_the_gate_costs_little_more_than_its_round_trip(homes):
    street = with_far_homes(homes)
    silent_between(street, min(FAR), -3.0, 100.0)
    assert street.outcome(min(FAR)).left_out == {min(FAR)}
    assert street.clearing_s[0] < 2.0 + (USUAL_WAIT_S if homes == 200 else LONG_WAIT_S)


@pytest.mark.parametrize(("from_s", "to_s"), [(-3.0, -1.0), (-1.0, 0.5), (0.0, 1.0)])
def test_one_whose_line_drops_out_for_a_moment_takes_part(from_s, to_s):
    street = with_far_homes()
    silent_between(street, min(FAR), from_s, to_s)
    assert street.outcome().left_out == set()


def test_so_do_all_if_they_were_cut_off_together_until_the_gate():
    street = with_far_homes()
    silent_between(street, FAR, -3.0, 0.0)
    assert street.outcome().left_out == set()


def test_a_queue_that_moves_is_not_asked_again():
    street, asked_at = Street(homes=HOMES), []
    for turn, home in enumerate(ALL_HOMES):
        street.slow_job(home, ProveBids, 0.8 + turn / HOMES)
    street.alter(LEADER, m.Ask, lambda ask: asked_at.append(street.cluster.network.now) or ask)
    assert street.outcome().left_out == set()
    assert min(asked_at) > 3.0 + 0.8


@pytest.mark.slow
def test_a_chain_of_dead_neighbours_is_timed_together():
    """Each but the first has handed in, and is found dead only because the one before is."""
    street, chain = Street(homes=200, faults=Faults(delay_ms=30)), []

    def dies(host, said):
        if not chain and len(street.begun) == street.fleet.hosts:
            chain.extend(leaves_in_a_row(street, 6))
        is_dead = host in chain[:1] or (host in chain and street.cluster.network.now > 3.45)
        return None if is_dead else said

    for host in range(street.fleet.hosts):
        street.alter(host, m.Echo | m.HandIn | m.Branch, partial(dies, host))
    assert street.play().outcome(*chain).left_out == {*chain}
    assert street.clearing_s[0] < 3.0 + LONG_WAIT_S  # one after another, they would take 24 s or more


def leaves_in_a_row(street: Street, count: int) -> list[int]:
    leaves = {
        host: begin.role
        for host, begin in street.begun.items()
        if begin.role.parent and not begin.role.children
    }
    row = [min(leaves)]
    while len(row) < count:
        near = {other for host in row[:-1] for other in (host, *leaves[host].out, *leaves[host].into)}
        row.append(min(leaves.keys() & {*leaves[row[-1]].out, *leaves[row[-1]].into} - near))
    return row


@pytest.mark.slow
def test_a_far_home_takes_part_though_a_queue_has_made_the_near_ones_seem_as_far():
    street, asked = Street(homes=200, first_gate_s=GATE_S, faults=Faults(delay_ms=10)), set()
    network = street.cluster.network
    street.delay(min(FAR), 0.6)
    queued = {*range(30, 200)}
    street.alter(LEADER, m.Prepare, lambda said: asked.add(network.now) or said)
    street.delay(queued, lambda _: max(0.0, min(asked) + 0.55 - network.now), m.Ready)
    assert street.outcome().left_out == set()


@pytest.mark.slow
def test_a_home_whose_line_becomes_far_is_left_out_once_at_most():
    street = Street(homes=200, intervals=5, first_gate_s=GATE_S, faults=Faults(delay_ms=10))
    street.delay(min(FAR), lambda _: 0.6 * (street.cluster.interval > 0))
    assert sum(len(left_out) for _, left_out in street.outcomes) <= 1


def with_a_far_neighbour_of_a_near_home() -> tuple[Street, int, int]:
    """Returns a street of 200 homes, a far home, and a near one that it sends to."""
    street, far = with_far_homes(200), min(FAR)
    out = host_edges(street.fleet).dst[host_edges(street.fleet).src == far]
    return street, far, min({*out.tolist()} - FAR - {*range(GENERATORS)})


@pytest.mark.slow
def test_a_far_neighbours_key_is_on_its_way_while_a_dead_home_is_still_waited_for():
    street, _, dead = with_a_far_neighbour_of_a_near_home()
    street.silence_at_the_gate(dead)
    assert street.outcome(dead).left_out == {dead}
    assert street.clearing_s[0] < USUAL_WAIT_S + 0.5  # the wait and then a round trip would take 0.6 s more


@pytest.mark.slow
def test_a_home_that_was_only_suspected_has_shown_no_key_but_those_of_its_far_neighbours():
    (street, far, late), shown_by = with_a_far_neighbour_of_a_near_home(), set()
    silent_between(street, late, 0.0, 0.35)
    for host in range(street.fleet.hosts):
        street.alter(host, m.HandIn, lambda said, host=host: shown_by.update([host] * len(said.keys)) or said)
    assert street.outcome().left_out == set()
    assert far in shown_by and shown_by <= FAR


@pytest.mark.slow
def test_a_far_home_that_has_returned_its_echoes_has_its_whole_patience_for_a_key():
    street, far, dead = with_a_far_neighbour_of_a_near_home()
    street.silence_at_the_gate(dead)
    street.alter(
        far, m.HandIn, lambda said: None if street.cluster.network.now < GATE_S + 0.7 and said.keys else said
    )
    street.delay(far, lambda said: 0.25 * bool(said.keys), m.HandIn)
    assert street.outcome(dead).left_out == {dead}


@pytest.mark.slow
def test_a_slow_disk_that_pays_late_gives_a_dead_home_no_more_time():
    street = Street(homes=200, first_gate_s=GATE_S, faults=Faults(delay_ms=10))
    dead, slow, out_at = ALL_HOMES[0], ALL_HOMES[1:6], []
    street.silence_at_the_gate(dead)
    for home in range(GENERATORS + 6, GENERATORS + 200):
        street.slow_job(home, ProveBids, 0.5)
    for turn, home in enumerate(slow):
        street.slow_job(home, ProveBids, 0.9 + 0.15 * turn)
    street.alter(LEADER, m.Out, lambda said: out_at.append(street.cluster.network.now - GATE_S) or said)
    assert street.outcome(dead).left_out == {dead}
    assert out_at[0] < 0.5 + 0.7 + USUAL_WAIT_S  # the crowd's bids, and then one wait


def test_a_root_that_dies_while_its_child_is_at_work_is_timed_meanwhile():
    street, root = Street(), home_at("root")
    street.slow_job(root.children[0], ProveBids, 2.0)
    street.silence(root.host, lambda _: street.cluster.network.now > 3.3)
    assert street.outcome(root.host).left_out == {root.host}
    assert street.clearing_s[0] < LONG_WAIT_S + 1.0  # one after the other, they would take 2 s more

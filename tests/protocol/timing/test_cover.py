"""A home whose neighbours are down gets backup neighbours. One that can have none costs nobody else."""

import dataclasses
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.cover import cover_in
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.bids import Bids, Row
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.faults.misdeeds import misbehaving
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.street import A_HOME, Street, home_at, sharing_a_host
from tests.protocol.support import LEADER, once_at, outcomes, play_until, sending_through, steady

GENERATORS = 60
HOMES_BY_HOST = [1000, 15, 0, *[600] * 5, 1, 1]
FARM, LIAR, LONE, DEAD = 1, 3, 13, 14


@pytest.mark.parametrize("with_a_stall", [False, True], ids=["", "and half of the others stall"])
@pytest.mark.parametrize(
    "moment", ["sending Summon", "sending Begin"], ids=["from the start", "from the gate"]
)
def test_a_home_whose_neighbours_are_all_down_takes_part(moment, with_a_stall):
    home, street = home_at("leaf"), Street(intervals=2, limits=(30.0, 80.0), fleet={"min_share": 0.1})
    cluster, down = street.cluster, {*home.out, *home.into}

    def strike():
        for peer in cluster.hosts:
            if peer.number in down:
                cluster.kill(peer, down_s=1e6, power_loss=True)
            elif with_a_stall and peer.number % 2 != home.host % 2:
                cluster.network.processes[peer].pause(6.0)

    once_at(cluster, moment, 0, strike)
    assert street.outcomes == [("fresh", down)] * 2
    assert street.outcome(*down).left_out == down


@pytest.mark.parametrize("homes", [15, 20])
def test_a_host_with_half_of_the_homes_that_sends_its_neighbours_nothing_costs_nobody_a_place(homes):
    street = Street(host=sharing_a_host(homes), wrap=misbehaving(Peer("host", A_HOME), "never_sends"))
    assert street.outcome() == (set(), {})


def test_homes_that_lack_cover_in_many_cells_cost_no_pass():
    """Each cell has two homes, of which one is down."""
    market, cells = steady(2600, 3), 4
    host = np.arange(len(market.roles)) % 2
    host[-2 * cells :] = 2 + np.arange(2 * cells)
    fleet = {"host_cell": np.arange(2 + 2 * cells, dtype=np.int32) // 2, "cell_versions": (1,) * (cells + 1)}
    cluster = cluster_for(market, host=host, fleet=fleet)
    for down in cluster.hosts[2::2]:
        cluster.kill(down, down_s=1000)
    cluster.network.run_until(lambda: cluster.interval == 3, 600)
    assert [(record.status, record.passes) for record in cluster.ledger.records[1:]] == [("fresh", 1)] * 2


def of_two_openings(homes_by_host, cells, down, killed_later):
    home_host = np.repeat(range(len(homes_by_host)), homes_by_host)
    rows = [Row(agent, "unit", 0.0, -100.0, 20.0, 120.0) for agent in range(GENERATORS)]
    for home in range(len(home_host)):
        rows.append(Row(GENERATORS + home, "base", 1.0, 1.0, 0.0, 0.0))
        rows.append(Row(GENERATORS + home, "battery", 1.0, -1.0, 30 + home / 100, 30.01 + home / 100))
    cluster = cluster_for(
        Market(("generator",) * GENERATORS + ("home",) * len(home_host), [rows]),
        host=np.concatenate([[1] + [2] * (GENERATORS - 1), home_host]),
        fleet={
            "host_cell": np.array(cells, np.int32),
            "cell_versions": (1,) * (1 + max(cells)),
            "min_share": 0.5,
        },
        timetable=Timetable(300.0, EPOCH + 15, 240.0, 1),
    )
    if killed_later:
        once_at(cluster, "sending AskOpening", 0, lambda: cluster.kill(cluster.hosts[-1], down_s=1e6))
    play_until(cluster, 13)
    for host in down:
        cluster.kill(Peer("host", host), down_s=1e6)
    cluster.network.run_until(lambda: len(cluster.ledger.records) == 1, 400)
    return cluster.ledger.records[0]


@pytest.mark.parametrize("killed_later", [0, 1])
def test_a_fresh_interval_of_two_openings_lacks_no_more_homes_than_the_promise_allows(killed_later):
    """A farm's neighbours are down. After the first opening, another home loses its only neighbour."""
    record = of_two_openings(HOMES_BY_HOST, np.repeat([0, 1, 2], [3, 5, 2]), [0], killed_later)
    assert record.status == "fresh"
    assert record.homes >= 0.995 * (sum(HOMES_BY_HOST[1:]) - killed_later)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each pass has its own allowance")
def test_nor_if_those_homes_each_have_a_host_of_their_own():
    """Each of 16 cells has two homes. In 15, one is down. In the last, one dies at the first opening."""
    homes_by_host, cells = [0, 0, 0, *[600] * 5, *[1] * 32], [0] * 3 + [1] * 5 + [*np.arange(4, 36) // 2]
    record = of_two_openings(homes_by_host, cells, down=range(8, 38, 2), killed_later=1)
    assert record.status == "stale" or record.homes >= 0.995 * 3016


def test_a_slow_liar_beside_a_generator_costs_the_other_homes_of_its_cell_nothing():
    """Meanwhile a lone home in another cell lacks cover."""

    def six_seconds_late(world, peer, message):
        cluster.network.after(6 * isinstance(message, m.HandIn), lambda: world.send([peer], message))

    liar = Peer("host", LIAR)
    slow, lying = sending_through(liar, six_seconds_late), misbehaving(liar, "false_edge")
    home_host = np.repeat(range(1, 15), [2, *[8] * 6, *[80] * 5, 1, 1])
    rows = [Row(agent, "unit", 0.0, -1000.0, 20.0, 120.0) for agent in range(2)]
    rows += [Row(2 + home, "base", 1.0, 1.0, 0.0, 0.0) for home in range(len(home_host))]
    cluster = cluster_for(
        Market(("generator",) * 2 + ("home",) * len(home_host), [rows]),
        host=np.concatenate([[0, FARM], home_host]),
        fleet={"host_cell": np.repeat(np.arange(4, dtype=np.int32), [1, 7, 5, 2]), "cell_versions": (1,) * 4},
        timetable=Timetable(300.0, EPOCH + 15, 240.0, 1),
        wrap=lambda peer, world, build: slow(peer, world, lambda world: lying(peer, world, build)),
    )
    play_until(cluster, 13)
    cluster.kill(cluster.hosts[DEAD], down_s=1e6)
    cluster.network.run_until(lambda: len(cluster.ledger.records) == 1, 300)
    assert outcomes(cluster) == [("fresh", {LIAR, LONE, DEAD})]


def with_one_home_left_on_a_host_of_two(generators: int = 0) -> tuple[Street, set[int]]:
    """Returns the street, and that host's neighbours."""
    host = sharing_a_host(2)
    host[:generators] = A_HOME
    role = Street(host=host).play().begun[A_HOME].role
    street = Street(host=host, limits=(30.0, 80.0), fleet={"min_share": 0.1})
    street.device(A_HOME).lose(np.array([A_HOME + 1]))
    return street, {*role.out, *role.into}


@pytest.mark.parametrize("generators", [0, 1])
def test_the_last_home_of_a_host_takes_part_though_the_first_plan_came_before_its_seeds(generators):
    street, _ = with_one_home_left_on_a_host_of_two(generators)
    street.alter(A_HOME, m.Seed, lambda seed: seed if street.begun else None)
    street.alter_by_receiver(
        "host", m.Seed, lambda to, seed: seed if street.begun or to.number != A_HOME else None
    )
    street.delay("coordinator", lambda _: max(0.0, 2.9 - street.cluster.network.now), m.Prepare)
    assert (street.record.status, [*street.record.left_out]) == ("fresh", [A_HOME + 1])


@pytest.mark.slow
def test_so_it_does_if_its_neighbours_with_homes_all_die_at_the_gate():
    street, neighbours = with_one_home_left_on_a_host_of_two()
    dead = [host for host in neighbours if street.fleet.host_homes[host]]
    for host in dead:
        street.silence_at_the_gate(host)
    assert street.record.status == "fresh"
    assert {*street.record.left_out} == {A_HOME + 1, *np.flatnonzero(np.isin(street.fleet.host, dead))}


def test_a_host_that_always_says_that_it_lacks_cover_costs_nobody_else_a_place():
    street = Street(host=sharing_a_host(2))
    street.alter(
        A_HOME, m.HandIn, lambda said: replace(said, bid=said.bid and replace(said.bid, lacks_cover=True))
    )
    assert street.outcome(A_HOME).left_out <= {A_HOME}
    assert street.struck and street.clearing_s[0] < 1


def test_a_home_that_cuts_itself_off_makes_no_interval_stale_by_outliving_the_rest_of_its_cell():
    street = Street("cells", homes=10, wrap=misbehaving(Peer("host", A_HOME), "cuts_itself_off"))
    its_cell = {*street.fleet.cell(street.fleet.cell_of(A_HOME)).host_numbers}
    for host in its_cell - {A_HOME}:
        street.silence_at_the_gate(host)
    assert street.outcomes == [("fresh", its_cell)]


def crowded_by_generators(fewest_neighbours: int):
    """Returns 40 homes beside 60 generators on four hosts, a home with so few others near, and those."""
    rows = [Row(agent, "unit", 0.0, -2.0, 20.0, 120.0) for agent in range(GENERATORS)]
    rows += [Row(GENERATORS + home, "base", 1.0, 1.0, 0.0, 0.0) for home in range(40)]
    bids, generator = Bids.from_rows(rows), np.arange(100) < GENERATORS
    host = np.concatenate([40 + np.arange(GENERATORS) % 4, np.arange(40)])
    for seed in itertools.count():
        fleet = make_fleet(generator, host, 20.0, 120.0, seed, min_share=0.75)
        for home in range(40):
            near = {peer.number for peer in Wiring(fleet, home).neighbours if peer.number < 40}
            if len(near) == fewest_neighbours:
                return Setup(fleet, lambda _: bids, Timetable(300.0, EPOCH + 20, 240.0, 1)), home, near


@pytest.mark.slow
@pytest.mark.parametrize("moment", ["sending Summon", "sending Begin"])
def test_a_home_among_many_generators_takes_part_though_the_one_home_beside_it_is_down(moment):
    setup, _, (neighbour,) = crowded_by_generators(1)
    cluster = Cluster(setup, 0)
    once_at(cluster, moment, 0, lambda: cluster.kill(Peer("host", neighbour), down_s=1e6))
    cluster.network.run_until(lambda: cluster.interval, 300)
    assert outcomes(cluster) == [("fresh", {neighbour})]


@pytest.mark.slow
def test_a_home_with_only_generators_beside_it_is_hidden_by_other_homes():
    setup, home, _ = crowded_by_generators(0)
    roles = []

    def note(world, peer, message):
        if isinstance(message, m.Begin) and peer.number == home:
            roles.append(message.role)
        world.send([peer], message)

    cluster = Cluster(dataclasses.replace(setup, wrap=sending_through(LEADER, note)), 0)
    cluster.network.run_until(lambda: cluster.interval, 300)
    assert outcomes(cluster) == [("fresh", set())]
    assert roles and all(sum(other < 40 for other in [*role.out, *role.into]) >= 2 for role in roles)
    assert not cover_in(setup.fleet).hides(home, 40)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a total may be one home's anyway")
def test_a_generator_is_no_cover_even_where_one_home_is_enough_for_a_price():
    assert not cover_in(Street(homes=2, fleet={"min_homes": 1, "min_share": 0.4}).fleet).hides(2, 0)

"""Far homes, slow disks and thin lines take part, from their first interval. Times are virtual."""

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import FreezeBids, NotePass
from hushgrid_testbed.faults.injection import Faults
from tests.protocol.lies.support import adding, only
from tests.protocol.street import (
    A_HOME,
    ALL_IN,
    AUDITOR,
    GENERATORS,
    HOMES,
    USUAL_LIMITS,
    Street,
    at_every_place,
    home_at,
    in_every_form,
    sharing_a_host,
)

ROUND_TRIP_S = 0.6
AHEAD = {"first_gate_s": 20.0}
"""There is time to prepare, as before any later gate."""


def sending_s(kbit_s: float):
    return lambda message: 8 * len(m.encode(message)) / (1000 * kbit_s)


@in_every_form
@pytest.mark.parametrize("delay_s", [ROUND_TRIP_S, 1.0, 1.4, 1.8])
def test_a_far_home_takes_part_and_every_device_works_out_the_price(delay_s, form):
    street = Street(form, faults=Faults(delay_ms=10), **AHEAD)
    street.delay(A_HOME, delay_s)
    assert street.outcome() == (set(), {})
    assert len(street.that_tell_the_price()) == GENERATORS + HOMES


@pytest.mark.parametrize("round_trips", [2, 3, 4])
def test_so_does_one_whose_long_replies_take_several_round_trips(round_trips):
    """A neighbour dies and another lies, so it has keys and evidence to give too."""
    far = home_at("root")
    dead, liar = far.out[0], far.into[0]
    street = Street(prover=only({liar}, adding()), **AHEAD)
    street.silence_at_the_gate(dead)
    street.delay(far.host, lambda said: ROUND_TRIP_S * (round_trips if isinstance(said, m.HandIn) else 1))
    assert street.outcome(dead, liar).left_out == {dead, liar}


@pytest.mark.parametrize("delay_s", [0.0, ROUND_TRIP_S], ids=["near", "far"])
def test_a_home_with_a_slow_disk_takes_part(delay_s):
    street, slow = Street(intervals=2, **AHEAD), home_at("root").host
    street.slow_job(slow, FreezeBids | NotePass, 1.5)
    street.delay(slow, delay_s)
    assert street.outcomes == [ALL_IN] * 2 and street.struck
    assert (street.begun[slow].role.parent, street.begun[slow].role.children) == (None, {})


@pytest.mark.parametrize("loss", [0.0, 0.01])
@pytest.mark.parametrize(("kbit_s", "place"), [(500, "root"), (310, "root"), (285, "root"), (285, "leaf")])
def test_a_home_on_a_thin_line_takes_part_though_its_row_has_the_whole_grid(kbit_s, place, loss):
    """A line of 500 kbit/s carries less than that, since packets have headers and some are sent twice."""
    street = Street(limits=USUAL_LIMITS, faults=Faults(loss=loss, control_loss=loss), **AHEAD)
    street.delay(home_at(place).host, sending_s(kbit_s), queued=True)
    assert street.outcome() == (set(), {})


def test_so_does_one_whose_branch_gets_the_line_before_its_proof():
    street, home = Street(limits=USUAL_LIMITS, **AHEAD), home_at("leaf").host
    street.cluster.network.uplink_bytes_a_s[Peer("host", home)] = 360e3 / 8
    street.delay(home, 0.005, m.HandIn)
    assert street.outcome() == (set(), {}) and street.begun[home].role.parent is not None


def test_so_does_one_whose_branch_gets_the_line_before_a_proof_of_twice_the_length():
    highly_rated = {"rating_kw": np.full(GENERATORS + HOMES, 200.0)}
    street, home = Street(limits=USUAL_LIMITS, fleet=highly_rated, **AHEAD), home_at("leaf").host
    street.cluster.network.uplink_bytes_a_s[Peer("host", home)] = 400e3 / 8
    street.delay(home, 0.005, m.HandIn)
    assert street.outcome() == (set(), {}) and street.begun[home].role.parent is not None


@at_every_place
def test_a_home_that_is_slow_only_towards_its_neighbours_costs_under_a_second(place):
    street = Street()
    street.delay(home_at(place).host, 1.5, m.Seed | m.Branch | m.Ratio, queued=True)
    assert street.outcome() == (set(), {})
    assert street.clearing_s[0] < 1


@pytest.mark.parametrize(("lag_s", "deadline_s"), [(1.4, 240.0), (4.0, 240.0), (5.0, 240.0), (4.0, 30.0)])
def test_a_host_of_two_homes_that_lags_by_seconds_takes_part_in_its_cell(lag_s, deadline_s):
    street = Street("cells", host=sharing_a_host(2), deadline_s=deadline_s, first_gate_s=30.0)
    street.delay(A_HOME, lag_s)
    assert street.outcome().left_out == set()


def test_a_cells_wait_for_the_auditor_costs_such_a_host_none_of_its_time():
    street = Street("cells", host=sharing_a_host(2), deadline_s=240.0, **AHEAD)
    street.delay(A_HOME, 1.4)
    street.delay(AUDITOR, 35.0, m.Seals)
    assert street.outcome() == (set(), {})


@pytest.mark.slow
@pytest.mark.parametrize("host", [None, sharing_a_host(15)], ids=["a host each", "a shared host"])
def test_gossip_among_homes_that_are_all_far_apart_still_converges(host):
    street = Street("gossip", host=host, faults=Faults(delay_ms=30, jitter_ms=20, loss=0.01))
    assert street.outcome() == (set(), {})
    assert street.record.consensus == "gossip" and street.clearing_s[0] > 2


def test_gossip_that_far_homes_have_held_up_is_tried_again_in_the_next_interval():
    street = Street("gossip", homes=12, intervals=2)
    street.delay({*range(A_HOME, A_HOME + 6)}, lambda _: 20.0 * (street.cluster.interval == 0), m.Share)
    assert [record.consensus for record in street.play().cluster.ledger.records] == ["sum", "gossip"]


@pytest.mark.slow
@pytest.mark.parametrize("dies", [False, True])
def test_a_large_home_two_seconds_away_on_a_thin_line_costs_under_seven_on_the_longest_ladder(dies, doubt_s):
    street = Street(homes=8, limits=(-1e6, 1e6), fleet={"rating_kw": np.full(GENERATORS + 8, 200.0)}, **AHEAD)
    street.delay(A_HOME, sending_s(500), queued=True)
    street.delay(A_HOME, 2.0)
    street.delay({2, 3}, ROUND_TRIP_S)
    if dies:
        street.silence_at_the_gate(A_HOME)
    if street.outcomes != [("fresh", {A_HOME} if dies else set())]:
        raise RuntimeError("other hosts took part than were alive")
    assert street.clearing_s[0] < 7.0 + doubt_s * dies

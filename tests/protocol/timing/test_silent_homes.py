"""A home that dies, hangs or never pays costs a few seconds at most, and nobody else a place."""

from functools import partial

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import FreezeBids, NotePass
from hushgrid_testbed.faults.injection import Faults
from tests.protocol.street import (
    A_HOME,
    ALL_IN,
    GENERATORS,
    HOMES,
    Street,
    at_every_place,
    home_at,
    in_every_form,
)
from tests.protocol.support import play_until

INTERVALS = 3
WAIT_S = 25.0 / 4
"""For a home in doubt, under so short a deadline."""
EVERYONE = {*range(GENERATORS + HOMES)}


def that_never_pays(how: str) -> Street:
    street = Street(intervals=INTERVALS, deadline_s=25.0)
    if how == "keeps talking":
        street.alter(A_HOME, m.HandIn, lambda said: m.Refusal(said.plan, "not_caught_up"))
    elif how == "its bid read hangs":
        street.slow_job(A_HOME, FreezeBids, 1e6)
    else:
        street.alter(A_HOME, m.HandIn | m.Branch, lambda _: None)
    assert street.outcomes == [("fresh", {A_HOME})] * INTERVALS
    return street


@pytest.mark.parametrize("how", ["falls silent", "its bid read hangs", "keeps talking"])
def test_a_home_that_never_pays_is_named_and_costs_one_patience(how):
    street = that_never_pays(how)
    assert street.named == {A_HOME: "silent"}
    assert max(street.clearing_s) < 3.6 + WAIT_S


@pytest.mark.parametrize("how", ["falls silent", "its bid read hangs", "keeps talking"])
def test_it_costs_only_that_wait_from_its_second_interval_on(how):
    assert max(that_never_pays(how).clearing_s[1:]) < 1 + WAIT_S * (how != "its bid read hangs")


def left_out_in(saves_s: list[float]) -> list[int]:
    """Returns the intervals that lack a home whose disk takes so long in each."""
    street = Street(homes=12, intervals=len(saves_s), deadline_s=25.0)
    for interval, save_s in enumerate(saves_s):
        street.slow_job(A_HOME, NotePass, save_s)
        play_until(street.cluster, 26.0 * interval + 20)
    return [interval for interval, outcome in enumerate(street.outcomes) if outcome != ALL_IN]


@pytest.mark.parametrize("usual_s", [0.0, 1.5])
def test_a_disk_that_hangs_once_costs_its_home_that_interval_alone(usual_s):
    assert left_out_in([usual_s, 9.0, usual_s, usual_s]) == [1]


def test_so_does_one_that_hangs_at_a_leaders_first_gate():
    assert left_out_in([9.0, 1.5, 1.5]) == [0]


def test_one_that_has_become_slow_since_gets_its_full_time_again():
    assert max(left_out_in([0.0, 9.0, 1.5, 1.5, 1.5, 1.5])) <= 3


@in_every_form
@at_every_place
@pytest.mark.parametrize("kind", [m.Seed, m.Ready, m.HandIn], ids=lambda kind: kind.__name__)
def test_a_home_that_dies_before_it_has_handed_in_costs_only_its_own_place(kind, place, form):
    street, dead = Street(form), home_at(place, form).host
    street.silence(dead, lambda said: isinstance(said, kind))
    assert street.outcome(dead).left_out == {dead}
    assert street.that_tell_the_price() == EVERYONE - {dead}
    assert street.record.consensus == ("gossip" if form == "gossip" else "tree")


@at_every_place
@pytest.mark.parametrize("down_s", [1.0, 1e6])
def test_one_that_dies_afterwards_stays_in(place, down_s):
    street, dead = Street(), home_at(place).host
    street.alter(
        "coordinator", m.AskSeals, lambda said: street.cluster.kill(Peer("host", dead), down_s) or said
    )
    assert street.outcomes == [ALL_IN]
    no_row = f"a participant's device has no row (1 in all; first 'base' of agent {dead})"
    assert [each.split(": ", 1)[1] for each in street.findings(dead)] == [no_row] * (down_s > 1)


@at_every_place
@pytest.mark.parametrize("kind", [m.HandIn, m.Branch, m.Acted], ids=lambda kind: kind.__name__)
def test_the_cell_gets_a_dead_homes_row_or_the_keys_of_its_edges_but_never_both(kind, place):
    """Operator and auditor together could read it from both."""
    street, dead, rows, keys = Street(), home_at(place).host, [], []

    def watch(said):
        rows.extend(branch for branch in said.branches if branch.hosts == [dead])
        keys.extend(said.keys)
        return said

    street.silence(dead, lambda said: isinstance(said, kind))
    street.alter("host", m.HandIn, watch)
    street.alter(dead, m.HandIn, lambda said: rows.extend(filter(None, [said.row])) or said)
    assert bool(street.outcome(dead).left_out) == bool(keys)
    assert not (rows and keys)


@pytest.mark.slow
def test_gossip_converges_though_homes_die_more_often_than_it_takes_to_converge():
    """Its rounds take 30 ms, and a home dies every second until the record. So does the first host."""
    street, dead = Street("gossip", homes=100, deadline_s=240.0, faults=Faults(delay_ms=30)), []
    cluster = street.cluster

    def kill(host):
        if not cluster.interval:
            dead.append(host)
            cluster.kill(Peer("host", host), 99.0, power_loss=True)

    for at, host in enumerate(range(0, 100, 3)):
        cluster.network.after(4.0 + at, partial(kill, host))
    assert street.record.consensus == "gossip" and len(dead) > 5
    assert street.that_tell_the_price() >= {*range(GENERATORS + 100)} - {*dead}

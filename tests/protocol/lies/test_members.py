"""A member that lies is left out and named, and its interval is fresh and right. No honest one is blamed."""

import dataclasses
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.masks import edge_number
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import host_edges
from hushgrid.market.bids import Bids, Row
from hushgrid.proof import UNITS_PER_KW, Commitment, commit, prove
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.device.jobs import CommitToMasks
from hushgrid_testbed.faults.misdeeds import MISDEEDS, misbehaving
from tests.protocol.lies.support import LIE_KW, adding, claiming, flipped, lie, only
from tests.protocol.simulated.support import STANDARD
from tests.protocol.street import (
    A_HOME,
    GENERATORS,
    HOMES,
    LEADER,
    RATING_KW,
    Street,
    at_every_place,
    home_at,
    in_every_form,
    sharing_a_host,
    usual_rows,
)
from tests.protocol.support import once_at

EVERYONE = {*range(GENERATORS + HOMES)}


# A bid beyond the rating.


def test_the_forger_is_counted_if_it_claims_just_its_rating():
    record = Street(prover=only({A_HOME}, claiming(1.0))).record
    assert (len(record.left_out), record.homes_kw) == (0, pytest.approx(HOMES - 1 + RATING_KW))


@in_every_form
@pytest.mark.parametrize("times", [1.01, -1.01, 5e5])
def test_a_home_that_claims_more_than_its_rating_is_left_out_and_named(times, form, caplog):
    street = Street(form, prover=only({A_HOME}, claiming(times)))
    assert street.outcome(A_HOME) == ({A_HOME}, {A_HOME: "false_power"})
    assert street.that_tell_the_price() == EVERYONE - {A_HOME}
    errors = [each.message for each in caplog.records if each.levelname == "ERROR"]
    assert errors == [f"host {A_HOME} could not prove that it bid within its rating"]


@pytest.mark.parametrize("homes", [2, 10])
def test_so_is_a_host_that_claims_more_than_its_homes_ratings_together(homes):
    street = Street(host=sharing_a_host(homes), prover=only({A_HOME}, claiming(1.01)))
    assert street.outcome(A_HOME) == ({A_HOME}, {A_HOME: "false_power"})


@at_every_place
def test_a_home_that_does_it_in_every_interval_costs_the_others_no_time(place):
    liar = home_at(place).host
    street = Street(intervals=3, prover=only({liar}, claiming(1.01)))
    assert street.outcome(liar).named == {liar: "false_power"}
    assert street.outcomes == [("fresh", {liar})] * 3
    assert max(street.clearing_s) < 0.5


# A true proof, and a false row.


@in_every_form
@at_every_place
@pytest.mark.parametrize("kw", [1 / UNITS_PER_KW, 5e6], ids=["one unit", "5 GW"])
def test_a_home_whose_row_is_not_what_it_proved_is_left_out_and_named(kw, place, form):
    liar = home_at(place, form).host
    street = Street(form, prover=only({liar}, adding(kw)))
    assert street.outcome(liar) == ({liar}, {liar: "spoiled_the_total"})
    assert street.that_tell_the_price() == EVERYONE - {liar}


@at_every_place
@pytest.mark.parametrize("owed", ["bid", "evidence"])
def test_it_gains_nothing_by_falling_silent(owed, place):
    liar = home_at(place).host
    street = Street(prover=only({liar}, adding()))
    street.silence(liar, lambda said: isinstance(said, m.HandIn) and getattr(said, owed))
    assert street.outcome(liar) == ({liar}, {liar: "silent"})


def blame_an_edge(street, liar, neighbour, is_its_sender, kw=LIE_KW):
    """Its evidence says that the lie is part of that edge's mask, so its own books add up."""
    edge = edge_number(liar, neighbour) if is_its_sender else edge_number(neighbour, liar)

    def change(said):
        if not said.evidence:
            return said
        true = Commitment(said.evidence.masks[edge])
        more = commit(lie(len(street.begun[liar].announce.probes), kw))
        masks = said.evidence.masks | {edge: (true - more if is_its_sender else true + more).data}
        return replace(said, evidence=replace(said.evidence, masks=masks))

    street.alter(liar, m.HandIn, change)


def blaming_an_edge(is_its_sender):
    home = home_at("leaf")
    neighbour = (home.out if is_its_sender else home.into)[-1]
    street = Street(prover=only({home.host}, adding()))
    blame_an_edge(street, home.host, neighbour, is_its_sender)
    return street, home.host, neighbour


either_way = pytest.mark.parametrize("is_its_sender", [False, True], ids=["in", "out"])


@either_way
@pytest.mark.parametrize("seed", ["true", "false", "none"])
def test_nor_by_blaming_an_edge_whatever_seed_it_shows(seed, is_its_sender):
    street, liar, neighbour = blaming_an_edge(is_its_sender)
    asked = []
    street.alter(neighbour, m.HandIn, lambda said: said if asked else replace(said, seeds={}))  # liar first

    def show(said):
        asked.extend(said.seeds)
        shown = {"true": said.seeds, "false": dict.fromkeys(said.seeds, bytes(32)), "none": {}}
        return replace(said, seeds=shown[seed])

    street.alter(liar, m.HandIn, show)
    assert street.outcome(liar) == ({liar}, {liar: "spoiled_the_total"})
    assert asked


@either_way
@pytest.mark.parametrize("owed", ["bid", "evidence", "seeds"])
def test_not_even_one_whose_other_end_is_dead_and_cannot_contradict_it(owed, is_its_sender):
    street, liar, neighbour = blaming_an_edge(is_its_sender)
    street.silence(neighbour, lambda said: isinstance(said, m.HandIn) and getattr(said, owed))
    left_out, named = street.outcome(liar, neighbour)
    assert {liar} <= left_out <= {liar, neighbour}
    assert named | {neighbour: "silent"} == {
        liar: "spoiled_the_total",
        neighbour: named.get(neighbour, "silent"),
    }


@in_every_form
@either_way
def test_a_home_that_shows_a_false_key_for_a_dead_neighbour_is_left_out_and_named(is_its_sender, form):
    dead = home_at("leaf", form)
    liar, street = (dead.into if is_its_sender else dead.out)[0], Street(form)
    street.silence_at_the_gate(dead.host)
    street.alter(
        liar, m.HandIn, lambda said: replace(said, keys={e: flipped(key, 0) for e, key in said.keys.items()})
    )
    named = {liar: "spoiled_the_total", dead.host: "silent"}
    assert street.outcome(liar, dead.host) == ({liar, dead.host}, named)


def test_a_home_that_sends_other_seeds_than_it_reports_spoils_only_those_edges():
    street = Street()
    street.alter(A_HOME, m.Seed, lambda said: replace(said, seed=flipped(said.seed, 0)))
    assert street.outcome() == (set(), {})
    assert street.begun[A_HOME].role.out == []


# Neighbours that lie together.


def neighbourhood(fleet, size):
    """Returns so many homes that edges join, each with an earlier one that it has an edge to."""
    edges, group = host_edges(fleet), [(A_HOME, None)]
    found = {A_HOME, *range(GENERATORS)}
    for home, _ in group:
        new = sorted({*edges.src[edges.dst == home].tolist()} - found)
        found.update(new)
        group.extend((each, home) for each in new)
    return dict(group[:size])


@pytest.mark.parametrize(("homes", "liars"), [(HOMES, 2), (HOMES, 13), (700, 500)])
@pytest.mark.parametrize("way", ["false_power", "spoiled_the_total"])
def test_neighbours_that_collude_are_all_left_out_and_named(way, homes, liars):
    """They forge their proofs. Or they add to their rows, and each blames its edge to another of them."""
    group = {}
    rows = [Row(agent, "unit", 0.0, -homes, 65.0, 65.5) for agent in range(GENERATORS)]
    street = Street(
        homes=homes,
        limits=(65.0, 65.5),
        bids=Bids.from_rows(rows + usual_rows(homes)[GENERATORS:]),
        fleet={"min_share": 0.25},
        prover=only(group, claiming(1.01) if way == "false_power" else adding()),
    )
    group |= neighbourhood(street.fleet, liars)
    for liar, helper in group.items():
        if helper and way == "spoiled_the_total":
            blame_an_edge(street, liar, helper, is_its_sender=True)
    assert len(group) == liars
    assert street.outcome(*group) == ({*group}, dict.fromkeys(group, way))


def test_two_that_agree_on_a_false_mask_only_move_the_lie_from_one_to_the_other():
    street, liar, helper = blaming_an_edge(is_its_sender=True)
    blame_an_edge(street, helper, liar, is_its_sender=False, kw=-LIE_KW)
    assert street.outcome(liar, helper) == (
        {liar, helper},
        dict.fromkeys([liar, helper], "spoiled_the_total"),
    )


# Honest homes.


def extreme_rows():
    """Bids at both ends of the rating, steps at and beyond the price limits, and amounts that round badly."""
    top, tiny = RATING_KW, 1 / UNITS_PER_KW
    below = float(np.nextafter(top, 0))
    flat = [(kw, kw, 0.0, 0.0) for size in (top, below, 1 / 3, tiny, 5e-324, 0.0) for kw in (size, -size)]
    steps = [(top, -top, price, price) for price in (-1e308, 50.0, 50.01, 65.0, 79.99, 80.0, 1e308)]
    ramps = [(top, -top, 50.0, 80.0), (top, -top, -1e308, 1e308), (top, below, 50.0, 80.0)]
    curves = [*flat, *steps, *ramps]
    rows = [Row(GENERATORS + home, "base", *curve) for home, curve in enumerate(curves)]
    rest = range(GENERATORS + len(curves), GENERATORS + HOMES)
    return rows + [
        Row(agent, name, top / 4, -top / 4, 30.0 + agent, 90.0) for agent in rest for name in "abcd"
    ]


@in_every_form
@pytest.mark.parametrize("is_examined", [False, True], ids=["in peace", "beside a liar"])
@pytest.mark.parametrize("host", [None, sharing_a_host(10)], ids=["a host each", "a shared host"])
def test_no_honest_home_is_blamed_whatever_it_bids_within_its_rating(host, is_examined, form):
    last = GENERATORS + HOMES - 1

    def prover(context, member, *rest):
        return (adding() if is_examined and member.number == last else prove)(context, member, *rest)

    street = Street(
        form, host=host, bids=Bids.from_rows(usual_rows()[:GENERATORS] + extreme_rows()), prover=prover
    )
    liars = [int(street.fleet.host[last])] * is_examined
    assert street.outcome(*liars) == ({*liars}, dict.fromkeys(liars, "spoiled_the_total"))


@in_every_form
def test_with_no_fault_nobody_is_left_out_and_every_device_works_out_the_price(form):
    street = Street(form)
    assert street.outcome() == (set(), {})
    assert street.that_tell_the_price() == EVERYONE


@pytest.mark.slow
@in_every_form
def test_the_standard_faults_get_nobody_blamed_for_a_liars_row(form, caplog):
    street = Street(form, intervals=4, faults=STANDARD, prover=only({A_HOME}, adding()))
    assert A_HOME in street.outcome(A_HOME).left_out
    errors = {each.message for each in caplog.records if each.levelname == "ERROR"}
    assert errors == {f"host {A_HOME} gave a false row, sum or key"}


@at_every_place
@pytest.mark.parametrize("misdeed", MISDEEDS)
def test_no_misdeed_of_the_testbed_costs_another_home_its_place(misdeed, place):
    bad = home_at(place).host
    left_out, named = Street(wrap=misbehaving(Peer("host", bad), misdeed)).outcome(bad)
    assert {*left_out, *named} <= {bad}


def test_a_home_whose_evidence_takes_longer_than_its_patience_goes_on_answering_and_stays_in():
    liar = home_at("root").host
    slow = next(home for home in (A_HOME, A_HOME + 1) if home != liar)
    street = Street(wrap=misbehaving(Peer("host", liar), "false_sum"))
    street.slow_job(slow, CommitToMasks, 2.5)
    assert street.outcome(liar) == ({liar}, {liar: "spoiled_the_total"})
    assert street.clearing_s[0] > 2.5


@pytest.mark.parametrize("moment", ["Proofs", "Ask", "AskOpening", "AskCountersignature"])
@pytest.mark.parametrize(
    ("role", "down_s"), [("auditor", 0.5), ("auditor", 1000.0), ("coordinator", 0.5), ("concentrator", 0.5)]
)
def test_a_server_that_dies_while_a_liar_is_sought_costs_nobody_else_a_place(role, down_s, moment):
    """An auditor that stays down has a second replica. A new leader may run a pass of its own."""
    liar, struck = A_HOME + 1, []
    street = Street("cells", prover=only({liar}, adding()), auditors=1 + (down_s > 1))
    street.spare_passes = int(role == "coordinator")
    cluster = street.cluster
    once_at(cluster, f"sending {moment}", 0, lambda: struck.append(cluster.kill(Peer(role, 0), down_s)))
    left_out, named = street.outcome(liar)
    assert struck and left_out == {liar} >= {*named}
    assert street.problem is None


@pytest.mark.parametrize(("has_a_new_key", "complaint"), [(False, "false_power"), (True, "refused")])
@pytest.mark.parametrize("step", [m.AskCellSums, m.Begin], ids=["before the plan", "after it"])
def test_a_directory_that_comes_in_mid_pass_excuses_a_false_proof_only_by_a_new_key(
    step, has_a_new_key, complaint
):
    memberships = {}
    street = Street(
        prover=only({A_HOME}, claiming(1.01)), membership=lambda peer, own: memberships.setdefault(peer, own)
    )
    leaders, key_of, noted = memberships[LEADER], memberships[LEADER].exchange_key_of, []

    def adopt_it(said):
        leaders.fleet = dataclasses.replace(street.fleet, version=2)
        leaders.exchange_key_of = lambda host: key_of(host + 100 * (has_a_new_key and host == A_HOME))
        return said

    street.alter(LEADER, step, adopt_it)
    with patch.object(Roster, "note", lambda _, *said: noted.append(said)):
        street.play()
    assert noted[0] == (A_HOME, complaint)

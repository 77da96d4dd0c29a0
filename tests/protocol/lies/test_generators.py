"""A generator's line in the record is the one that was summed."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.market.bids import Bids, Row
from hushgrid.proof import UNITS_PER_KW
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.device_pass import DevicePass
from tests.protocol.lies.support import adding, claiming, only
from tests.protocol.street import A_HOME, GENERATORS, HOMES, Street, in_every_form, usual_rows

RATING_KW = 2.0 * HOMES


def with_spare_supply(form="tree", **more) -> Street:
    """Either generator can supply all the homes. The second is the dearer."""
    units = [Row(agent, "unit", 0.0, -RATING_KW, 50.0 + 5 * agent, 80.0) for agent in range(GENERATORS)]
    fleet = {"rating_kw": np.full(GENERATORS + HOMES, RATING_KW)}
    return Street(form, bids=Bids.from_rows(units + usual_rows()[GENERATORS:]), fleet=fleet, **more)


def assert_the_second_supplies_all(record):
    assert record.left_out.tolist() == [0]
    assert (record.homes_kw, record.generators) == (pytest.approx(HOMES), {1: pytest.approx(-HOMES)})


@in_every_form
def test_each_line_is_what_that_generator_bid_at_the_price_and_what_it_is_told(form):
    street = with_spare_supply(form)
    assert street.outcome() == (set(), {})
    lines_kw = [street.record.generators[agent] for agent in range(GENERATORS)]
    assert lines_kw == pytest.approx([-210 / 11, -120 / 11], abs=0.01)
    assert lines_kw == pytest.approx(
        [each.setpoint_kw[0] for each in street.cluster.setpoints(0)[:2]], abs=1e-5
    )


@in_every_form
def test_one_that_claims_more_than_its_rating_is_left_out_and_named(form):
    street = with_spare_supply(form, prover=only({0}, claiming(-1.01)))
    assert street.outcome(0).named == {0: "false_power"}
    assert_the_second_supplies_all(street.record)


@pytest.mark.parametrize("kw", [1 / UNITS_PER_KW, 5.0, -5.0, 1e12, -(2.0**71)])
def test_so_is_one_whose_row_is_not_what_it_proved_and_the_homes_total_stays_true(kw):
    street = with_spare_supply(prover=only({0}, adding(kw)))
    assert street.outcome(0).named == {0: "spoiled_the_total"}
    assert_the_second_supplies_all(street.record)


@pytest.mark.parametrize("prover", [adding(), claiming(-1.01)], ids=["row", "proof"])
def test_a_home_on_its_host_keeps_its_place(prover):
    host = np.arange(GENERATORS + HOMES)
    host[-1] = 0
    street = with_spare_supply(host=host, prover=only({0}, prover))
    assert [*street.outcome(0).named] == [0]
    assert_the_second_supplies_all(street.record)


def test_it_cannot_move_power_to_a_home_that_helps_it_though_the_total_stays_the_same():
    def prover(context, member, *rest):
        return adding(5.0 if member.number else -5.0)(context, member, *rest)

    street = with_spare_supply(prover=only({0, A_HOME}, prover))
    assert street.outcome(0, A_HOME) == ({0, A_HOME}, dict.fromkeys([0, A_HOME], "spoiled_the_total"))


@pytest.mark.parametrize("fields", [{"generators": []}, {"proofs": []}, {"down": b"\xff"}], ids=str)
def test_a_host_whose_rows_do_not_match_its_generators_is_named_and_the_market_clears(fields):
    street = with_spare_supply()
    street.alter(0, m.HandIn, lambda said: replace(said, bid=said.bid and replace(said.bid, **fields)))
    assert street.outcome(0).named == {0: "nonsense"}
    assert_the_second_supplies_all(street.record)


def test_one_whose_rating_falls_after_its_gate_sits_out_so_that_no_true_line_is_cut(monkeypatch):
    bidders = DevicePass._bidders

    def under_the_lower_rating(own, frozen):
        ratings_kw = np.where(own._fleet.agent_numbers == 0, 10.0, RATING_KW)
        own._fleet = dataclasses.replace(own._fleet, rating_kw=ratings_kw)
        return bidders(own, frozen)

    monkeypatch.setattr(DevicePass, "_bidders", under_the_lower_rating)
    street = with_spare_supply()
    assert street.outcome(0).named == {0: "no_bids"}
    assert_the_second_supplies_all(street.record)

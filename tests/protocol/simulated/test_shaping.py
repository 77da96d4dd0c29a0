"""The ramp limit and nominations on virtual machines, and whether the judge sees a false band."""

import numpy as np
import pytest

from hushgrid.market import controls, shaping
from hushgrid.market.connection import Terms
from hushgrid.market.shaping import Nomination
from hushgrid_testbed.scenario.grid import Grid, Shaping
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.grid import TERMS, order, town
from tests.protocol.simulated.support import cluster_for

RAMP = Shaping(ramp_kw=15.0, ramp_price=200.0)


def shaped(bands: Shaping, prices, other_kw=None, terms: Terms = TERMS, homes: int = 20):
    """The homes draw 2 kW each, and 2 more below a price of 20. The generator gives 5 kW below 70."""
    grid = Grid(terms, np.array(prices, float), np.array(other_kw or [10.0] * len(prices)), bands)
    return cluster_for(town(*[2.0] * len(prices), homes=homes), grid=grid)


def imports_kw(cluster):
    cluster.run()
    assert audit(cluster) == []
    return pytest.approx([record.import_kw for record in cluster.ledger.records], abs=0.1)


def test_the_import_follows_a_jump_of_the_price_by_steps_each_way():
    assert imports_kw(shaped(RAMP, [60, 0, 0, 0, 60, 60, 60])) == [45, 60, 75, 85, 70, 55, 45]


def test_a_jump_that_is_worth_more_than_the_ramp_price_is_followed_at_once():
    assert imports_kw(shaped(RAMP, [60, -300])) == [45, 85]


def test_load_that_nobody_schedules_is_not_taken_for_a_step_once_it_has_been_metered():
    assert imports_kw(shaped(RAMP, [60] * 3, [10, 50, 50])) == [45, 45, 85]


def test_the_ramp_limit_does_not_keep_the_import_above_a_lowered_target():
    cluster = shaped(RAMP, [0] * 3)
    cluster.network.run_until(lambda: cluster.interval >= 1, 60)
    order(cluster, terms={"target_kw": 50.0})
    assert imports_kw(cluster) == [85, 50, 50]


def test_an_operator_lifts_the_ramp_limit_and_every_later_record_says_so():
    cluster = shaped(RAMP, [60, 0, 60])
    cluster.network.run_until(lambda: cluster.interval >= 1, 60)
    order(cluster, terms={"ramp_kw": 0})
    assert imports_kw(cluster) == [45, 85, 45]
    last = cluster.ledger.records[-1]
    assert (last.controls.ramp, last.controls.terms, last.shape) == ({"ramp_kw": 0.0}, None, None)


def test_a_nomination_is_kept_from_both_sides_unless_deviating_pays():
    nominations = tuple(Nomination(at, at + 1, 60.0, 100.0, 30.0) for at in range(4))
    assert imports_kw(shaped(Shaping(nominations=nominations), [0, 50, -200, 80, 0])) == [60, 60, 85, 45, 85]


def test_what_the_meter_shows_over_a_nomination_is_made_up_within_its_period():
    nominations = Nomination(0, 4, 70.0, 100.0, 100.0), Nomination(4, 5, 70.0, 100.0, 100.0)
    cluster = shaped(Shaping(nominations=nominations), [30] * 5, [10, 22, 22, 22, 22])
    assert imports_kw(cluster) == [70, 70, 64, 64, 70]  # the meter read 82 in the second


def test_the_import_leans_towards_a_period_that_is_several_steps_off():
    nominations = Nomination(0, 3, 55.0, 100.0, 100.0), Nomination(3, 6, 80.0, 100.0, 100.0)
    cluster = shaped(Shaping(10.0, nominations=nominations), [30] * 6)
    assert imports_kw(cluster) == [50, 53.75, 61.25, 71.25, 81.25, 85]


def test_a_large_fleets_bands_show_no_more_of_the_meter_than_its_rounded_residual():
    bands = Shaping(500.0, nominations=(Nomination(1, 3, 7000.0, 100.0, 100.0),))
    cluster = shaped(bands, [60, 30, 30, 0], [1012.3, 1123.4, 934.5, 1000], Terms(2e4, 2e4), homes=3000)
    cluster.run()
    assert audit(cluster) == []
    records = cluster.ledger.records
    assert [record.residual_kw for record in records] == [1000, 1000, 1100, 900]
    assert [record.shape.aim_kw for record in records[1:3]] == pytest.approx([6000, 5800])
    assert records[3].net_kw - records[2].net_kw == pytest.approx(500)


@pytest.mark.parametrize(
    ("lie", "found"),
    [
        (lambda last, at, ramp, *rest: (last, at, shaping.NO_RAMP, *rest), "the ramp limit is None"),
        (lambda *given: (*given[:4], 30.0, *given[5:]), "the ramp limit starts from 30.0"),
        (lambda *given: (*given[:3], None, *given[4:]), "the nomination is None"),
        (lambda _, *rest: (None, *rest), "the nomination's shortfall grew by 0"),
        (lambda *given: (*given[:5], given[5] + 1), "the nomination aims at"),
    ],
)
def test_the_judge_finds_a_leader_that_clears_with_other_bands(lie, found, monkeypatch):
    monkeypatch.setattr(controls, "next_shape", lambda *given: shaping.next_shape(*lie(*given)))
    bands = Shaping(15.0, nominations=(Nomination(0, 3, 70.0, 100.0, 100.0),))
    cluster = shaped(bands, [30] * 3, [10, 22, 22])
    cluster.run()
    assert any(found in str(each) for each in audit(cluster))

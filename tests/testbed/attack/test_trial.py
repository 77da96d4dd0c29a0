"""The reduced form of benchmarks/privacy."""

from dataclasses import replace
from functools import cache
from unittest.mock import patch

import numpy as np
import pytest

from hushgrid.market import search
from hushgrid.market.search import blur_kw
from hushgrid.proof import masks
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.attack import mishaps, report
from hushgrid_testbed.attack.coalitions import ALL_BUT_ONE, ATTACKERS, NO_AUDITOR, OPERATOR
from hushgrid_testbed.attack.controls import CONTROLS, masks_off, run_control, with_every_key
from hushgrid_testbed.attack.estimators import GOSSIP, GROUP_SUM, MASKED_ROW
from hushgrid_testbed.attack.exposures import Exposure
from hushgrid_testbed.attack.rehearsal import Rehearsal
from hushgrid_testbed.attack.swap import Trials, held_out_auc, swap_trials
from hushgrid_testbed.attack.trial import AVERAGE, TOGETHER, Case, Effort, Interval, Scores
from hushgrid_testbed.attack.victims import CRASHED, LARGEST, LOOKED, ORDINARY, STALLED, opened_set
from hushgrid_testbed.attack.view import Coalition
from hushgrid_testbed.emulated_proof import prove_openly
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS

VICTIM = 7


def failures(scores):
    return [outcome.attack for outcome in report.attack_outcomes(scores, Scores()) if not outcome.passed]


def exposed(scores, attacker, victims):
    return {kind for *case, kind in scores.exposures if kind and case == [attacker, victims]}


@cache
def held_up(consensus):
    """In a tree, a home that is held up before its proof seldom sends a row. So some are held up after it."""
    effort = Effort((OPERATOR, NO_AUDITOR), classes=(mishaps.HELD_UP.label, ORDINARY))
    moments = mishaps.HELD_UP, mishaps.HELD_UP._replace(moment=("sending Branch", 1))
    return Rehearsal(150, tuning=Tuning(consensus), mishaps=moments, effort=effort).attack(seed=1)


@cache
def quiet_interval():
    rehearsal = Rehearsal(60)
    return next(rehearsal.play(rehearsal.bids(1), 1)), rehearsal.home


@pytest.mark.slow
@pytest.mark.parametrize("name", CONTROLS)
def test_every_control_wins(name):
    outcomes = list(report.control_outcomes(name, run_control(name, seed=1)))
    winners = {
        (attacker, each) for attacker, estimators in CONTROLS[name].winners.items() for each in estimators
    }
    assert {(outcome.attacker, outcome.estimator) for outcome in outcomes} == winners
    assert all(outcome.passed and outcome.baseline_hit_rate < 0.7 for outcome in outcomes)


@pytest.mark.slow
def test_nobody_gains_under_the_standard_faults():
    scores = Rehearsal(500, faults=STANDARD_FAULTS, mishaps=(*mishaps.CRASHES, mishaps.WAKES_LATE)).attack(
        seed=1
    )
    assert not failures(scores)
    for attacker in ATTACKERS:
        assert {ORDINARY, LARGEST, CRASHED, STALLED} < {
            each.victims for each in scores.tallies if each[0] == attacker
        }
    assert scores.tallies[Case(OPERATOR, ORDINARY, "consumption", TOGETHER)].verdict == "holds"
    assert not exposed(scores, OPERATOR, ORDINARY)
    assert {kind for attacker, _, kind in scores.exposures if attacker == NO_AUDITOR} == {Exposure.NONE}


@pytest.mark.slow
def test_nor_does_half_of_the_fleet_with_the_auditors_keys_on_enough_victims_to_tell():
    effort = Effort(("random 50%",), classes=(ORDINARY,))
    scores = Rehearsal(3000, 2, faults=STANDARD_FAULTS, mishaps=mishaps.CRASHES, effort=effort).attack(seed=1)
    assert not failures(scores)
    assert scores.tallies[Case("random 50%", ORDINARY, "consumption", TOGETHER)].verdict == "holds"


@pytest.mark.slow
@pytest.mark.parametrize("fanout", [None, 4])
def test_nobody_gains_on_gossip(fanout):
    scores = Rehearsal(
        80, faults=Faults(delay_ms=20), tuning=Tuning("gossip", fanout), mishaps=mishaps.CRASHES
    ).attack(seed=1)
    assert GOSSIP in {case.estimator for case in scores.tallies}
    assert not failures(scores)


@pytest.mark.parametrize(
    "rehearsal",
    [
        Rehearsal(3000, 2, 12, STANDARD_FAULTS, hosts=12),
        Rehearsal(600, 1, 12, tuning=Tuning("gossip"), hosts=8),
        Rehearsal(600, 1, 12, tuning=Tuning("gossip", 4), hosts=8),
        Rehearsal(150, faults=Faults(loss=0.5), mishaps=mishaps.CRASHES),
    ],
    ids=["large hosts", "in gossip", "in wide gossip", "half is lost"],
)
def test_nor_on_large_hosts_or_in_a_storm(rehearsal):
    scores = rehearsal.attack(seed=1)
    assert not failures(scores) and not exposed(scores, OPERATOR, ORDINARY)
    victims = scores.tallies[Case(OPERATOR, ORDINARY, "consumption", TOGETHER)].victims
    assert victims > 0.9 * rehearsal.homes


def test_a_coalition_takes_off_only_the_masks_of_its_own_edges():
    played, home = quiet_interval()
    interval, hosts = Interval(played, home), np.arange(len(home))
    for edge in (edge for edge in played.decisive.edges if VICTIM in (edge.src, edge.dst)):
        readings, _ = interval.read_by(Coalition((hosts != edge.src) & (hosts != edge.dst)))
        if home[edge.src] and home[edge.dst]:
            assert readings[GROUP_SUM].value_kw[VICTIM] == pytest.approx(
                interval.truth_kw[[edge.src, edge.dst]].sum(axis=0) - interval.statistics.mean_kw, abs=0.01
            )


def test_seals_hide_even_a_home_whose_neighbours_all_collude():
    played, home = quiet_interval()
    interval, others = Interval(played, home), np.arange(len(home)) != VICTIM
    unsealed, sealed = (
        interval.read_by(Coalition(others, has_keys))[0][GROUP_SUM] for has_keys in (True, False)
    )
    assert unsealed.value_kw[VICTIM] == pytest.approx(interval.truth_kw[VICTIM], abs=0.01)
    assert np.abs(sealed.value_kw[VICTIM] - interval.truth_kw[VICTIM]).min() > 1e6


def test_the_attack_would_notice_a_cell_that_took_the_keys_of_homes_in_its_total():
    played, home = quiet_interval()
    edges = [edge._replace(key_shown=True) for edge in played.decisive.edges]
    careless = replace(played, transcripts=[replace(played.decisive, edges=edges)])
    nobody = Coalition(np.zeros_like(home))
    assert not Interval(played, home).read_by(nobody)[1].any()
    assert Exposure.UNEXPLAINED in Interval(careless, home).read_by(nobody)[1]


def test_a_home_that_alone_is_missing_from_a_second_total_is_a_known_exposure():
    played, home = quiet_interval()
    rehearsal = Rehearsal(60, prover=prove_openly)
    (again,) = rehearsal.play([rehearsal.bids(1)[0].refusing(np.array([VICTIM], np.int32))], seed=2)
    both = replace(played, transcripts=[again.decisive, played.decisive])
    _, exposures = Interval(both, home).read_by(Coalition(np.zeros_like(home)))
    assert exposures[VICTIM] == exposures.sum() == Exposure.TWO_TOTALS


@pytest.mark.slow
def test_thin_masks_are_averaged_away():
    effort = Effort((ALL_BUT_ONE,), unions=30, classes=(ORDINARY,), set_apart=False)
    with patch.object(masks, "MASK_BITS", (58, 58, 58)):  # a few kW
        trials = [
            Rehearsal(60, 12, prover=prove_openly, effort=effort).attack(seed=seed) for seed in (1, 2, 3)
        ]
    once, averaged = (
        np.mean([scores.tallies[Case(ALL_BUT_ONE, ORDINARY, "consumption", each)].gain for scores in trials])
        for each in (MASKED_ROW, AVERAGE)
    )
    assert averaged > max(0.2, once)


@pytest.mark.slow
def test_a_liar_makes_every_row_reach_the_operator_but_exposes_no_home_that_stays_in():
    rehearsal = Rehearsal(100, mishaps=mishaps.CRASHES, liars=15, prover=prove_openly)
    (played,) = rehearsal.play(rehearsal.bids(1), 1)
    _, exposures = Interval(played, rehearsal.home).read_by(Coalition(np.zeros_like(rehearsal.home)))
    assert played.record["consensus"] == "sum" and Exposure.LATE in exposures
    assert not exposures[played.opened_sets[-1].participants].any()


@pytest.mark.slow
@pytest.mark.parametrize("consensus", ["tree", "gossip"])
def test_a_row_that_the_network_holds_up_is_a_known_exposure(consensus):
    scores = held_up(consensus)
    assert not failures(scores)
    assert Exposure.LATE in exposed(scores, OPERATOR, mishaps.HELD_UP.label)
    assert not exposed(scores, OPERATOR, ORDINARY) | exposed(scores, NO_AUDITOR, mishaps.HELD_UP.label)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its neighbours show their keys meanwhile")
def test_the_operator_and_the_auditor_read_no_late_home_by_listening():
    assert not exposed(held_up("tree"), OPERATOR, mishaps.HELD_UP.label)


@pytest.mark.parametrize(("consensus", "liars"), [("tree", 0), ("tree", 8), ("gossip", 0), ("gossip", 2)])
def test_the_opened_totals_and_every_sum_of_rows_follow_from_the_transcript(consensus, liars):
    rehearsal = Rehearsal(
        50, 1, 4, Faults(loss=0.05), Tuning(consensus), mishaps.CRASHES, liars, prove_openly
    )
    (played,) = rehearsal.play(rehearsal.bids(1), 1)
    ((participants, totals_kw, _),) = played.opened_sets
    theirs = played.bids.select(participants[played.bids.agent])
    assert totals_kw == pytest.approx({at: theirs.power_kw(at).sum() for at in totals_kw}, abs=0.01)
    assert [tally.hits == tally.victims > 0 for tally in with_every_key(played).values()] == [True, True]


def test_a_transcript_tells_blurred_totals_from_the_one_exact_set():
    rehearsal = Rehearsal(8000, faults=STANDARD_FAULTS, hosts=12)
    (played,) = rehearsal.play(rehearsal.bids(1), 1)
    sets = played.opened_sets
    assert [bool(each.totals_kw) for each in sets] == [False] * (len(sets) - 1) + [True]
    blurs_kw = [
        abs(total_kw - played.bids.power_kw(price)[each.participants[played.bids.agent]].sum())
        for each in sets
        for price, total_kw in each.blurred_kw.items()
    ]
    assert 1 < max(blurs_kw) <= blur_kw(8000)


def test_a_transcript_has_a_looks_rows_and_its_weighed_totals(monkeypatch):
    monkeypatch.setattr(search, "_LEAST_BLUR_KW", 0.0)
    monkeypatch.setattr(search, "_BLUR_KW", 0.1)
    rehearsal = Rehearsal(60, prover=prove_openly, looks="first")
    (played,) = rehearsal.play(rehearsal.bids(1), 1)
    looked, bids = opened_set(played.look), played.bids
    assert played.look.stands_for == 60 and played.decisive is not played.look and not looked.totals_kw
    weight = np.where(rehearsal.home, 2, 1) * looked.participants
    blurs_kw = [abs(kw - bids.power_kw(at) @ weight[bids.agent]) for at, kw in looked.blurred_kw.items()]
    assert 0.01 < max(blurs_kw) <= 2 * blur_kw(60)
    alone = with_every_key(replace(played, transcripts=[played.decisive]))
    assert all(it.hits == it.victims > alone[case].victims for case, it in with_every_key(played).items())


@pytest.mark.slow
def test_nobody_gains_from_a_look_beside_its_pass():
    effort = Effort((OPERATOR, NO_AUDITOR, ALL_BUT_ONE))
    rehearsal = Rehearsal(
        300, faults=Faults(loss=0.01), mishaps=mishaps.CRASHES, effort=effort, looks="first"
    )
    scores = rehearsal.attack(seed=1)
    assert not failures(scores) and Case(OPERATOR, LOOKED, "consumption", TOGETHER) in scores.tallies
    assert {kind for attacker, _, kind in scores.exposures if attacker == NO_AUDITOR} == {Exposure.NONE}


@pytest.mark.slow
def test_a_swap_shows_only_without_masks():
    rehearsal = Rehearsal(900, faults=Faults(loss=0.01), effort=Effort((ALL_BUT_ONE,), unions=200))

    def auc():
        trials = swap_trials(rehearsal, seed=1)
        assert len(trials.swapped) > 400
        return held_out_auc(*(Trials(trials.features[half::2], trials.swapped[half::2]) for half in (0, 1)))

    assert auc() < 0.62  # three standard errors, on so few trials
    with masks_off():
        assert auc() > 0.75

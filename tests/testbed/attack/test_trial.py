"""The reduced form of benchmarks/privacy."""

from dataclasses import replace
from unittest.mock import patch

import numpy as np
import pytest
from hushgrid.consensus.open_rounds import OpenRounds
from hushgrid_testbed.attack.running_sums import group_sums
from hushgrid_testbed.attack.totals import opened_sets

from hushgrid.consensus.masks import Masks
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.search import blur_kw
from hushgrid.market.units import UNITS_PER_KW, Index, Ints
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.attack import plots, report, trial
from hushgrid_testbed.attack.coalitions import ALL_BUT_ONE, ATTACKERS, ONE_NEIGHBOUR, OPERATOR, ranks
from hushgrid_testbed.attack.controls import CONTROLS, no_masks, run_control, weakened
from hushgrid_testbed.attack.exposures import Exposure, exposures
from hushgrid_testbed.attack.mishaps import Mishap
from hushgrid_testbed.attack.rehearsal import Rehearsal, Scene
from hushgrid_testbed.attack.swap import Trials, held_out_auc, swap_trials
from hushgrid_testbed.attack.trial import Effort, Row, Scores
from hushgrid_testbed.attack.victims import CRASHED, LARGEST, ORDINARY, STALLED, true_targets
from hushgrid_testbed.attack.view import everyones_view, target_prices
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS


def failures(scores: Scores) -> list[str]:
    return [outcome.attack for outcome in report.attack_outcomes(scores, Scores()) if not outcome.passed]


@pytest.mark.parametrize("name", CONTROLS)
def test_every_control_wins(name: str) -> None:
    outcomes = list(report.control_outcomes(name, run_control(name, seed=1)))
    assert len(outcomes) == 4
    assert all(outcome.passed and outcome.baseline_hit_rate < 0.7 for outcome in outcomes)


def test_nobody_gains_under_the_standard_faults() -> None:
    scores = Rehearsal(3000, 2, faults=STANDARD_FAULTS, plot=plots.crashes_in_each_round).attack(seed=1)
    assert not failures(scores)
    for attacker in ATTACKERS:
        assert {ORDINARY, LARGEST, CRASHED, STALLED} < {
            row.victims for row in scores.tallies if row[0] == attacker
        }
    assert scores.tallies[Row("random 50%", ORDINARY, "consumption", trial.BEST_LINEAR)].verdict == "holds"


@pytest.mark.parametrize("fanout", [None, 4])
def test_nobody_gains_on_gossip(fanout: int | None) -> None:
    rehearsal = Rehearsal(600, 1, 8, tuning=Tuning("gossip", fanout), plot=plots.crashes_in_each_round)
    assert not failures(rehearsal.attack(seed=1))


def test_a_coalition_sees_only_its_own_edges() -> None:
    rehearsal = Rehearsal(300, 1, faults=Faults(loss=0.1))
    fleet = rehearsal.fleet(1)
    (played,) = rehearsal.play(fleet, rehearsal.bids(1), 1)
    everything = everyones_view(played.decisive, fleet.homes, target_prices(50, played.decisive))
    member = ranks(fleet.agents, 1) < 0.1
    view = everything.narrowed_to(member)
    for shares in (view.secret_shares, view.masked_inputs, view.open_shares):
        assert len(shares.edge) and (member[shares.src] | member[shares.dst]).all()
    assert (member | fleet.generator)[view.inputs.agent].all()


def test_thin_masks_are_averaged_away() -> None:
    def thin(masks: Masks, wiring: Wiring, round_number: int, columns: int) -> Ints:
        noise = masks.for_round(round_number, len(wiring.out), columns)
        return (noise / np.abs(noise[:, :-1]).max() * 0.5 * UNITS_PER_KW).astype(np.int64)

    effort = Effort((ONE_NEIGHBOUR,), victims=300, unions=4, classes=(ORDINARY,))
    with weakened(thin):
        scores = Rehearsal(800, 8, 8, faults=Faults(delay_ms=20), effort=effort).attack(seed=1)
    once, averaged = (
        scores.tallies[Row(ONE_NEIGHBOUR, ORDINARY, "consumption", estimator)]
        for estimator in (trial.FIRST_MESSAGE, trial.AVERAGE)
    )
    assert averaged.verdict == "gains" and averaged.gain > once.gain


def read_in_a_storm() -> list[Exposure]:
    """Single homes, by the operator. They crash once they have passed their mass on, and half is lost."""

    def late_crashes(scene: Scene) -> list[Mishap]:
        return [Mishap("crash", scene.draw.choice(1500, 75), "after its report", CRASHED)]

    storm, evicted, read = Rehearsal(1500, 2, 8, faults=Faults(loss=0.5), plot=late_crashes), 0, []
    fleet = storm.fleet(1)
    for played in storm.play(fleet, storm.bids(1), 1):
        for transcript in played.transcripts:
            everything = everyones_view(transcript, fleet.homes, target_prices(50, played.decisive))
            view = everything.narrowed_to(np.zeros_like(fleet.homes))
            groups = group_sums(view)
            read += exposures(view, groups)[(groups.homes == 1) & (groups.error_kw < 1)].tolist()
            evicted += transcript.agents.evicted.sum()
    assert evicted
    return read


def test_the_operator_reads_no_device_whose_masked_input_was_lost() -> None:
    assert not read_in_a_storm()


def test_the_attack_would_notice_a_device_that_took_an_open_sum_without_its_copy() -> None:
    def hear(rounds: OpenRounds, round_number: int, edges: Index, totals: Ints) -> None:
        rounds.heard.hear(round_number, edges, totals, rounds.mass)

    with patch.object(OpenRounds, "hear", hear):
        assert Exposure.UNEXPLAINED in read_in_a_storm()


@pytest.mark.parametrize("tuning", [Tuning(), Tuning("gossip")])
def test_a_repair_exposes_only_homes_that_it_evicts(tuning: Tuning) -> None:
    effort = Effort((OPERATOR, "random 50%"), classes=(ORDINARY, CRASHED))
    scores = Rehearsal(800, 2, 8, tuning=tuning, plot=plots.crashes_and_a_repair, effort=effort).attack(
        seed=1
    )
    assert not failures(scores)
    assert scores.exposures["random 50%", CRASHED, Exposure.REPAIR]
    assert {
        kind for attacker, victims, kind in scores.exposures if (attacker, victims) == (OPERATOR, ORDINARY)
    } == {Exposure.NONE}


def test_a_stalled_host_keeps_its_masked_inputs_but_a_delayed_masked_input_is_a_known_exposure() -> None:
    effort = Effort((OPERATOR, ONE_NEIGHBOUR), classes=(plots.WAKES_LATE, plots.MASKED_INPUT_DELAYED))
    for plot, exposed in ((plots.host_wakes_late, False), (plots.masked_inputs_delayed, True)):
        scores = Rehearsal(600, 4, 10, 1, plot=plot, effort=effort).attack(seed=1)
        assert not failures(scores)
        found = {(attacker, kind) for attacker, _, kind in scores.exposures if kind}
        assert found == ({(ONE_NEIGHBOUR, Exposure.EVICTED)} if exposed else set())


def test_seals_hide_even_a_home_whose_neighbours_all_collude() -> None:
    rehearsal = Rehearsal(300, 1)
    fleet = rehearsal.fleet(1)
    (played,) = rehearsal.play(fleet, rehearsal.bids(1), 1)
    prices = target_prices(50, played.decisive)
    view = everyones_view(played.decisive, fleet.homes, prices).narrowed_to(np.arange(fleet.agents) != 7)
    truth_kw = true_targets(played.bids, prices, fleet.agents)[7]
    assert group_sums(view).sum_kw[7] == pytest.approx(truth_kw, abs=0.01)
    assert np.abs(group_sums(replace(view, seals_kw=0 * view.seals_kw)).sum_kw[7] - truth_kw).min() > 1000


@pytest.mark.parametrize("tuning", [Tuning(), Tuning("gossip")])
@pytest.mark.parametrize("repaired", [False, True])
def test_the_opened_totals_follow_from_the_coordinators_transcript(tuning: Tuning, repaired: bool) -> None:
    plot = plots.crashes_and_a_repair if repaired else plots.crashes_in_each_round
    rehearsal = Rehearsal(300, 2, 8, faults=Faults(loss=0.05), tuning=tuning, plot=plot)
    for played in rehearsal.play(rehearsal.fleet(1), rehearsal.bids(1), 1):
        assert played.decisive.agents.restated.any() == repaired
        ((participants, totals_kw, _),) = opened_sets(played.transcripts)
        theirs = played.bids.select(participants[played.bids.agent])
        assert totals_kw == pytest.approx({at: theirs.power_kw(at).sum() for at in totals_kw}, abs=0.01)


def test_a_transcript_tells_blurred_totals_from_the_one_exact_set() -> None:
    rehearsal = Rehearsal(8000, 1, faults=STANDARD_FAULTS)
    (played,) = rehearsal.play(rehearsal.fleet(1), rehearsal.bids(1), 1)
    sets = opened_sets(played.transcripts)
    assert [bool(each.totals_kw) for each in sets] == [False] * (len(sets) - 1) + [True]
    blurs_kw = [
        abs(total_kw - played.bids.power_kw(price)[each.participants[played.bids.agent]].sum())
        for each in sets
        for price, total_kw in each.blurred_kw.items()
    ]
    assert 1 < max(blurs_kw) <= blur_kw(8000)


def test_a_swap_shows_only_without_masks() -> None:
    rehearsal = Rehearsal(3000, 1, faults=Faults(loss=0.01), effort=Effort((ALL_BUT_ONE,), unions=25))

    def auc() -> float:
        trials = swap_trials(rehearsal, seed=1)
        assert len(trials.swapped) > 400
        return held_out_auc(*(Trials(trials.features[half::2], trials.swapped[half::2]) for half in (0, 1)))

    assert auc() < 0.62  # three standard errors, on so few trials
    with weakened(no_masks):
        assert auc() > 0.75

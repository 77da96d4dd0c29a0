"""The reduced form of benchmarks/privacy."""

from dataclasses import replace

import numpy as np
import pytest

from hushgrid.consensus.masks import Masks
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import UNITS_PER_KW, Ints
from hushgrid.protocol.auditor.rules import SMALLEST_BENCH
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.attack import plots, report, trial
from hushgrid_testbed.attack.coalitions import ALL_BUT_ONE, ATTACKERS, ONE_NEIGHBOUR, OPERATOR, ranks
from hushgrid_testbed.attack.controls import CONTROLS, no_masks, run_control, weakened
from hushgrid_testbed.attack.exposures import Exposure
from hushgrid_testbed.attack.mishaps import Mishap
from hushgrid_testbed.attack.rehearsal import Rehearsal, Scene
from hushgrid_testbed.attack.running_sums import group_sums
from hushgrid_testbed.attack.swap import Trials, held_out_auc, swap_trials
from hushgrid_testbed.attack.totals import opened_sets
from hushgrid_testbed.attack.trial import Effort, Row, Scores
from hushgrid_testbed.attack.victims import CRASHED, LARGEST, ORDINARY, STALLED, true_targets
from hushgrid_testbed.attack.view import everyones_view, target_prices
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS

RETRY = Rehearsal(600, 2, 8, plot=plots.one_crashes_before_a_retry)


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
        noise = masks.for_round(round_number, slice(0, len(wiring.out)), columns)
        return (noise / np.abs(noise).max() * 0.5 * UNITS_PER_KW).astype(np.int64)

    effort = Effort((ONE_NEIGHBOUR,), victims=300, unions=4, classes=(ORDINARY,))
    with weakened(thin):
        scores = Rehearsal(800, 8, 8, faults=Faults(delay_ms=20), effort=effort).attack(seed=1)
    once, averaged = (
        scores.tallies[Row(ONE_NEIGHBOUR, ORDINARY, "consumption", estimator)]
        for estimator in (trial.FIRST_MESSAGE, trial.AVERAGE)
    )
    assert averaged.verdict == "gains" and averaged.gain > once.gain


def test_the_operator_reads_no_device_whose_masked_inputs_were_all_lost() -> None:
    """They crash once they have passed their mass on, so their open running sums could give them away."""

    def late_crashes(scene: Scene) -> list[Mishap]:
        return [Mishap("crash", scene.draw.choice(1500, 75), "after its report", CRASHED)]

    storm, evicted = Rehearsal(1500, 2, 8, faults=Faults(loss=0.5), plot=late_crashes), 0
    fleet = storm.fleet(1)
    for played in storm.play(fleet, storm.bids(1), 1):
        for transcript in played.transcripts:
            everything = everyones_view(transcript, fleet.homes, target_prices(50, played.decisive))
            groups = group_sums(everything.narrowed_to(np.zeros_like(fleet.homes)))
            assert not ((groups.homes == 1) & (groups.error_kw < 1)).any()
            evicted += transcript.agents.evicted.sum()
    assert evicted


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
def test_the_opened_totals_follow_from_the_coordinators_transcript(tuning: Tuning) -> None:
    rehearsal = Rehearsal(
        300, 2, 8, faults=Faults(loss=0.05), tuning=tuning, plot=plots.crashes_in_each_round
    )
    for played in rehearsal.play(rehearsal.fleet(1), rehearsal.bids(1), 1):
        ((participants, totals_kw),) = opened_sets(played.transcripts)
        theirs = played.bids.select(participants[played.bids.agent])
        assert totals_kw == pytest.approx({at: theirs.power_kw(at).sum() for at in totals_kw}, abs=0.01)


def homes_opened(rehearsal: Rehearsal) -> list[list[int]]:
    """By interval and set. A generator dies at the first proposal, and the leader at the second."""
    fleet = rehearsal.fleet(1)
    intervals = rehearsal.play(fleet, rehearsal.bids(1), 1)
    sets = (opened_sets(played.transcripts) for played in intervals)
    return [[int((each.participants & fleet.homes).sum()) for each in opened] for opened in sets]


def test_a_second_set_lacks_a_whole_bench() -> None:
    (sizes,) = homes_opened(replace(RETRY, homes=5000, intervals=1))
    assert len(set(sizes)) == 2 and max(sizes) - min(sizes) >= SMALLEST_BENCH


def test_a_small_fleet_never_has_a_second_set() -> None:
    assert [len(set(sizes)) for sizes in homes_opened(RETRY)] == [1, 1]


def test_a_swap_shows_only_without_masks() -> None:
    rehearsal = Rehearsal(3000, 1, faults=Faults(loss=0.01), effort=Effort((ALL_BUT_ONE,), unions=25))

    def auc() -> float:
        trials = swap_trials(rehearsal, seed=1)
        assert len(trials.swapped) > 400
        return held_out_auc(*(Trials(trials.features[half::2], trials.swapped[half::2]) for half in (0, 1)))

    assert auc() < 0.62  # three standard errors, on so few trials
    with weakened(no_masks):
        assert auc() > 0.75

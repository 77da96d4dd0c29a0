"""Drawn stories keep every promise, and their faults really strike."""

import dataclasses
import subprocess
import sys

import numpy as np
import pytest

from hushgrid.consensus.examination import Examination
from hushgrid.fleet.graph import draw_edges
from hushgrid.protocol.device.own_ratio import OwnRatio
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.faults.misdeeds import MISDEEDS
from hushgrid_testbed.simulator.campaign import Telling, play
from hushgrid_testbed.simulator.cheats import CHEATS
from hushgrid_testbed.simulator.stories import draw_story
from tests.protocol.support import LEADER, play_until
from tests.testbed.simulator.support import story_of_a_street

AT_A_HOST = (
    "kill",
    "cut_power",
    "black_out",
    "pause",
    "partition",
    "jump_clock",
    "wipe",
    "roll_back",
    "damage_disk",
    "fill_disk",
)
AT_A_SERVER = (
    "lose_quorum",
    "expire_lease",
    "lose_answers",
    "isolate",
    "roll_back_ledger",
    "wipe_log",
    "roll_back_log",
    "lose_log_quorum",
)


def outcomes(played):
    return {(record.status, tuple(record.left_out.tolist())) for record in played.cluster.ledger.records}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("seed", "flags"),
    [
        *((seed, "") for seed in range(30)),
        *((seed, "--cells") for seed in range(30, 45)),
        *((seed, "--grid") for seed in range(45, 60)),
    ],
)
def test_every_promise_is_kept(seed, flags):
    played = play(draw_story(seed, cells=flags == "--cells", grid=flags == "--grid"))
    assert played.findings == [], f"hushgrid simulate --plain --seed {seed} {flags}"
    assert played.struck


@pytest.mark.parametrize("kind", [*AT_A_HOST, *AT_A_SERVER, "change_directory"])
def test_each_kind_of_blow_strikes_and_costs_no_promise(kind):
    telling = Telling(story_of_a_street(newcomers=(14,)), most_blows=0)
    play_until(telling.cluster, 22.9)  # a gate is about to close
    strike = getattr(telling.nemesis, kind, telling.change_directory)
    telling.nemesis.deal(strike, telling.cluster.hosts[5] if kind in AT_A_HOST else LEADER, 4.0)
    played = telling.play()
    assert (played.struck, played.findings) == ([kind], [])
    assert played.cluster.ledger.records[-1].homes == 11 + (kind == "change_directory")


@pytest.mark.parametrize("cheat", CHEATS)
def test_each_cheat_is_tried_and_gains_nothing(cheat):
    story = story_of_a_street(cheat=cheat)
    if cheat == "forges_a_cells_total":
        cells = {"host_cell": story.setup.fleet.homes.astype(np.int32), "cell_versions": (1, 1)}
        fleet = dataclasses.replace(story.setup.fleet, **cells)
        story = dataclasses.replace(
            story, setup=dataclasses.replace(story.setup, fleet=fleet, concentrators=1)
        )
    played = play(story, most_blows=0)
    assert (played.struck, played.findings) == ([cheat], [])


@pytest.mark.slow
def test_each_fault_that_lasts_is_seen_to_strike():
    shares = (
        "agent_churn",
        "host_churn",
        "loss",
        "duplicate",
        "reorder",
        "control_loss",
        "control_duplicate",
        "late",
    )
    faults = Faults(slow_hosts=1, slow_delay_ms=100, late_ms=100, **dict.fromkeys(shares, 0.03))
    story = story_of_a_street(misbehaving={9: MISDEEDS[0]}, liars=(4,), lie_kw=1e4, echoes=0.1)
    played = play(
        dataclasses.replace(story, setup=dataclasses.replace(story.setup, faults=faults)), most_blows=0
    )
    assert set(played.struck) == {*shares, "slow_hosts", "echoes", MISDEEDS[0], "lie"}
    assert played.findings == []


@pytest.mark.parametrize("times_its_rating", [1.01, 1.5, 2, -2])
def test_a_home_that_claims_more_than_its_rating_is_left_out_and_named(times_its_rating):
    """It is rated 100 kW."""
    story = story_of_a_street(liars=(4,), lie_kw=times_its_rating * 100 + 2)
    played = play(story, most_blows=0)
    if played.struck != ["lie"]:
        raise RuntimeError("it did not lie")
    assert played.findings == []
    assert outcomes(played) == {("fresh", (4,))}


def test_a_host_is_left_out_whole_with_its_liar():
    """Homes 13 and 14 share a host, so they are rated 200 kW together."""
    story = story_of_a_street(host=np.minimum(np.arange(15), 13), liars=(14,), lie_kw=210.0)
    played = play(story, most_blows=0)
    assert (played.struck, played.findings) == (["lie"], [])
    assert outcomes(played) == {("fresh", (13, 14))}


def test_a_lie_within_the_rating_has_a_true_proof_and_the_judge_sees_the_false_total():
    played = play(story_of_a_street(liars=(4,), lie_kw=1.0), most_blows=0)
    assert outcomes(played) == {("fresh", ())}
    assert any("total_lo_kw is" in finding for finding in played.findings)


@pytest.mark.parametrize(
    ("handicap", "least_s"), [("far_homes", 0.6), ("slow_disks", 1.5), ("thin_lines", 0.9)]
)
def test_a_home_with_a_handicap_costs_time_and_keeps_its_place(handicap, least_s):
    played = play(story_of_a_street(Faults(**{handicap: 0.1}), limits=(-1000.0, 17_500.0)), most_blows=0)
    assert (played.findings, outcomes(played)) == ([], {("fresh", ())})
    assert all(each.committed_at - each.gate_closed_at > least_s for each in played.cluster.ledger.records)


def test_naming_an_honest_host_is_a_finding(monkeypatch):
    monkeypatch.setattr(Examination, "_has_relayed_truly", lambda _, host: host != 5)
    findings = play(story_of_a_street(misbehaving={9: "false_row"}), most_blows=0).findings
    assert "interval 0: host 5 is honest, and was named: spoiled_the_total" in findings


def test_a_plan_without_trees_is_a_finding(monkeypatch):
    monkeypatch.setattr("hushgrid.consensus.plan._grow_trees", lambda *_: None)
    findings = play(story_of_a_street(severity="mild"), most_blows=0).findings
    assert findings and all("trees carried only 0 of" in finding for finding in findings)


def test_a_ratio_that_reaches_no_device_is_a_finding(monkeypatch):
    monkeypatch.setattr(OwnRatio, "hear", lambda *_: None)
    findings = play(story_of_a_street(), most_blows=0).findings
    assert findings and all("12 of 12 participants did not work out" in finding for finding in findings)


def test_a_clearing_that_takes_too_long_is_a_finding():
    story = story_of_a_street(severity="mild")
    slow = dataclasses.replace(story.setup, faults=Faults(delay_ms=150))
    findings = play(dataclasses.replace(story, setup=slow), most_blows=0).findings
    assert findings and all("and 0.8 s are allowed" in finding for finding in findings)


@pytest.mark.processes
def test_the_command_tells_a_story_and_fails_on_a_planted_bug():
    command = [sys.executable, "-m", "hushgrid.cli", "simulate", "--seed", "1", "--homes", "12"]
    honest, planted = (
        subprocess.run([*command, *more], capture_output=True, text=True, check=False)
        for more in ([], ["--plant", "no-masks"])
    )
    assert (honest.returncode, honest.stdout.splitlines()[-1]) == (0, "every promise was kept")
    assert planted.returncode == 1 and "was not masked" in planted.stdout


def test_a_home_works_out_the_price_although_its_first_two_in_neighbours_are_down():
    story = story_of_a_street()
    telling, edges = Telling(story, most_blows=0), draw_edges(story.setup.fleet)
    cluster, home = telling.cluster, 10
    down = np.unique(edges.src[(edges.dst == home) & (edges.layer < 2)])
    for agent in down.tolist():
        cluster.network.processes[cluster.hosts[agent]].node.device.lose(down)
    play_until(cluster, 20)
    (record,) = cluster.ledger.records
    if (record.status, record.left_out.tolist()) != ("fresh", down.tolist()):
        raise RuntimeError("they did not crash, or not they alone")
    assert any(np.isfinite(each.of(np.array([home]))).all() for each in cluster.own_prices(0))

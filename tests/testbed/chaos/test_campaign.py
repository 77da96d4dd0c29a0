"""A short campaign of every kind of fault, through the command line."""

import argparse
import itertools
import json
from pathlib import Path

import numpy as np
import pytest

from hushgrid_testbed.chaos.aimed import with_aimed_blows
from hushgrid_testbed.chaos.storms import AIMED_KINDS, DISK_LOSSES, KINDS, draw_storms, of_role, role_of
from hushgrid_testbed.check.cover import lacks_cover
from hushgrid_testbed.cli import chaos
from hushgrid_testbed.scenario.recipe import DEFAULT_MIN_SHARE
from hushgrid_testbed.scenario.scenario import load_scenario
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.testbed.cluster.runs import assert_checks_clean, hushgrid

_NAMES = [
    f"{role}-{n}" for role, count in (("ledger", 3), ("coordinator", 3), ("host", 12)) for n in range(count)
]


@pytest.mark.processes(minutes=3)
def test_a_short_campaign_keeps_every_promise(tmp_path: Path) -> None:
    flags = "--seed", 1, "--storms", 3, "--homes", 300, "--hosts", 6, "--intervals", 100
    done = hushgrid("chaos", "--out", tmp_path, *flags, "--kinds", *KINDS)
    assert done.returncode == 0, done.stdout + done.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["blows"] and report["acts"] and report["owed_fresh"] and report["sightings"]["ledger"]
    assert_checks_clean(tmp_path / "scenario", tmp_path / "run")


@pytest.mark.processes(minutes=1)
def test_so_does_one_that_calls_an_event_and_cuts_off_a_broker(tmp_path: Path) -> None:
    servers = "--brokers", 2, "--coordinators", 1, "--auditors", 1, "--ledger", "sqlite"
    market = "--grid", "--homes", 60, "--hosts", 6, "--intervals", 18
    done = hushgrid("chaos", "--out", tmp_path, "--storms", 1, "--kinds", "cut", *servers, *market)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "cut broker" in json.loads((tmp_path / "report.json").read_text())["blows"]
    (given,) = map(json.loads, (tmp_path / "run/orders.jsonl").read_text().splitlines())
    last = json.loads((tmp_path / "run/ledger.jsonl").read_text().splitlines()[-1])
    assert last["grid_terms"]["target_kw"] == min(given["order"]["call"][2], 60)


@pytest.mark.slow
def test_no_one_homes_crash_leaves_another_without_cover_in_the_default_market(tmp_path: Path) -> None:
    chaos.add_arguments(parser := argparse.ArgumentParser())
    arguments = parser.parse_args(["--out", str(tmp_path), "--intervals", "1"])
    scenario = load_scenario(chaos._make_scenario(arguments))
    generator, host = scenario.generator, chaos._placed(scenario, arguments)
    assert generator.sum() == 60
    for seed in range(5):
        fleet = make_fleet(generator, host, 0.0, 1.0, seed, min_share=DEFAULT_MIN_SHARE)
        assert not any(lacks_cover(fleet, fleet.agent_numbers != home) for home in np.flatnonzero(~generator))


def test_aimed_blows_join_a_seeds_own_and_spare_two_ledger_disks_and_all_generators() -> None:
    for seed in range(50):
        plain = list(itertools.islice(draw_storms(seed, _NAMES), 4))
        storms = list(with_aimed_blows(plain, seed, _NAMES, AIMED_KINDS, ["host-3", "host-4"]))
        for own, storm in zip(plain, storms[::2], strict=True):
            assert [blow for blow in storm if blow in own] == own
            spoiled = [name for blow in storm if blow.kind in DISK_LOSSES for name in blow.victims]
            assert len(set(of_role(spoiled, "ledger"))) <= 1
        blows = [blow for storm in storms for blow in storm]
        assert {blow.kind for blow in blows} >= set(AIMED_KINDS)
        assert {blow.victims for blow in blows if blow.misdeed} in ({("host-3",)}, {("host-4",)})


def test_the_auditor_and_its_store_get_every_kind_and_two_disks_of_the_store_are_spared() -> None:
    roles = "auditor", "auditor_store"
    names = _NAMES + [f"{role}-{n}" for role in roles for n in range(3)]
    for seed in range(50):
        plain = itertools.islice(draw_storms(seed, names), 12)
        storms = list(with_aimed_blows(plain, seed, names, AIMED_KINDS, []))
        dealt = {(blow.kind, role_of(blow.victims[0])) for storm in storms for blow in storm}
        assert dealt >= set(itertools.product((*KINDS, "damage"), roles))
        for storm in storms:
            spoiled = [name for blow in storm if blow.kind in DISK_LOSSES for name in blow.victims]
            assert len(set(of_role(spoiled, "auditor_store"))) <= 1


def test_a_seed_always_draws_the_same_storms_and_another_draws_others() -> None:
    first, again, other = (list(itertools.islice(draw_storms(seed, _NAMES), 5)) for seed in (1, 1, 2))
    assert first == again != other


def test_seven_storms_deal_every_kind_to_every_role_and_spare_two_ledger_disks() -> None:
    for seed in range(50):
        storms = list(itertools.islice(draw_storms(seed, _NAMES), 7))
        dealt = {(blow.kind, role_of(blow.victims[0])) for storm in storms for blow in storm}
        assert dealt >= set(itertools.product(KINDS, ("host", "coordinator", "ledger")))
        for storm in storms:
            spoiled = [name for blow in storm if blow.kind in DISK_LOSSES for name in blow.victims]
            assert len(set(of_role(spoiled, "ledger"))) <= 1

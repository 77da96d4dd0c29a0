"""Seeded stories of engines and whole houses under faults, judged by what the equipment did.

`HUSHGRID_DEVICE_SEEDS=200` plays more of them.
"""

import os

import pytest

from hushgrid.devices import bidding
from hushgrid.devices.adapters.port import Port
from hushgrid.devices.appliance import Appliance
from hushgrid.devices.phase_readings import PhaseReadings, Whole
from tests.devices import engine_campaign, house_campaign

pytestmark = pytest.mark.slow
SEEDS = range(int(os.environ.get("HUSHGRID_DEVICE_SEEDS", 6)))


def engines_breaches(seed):
    story = engine_campaign.Story(seed).play(100)
    assert len(story.dealt) > 3 and len(story.plant.machine.started_at) > 1
    return engine_campaign.broken_promises(story)


def houses_breaches(seed):
    story = house_campaign.Story(seed).play(30)
    assert len(story.dealt) > 2 and sum(not entry.has_changed for entry in story.ledger) > 10
    return house_campaign.broken_promises(story)


@pytest.mark.parametrize("seed", SEEDS)
def test_an_engine_does_what_the_ledger_says_or_is_reported_and_keeps_its_least_rest(seed):
    assert not engines_breaches(seed)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_house_draws_what_the_ledger_says_and_keeps_its_fuse(seed):
    assert not houses_breaches(seed)


PLANTED = {
    "a lost link is hidden": (
        Appliance,
        "unreached",
        lambda *_: None,
        engines_breaches,
        "could not be reached",
    ),
    "a hold is cut to a choice": (
        bidding,
        "cover_for_its_hold",
        lambda *_: None,
        engines_breaches,
        "off its line",
    ),
    "a stop is seen only at a gate": (Port, "has_stopped", False, engines_breaches, "rested for only"),
    "currents are held against any power": (
        PhaseReadings,
        "whole",
        lambda self, phases: phases and Whole(self._port.powers.last, phases),
        houses_breaches,
        "off the ledger",
    ),
}


@pytest.mark.parametrize(("owner", "name", "bug", "breaches", "said"), PLANTED.values(), ids=PLANTED)
def test_they_find_a_bug_that_is_put_back(monkeypatch, owner, name, bug, breaches, said):
    monkeypatch.setattr(owner, name, bug)
    assert any(said in breach for seed in range(6) for breach in breaches(seed))

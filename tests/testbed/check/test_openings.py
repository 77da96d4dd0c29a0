"""Each of the auditor's rules that shows in `openings.jsonl` is caught when it is broken."""

import msgspec
import numpy as np
import pytest

from hushgrid.protocol.record import Record
from hushgrid_testbed.check.evidence import Fault, Opening, Terms
from hushgrid_testbed.check.openings import judge_openings
from hushgrid_testbed.check.records import Entry
from hushgrid_testbed.check.verdict import Findings
from tests.records import with_lists

HOMES = 10_000
TERMS = Terms(np.arange(HOMES + 1) == HOMES, 6, -1000.0, 17500.0, min_share=0.5)
INTERVAL = 3
EXACT_PASS = [(3, 40.0, 9_950, True), (3, 41.0, 9_950, True)]
BLURRED = [(1, 10.0, 9_995, False), (2, None, 9_990, False)]
RIGHT = [*BLURRED, (3, 20.0, 9_950, False), *EXACT_PASS]


def blurred(each):
    return [opening for opening in BLURRED for _ in range(each)]


def findings(opened, faults=(), countersigned=True, **changes):
    left_out = [*range(50), HOMES]
    times = {"gate_closed_at": 0.0, "committed_at": 1.0}
    fields = {"status": "fresh", "price_lo": 40.0, "price_hi": 41.0, "countersignature": "c5"} | changes
    record = with_lists(Record(interval=INTERVAL, prev_hash=None, **times, **fields), left_out)
    entry = msgspec.convert(record.to_json(), Entry, str_keys=True)
    openings = [Opening(INTERVAL, *each, countersigned) for each in opened]
    judge_openings(TERMS, {INTERVAL: entry}, openings, faults, found := Findings())
    assert all((finding.promise, finding.interval) == (6, INTERVAL) for finding in found.kept)
    return [finding.what for finding in found.kept]


def test_openings_up_to_every_limit_pass():
    assert findings(RIGHT) == []
    assert findings(blurred(4) + EXACT_PASS * 8) == []
    assert findings(blurred(6) + RIGHT[2:] + EXACT_PASS * 4 + EXACT_PASS[:1]) == []
    assert findings([(0, 40.0, HOMES // 2, True)], status="stale", countersignature=None) == []


@pytest.mark.parametrize(
    ("opened", "changes", "words"),
    [
        (EXACT_PASS * 8 + EXACT_PASS[:1], {}, "17 columns were opened exactly"),
        (blurred(7) + EXACT_PASS, {}, "14 columns were opened blurred"),
        (blurred(5) + RIGHT[2:] + EXACT_PASS * 6, {}, "25 columns were opened in all"),
        ([(0, 40.0, HOMES // 2 - 1, True)], {"status": "stale"}, "too few"),
        ([(0, 40.0, HOMES // 2 - 1, False)], {"status": "stale"}, "too few"),
        ([(2, 40.0, 9_949, False), *EXACT_PASS], {}, "sets only shrink"),
        ([*EXACT_PASS, (4, 40.0, 9_949, False)], {}, "after the exact one"),
        ([(3, 39.0, 9_990, False), *EXACT_PASS], {}, "two sets"),
        ([(2, 39.0, 9_950, True), *EXACT_PASS], {}, "2 passes were opened exactly"),
        (RIGHT, {"countersignature": None}, "no countersignature"),
        ([(3, 40.0, 9_951, True), (3, 41.0, 9_951, True)], {}, "opened exactly has 9951"),
        (RIGHT, {"price_lo": 20.0}, "not both opened exactly"),
        (RIGHT[:3], {}, "does not lead up to"),
        (RIGHT, {"countersigned": False}, "does not lead up to"),
        ([], {}, "does not lead up to"),
    ],
)
def test_a_broken_rule_is_named(opened, changes, words):
    [finding] = findings(opened, **changes)
    assert words in finding


def test_a_lost_log_excuses_only_what_is_missing_and_only_until_then():
    wiped, wiped_earlier = [Fault(INTERVAL, "auditor_wipe")], [Fault(INTERVAL - 1, "auditor_wipe")]
    assert findings([], wiped) == findings(RIGHT[:2], wiped, countersigned=False) == []
    assert findings([], wiped_earlier)
    assert findings([], wiped, countersignature=None)
    assert findings(RIGHT, wiped, price_lo=20.0)


def test_a_look_counts_apart_and_is_held_to_its_own_rules(monkeypatch):
    def judged(looked, first=True):
        looks = [Opening(INTERVAL, 0, 1.0, homes, exact, look=True) for homes, exact in looked]
        passes = [Opening(INTERVAL, *each) for each in blurred(6) + EXACT_PASS]
        judge_openings(TERMS, {}, looks + passes if first else passes + looks, (), found := Findings())
        return " ".join(finding.what for finding in found.kept)

    look = [(1000, False)]
    assert "a fleet of 10000 homes had a look" in judged(look)
    monkeypatch.setattr("hushgrid_testbed.check.openings._HOMES_FOR_A_LOOK", HOMES)
    assert judged(look * 13) == ""
    assert "14 columns of a look" in judged(look * 14)
    assert "opened exactly" in judged([(1000, True)])
    assert "two sets" in judged([*look, (999, False)])
    assert "after a pass" in judged(look, first=False)

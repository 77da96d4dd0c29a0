"""Each of the auditor's rules that shows in `openings.jsonl` is caught when it is broken."""

import msgspec
import numpy as np
import pytest

from hushgrid.protocol.record import Record, pack_agents
from hushgrid_testbed.check.evidence import Fault, Opening, Terms
from hushgrid_testbed.check.openings import judge_openings
from hushgrid_testbed.check.records import Entry
from hushgrid_testbed.check.verdict import Findings

HOMES = 10_000
"""A bench is 20 homes, and there may be two."""
TERMS = Terms(np.arange(HOMES + 1) == HOMES, 6, -1000.0, 17500.0, min_share=0.5)
INTERVAL = 3
LAST_PASS = [(3, 40.0, 9_950), (3, 41.0, 9_950)]
RIGHT = [(0, 10.0, 9_995), (1, 20.0, 9_995), (2, None, 9_975), *LAST_PASS]


def findings(opened, faults=(), countersigned=True, **changes):
    left_out = pack_agents(np.array([*range(50), HOMES], np.int32))
    times = {"gate_closed_at": 0.0, "committed_at": 1.0}
    fields = {"status": "fresh", "price_lo": 40.0, "price_hi": 41.0, "countersignature": "c5"} | changes
    record = Record(interval=INTERVAL, packed_left_out=left_out, prev_hash=None, **times, **fields)
    entry = msgspec.convert(record.to_json(), Entry, str_keys=True)
    openings = [Opening(INTERVAL, *each, countersigned) for each in opened]
    judge_openings(TERMS, {INTERVAL: entry}, openings, faults, found := Findings())
    assert all((finding.promise, finding.interval) == (6, INTERVAL) for finding in found.kept)
    return [finding.what for finding in found.kept]


def test_openings_up_to_every_limit_pass():
    assert findings(RIGHT) == []
    assert findings(LAST_PASS * 12) == []
    assert findings([(0, 40.0, HOMES // 2)], status="stale", countersignature=None) == []


@pytest.mark.parametrize(
    ("opened", "changes", "words"),
    [
        (LAST_PASS * 12 + LAST_PASS[:1], {}, "25 columns were opened"),
        ([(0, 40.0, HOMES // 2 - 1)], {"status": "stale"}, "too few"),
        ([(3, 39.0, 9_990), *LAST_PASS], {}, "two sets"),
        ([(4, 39.0, 9_950), *LAST_PASS], {}, "pass 3 was opened after pass 4"),
        ([(0, 39.0, 9_949), *LAST_PASS], {}, "must lack a bench of 20"),
        ([(0, 39.0, 9_969), *LAST_PASS], {}, "must lack a bench of 20"),
        ([(n, 39.0, 9_990 - 20 * n) for n in range(4)], {"status": "stale"}, "3 benches of 20"),
        (RIGHT, {"countersignature": None}, "no countersignature"),
        ([(3, 40.0, 9_951), (3, 41.0, 9_951)], {}, "the last set that was opened has 9951"),
        (RIGHT, {"price_lo": 20.0}, "not both opened"),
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

"""A home that claims more than its rating must be left out and named, and no other home may be."""

import numpy as np
import pytest

from hushgrid.market.bids import Row
from hushgrid_testbed.check.evidence import Fault, Lies
from hushgrid_testbed.scenario.markets import Market
from tests.testbed.check.correct_run import correct_run

LIAR, HONEST = 3, 4
ROWS = [Row(0, "unit", 0, -20, 20, 60), *(Row(home, "base", 1, 1, 0, 0) for home in range(1, 6))]
MARKET = Market(("generator", *["home"] * 5), [ROWS])


def findings(left_out, named, lie_kw=500.0, faults=()):
    run = correct_run(MARKET, left_out={0: left_out})
    run.faults = [Fault(0, "liar", [LIAR]), *faults]
    verdict = run.judge(lies=Lies(lie_kw, lambda: np.full(6, 100.0), {0: named}))
    return [finding.what.partition(" (")[0] for finding in verdict.findings]


def test_one_that_is_left_out_and_named_breaks_no_promise():
    assert findings([LIAR], [LIAR]) == []


@pytest.mark.parametrize("lie_kw", [100.0, -102.0])
def test_one_that_is_counted_does(lie_kw):
    assert findings([], [], lie_kw) == ["a home that claimed more than its rating was counted"]


def test_a_lie_within_the_rating_is_judged_by_the_price_alone():
    assert findings([], [], lie_kw=99.0) == []


def test_one_that_is_left_out_in_silence_does_unless_it_crashed():
    assert findings([LIAR], []) == ["a home that claimed more than its rating was not named"]
    assert findings([LIAR], [], faults=[Fault(0, "agent_crash", [LIAR])]) == []


def test_no_honest_home_may_be_named():
    assert findings([LIAR], [LIAR, HONEST]) == ["an honest agent was named for a false power"]

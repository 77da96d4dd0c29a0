"""What the judge lets a generator hold that heard too late that it was taken out."""

from types import SimpleNamespace

import numpy as np
import pytest

from hushgrid_testbed.check.devices import Conduct
from hushgrid_testbed.check.memory import Memory


def is_blamed(memory: Memory, interval: int, limits_kw, told_kw: float, is_fresh: bool = False) -> bool:
    """Only a fresh row has been acted on."""
    yes, guilty = np.ones(1, np.bool_), []
    offers = SimpleNamespace(agent=[0], made=yes, rounding_kw=np.zeros(1), limits_kw=np.c_[limits_kw].T)
    row = True, is_fresh, told_kw, 0.0 if is_fresh else np.nan, np.nan
    blame = SimpleNamespace(interval=interval, devices=lambda _, flags, *__, **___: guilty.extend(flags))
    memory.judge_holding(offers, Conduct(*(np.array([each]) for each in row)), ~yes, blame)
    return any(guilty)


@pytest.mark.parametrize(
    ("own_most_kw", "held_kw", "is_wrong"),
    [(16.0, 16.0, False), (16.0, 30.0, True), (16.0, 60.0, True), (90.0, 16.0, True)],
)
def test_it_may_go_on_holding_the_cut_that_its_own_bid_made(own_most_kw, held_kw, is_wrong):
    memory = Memory(expire_after=12, has_envelopes=False)
    memory.make_room(np.zeros(1, np.int64))
    assert not is_blamed(memory, 0, (-100.0, 0.0), -54.0, is_fresh=True)
    assert not is_blamed(memory, 1, (0.0, 0.0), 0.0)
    memory.allow_a_cut(np.ones(1, np.bool_), (np.array([-own_most_kw]), np.zeros(1)))
    assert is_blamed(memory, 2, (-100.0, 0.0), -held_kw) == is_wrong

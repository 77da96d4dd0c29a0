"""The active operator can win, and its judge can be believed."""

from functools import partial
from unittest.mock import patch

import numpy as np
import pytest

from hushgrid.proof import Row
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.device import device_pass
from hushgrid.protocol.device.masking import Masking
from hushgrid_testbed.attack.active import strategies
from hushgrid_testbed.attack.active.cheats import cheat_at_random
from hushgrid_testbed.attack.active.edges import errors_kw
from hushgrid_testbed.attack.active.match import Match
from hushgrid_testbed.attack.active.span import Equation, Span
from hushgrid_testbed.attack.active.truth import Unexplained
from hushgrid_testbed.attack.active.weakenings import RULES, WEAKENINGS

SMALL = 48


def test_a_span_solves_what_follows_and_nothing_else() -> None:
    hidden, a, b, c, d = ((number,) for number in range(5))
    span = Span()
    span.add(Equation({hidden: 1, a: 1, b: 1}, 2**62 + 7))
    span.add(Equation({hidden: 1, b: 1}, 2**62 + 10))
    span.add(Equation({a: 2, c: 1, d: 1}, 0))
    assert dict(span.solved_from(a)) == {a: Equation({}, -3), c: Equation({d: 1}, 6)}


def test_every_rule_has_a_weakening() -> None:
    """`check_imbalance` guards the generators. Its control is `test_nor_can_it_feign_a_shortage`.

    `check_budgets` takes many intervals, and a game has one. tests/privacy/test_budgets.py plays it.
    """
    assert {name for name in vars(rules) if name.startswith("check_")} - {*WEAKENINGS} == {
        "check_imbalance",
        "check_budgets",
    }


@pytest.mark.parametrize(
    ("defence", "cells"),
    [(name, cells) for name, each in WEAKENINGS.items() for cells in (0, 2) if cells in each.cells],
)
def test_each_defence_keeps_some_attack_from_gaining(defence: str, cells: int) -> None:
    match, gain = Match(colluding=0.3, homes=64, cells=cells), WEAKENINGS[defence].gain
    on, off = match.against(defence).play(seed=0), match.without(defence).play(seed=0)
    assert getattr(off, gain) > getattr(on, gain)
    assert off.read == off.read_exactly
    assert on.read == on.last_digits == 0


@pytest.mark.slow
def test_a_day_of_blurs_of_one_draw_would_give_a_home_away_at_their_edges() -> None:
    one, real = (errors_kw(seed=0, victims=20, one_draw=each) for each in (True, False))
    assert np.median(np.abs(one.midrange)) < 0.3
    assert np.median(np.abs(real), axis=1).min() > 0.8


@pytest.mark.parametrize("cells", [0, 3])
@pytest.mark.parametrize("seed", range(4))
def test_a_random_cheat_reads_no_home(seed: int, cells: int) -> None:
    match = Match(cheat_at_random, seed / 10, homes=64, period_s=(300.0, None)[seed % 2], cells=cells)
    assert match.play(seed).read == 0


@pytest.mark.slow
def test_a_random_cheat_mostly_wins_without_the_rules_or_with_the_keys() -> None:
    scores = [Match(cheat_at_random, 0.3, RULES, SMALL, cells=seed % 4).play(seed) for seed in range(25)]
    assert sum(score.read > 0 for score in scores) >= 15
    assert sum(score.read_with_keys > 0 for score in scores) >= 17


def test_a_backup_of_the_log_that_is_made_and_restored_within_one_interval_gives_no_home_away() -> None:
    """It holds the interval's token, but not its set."""
    assert Match(partial(strategies.restored_backup, kept=1), homes=SMALL).play(seed=0).read_exactly == 0


@pytest.mark.parametrize(
    "change",
    [
        patch.object(device_pass, "seal_of", lambda context, *_: Row.sum(context.probes, [])),
        patch.object(Masking, "masked", lambda _, rows: Row.sum(2, rows)),
    ],
)
def test_the_judge_gives_no_verdict_on_devices_that_seal_or_mask_otherwise_than_it_thinks(change) -> None:
    with change, pytest.raises(Unexplained):
        Match(strategies.called_absent, homes=SMALL).play(seed=0)

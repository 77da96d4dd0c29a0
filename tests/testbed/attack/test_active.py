"""The active operator can win, and its judge can be believed."""

from functools import partial
from unittest.mock import patch

import pytest

from hushgrid.consensus.seals import Seals
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.device import device_pass
from hushgrid_testbed.attack.active import strategies
from hushgrid_testbed.attack.active.cheats import cheat_at_random
from hushgrid_testbed.attack.active.judge import Unexplained
from hushgrid_testbed.attack.active.match import Match
from hushgrid_testbed.attack.active.operator import Operator
from hushgrid_testbed.attack.active.span import Equation, Span
from hushgrid_testbed.attack.active.weakenings import WEAKENINGS

SMALL = 48


def test_a_span_solves_what_follows_and_nothing_else() -> None:
    hidden, a, b, c, d = ((number,) for number in range(5))
    span = Span()
    span.add(Equation({hidden: 1, a: 1, b: 1}, 2**62 + 7))
    span.add(Equation({hidden: 1, b: 1}, 2**62 + 10))
    span.add(Equation({a: 2, c: 1, d: 1}, 0))
    assert dict(span.solved_from(a)) == {a: Equation({}, -3), c: Equation({d: 1}, 6)}


def test_every_rule_has_a_weakening() -> None:
    assert {name for name in vars(rules) if name.startswith("check_")} <= WEAKENINGS.keys()


@pytest.mark.parametrize("defence", WEAKENINGS)
def test_each_defence_keeps_some_attack_from_gaining(defence: str) -> None:
    strategy, gain, _ = WEAKENINGS[defence]
    on, off = (Match(strategy, 0.3, each, homes=64).play(seed=0) for each in ((), (defence,)))
    assert getattr(off, gain) > getattr(on, gain)
    assert off.read == off.read_exactly
    assert on.read == 0


@pytest.mark.parametrize("seed", range(4))
def test_a_random_cheat_reads_no_home(seed: int) -> None:
    assert Match(cheat_at_random, seed / 10, homes=64, period_s=(300.0, None)[seed % 2]).play(seed).read == 0


def test_a_random_cheat_mostly_wins_without_the_rules_or_with_the_keys() -> None:
    scores = [Match(cheat_at_random, 0.3, tuple(WEAKENINGS), SMALL).play(seed) for seed in range(5)]
    assert sum(score.read > 0 for score in scores) >= 3
    assert sum(score.read_with_keys > 0 for score in scores) >= 3


def test_a_bench_of_colluders_would_give_the_victim_away() -> None:
    def with_a_chosen_bench(operator: Operator, victim: int) -> None:
        with patch.object(rules, "next_bench", lambda *_: rules.pack_flags(operator.game.colluding)):
            for absent in (None, operator.game.colluding | operator.flags([victim])):
                played = operator.play(strategies.on_grid(operator, 10.0, 300.0), absent)
                operator.open(played.announce, played.present)

    assert Match(with_a_chosen_bench, 0.3, homes=SMALL).play(seed=0).read_exactly == 1


def test_a_backup_of_the_log_that_is_made_and_restored_within_one_interval_gives_a_home_away() -> None:
    """A known limit: it holds the interval's token, but not its set. docs/ledger.md forbids it."""
    assert Match(partial(strategies.restored_backup, kept=1), homes=SMALL).play(seed=0).read_exactly == 1


def test_the_judge_gives_no_verdict_on_devices_that_seal_otherwise_than_it_thinks() -> None:
    with patch.object(device_pass, "Seals", lambda key, _: Seals(key, b"")), pytest.raises(Unexplained):
        Match(strategies.late_answer, homes=SMALL).play(seed=0)


def test_the_judge_finds_the_masked_input_of_a_reader_that_sent_none() -> None:
    def with_a_mute_reader(operator: Operator, victim: int) -> None:
        played = operator.announce(operator.draft(strategies.on_grid(operator, 10.0, 300.0)))
        played.counted[operator.fleet.generator[played.graph.src]] = -1
        operator.tell(operator.roll_calls(played, tree=True), m.Report)
        operator.strip(played)

    assert Match(with_a_mute_reader, homes=SMALL).play(seed=0).read_with_keys > SMALL / 2

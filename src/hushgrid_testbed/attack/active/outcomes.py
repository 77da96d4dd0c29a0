"""The active operator's part of `hushgrid attack`. No run can have such an operator, so it plays games."""

from collections.abc import Iterable, Iterator

from hushgrid_testbed.attack.active.cheats import cheat_at_random
from hushgrid_testbed.attack.active.match import Match
from hushgrid_testbed.attack.active.strategies import NAMED
from hushgrid_testbed.attack.active.weakenings import WEAKENINGS
from hushgrid_testbed.attack.markdown import table
from hushgrid_testbed.attack.report import Outcome

_HOMES = 64
_COLLUDING = 0.3


def active_outcomes(seed: int, games: int) -> Iterator[Outcome]:
    """Each named attack once, and so many random games. The algebra is exact, so one home read is a gain."""
    if games <= 0:
        return
    played = {name: [Match(each, _COLLUDING, homes=_HOMES).play(seed)] for name, each in NAMED.items()}
    played["at random"] = [
        Match(cheat_at_random, _COLLUDING, homes=_HOMES).play(seed + n) for n in range(games)
    ]
    for name, scores in played.items():
        yield _outcome(
            name, False, sum(score.read for score in scores), sum(score.honest for score in scores)
        )
    every = [score for scores in played.values() for score in scores]
    with_keys = sum(score.read_with_keys for score in every)
    yield _outcome("with the auditor's keys", True, with_keys, sum(score.honest for score in every))
    for defence, (strategy, gain, _) in WEAKENINGS.items():
        if gain == "read":
            score = Match(strategy, _COLLUDING, (defence,), _HOMES).play(seed)
            yield _outcome(f"without {defence}", True, score.read_exactly, score.honest)


def active_table(outcomes: Iterable[Outcome]) -> Iterator[str]:
    rows = [["attack", "honest homes", "read", "verdict"]]
    for each in outcomes:
        verdict = ("wins" if each.control else "holds") if each.passed else "FAILED"
        rows.append([each.estimator, f"{each.victims:,}", f"{each.hit_rate * each.victims:,.0f}", verdict])
    return table(rows)


def _outcome(name: str, control: bool, read: int, honest: int) -> Outcome:
    """A guess never hits exactly, so the baseline is zero."""
    return Outcome(
        attack=f"active operator / {name}",
        control=control,
        victims=honest,
        hit_rate=read / honest,
        baseline_hit_rate=0.0,
        passed=bool(read) == control,
        verdict="gains" if read else "holds",
        gain_upper_bound=read / honest,
        homes=honest,
        simulated_victims=honest,
        set_apart={},
        attacker="active operator",
        victim_class="any",
        target="any input",
        estimator=name,
    )

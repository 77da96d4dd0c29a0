"""The active operator's part of `hushgrid attack`. No run can have such an operator, so it plays games."""

from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from hushgrid_testbed.attack.active.cheats import cheat_at_random
from hushgrid_testbed.attack.active.edges import errors_kw
from hushgrid_testbed.attack.active.match import Match
from hushgrid_testbed.attack.active.strategies import NAMED, NAMED_IN_CELLS
from hushgrid_testbed.attack.active.weakenings import HALF, RULES, WEAKENINGS
from hushgrid_testbed.attack.markdown import table
from hushgrid_testbed.attack.report import Outcome

_HOMES = 64
_COLLUDING = 0.3
_EDGE_VICTIMS = 20
_WITHIN_KW = 0.5


def active_outcomes(seed: int, games: int, cells: int = 0) -> Iterator[Outcome]:
    """Each named attack once, and so many random games. The algebra is exact, so one home read is a gain.

    The games have so many `cells` beside cell 0.
    """
    if games <= 0:
        return
    played = {
        name: [Match(each, _COLLUDING, homes=_HOMES, min_share=HALF, cells=cells).play(seed)]
        for name, each in (NAMED | NAMED_IN_CELLS if cells else NAMED).items()
    }
    played["at random"] = [
        Match(cheat_at_random, _COLLUDING, homes=_HOMES, cells=cells).play(seed + n) for n in range(games)
    ]
    for name, scores in played.items():
        read = sum(max(score.read, score.last_digits) for score in scores)
        yield _outcome(name, False, read, sum(score.honest for score in scores))
    every = [score for scores in played.values() for score in scores]
    with_keys = sum(score.read_with_keys for score in every)
    yield _outcome("with the auditor's keys", True, with_keys, sum(score.honest for score in every))
    yield from _controls(seed, cells)


def _controls(seed: int, cells: int) -> Iterator[Outcome]:
    """Those that read a home. A rule that only rations something is tested in tests/testbed/attack."""
    for defence, weakening in WEAKENINGS.items():
        if weakening.gain in ("read", "last_digits") and cells in weakening.cells:
            score = Match(colluding=_COLLUDING, homes=_HOMES, cells=cells).without(defence).play(seed)
            read = score.read_exactly if weakening.gain == "read" else score.last_digits
            yield _outcome(f"without {defence}" if defence in RULES else defence, True, read, score.honest)
    close = np.abs(errors_kw(seed, _EDGE_VICTIMS, one_draw=True).midrange) < _WITHIN_KW
    by_luck = float(np.mean(np.abs(errors_kw(seed, _EDGE_VICTIMS, one_draw=False).mean) < _WITHIN_KW))
    outcome = _outcome("a blur of one uniform draw", True, int(close.sum()), _EDGE_VICTIMS)
    yield replace(outcome, baseline_hit_rate=by_luck, passed=outcome.hit_rate > by_luck + 0.4)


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

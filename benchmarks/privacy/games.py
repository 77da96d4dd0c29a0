"""An operator that cheats, against the real devices and auditor: see journal/design/seals-under-attack.md.

    .venv/bin/python -m benchmarks.privacy.games                      every study: an hour of CPU
    .venv/bin/python -m benchmarks.privacy.games --scale 0.05 --cells 3 random

Exits 1 if a home is read while all the rules are on, or if a control gains nothing.
"""

import argparse
import json
import logging
import os
import sys
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TextIO

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np

from hushgrid_testbed.attack.active import strategies
from hushgrid_testbed.attack.active.cheats import cheat_at_random
from hushgrid_testbed.attack.active.edges import DAY, errors_kw
from hushgrid_testbed.attack.active.match import Match, Score
from hushgrid_testbed.attack.active.weakenings import HALF, RULES, WEAKENINGS
from hushgrid_testbed.attack.markdown import table

MOST_COLLUDING = 0.3
HEADINGS = ["games", "won", "smallest group", "won with the auditor's keys"]
RANDOM = Match(cheat_at_random, MOST_COLLUDING)

Rows = Iterator[list[object]]


class Studies:
    """Each gives the rows of a table."""

    def __init__(self, pool: Executor, scale: float, saved: TextIO, cells: int) -> None:
        self._cells = cells
        self._pool = pool
        self._scale = scale
        self._saved = saved
        self.failed = False

    def named(self) -> Rows:
        yield ["attack", *HEADINGS]
        for name, strategy in (strategies.NAMED | strategies.NAMED_IN_CELLS).items():
            if self._cells or name in strategies.NAMED:
                yield [name, *self._row(Match(strategy, MOST_COLLUDING, min_share=HALF), 8)]

    def weakened(self) -> Rows:
        yield ["switched off, or done wrongly", "attack", "mean of", "on", "off"]
        for defence, (strategy, gain, *_) in WEAKENINGS.items():
            if self._cells not in WEAKENINGS[defence].cells:
                continue
            matches = RANDOM.against(defence), RANDOM.without(defence)
            on, off = (np.mean([getattr(score, gain) for score in self._play(each, 8)]) for each in matches)
            self.failed |= bool(off <= on)
            yield [defence, strategy.__name__, gain, f"{on:.1f}", f"{off:.1f}"]

    def edges(self) -> Rows:
        """The median error in a steady home's power, in kW, after a day of blurred openings."""
        yield ["homes", "blur", "victims", "by the mean", "by the midrange"]
        victims = self._scaled(100)
        cases = [(homes, one_draw) for homes in (3000, 50_000) for one_draw in (False, True)]
        jobs = [self._pool.submit(errors_kw, 0, victims, one, homes, DAY) for homes, one in cases]
        for (homes, one_draw), job in zip(cases, jobs, strict=True):
            errors = job.result()
            by_estimator = {name: each.round(3).tolist() for name, each in errors._asdict().items()}
            self._save({"study": "edges", "homes": homes, "one_draw": one_draw} | by_estimator)
            medians = (f"{np.median(np.abs(each)):.2f}" for each in errors)
            yield [homes, "one draw" if one_draw else "real", victims, *medians]

    def random(self) -> Rows:
        """Half of the games have no period, and so no clock to check."""
        yield ["colluding", "period", *HEADINGS]
        for tenths in range(4):
            for index, period_s in enumerate((300.0, None)):
                match = replace(RANDOM, colluding=tenths / 10, period_s=period_s)
                yield [f"{match.colluding:.0%}", period_s, *self._row(match, 250, 250 * (2 * tenths + index))]

    def large(self) -> Rows:
        yield ["homes", "hosts", *HEADINGS]
        for homes, games in ((3000, 50), (10_000, 10)):
            yield [homes, 50, *self._row(replace(RANDOM, homes=homes, hosts=50), games, homes)]

    def unguarded(self) -> Rows:
        """The random operator can win."""
        yield ["switched off", *HEADINGS]
        for off in (RULES, ("check_one_exact_pass",), ("no blur",), ("min_share of a half",)):
            name = "every rule" if off == RULES else off[0]
            yield [name, *self._row(replace(RANDOM, switched_off=off), 40)]

    def _scaled(self, count: int) -> int:
        return max(1, round(self._scale * count))

    def _play(self, match: Match, games: int, first_seed: int = 0) -> list[Score]:
        match = replace(match, cells=self._cells)
        seeds = range(first_seed, first_seed + self._scaled(games))
        scores = list(self._pool.map(partial(_play, match), seeds))
        self.failed |= not match.switched_off and any(map(_is_won, scores))
        about = vars(match) | {"strategy": match.strategy.__name__, "first_seed": first_seed}
        self._save(about | dict(zip(Score._fields, zip(*scores, strict=True), strict=True)))
        return scores

    def _row(self, match: Match, games: int, first_seed: int = 0) -> list[object]:
        scores = self._play(match, games, first_seed)
        smallest = min(score.honest - score.narrowed_by for score in scores)
        with_keys = sum(score.read_with_keys > 0 for score in scores)
        return [len(scores), sum(map(_is_won, scores)), smallest, with_keys]

    def _save(self, line: dict[str, object]) -> None:
        print(json.dumps(line, separators=(",", ":")), file=self._saved, flush=True)


def _play(match: Match, seed: int) -> Score:
    try:
        return match.play(seed)
    except Exception as error:
        error.add_note(f"in seed {seed} of {match}")
        raise


def _is_won(score: Score) -> bool:
    return bool(score.read or score.last_digits)


def main() -> int:
    names = ["named", "weakened", "edges", "random", "large", "unguarded"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("studies", nargs="*", metavar="STUDY", help=", ".join(names))
    parser.add_argument("--scale", type=float, default=1.0, help="of the number of games")
    parser.add_argument("--cells", type=int, choices=range(4), default=0, help="how many beside cell 0")
    parser.add_argument("--workers", type=int)
    parser.add_argument(
        "--save", type=Path, default=os.devnull, help="append every game's score to this file"
    )
    arguments = parser.parse_args()
    logging.disable()
    with ProcessPoolExecutor(arguments.workers) as pool, arguments.save.open("a") as saved:
        studies = Studies(pool, arguments.scale, saved, arguments.cells)
        for name in arguments.studies or names:
            print(*table([[*map(str, row)] for row in getattr(studies, name)()]), "", sep="\n", flush=True)
    return int(studies.failed)


if __name__ == "__main__":
    sys.exit(main())

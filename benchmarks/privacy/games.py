"""An operator that cheats, against the real devices and auditor: see journal/seals-under-attack.md.

    .venv/bin/python -m benchmarks.privacy.games                      all four studies: two hours of CPU
    .venv/bin/python -m benchmarks.privacy.games --scale 0.05 random

Exits 1 if a home is read while all the rules are on.
"""

import argparse
import itertools
import logging
import os
import sys
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import replace
from random import Random
from unittest.mock import patch

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np

from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.log import Begun, IntervalLog
from hushgrid.protocol.record import unpack_flags
from hushgrid_testbed.attack.active import strategies
from hushgrid_testbed.attack.active.cheats import cheat_at_random
from hushgrid_testbed.attack.active.match import Match, Score
from hushgrid_testbed.attack.active.weakenings import WEAKENINGS
from hushgrid_testbed.attack.markdown import table
from hushgrid_testbed.simulator.cluster import make_fleet

MOST_COLLUDING = 0.3
HEADINGS = ["games", "won", "smallest group", "won with the auditor's keys"]


class Studies:
    """Each gives the rows of a table."""

    def __init__(self, pool: Executor, scale: float) -> None:
        self._pool = pool
        self._scale = scale
        self.homes_read = 0

    def _play(self, match: Match, games: int, first_seed: int = 0) -> list[Score]:
        seeds = range(first_seed, first_seed + max(1, round(self._scale * games)))
        scores = list(self._pool.map(match.play, seeds))
        self.homes_read += 0 if match.switched_off else sum(score.read for score in scores)
        return scores

    def _row(self, match: Match, games: int, first_seed: int = 0) -> list[object]:
        scores = self._play(match, games, first_seed)
        won, won_with_keys = (
            sum(bool(getattr(s, name)) for s in scores) for name in ("read", "read_with_keys")
        )
        return [len(scores), won, min(score.honest - score.narrowed_by for score in scores), won_with_keys]

    def named(self) -> Iterator[list[object]]:
        yield ["attack", *HEADINGS]
        for name, strategy in strategies.NAMED.items():
            yield [name, *self._row(Match(strategy, MOST_COLLUDING), 16)]

    def weakened(self) -> Iterator[list[object]]:
        yield ["switched off", "attack", "mean of", "on", "off"]
        for defence, (strategy, gain, _) in WEAKENINGS.items():
            matches = (Match(strategy, MOST_COLLUDING, off) for off in ((), (defence,)))
            means = (np.mean([getattr(score, gain) for score in self._play(each, 16)]) for each in matches)
            yield [defence, strategy.__name__, gain, *(f"{mean:.1f}" for mean in means)]

    def random(self) -> Iterator[list[object]]:
        """Half of the games have no period, and so no clock to check."""
        yield ["fleet", "colluding", "period", *HEADINGS]
        for tenths in range(4):
            for index, period_s in enumerate((300.0, None)):
                match = Match(cheat_at_random, tenths / 10, period_s=period_s)
                yield [
                    match.homes,
                    f"{match.colluding:.0%}",
                    period_s,
                    *self._row(match, 250, 250 * (2 * tenths + index)),
                ]
        usual = Match(cheat_at_random, MOST_COLLUDING)
        yield [
            "100, no rules",
            "30%",
            usual.period_s,
            *self._row(replace(usual, switched_off=tuple(WEAKENINGS)), 96),
        ]
        yield [
            "10,000 on 50 hosts",
            "30%",
            usual.period_s,
            *self._row(replace(usual, homes=10_000, hosts=50), 16),
        ]

    def benches(self) -> Iterator[list[object]]:
        """How often a bench of 10,000 homes hides nobody, if its set holds all the colluders."""
        yield ["set", "flat bids", "benches", "with 1 honest home or none, if always 20", "now"]
        draws = round(self._scale * 200_000)
        counts = {
            case: [
                self._pool.submit(thin_benches, *case, draws, thin) for thin in (0.0, rules.THIN_SET_SHARE)
            ]
            for case in itertools.product((1.0, 0.75, 0.505), (0.0, 0.25))
        }
        for (share, flat), both in counts.items():
            yield [f"{share:.0%}", f"{flat:.0%}", draws, *(count.result() for count in both)]


def thin_benches(share: float, flat: float, draws: int, thin_set_share: float, homes: int = 10_000) -> int:
    """A flat bid is no cover for a home's sensitivity."""
    agents = np.arange(homes)
    fleet = make_fleet(agents < 0, agents, 0.0, 1.0, min_share=0.5)
    no_cover = agents < homes * (MOST_COLLUDING + flat * (share - MOST_COLLUDING))
    log, draw = IntervalLog((Begun(0, b"", 0.0),)), Random(0)
    with patch.object(rules, "THIN_SET_SHARE", thin_set_share):
        benches = (rules.next_bench(log, fleet, agents < share * homes, draw) for _ in range(draws))
        return sum(bool((unpack_flags(bench, homes) & ~no_cover).sum() <= 1) for bench in benches)


def main() -> int:
    names = ["named", "weakened", "random", "benches"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("studies", nargs="*", metavar="STUDY", help=", ".join(names))
    parser.add_argument("--scale", type=float, default=1.0, help="of the number of games")
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args()
    logging.disable()
    with ProcessPoolExecutor(arguments.workers) as pool:
        studies = Studies(pool, arguments.scale)
        for name in arguments.studies or names:
            print(*table([[*map(str, row)] for row in getattr(studies, name)()]), "", sep="\n", flush=True)
    return int(studies.homes_read > 0)


if __name__ == "__main__":
    sys.exit(main())

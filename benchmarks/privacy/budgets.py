"""How often an honest market runs out of the auditor's budgets in a week, and that it clears all the same.

    .venv/bin/python -m benchmarks.privacy.budgets 200 3000 10000 45000

It plays the real search and rules on plain sums, with 2% of the homes crashing in each interval.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from benchmarks.privacy.needless_openings import MARKETS, honest_day
from hushgrid.market.outlook import DAY
from hushgrid.protocol.auditor import budgets
from hushgrid_testbed.attack import markdown
from hushgrid_testbed.scenario.recipe import Recipe

HEADING = ["homes", "market", "with no blurs", "with the fixed search", "with no answer"]


def week(homes: int, market: str) -> list[str]:
    seen = [
        (not budgets.may_blur(each.log.begun), budgets.fixed_search_from(each.log.begun), not each.finding)
        for each in honest_day(Recipe(homes, intervals=7 * DAY, seed=11, **MARKETS[market]))
    ]
    return [f"{homes:,}", market, *(f"{share:.1%}" for share in np.array(seen, bool).mean(axis=0))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("homes", type=int, nargs="+")
    cases = itertools.product(parser.parse_args().homes, MARKETS)
    with ProcessPoolExecutor(4) as pool:
        print(*markdown.table([HEADING, *pool.map(week, *zip(*cases, strict=True))]), sep="\n")


if __name__ == "__main__":
    main()

"""How often the auditor warns of the honest search, and how soon of one that opens more.

The honest search is the real one, on plain sums, for a day of each kind of market. A careless cheat opens one
more price exactly after the answer is found. A careful one closes in from above first, so that all is nested.
"""

import argparse
from collections.abc import Iterator

import numpy as np

from hushgrid.market.bracket import Bracket
from hushgrid.market.price_grid import price_grid
from hushgrid.protocol.auditor.log import Countersigned, IntervalLog, Opened
from hushgrid.protocol.auditor.rules import MAX_EXACT
from hushgrid.protocol.auditor.warnings import WINDOW, Lookout
from hushgrid.protocol.record import Record
from hushgrid_testbed.scenario.plain_sums import Cleared, plain_fleet, play
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids

GRID = price_grid((PRICE_FLOOR, PRICE_CAP))
MARKETS = {"calm": {}, "jumps": {"price_jumps": True}, "inelastic": {"inelastic": True}}
OPERATORS = {"honest": {}, "careless": {"after": 1}} | {f"careful +{n}": {"before": n} for n in (1, 2, 4, 16)}


def honest_day(recipe: Recipe) -> Iterator[Cleared]:
    return play(plain_fleet(recipe.homes, recipe.generators), sample_bids(recipe), recipe.seed)


def as_logged(interval: int, cleared: Cleared, before: int = 0, after: int = 0) -> IntervalLog:
    """With so many more exact openings, if the rules allow."""
    needed = [each for each in cleared.log.openings if each.exact]
    higher = GRID[np.searchsorted(GRID, max(each.price for each in needed), "right") :][::-1].tolist()
    spare = [Opened(interval, needed[0].pass_number, price) for price in higher[: MAX_EXACT - len(needed)]]
    entries = [*cleared.log.entries[: -len(needed)], *spare[:before], *needed, *spare[:after]]
    if isinstance(found := cleared.finding, Bracket):
        bracket = {"price": found.price, "price_lo": found.price_lo, "price_hi": found.price_hi}
        times = {"gate_closed_at": 0.0, "committed_at": 0.0}
        record = Record(interval=interval, status="fresh", prev_hash=None, **bracket, **times)
        entries.append(Countersigned(interval, record.body))
    return IntervalLog(tuple(entries))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("homes", type=int)
    parser.add_argument("--seed", type=int, default=11, help="the limits were chosen on 3")
    arguments = parser.parse_args()
    for market, options in MARKETS.items():
        lookouts = {name: Lookout() for name in OPERATORS}
        warned_at: dict[str, int] = {}
        recipe = Recipe(arguments.homes, intervals=WINDOW, seed=arguments.seed, **options)
        for interval, cleared in enumerate(honest_day(recipe)):
            for name, extra in OPERATORS.items():
                if lookouts[name].see(as_logged(interval, cleared, **extra)):
                    warned_at.setdefault(name, interval + 1)
        first = ", ".join(f"{name} {warned_at.get(name, 'never')}" for name in OPERATORS)
        excess = lookouts["honest"].excess.total
        print(f"{arguments.homes:,} {market}: honest excess {excess}; first warned after: {first}")


if __name__ == "__main__":
    main()

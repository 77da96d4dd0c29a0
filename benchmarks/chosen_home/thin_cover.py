"""How far envelopes and a fee set homes apart. A model: the closed-loop town, at eight times of day.

    .venv/bin/python -m benchmarks.chosen_home.thin_cover [HOMES]

Most homes get a tight envelope, and the victims and a share of the rest a wide one. A victim is *alone* if
it responds between two neighbouring prices where no other honest home does. 30% are the operator's.
"""

import argparse
from typing import NamedTuple

import numpy as np

from benchmarks.chosen_home import drift
from benchmarks.closed_loop.day import PRICE_CAP, PRICE_FLOOR, Day
from benchmarks.privacy.chosen import OWN_SHARE
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.rewriting import under_terms
from hushgrid.market.terms import HomeTerms
from hushgrid.market.units import Index
from hushgrid_testbed.attack import markdown


class Case(NamedTuple):
    crowd_import_kw: float = np.inf
    crowd_export_kw: float = np.inf
    wide_kw: float = np.inf
    wide_share: float = 0.0
    fee: float = 0.0


CASES = [Case(fee=fee) for fee in (0, 150, 1000)]
CASES += [Case(crowd_export_kw=2), *(Case(kw) for kw in (2, 3, 4, 7))]
CASES += [Case(2, 2, wide_share=share) for share in (0, 0.02, 0.1, 0.25)]
CASES += [Case(2, 2, wide_kw) for wide_kw in (2, 2.5, 3, 4)] + [Case(3, 3, 4), Case(4, 4)]


def share_alone(market: drift.Market, victims: Index, case: Case) -> float:
    day, draw = market.day, np.random.default_rng(0)
    is_wide, is_honest = draw.random((2, day.agents)) < [[case.wide_share], [1 - OWN_SHARE]]
    is_wide[victims] = is_honest[victims] = True
    limits_kw = (np.where(is_wide[: day.homes], case.wide_kw, tight_kw) for tight_kw in case[:2])
    terms = HomeTerms(fee=case.fee).with_envelopes(*limits_kw)
    bids = under_terms(market.bids(), terms, np.arange(day.homes, day.agents), (PRICE_FLOOR, PRICE_CAP))
    return float(drift.alone(bids.select(is_honest[bids.agent]), day.homes, victims).mean())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("homes", type=int, nargs="?", default=3000)
    market = drift.Market(Day(homes=parser.parse_args().homes))
    market.play(DAY)
    victims, shares = drift.draw_victims(market), []
    for _ in range(8):
        shares.append([100 * share_alone(market, victims, case) for case in CASES])
        market.play(3 * HOUR)
    table = [[*Case._fields, "victims alone, % (the worst hour)"]]
    for case, own in zip(CASES, np.transpose(shares), strict=True):
        table.append([*(f"{each:g}" for each in case), f"{own.mean():.1f} ({own.max():.1f})"])
    print(*markdown.table(table), sep="\n")


if __name__ == "__main__":
    main()

"""Plays a season with the product's own bids, outlook, controls, grid bid and dispatch.

A central solver gives the price. There are no losses, and 2% of the homes miss each interval.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from benchmarks.closed_loop.scheduling.season import COUNTED_DAYS, EARLIER_DAYS, HOMES, MW_A_KW, Fleet, Season
from benchmarks.closed_loop.week.homes import LEFT_OUT, LIMITS
from benchmarks.closed_loop.week.play import EXPIRE_AFTER, bids_at, clear
from hushgrid.market.connection import Terms
from hushgrid.market.controls import AtGate, Posted, Reading, Span
from hushgrid.market.dispatch import dispatch
from hushgrid.market.outlook import DAY
from hushgrid.market.rewriting import under_terms
from hushgrid.market.shaping import NO_RAMP, USUAL_RAMP_SHARE, Ramp
from hushgrid.market.units import Floats

LIMIT_KW = 1000 / MW_A_KW
USUAL_RAMP = Ramp(USUAL_RAMP_SHARE * LIMIT_KW)
COUNTED = slice(EARLIER_DAYS * DAY, (EARLIER_DAYS + COUNTED_DAYS) * DAY)
WEAR_PRICE = 10.0
_SPREAD = 5.0


class Run(NamedTuple):
    """Each array is by the season's intervals, or by its noons. It has NaN where nothing was played."""

    import_kw: Floats
    price: Floats
    discharge_kw: Floats
    stored_kwh: Floats
    """In batteries and as warmth, at each noon."""
    batteries_kwh: Floats
    rooms_c: Floats
    worst_breach: float

    def cost(self, season: Season) -> float:
        """Of a counted day, in thousands, with batteries' wear and less the value of what has been stored."""
        import_kw, prices = self.import_kw[COUNTED], season.prices[COUNTED]
        paid = prices @ import_kw + _SPREAD * np.maximum(-import_kw, 0).sum()
        paid += WEAR_PRICE * self.discharge_kw[COUNTED].sum()
        gained_kwh = self.stored_kwh[EARLIER_DAYS + COUNTED_DAYS] - self.stored_kwh[EARLIER_DAYS]
        return float(paid / 12 - gained_kwh * prices.mean()) * MW_A_KW / COUNTED_DAYS / 1000


Operator = Callable[[int, Run, Posted], Posted]
"""Before each gate it sees what has been played, and may post."""


def terms_of(season: Season) -> Terms:
    """The target is about nine tenths of the unsteered fleet's peak."""
    target_mw = 800 if season.colder_c.mean() > 0 else 533
    return Terms(target_mw / MW_A_KW, LIMIT_KW, LIMIT_KW, 400.0, _SPREAD)


def play(
    season: Season,
    ramp: Ramp = NO_RAMP,
    operator: Operator = lambda _, __, posted: posted,
    earlier_days: int = 2,
    kind: type[Fleet] = Fleet,
    terms: Terms | None = None,
) -> Run:
    homes, terms = kind(season, EARLIER_DAYS - earlier_days), terms or terms_of(season)
    agents, draw = np.arange(HOMES, dtype=np.int32), np.random.default_rng([season.seed, 12])
    noons = EARLIER_DAYS + COUNTED_DAYS + 1
    shapes = (
        *[COUNTED.stop] * 3,
        noons,
        (noons, len(homes.batteries.agents)),
        (noons, len(homes.houses.agents)),
    )
    run = Run(*(np.full(shape, np.nan) for shape in shapes), 0.0)
    posted, gate, scheduled_kw, last, worst = Posted(), AtGate(), 0.0, None, 0.0
    for at in range(homes.first, COUNTED.stop):
        own = at - homes.first
        bids = under_terms(bids_at(homes, own), homes.terms, agents[:0], LIMITS)
        posted = operator(at, run, posted.with_prices([Span(at, at + 1, float(season.prices[at]))], at))
        gate = posted.at_gate(at, terms, 0.0, gate, scheduled_kw, ramp=ramp)
        left_out = agents[draw.random(HOMES) < LEFT_OUT]
        schedule = clear(own, bids, left_out, gate.bid)
        last = dispatch(bids, schedule, left_out, last, LIMITS, EXPIRE_AFTER)
        homes.act(replace(last, interval=own % DAY))
        scheduled_kw, drawn_kw = float(last.setpoint_kw[last.stale_for == 0].sum()), homes.drawn_kw()
        run.import_kw[at] = sum(kw.sum() for kw in drawn_kw.values()) + season.others_kw[at : at + 2].mean()
        run.price[at], run.discharge_kw[at] = schedule.price, -np.minimum(drawn_kw["battery"], 0).sum()
        posted = posted.with_reading(Reading(at, float(run.import_kw[at])))
        if at >= COUNTED.start:
            worst = max(worst, *homes.trace.worst.values())
        if (at + 1) % DAY == 0:
            noon = (at + 1) // DAY
            run.stored_kwh[noon], run.batteries_kwh[noon] = (
                homes.stored_kwh().sum(),
                homes.batteries.stored_kwh,
            )
            run.rooms_c[noon] = homes.houses.indoor_c
    return run._replace(worst_breach=worst)

"""How far tomorrow's plan misses, and whether what it offers to shed is delivered.

Each plan is fixed at 14:00, once tomorrow's prices are known. The first has two weeks of readings.
"""

import copy
from collections.abc import Iterator

import numpy as np

from benchmarks.closed_loop.scheduling.play import RULES, Market, half_hours
from benchmarks.closed_loop.scheduling.season import COUNTED_DAYS, EARLIER_DAYS, MW_A_KW, Season, Unsteered
from hushgrid.console.plan.forecast import SLOTS, Fit
from hushgrid.market.controls import Order
from hushgrid.market.events import HALF_HOUR, Shed
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.shaping import NO_RAMP, USUAL_PLAN_PRICE
from hushgrid.market.units import Floats

_DAYS_BEFORE = 15
_MIDNIGHTS = [day * DAY - DAY // 2 for day in range(EARLIER_DAYS, EARLIER_DAYS + COUNTED_DAYS)]
_FIXED_BEFORE, _NOTICE, _EVENT = 10 * HOUR, 4 * HOUR, 2 * HOUR
_EVENT_STARTS = 7 * HOUR, 17 * HOUR + HALF_HOUR


def planning(season: Season) -> Iterator[dict[str, object]]:
    unsteered = Market(season, NO_RAMP, _DAYS_BEFORE, Unsteered)
    yield _week("unsteered", unsteered, None, has_events=False)
    market = Market(season, days_before=_DAYS_BEFORE)
    market.play_until(_MIDNIGHTS[0] - _FIXED_BEFORE)
    for case, price in ("fixed", None), ("nominated", USUAL_PLAN_PRICE):
        yield _week(case, _copy_of(market), price, has_events=True)


def _week(case: str, market: Market, price: float | None, has_events: bool) -> dict[str, object]:
    """Each event is played in a copy of the market, so that it changes no other day."""
    plans: dict[int, Floats] = {}
    sheds = []
    moments = [(at - _FIXED_BEFORE, at, None) for at in _MIDNIGHTS]
    moments += [
        (at + start - _NOTICE, at, start) for at in _MIDNIGHTS for start in _EVENT_STARTS if has_events
    ]
    for now, midnight, start in sorted(moments, key=lambda moment: moment[0]):
        market.play_until(now)
        if start is None:
            planned_kw = _fit(market, midnight + DAY).import_kw()[-SLOTS:]
            plans[midnight] = planned_kw.clip(None, market.terms.target_kw).round()
            if price is not None:
                market.nominate(midnight, plans[midnight], price)
        else:
            planned_kw = plans[midnight][start // HALF_HOUR :][: _EVENT // HALF_HOUR]
            sheds.append(_shed(market, midnight + start, planned_kw))
    run = market.play_until()
    misses_kw = [half_hours(run.import_kw[at : at + DAY]) - plan for at, plan in plans.items()]
    savings = [_fit(market, at + DAY // 2 + DAY).saving_an_hour(SLOTS) for at in _MIDNIGHTS]
    line = {
        "case": case,
        "miss_mw": round(np.abs(misses_kw).mean() * MW_A_KW, 1),
        "mean_import_mw": round(run.import_kw[_MIDNIGHTS[0] :][: COUNTED_DAYS * DAY].mean() * MW_A_KW),
        "estimated_saving": round(np.mean(savings) * 24 * MW_A_KW, 1),
        "cost": round(run.cost(market.season), 1),
    }
    return line | ({"offered_delivered_least_mw": sheds} if sheds else {})


def _fit(market: Market, end: int) -> Fit:
    return Fit(half_hours(market.run.import_kw[:end]), half_hours(market.season.prices[:end]))


def _shed(market: Market, first: int, planned_kw: Floats) -> list[int]:
    """Returns what was offered, the mean that was delivered, and the least in any half hour."""
    assert RULES.programme
    offer_kw = _fit(market, first + _EVENT).could_shed_kw(planned_kw, RULES.programme.premium)
    if offer_kw < 1:
        return [0, 0, 0]
    shed = Shed(first, first + _EVENT, offer_kw, first, tuple(map(int, planned_kw)))
    market = _copy_of(market)
    order = Order("operator", 1.0, call=shed.call(market.terms.target_kw), shed=shed)
    market.posted = market.posted.with_order(order, None)
    delivered_kw = planned_kw - half_hours(market.play_until(shed.end).import_kw[first : shed.end])
    return [round(kw * MW_A_KW) for kw in (offer_kw, delivered_kw.mean(), delivered_kw.min())]


def _copy_of(market: Market) -> Market:
    return copy.deepcopy(market, {id(market.season): market.season})

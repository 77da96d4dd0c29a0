"""Plays a season with the product's own bids, outlook, controls, grid bid and dispatch.

A central solver gives the price. There are no losses, and 2% of the homes miss each interval.
"""

from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.closed_loop.scheduling.season import COUNTED_DAYS, EARLIER_DAYS, HOMES, MW_A_KW, Fleet, Season
from benchmarks.closed_loop.week.homes import LEFT_OUT, LIMITS
from benchmarks.closed_loop.week.play import EXPIRE_AFTER, bids_at, clear
from hushgrid.market.connection import Terms
from hushgrid.market.controls import AtGate, Posted, Reading, Span
from hushgrid.market.dispatch import dispatch
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import HALF_HOUR, Event, Programme
from hushgrid.market.outlook import DAY
from hushgrid.market.rewriting import under_terms
from hushgrid.market.shaping import USUAL_DEVIATION_PRICE, USUAL_RAMP_SHARE, Nomination, Ramp
from hushgrid.market.units import Floats

LIMIT_KW = 1000 / MW_A_KW
USUAL_RAMP = Ramp(USUAL_RAMP_SHARE * LIMIT_KW)
COUNTED = slice(EARLIER_DAYS * DAY, (EARLIER_DAYS + COUNTED_DAYS) * DAY)
WEAR_PRICE = 10.0
RULES = EventRules(Programme(premium=400.0, events_a_month=31))
_SPREAD = 5.0
_EVERYONE = np.arange(HOMES, dtype=np.int32)


class Run(NamedTuple):
    """Each array is by the season's intervals, or by its noons. It has NaN where nothing was played."""

    import_kw: Floats
    price: Floats
    discharge_kw: Floats
    breach: Floats
    """The furthest that any device has gone beyond a limit that day."""
    stored_kwh: Floats
    """In batteries and as warmth, at each noon."""
    batteries_kwh: Floats
    rooms_c: Floats

    def cost(self, season: Season) -> float:
        """Of a counted day, in thousands, with batteries' wear and less the value of what has been stored."""
        import_kw, prices = self.import_kw[COUNTED], season.prices[COUNTED]
        paid = prices @ import_kw + _SPREAD * np.maximum(-import_kw, 0).sum()
        paid += WEAR_PRICE * self.discharge_kw[COUNTED].sum()
        gained_kwh = self.stored_kwh[EARLIER_DAYS + COUNTED_DAYS] - self.stored_kwh[EARLIER_DAYS]
        return float(paid / 12 - gained_kwh * prices.mean()) * MW_A_KW / COUNTED_DAYS / 1000


def terms_of(season: Season) -> Terms:
    """The target is about nine tenths of the unsteered fleet's peak."""
    target_mw = 800 if season.colder_c.mean() > 0 else 533
    return Terms(target_mw / MW_A_KW, LIMIT_KW, LIMIT_KW, 400.0, _SPREAD)


class Market:
    """It can be copied, to play on in two ways."""

    def __init__(
        self, season: Season, ramp: Ramp = USUAL_RAMP, days_before: int = 2, kind: type[Fleet] = Fleet
    ):
        self.season, self._ramp = season, ramp
        self._homes = homes = kind(season, EARLIER_DAYS - days_before)
        self.terms = terms_of(season) if kind is Fleet else Terms(*[10 * LIMIT_KW] * 3)
        noons = EARLIER_DAYS + COUNTED_DAYS + 1
        stores = (noons, len(homes.batteries.agents)), (noons, len(homes.houses.agents))
        self.run = Run(*(np.full(shape, np.nan) for shape in (*[COUNTED.stop] * 4, noons, *stores)))
        self.interval = homes.first
        """The next to be played."""
        self.posted, self.gate = Posted(), AtGate()
        self._draw = np.random.default_rng([season.seed, 12])
        self._scheduled_kw, self._last = 0.0, None

    def nominate(self, first: int, half_hours_kw: Floats, price: float = USUAL_DEVIATION_PRICE) -> None:
        starts = range(first, first + HALF_HOUR * len(half_hours_kw), HALF_HOUR)
        new = (
            Nomination(at, at + HALF_HOUR, kw, price, price)
            for at, kw in zip(starts, half_hours_kw, strict=True)
        )
        waiting = (each for each in self.posted.nominations if each.end > self.interval)
        self.posted = msgspec.structs.replace(self.posted, nominations=(*waiting, *new))

    def play_until(self, end: int = COUNTED.stop) -> Run:
        while self.interval < end:
            self._clear()
            self._meter()
            self.interval += 1
        return self.run

    def _clear(self) -> None:
        homes, at, own = self._homes, self.interval, self.interval - self._homes.first
        bids = under_terms(bids_at(homes, own), homes.terms, _EVERYONE[:0], LIMITS)
        self.posted = self.posted.with_prices([Span(at, at + 1, float(self.season.prices[at]))], at)
        self.gate = self.posted.at_gate(at, self.terms, 0.0, self.gate, self._scheduled_kw, RULES, self._ramp)
        left_out = _EVERYONE[self._draw.random(HOMES) < LEFT_OUT]
        schedule = clear(own, bids, left_out, self.gate.bid)
        self._last = last = dispatch(bids, schedule, left_out, self._last, LIMITS, EXPIRE_AFTER)
        homes.events = self.gate.controls.events_at(at) if self.gate.controls else ()
        homes.import_kw = self.gate.bid.import_kw(*schedule.prices, schedule.fill, LIMITS)
        homes.events = tuple(_earlier(each, homes.first) for each in homes.events)
        homes.act(replace(last, interval=own % DAY))
        self._scheduled_kw = float(last.setpoint_kw[last.stale_for == 0].sum())
        self.run.price[at] = schedule.price

    def _meter(self) -> None:
        homes, at, run = self._homes, self.interval, self.run
        drawn_kw = homes.drawn_kw()
        run.import_kw[at] = (
            sum(kw.sum() for kw in drawn_kw.values()) + self.season.others_kw[at : at + 2].mean()
        )
        run.discharge_kw[at] = -np.minimum(drawn_kw["battery"], 0).sum()
        run.breach[at] = max(homes.trace.worst.values())
        self.posted = self.posted.with_reading(Reading(at, float(run.import_kw[at])))
        if (at + 1) % DAY == 0:
            noon = (at + 1) // DAY
            run.stored_kwh[noon] = homes.stored_kwh().sum()
            run.batteries_kwh[noon], run.rooms_c[noon] = homes.batteries.stored_kwh, homes.houses.indoor_c


def _earlier(event: Event, by: int) -> Event:
    """The fleet counts its own intervals."""
    return event._replace(first=event.first - by, end=event.end - by, called_in=event.called_in - by)


def half_hours(values: Floats) -> Floats:
    return values.reshape(-1, HALF_HOUR).mean(1)

"""How closely a relief holds a substation to its limit, by the product's own loop and bids. It is a model.

    python -m benchmarks.closed_loop.relief FOLDER PRICES.csv.gz WEEK SEED [--homes 7500]

It prints a line of JSON for each of `substation`'s reliefs. `errors` are shares of the limit, from the third
interval on. `others_moved` is by how much the rest of 400,000 homes then draw otherwise, as a share of their
mean load, when all clear together under the usual ramp limit and target. That goes on for 12 hours after it.
"""

import json
from dataclasses import replace

import numpy as np

from benchmarks.closed_loop.scheduling import season as seasons
from benchmarks.closed_loop.scheduling.play import RULES, USUAL_RAMP, terms_of
from benchmarks.closed_loop.substation import DELAY, LASTS, PREMIUM, Errors, Zone, reliefs, season_from
from benchmarks.closed_loop.week.play import LIMITS, clear
from hushgrid.market.bids import Bids
from hushgrid.market.controls import AtGate, Posted, Reading, Span
from hushgrid.market.outlook import HOUR
from hushgrid.market.past import RECORDS
from hushgrid.market.reliefs import Relief
from hushgrid.market.relieving import relieved

_FLEET, _SAMPLE = 400_000, 750
_NOBODY = np.empty(0, np.int32)


class Loop:
    """What the leader and the zone's homes do at each gate, from two before the relief."""

    def __init__(self, zone: Zone, limit_kw: float) -> None:
        first = zone.interval + DELAY
        self._earlier: list[Relief] = []
        self.zone, self.relief = (
            zone.copy(),
            Relief(1, seasons.HOMES, first, first + LASTS, limit_kw, PREMIUM),
        )

    def close_the_gate(self, last_price: float) -> None:
        zone = self.zone
        if zone.interval in self.relief.fixed:
            everyone = zone.bids.agent >= 0
            zone.bids = relieved(zone.bids, everyone, self.relief, last_price, zone.told, LIMITS)
        earlier, self._earlier = self._earlier, [*self._earlier, self.relief][1 - RECORDS :]
        self.relief = self.relief.steered(zone.interval, zone.loads_kw[-1], earlier)


def errors_of(loop: Loop) -> Errors:
    errors, zone, limit_kw = Errors([], []), loop.zone, loop.relief.limit_kw
    while zone.interval < loop.relief.end:
        errors.binds.append(zone.bid_kw(zone.last_price) > limit_kw)
        loop.close_the_gate(zone.last_price)
        errors.shares.append(zone.play(float(zone.season.prices[zone.interval])) / limit_kw - 1)
    return Errors(errors.shares[DELAY + 2 :], errors.binds[DELAY + 2 :])


def others_kw(before: Zone, loop: Loop, is_relieved: bool) -> np.ndarray:
    """The other homes start in the zone's own state. Powers are scaled as in the scheduling benchmark."""
    rest, zone, season = before.copy(), loop.zone, before.season
    weights = [_SAMPLE / seasons.HOMES * homes / _FLEET for homes in (_FLEET - 7500, 7500)]
    posted, gate, price, scheduled_kw = Posted(), AtGate(), before.last_price, None
    while (at := rest.interval) < loop.relief.end + 12 * HOUR:
        if is_relieved:
            loop.close_the_gate(price)
        posted = posted.with_prices([Span(at, at + 1, float(season.prices[at]))], at)
        gate = posted.at_gate(at, terms_of(season), 0.0, gate, scheduled_kw, RULES, USUAL_RAMP)
        bids = _scaled(rest.bids, weights[0]).joined(_scaled(zone.bids, weights[1]))
        price = clear(at, bids, _NOBODY, gate.bid).price
        scheduled_kw = float(bids.power_kw(price, LIMITS).sum())
        posted = posted.with_reading(
            Reading(at, float(np.dot(weights, [rest.play(price), zone.play(price)])))
        )
    return np.array(rest.loads_kw[len(before.loads_kw) + DELAY :])


def _scaled(bids: Bids, by: float) -> Bids:
    return replace(bids, p_max_kw=by * bids.p_max_kw, p_min_kw=by * bids.p_min_kw, physical_kw=None)


def main() -> None:
    for zone, limit_kw in reliefs(season_from(__doc__)):
        shares, binds = errors_of(Loop(zone, limit_kw))
        usual_kw, moved_kw = (others_kw(zone, Loop(zone, limit_kw), each) for each in (False, True))
        moved = (moved_kw - usual_kw) / np.mean(zone.loads_kw)
        line = {
            "errors": np.round(shares, 4).tolist(),
            "binds": binds,
            "others_moved": moved.round(4).tolist(),
        }
        print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()

"""A seeded story of a whole house on 3 x 25 A, whose meter's readings come apart and whose devices are slow.

The judge holds what the house drew against the ledger and its fuse.
"""

import math
import random
from typing import NamedTuple

import numpy as np

from hushgrid.market.reliefs import Relief
from hushgrid.market.relieving import relieved
from tests.devices.homes import LIMITS
from tests.devices.phased_home import LateHome, with_phases
from tests.devices.simulated_home import CHEAP, DEAR, NEGATIVE, battery, charger, heat_pump, inverter
from tests.devices.whole_house import late_by

FAULTS = "load", "sun", "restart", "empty disk", "lost link"
_SETTLED_S, _OVER_FOR_S, _SAME_KW = 10, 14, 0.3


class Entry(NamedTuple):
    counted_kw: float
    """NaN in a stale interval."""
    drew_kw: float
    has_changed: bool
    """Its load, its sun or a link changed after the gate. Or it restarted, and so assumed the worst."""


class Story:
    def __init__(self, seed):
        self._draw = draw = random.Random(seed)
        devices = {
            "car": charger(300, 100, does=late_by(draw.randrange(3)), reports_every_s=draw.choice([1, 5])),
            "battery": with_phases(battery(does=late_by(draw.randrange(3))), 3),
            "solar": with_phases(inverter(3), 3),
            "pump": heat_pump(),
        }
        wired = dict.fromkeys(devices, range(3)) | {"pump": [0]}
        late_s = draw.sample([0, 1, 1, draw.randrange(3)], 4)
        self.home = home = LateHome(late_s, [2.0, 1.0, 1.0], wired, **devices)
        home.rewrite = self._relieve
        self.ledger, self.dealt, self._price, self._relief = [], set(), CHEAP, range(0)

    def play(self, intervals):
        draw, home, changed_until = self._draw, self.home, 0
        self._relief = range(first := draw.randrange(intervals), first + 8)
        for interval in range(intervals):
            price = draw.choice([CHEAP, CHEAP, DEAR, NEGATIVE, *[None] * bool(interval)])
            fault = draw.choice(FAULTS) if interval and draw.random() < 0.3 else None
            (played,) = home.run(price, at={draw.randrange(5, 25): lambda fault=fault: self._deal(fault)})
            self._price = self._price if price is None else price
            if fault:
                changed_until = interval + (fault in ("sun", "lost link"))
            self._mend()
            drew_kw = float(np.mean(played.house_kw[_SETTLED_S:]))
            self.ledger.append(Entry(played.counted_kw, drew_kw, interval <= changed_until))
        return self

    def _relieve(self, bids):
        is_relieved = self.home.household.is_bid_fixed = self.home.interval in self._relief
        return relieved(
            bids,
            np.full(len(bids.agent), is_relieved),
            Relief(1, 1, 0, 1, 1.0, 400.0),
            self._price,
            None,
            LIMITS,
        )

    def _deal(self, fault):
        draw, home = self._draw, self.home
        self.dealt.add(fault)
        if fault == "load":
            home.house_amps[draw.randrange(3)] = draw.choice([1.0, 2.0, 9.0])
        elif fault == "sun":
            home.devices["solar"].own_kw = draw.choice([0.0, 2.0, 5.5])
        elif fault == "lost link":
            home.devices["battery"].is_online = False
            home.ports["battery"].lose_link("silent: it is lost")
        elif fault:
            for port in home.ports.values() if fault == "empty disk" else ():
                port.kept.clear()
            home.restart_and_take_up()
            home.household.is_bid_fixed = home.interval in self._relief

    def _mend(self):
        self.home.devices["battery"].is_online, self.home.ports["battery"].fault = True, None


def broken_promises(story):
    """Returns a sentence on each."""
    ledger, broken, over_s = story.ledger, [], 0
    for n, entry in enumerate(ledger):
        if not math.isnan(entry.counted_kw):
            last_fresh = n
        if abs(ledger[last_fresh].counted_kw - entry.drew_kw) > _SAME_KW and not any(
            each.has_changed for each in ledger[last_fresh : n + 1]
        ):
            broken.append(f"off the ledger's {ledger[last_fresh].counted_kw:.2f} kW in interval {n}: {entry}")
    for second, amps in enumerate(story.home.seen):
        over_s = over_s + 1 if amps > 25.5 else 0
        if over_s == _OVER_FOR_S:
            broken.append(f"over its fuse for {over_s} s, at {second} s")
    return broken

"""A small fleet whose homes have kinds, and its sets as they reach the real auditor."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.salts import salt_of
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.traits import traits_of
from hushgrid.proof import Row
from hushgrid.protocol import pass_context
from hushgrid_testbed.simulator.stores import FixedAuditorKeys
from tests.protocol.auditor.support import LADDER, TIMETABLE, Replica, fleet_of, opening, proofs_of, refused

MIN_HOMES, VICTIM = 400, 10
AGENT = np.arange(602, dtype=np.int32)
RULES = {"min_homes": MIN_HOMES}
FLEET = dataclasses.replace(fleet_of(600, min_share=0.75), hosts=len(AGENT), host=AGENT, **RULES)
EVERYONE, A_FIFTH = FLEET.active, AGENT % 5 == 0
THE_VICTIM_ALONE = ~A_FIFTH | (AGENT == VICTIM)
"""Of that fifth."""
HOUSE, CHARGER, WITH_A_BATTERY = map(traits_of, ([BaseLoad()], [Car()], [BaseLoad(), Battery(10, 5)]))
REFUSED = "too_few_of_a_kind"


class Market:
    """Each request goes to a replica that has just started, and so knows only what the log has."""

    def __init__(self, traits, fleet=FLEET):
        self.traits, self.fleet, self.interval, self.passes = traits, fleet, 0, 0
        self.auditor = Replica(fleet)

    def refusal(self, participants, relayed=lambda salt: salt):
        self.passes += 1
        announce = self.auditor.announce(self.passes, LADDER[:2], self.interval)
        proofs, inputs = proofs_of(self.fleet, announce, participants)
        context, keys = pass_context.of_the_fleet(announce), FixedAuditorKeys().secrets()
        for host, bid in proofs.bids.items():
            salt = salt_of(context, Row.sum(2, []), int(self.traits[host]), b"own", keys.seal_key(host))
            proofs.bids[host] = replace(bid, salt=relayed(salt))
        self.auditor.receive(proofs)
        return refused(self.auditor.ask(replace(opening(announce, participants, exact=False), inputs=inputs)))

    def next_interval(self):
        self.auditor = Replica(self.fleet, twin=self.auditor)
        self.auditor.clock.time += TIMETABLE.period_s
        self.interval += 1
        return self


def after_a_full_set(traits, fleet=FLEET):
    market = Market(traits, fleet)
    assert market.refusal(fleet.active) is None
    return market.next_interval()

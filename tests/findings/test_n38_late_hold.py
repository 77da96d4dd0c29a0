"""N38: a hold that comes after the next gate must not send the equipment back an interval."""

from unittest import mock

import numpy as np

from hushgrid.market.bids import Bids, Row
from hushgrid.market.terms import NO_TERMS
from hushgrid.protocol.device.jobs import Hold
from hushgrid.services.host.journal import FileJournal
from hushgrid.services.host.store import Store

AGENTS = np.array([1], np.int32)


def test_equipment_that_has_bid_for_a_gate_is_not_asked_to_bid_for_the_one_before(tmp_path):
    equipment = mock.Mock(**{"bids.return_value": Bids.from_rows([Row(1, "battery", 5, 0, 0, 10)])})
    fleet = mock.Mock(limits=(-10, 100), rating_kw=None, generator_numbers=AGENTS[:0])
    fleet.terms_at.return_value = NO_TERMS
    senses, membership = mock.Mock(now=float, wall=float), mock.Mock(fleet=fleet)
    store = Store(FileJournal(tmp_path, None), equipment, senses, membership, 12, equipment.take_outlook)
    store.freeze(47, AGENTS)
    store.freeze(48, AGENTS)
    store.hold(Hold(47, AGENTS, 0))
    asked = [call.args[0] for call in equipment.bids.call_args_list]
    assert asked == sorted(asked)

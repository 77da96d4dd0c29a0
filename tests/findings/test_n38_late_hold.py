"""N38: a hold that comes after the next gate must not send the equipment back an interval."""

from unittest import mock

import numpy as np
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.terms import NO_TERMS
from hushgrid.protocol.clocks import NO_DEADLINE
from hushgrid.protocol.device.jobs import Hold
from hushgrid.services.host.journal import FileJournal
from hushgrid.services.host.store import Store

AGENTS = np.array([1], np.int32)


@pytest.mark.parametrize("frozen", [(47, 48), (47, 48, 47)], ids=["two gates", "then a late pass"])
def test_equipment_that_has_bid_for_a_gate_is_not_asked_to_bid_for_the_one_before(tmp_path, frozen):
    equipment = mock.Mock(**{"bids.return_value": Bids.from_rows([Row(1, "battery", 5, 0, 0, 10)])})
    fleet = mock.Mock(
        limits=(-10, 100), rating_kw=None, generator_numbers=AGENTS[:0], active=np.ones(2, bool)
    )
    fleet.agent_numbers, fleet.terms_at.return_value = np.arange(2), NO_TERMS
    senses, membership = mock.Mock(now=float, wall=float), mock.Mock(fleet=fleet)
    store = Store(FileJournal(tmp_path, None), equipment, senses, membership, 12, equipment.take_outlook)
    store.close_gate(frozen[0], AGENTS, NO_DEADLINE, confirmed=True)
    store.close_gate(frozen[1], AGENTS, NO_DEADLINE, confirmed=True)
    for interval in frozen[2:]:
        store.freeze(interval, AGENTS)
    store.hold(Hold(47, AGENTS, 0))
    asked = [call.args[0] for call in equipment.bids.call_args_list]
    assert asked == sorted(asked)

"""Moving a real etcd's lead to the member at one site."""

import time

import pytest

from hushgrid.ledger.etcd_store import connect
from hushgrid.ledger.nearby_lead import draw_the_lead, drawing_the_lead
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import Unavailable
from tests.ledger.support import eventually

pytestmark = pytest.mark.processes


def test_the_lead_moves_only_to_a_member_that_wants_it_and_is_up(cluster):
    timetable, first, asked = Timetable(0.2, time.time()), cluster.etcd_leader(), []
    wanting, other = (first + 1) % 3, (first + 2) % 3
    with (
        drawing_the_lead(cluster.ledger, wanting, timetable, lambda: True),
        drawing_the_lead(cluster.ledger, other, timetable, lambda: bool(asked.append(1))),
    ):
        eventually(lambda: len(asked) > 2 and cluster.etcd_leader() == wanting)
    cluster.kill(other)
    with connect(cluster.ledger) as client, pytest.raises(Unavailable):
        draw_the_lead(client, cluster.ledger, other)

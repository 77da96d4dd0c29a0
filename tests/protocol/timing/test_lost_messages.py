"""A lost message strands no host, and costs none its interval."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.street import A_HOME, Street
from tests.protocol.support import LEADER, sending_through, steady

KINDS = [
    *(m.Summon, m.Hello, m.Prepare, m.Seed, m.Ready, m.Echo, m.Begin, m.Branch, m.Ask, m.HandIn),
    *(m.Commit, m.Acted),
]
WITH_THE_AUDITOR = [m.Proofs, m.AskSeals, m.Seals, m.AskCellSums, m.CellSums, m.AskSealsShown, m.SealsShown]


@pytest.mark.parametrize("times", [1, 3])
@pytest.mark.parametrize("kind", KINDS + WITH_THE_AUDITOR, ids=lambda kind: kind.__name__)
def test_a_message_that_is_lost_costs_nobody_its_place(kind, times, doubt_s):
    """A neighbour falls silent at each gate, so the cell has something to ask of the home."""
    street, silent, lost = Street(homes=10, intervals=3), A_HOME + 1, []

    def lose(receiver, said):
        is_spared = len(lost) == times or (kind not in (m.Seed, m.Branch) and receiver in others)
        return said if is_spared else lost.append(said)

    others = {*street.cluster.hosts} - {Peer("host", A_HOME)}
    street.alter(silent, m.HandIn | m.Branch, lambda _: None)
    for sender in (A_HOME, "coordinator", "auditor"):
        street.alter_by_receiver(sender, kind, lose)
    assert street.outcome(silent).named == {silent: "silent"}
    assert street.outcomes == [("fresh", {silent})] * 3
    assert len(lost) == times and max(street.clearing_s) < 3 + doubt_s


def test_a_host_that_loses_the_very_first_record_does_not_start_from_the_second():
    def send(world, peer, message):
        first_record = isinstance(message, m.Commit) and peer == Peer("host", 1) and cluster.interval == 1
        if not first_record:
            world.send([peer], message)

    timetable = Timetable(20.0, EPOCH + 1, 10.0, 3)
    cluster = cluster_for(steady(12, 3), timetable=timetable, wrap=sending_through(LEADER, send))
    cluster.run()
    assert cluster.disks[Peer("host", 1)].read("setpoints", 0)


@pytest.mark.parametrize("form", ["tree", "gossip"])
def test_a_home_keeps_its_place_though_all_that_it_sends_its_neighbours_is_lost(form):
    """What it hears from them is cover enough."""
    street = Street(form)
    street.alter_by_receiver(A_HOME, object, lambda peer, said: None if peer.role == "host" else said)
    assert street.outcome() == (set(), {})
    assert street.struck and street.clearing_s[0] < 1

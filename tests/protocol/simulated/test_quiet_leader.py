"""The leader knows cells, and not homes: it hears only of changes, and cells outlive it."""

import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.ledger import Unavailable
from hushgrid_testbed.simulator.directories import Authority
from tests.protocol.clocks.suspended import CONCENTRATOR, EVERYONE, in_its_second_pass, two_concentrators
from tests.protocol.clocks.wrong_clocks import gate_s
from tests.protocol.street import A_HOME, ALL_IN, GENERATORS, LEADER, Street
from tests.protocol.support import health, play_until, sending_through

SECOND_GATE_S = 63.0


def noting(street, senders, kind):
    """Returns a list that fills with each such message and its receiver, from now on."""
    sent = []
    street.alter_by_receiver(senders, kind, lambda *both: sent.append(both) or both[1])
    return sent


def test_between_gates_a_concentrator_sends_one_small_message_a_second():
    street = Street("cells", intervals=2)
    play_until(street.cluster, 15)
    sent = noting(street, Peer("concentrator", 0), object)
    play_until(street.cluster, 35)
    assert 18 <= len(sent) <= 21
    assert max(len(m.encode(message)) for _, message in sent) < 60


@pytest.mark.parametrize("liars", [set(), {A_HOME}])
def test_receipts_reach_the_leader_one_by_one_only_from_a_cell_that_has_a_false_one(liars):
    street = Street("cells", intervals=2)
    street.alter(liars, m.Acted, lambda said: replace(said, receipts=b"nonsense"))
    reports = noting(street, "concentrator", m.CellStates)
    assert {*street.record.not_acted.tolist()} == liars
    healths = [(cell, at.health) for _, said in reports for cell, at in said.cells.items() if at.health]
    assert {cell for cell, health in healths if health.receipts.agents} == {*map(street.fleet.cell_of, liars)}


def test_a_change_reaches_the_leader_although_its_report_is_lost():
    street = Street("cells", intervals=2)
    play_until(street.cluster, 15)
    street.alter("concentrator", m.CellStates, lambda said: said if street.cluster.network.now > 17 else None)
    street.cluster.kill(Peer("host", A_HOME), down_s=100)
    play_until(street.cluster, 16.9)
    assert street.struck and not [host for host in health(street.cluster).hosts if host.state == "gone"]
    play_until(street.cluster, 18)
    assert [host.host for host in health(street.cluster).hosts if host.state == "gone"] == [A_HOME]


def with_a_home_that_is_behind():
    street = Street("cells", intervals=3)
    play_until(street.cluster, 30)
    street.cluster.kill(Peer("host", A_HOME), down_s=50)
    play_until(street.cluster, 70)
    return street, noting(street, "concentrator", m.Commit)


def test_a_home_that_is_behind_gets_its_records_from_its_concentrator():
    street, commits = with_a_home_that_is_behind()
    orders = noting(street, LEADER, m.Orders)
    play_until(street.cluster, 90)
    assert [(to.number, commit.newest) for to, commit in commits if commit.records] == [(A_HOME, True)]
    assert street.device(A_HOME).next_interval == 2
    assert not any(each.catch_up or each.deliver for _, each in orders)


def test_but_not_until_the_ledger_has_shown_that_they_are_the_newest(monkeypatch):
    def unavailable(*_):
        raise Unavailable("no quorum")

    street, commits = with_a_home_that_is_behind()
    monkeypatch.setattr("hushgrid.services.coordinator.coordinator.Coordinator._read_page", unavailable)
    play_until(street.cluster, 90)
    assert not any(commit.records for _, commit in commits)
    monkeypatch.undo()
    play_until(street.cluster, 92)
    assert street.device(A_HOME).next_interval == 2


def test_a_new_leader_summons_only_the_sample_and_a_few(monkeypatch):
    monkeypatch.setattr("hushgrid.fleet.fleet.SAMPLE_SIZE", 8)
    street = Street("cells", homes=80, intervals=2)
    play_until(street.cluster, 30)
    summonses = noting(street, "concentrator", m.Summon)
    street.cluster.kill(LEADER, down_s=8.0)
    assert street.outcomes == [ALL_IN] * 2
    summoned, sample = {to.number for to, _ in summonses}, street.fleet.sample.keys() - range(GENERATORS)
    assert sample <= summoned and len(summoned - sample) <= 8


@pytest.mark.parametrize("hand_ins_take_s", [0.1, 0.3])
def test_a_new_leader_takes_the_totals_of_the_pass_that_the_last_one_began(hand_ins_take_s):
    street = Street("cells", intervals=2)
    play_until(street.cluster, SECOND_GATE_S - 1)
    begins = noting(street, "concentrator", m.Begin)
    street.delay("host", hand_ins_take_s, m.HandIn)
    street.cluster.network.run_until(lambda: len({to.number % 2 for to, _ in begins}) == 2, SECOND_GATE_S + 5)
    assert begins and street.cluster.interval == 1
    street.cluster.kill(LEADER, down_s=0.1)
    assert street.outcome() == (set(), {})
    assert street.record.passes == 1
    assert len({begin.plan for _, begin in begins}) == 2


def test_a_new_cell_ends_no_term_and_summons_no_other_cells_hosts():
    street = Street("cells", intervals=2)
    authority = Authority(street.fleet)
    street = Street("cells", intervals=2, membership=authority.membership)
    play_until(street.cluster, 20)
    orders, summonses = noting(street, LEADER, m.Orders), noting(street, "concentrator", m.Summon)
    play_until(street.cluster, 25)
    authority.publish(cell_versions=(1, 1, 1, 2))
    authority.copy_to([LEADER])
    assert street.outcomes == [ALL_IN] * 2
    assert any(3 in each.cells for _, each in orders)
    assert len({each.spell for _, each in orders}) == 1 and not summonses


@pytest.mark.parametrize("kind", [m.Begun, m.Delivered])
def test_a_cell_that_withholds_any_other_reply_does_not_stop_the_market(kind):
    def withhold(said):
        cells = {
            c: replace(at, reply=None) if isinstance(at.reply, kind) else at for c, at in said.cells.items()
        }
        return replace(said, cells=cells)

    street = Street("cells", intervals=2)
    street.alter(Peer("concentrator", 1), m.CellStates, withhold)
    assert street.outcomes == [ALL_IN] * 2 and street.struck


def test_late_orders_of_an_earlier_leader_end_no_pass(monkeypatch):
    orders = []

    def send(world, peer, message):
        if isinstance(message, m.Orders) and peer == CONCENTRATOR:
            orders.append(message)
        world.send([peer], message)

    machines = two_concentrators(monkeypatch, wrap=sending_through(LEADER, send))
    machines.play_to(gate_s(0.2))
    late, concentrator = orders[-1], machines.network.processes[CONCENTRATOR].node
    machines.restart([LEADER])
    assert in_its_second_pass(machines, lambda: concentrator.receive(LEADER, late)) == ([EVERYONE] * 3, 1)

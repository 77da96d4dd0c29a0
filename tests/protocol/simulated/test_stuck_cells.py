"""A cell that can't work at a concentrator which still answers goes to another, in the same interval."""

import math
from functools import partial

import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.route import Route
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.cells import FRESH, cluster_of
from tests.protocol.support import clearing_s, outcomes, play_until

VICTIM, ITS_CELL, ITS_HOST = Peer("concentrator", 1), 2, Peer("host", 5)
GATE_S, PERIOD_S = 305.0, 300.0
"""The fault comes in the second interval."""


class Fault:
    """From its `moment` on, the `victims` send what `alter` returns. Their links stay up."""

    def __init__(self, alter, moment=lambda message, now: now > GATE_S - 1, victims=(VICTIM,), probes=False):
        self.began_at = math.inf
        self._alter, self._moment, self._victims, self._loses_probes = alter, moment, victims, probes

    def play(self, caplog, deadline_s=240.0, at_the_gate=lambda cluster: None):
        """Returns the cluster, and when each move came after the fault, with its cell."""
        timetable, moves = Timetable(PERIOD_S, EPOCH + 5, deadline_s, 3), []
        cluster = cluster_of(3, concentrators=3, timetable=timetable, wrap=self._wrap)

        cluster.network.after(GATE_S - 0.01, lambda: at_the_gate(cluster))

        def note_a_move(said):
            if "has moved" in said.msg:
                moves.append((said.args[0], cluster.network.now - self.began_at))
            return True

        caplog.handler.addFilter(note_a_move)
        play_until(cluster, GATE_S + PERIOD_S + 20)
        caplog.handler.removeFilter(note_a_move)
        assert self.began_at < GATE_S + 1
        return cluster, moves

    def _wrap(self, node, world, build):
        fault = self

        class Faulty(Relay):
            def send(self, peers, message):
                for peer in peers:
                    if fault._moment(message, world.now()):
                        fault.began_at = min(fault.began_at, world.now())
                    if said := message if world.now() < fault.began_at else fault._alter(peer, message):
                        world.send([peer], said)

        def route_to(cell):
            if world.now() < self.began_at or not self._loses_probes:
                return world.route_to(cell)
            return Route(self.began_at, 30.0, is_cut=world.now() > self.began_at + 9)

        class Unheard(Relay):
            def send(self, peers, message):
                is_cut = fault._loses_probes and world.now() >= fault.began_at
                world.send([peer for peer in peers if not (is_cut and peer in fault._victims)], message)

        faulty = Faulty(world)
        faulty.route_to = route_to
        return build(faulty if node in self._victims else Unheard(world) if node.role == "host" else world)


def not_to_hosts(peer, message):
    return None if peer.role == "host" else message


def at(kind):
    return lambda message, now: now > GATE_S - 20 and isinstance(message, kind)


def after_its_total(message, now):
    cells = message.cells.values() if isinstance(message, m.CellStates) else ()
    return now > GATE_S and any(isinstance(state.reply, m.Summed) for state in cells)


def assert_all_is_well(cluster):
    assert (outcomes(cluster), audit(cluster)) == ([FRESH] * 3, [])
    assert cluster.ledger.records[2].not_acted.tolist() == []


@pytest.mark.slow
@pytest.mark.parametrize(
    "moment",
    [lambda _, now: now > GATE_S - 100, at(m.Prepare), at(m.Begin), at(m.Proofs), after_its_total],
    ids=["between gates", "as it prepares", "at the gate", "in the pass", "after its total"],
)
def test_a_cell_whose_concentrator_loses_its_brokers_moves_at_any_moment(moment, caplog):
    cluster, moves = Fault(not_to_hosts, moment, probes=True).play(caplog)
    assert_all_is_well(cluster)
    assert moves == [(ITS_CELL, pytest.approx(10, abs=1.5))]


@pytest.mark.slow
def test_so_it_does_if_its_hosts_have_spoken_in_the_pass_and_one_is_still_at_work(caplog):
    fault = Fault(not_to_hosts, lambda _, now: now > GATE_S + 0.3, probes=True)
    cluster, moves = fault.play(caplog, at_the_gate=lambda it: it.network.processes[ITS_HOST].pause(0.9))
    assert_all_is_well(cluster)
    assert moves == [(ITS_CELL, pytest.approx(10, abs=1.5))]


@pytest.mark.slow
def test_a_cell_whose_record_nobody_answers_moves_although_its_probes_come_back(caplog):
    """One of its hosts has no bid, so it is up, and is not waited for."""

    def with_a_refusal(peer, message):
        is_due = peer == ITS_HOST and isinstance(message, m.Begin) and fault.began_at < math.inf
        if is_due and message.announce.interval == 1:
            return replace(message, announce=replace(message.announce, outlook=b"another"))
        return None if peer.role == "host" and fault.is_cut else message

    def moment(message, now):
        fault.is_cut |= at(m.Commit)(message, now)
        return now > GATE_S - 1

    fault = Fault(with_a_refusal, moment)
    fault.is_cut = False
    cluster, moves = fault.play(caplog)
    assert outcomes(cluster) == [FRESH, ("fresh", {ITS_HOST.number}), FRESH]
    assert cluster.ledger.records[2].not_acted.tolist() == []
    assert moves == [(ITS_CELL, pytest.approx(11, abs=1.5))]


def without_proofs(peer, message):
    return None if isinstance(message, m.Proofs) else message


@pytest.mark.slow
def test_a_cell_whose_proofs_do_not_reach_the_auditor_moves(caplog):
    cluster, moves = Fault(without_proofs, at(m.Proofs)).play(caplog)
    assert_all_is_well(cluster)
    assert moves == [(ITS_CELL, pytest.approx(11, abs=1.5))]


@pytest.mark.slow
def test_none_moves_while_the_proofs_of_all_are_slow(caplog):
    def slow_proofs(peer, message):
        return message if fault.is_over else without_proofs(peer, message)

    def moment(message, now):
        fault.is_over = now > GATE_S + 20
        return at(m.Proofs)(message, now)

    fault = Fault(slow_proofs, moment, victims=[Peer("concentrator", number) for number in range(3)])
    cluster, moves = fault.play(caplog)
    assert_all_is_well(cluster)
    assert moves == [] and clearing_s(cluster)[1] > 20


def withholding(**excuse):
    def alter(peer, said):
        if not isinstance(said, m.CellStates):
            return said
        return replace(
            said, cells={cell: replace(it, reply=None, **excuse) for cell, it in said.cells.items()}
        )

    return alter


@pytest.mark.slow
@pytest.mark.parametrize(("excuse", "after_s"), [({}, 20), ({"is_held_up": True}, 45)])
def test_a_cell_whose_total_is_withheld_moves_once(excuse, after_s, caplog):
    cluster, moves = Fault(withholding(**excuse), at(m.Begin)).play(caplog)
    assert moves == [(ITS_CELL, pytest.approx(after_s, abs=1.5))]
    assert_all_is_well(cluster)


@pytest.mark.slow
def test_with_no_time_for_that_it_moves_before_the_next_gate(caplog):
    cluster, moves = Fault(withholding(is_held_up=True), at(m.Begin)).play(caplog, deadline_s=30.0)
    assert [cell for cell, _ in moves] == [ITS_CELL]
    assert outcomes(cluster)[2] == FRESH


@pytest.mark.slow
def test_the_moves_grow_rare_if_no_concentrator_has_a_broker(caplog):
    everyone = [Peer("concentrator", number) for number in range(3)]
    _, moves = Fault(not_to_hosts, lambda _, now: now > 20, everyone, probes=True).play(caplog)
    assert 2 <= sum(cell == ITS_CELL for cell, _ in moves) <= 7


@pytest.mark.slow
def test_a_leader_whose_links_break_at_every_total_gives_way():
    """A total wedges such a link, which is made anew 6 s later. No ping happens to meet that."""
    wedged, victims = set(), []

    def mend(leader, concentrator):
        wedged.remove(concentrator)
        cluster.network.reset(leader, concentrator, 0.1)

    def wrap(node, world, build):
        class Wedging(Relay):
            def send(self, peers, message):
                for peer in peers:
                    if peer in victims and node not in wedged and after_its_total(message, math.inf):
                        wedged.add(node)
                        cluster.network.after(6.0, partial(mend, peer, node))
                    if isinstance(message, m.Ping) or not (peer in victims and node in wedged):
                        world.send([peer], message)

        return build(Wedging(world))

    timetable = Timetable(70.0, EPOCH + 5, 63.0, 2)
    cluster = cluster_of(2, coordinators=2, timetable=timetable, wrap=wrap, min_share=0.75)
    play_until(cluster, 70)
    victims.append(cluster.ledger.lease[0].now.__self__.peer)
    play_until(cluster, 140)
    assert outcomes(cluster) == [FRESH] * 2 and 6 < clearing_s(cluster)[1] < 30

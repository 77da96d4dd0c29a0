"""H12: a fault in the memory of the auditor, the leader or a host, outside the checksum's reach."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus import inputs, seals
from hushgrid.consensus.checksum import mismatches
from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.names import Peer
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.services.host import bidding
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.findings.simulated import sending_through
from tests.findings.test_h12_damaged_columns import (
    AGENTS,
    AT_THE_PRICE,
    DAMAGE,
    ONE_HOME,
    PROBES,
    assert_right,
    damaged,
    flips,
    played,
)

THIRTY_KW = 30 * UNITS_PER_KW


def strikes(times=1):
    """True so many times, and then never."""
    return itertools.chain([True] * times, itertools.repeat(False)).__next__


def assert_right_or_stale(cluster):
    (record,) = cluster.ledger.records
    return record.status == "stale" or assert_right(cluster, ONE_HOME)


def test_a_fault_in_the_auditors_sum_for_small_hosts_costs_nothing(monkeypatch):
    add_up, now = seals.PassSeals.add_up, strikes()

    def faulty(own):
        if (is_all := add_up(own)) and now():
            sums = next(value for name, value in vars(own).items() if name.startswith("_small_total"))
            sums.reshape(-1)[:PROBES] -= THIRTY_KW
        return is_all

    monkeypatch.setattr(seals.PassSeals, "add_up", faulty)
    assert assert_right(played(), ONE_HOME).passes == 1


@pytest.mark.parametrize("method", ["total", "one_by_one"], ids=["large hosts", "generators"])
def test_nor_does_one_as_it_draws_a_column(monkeypatch, method):
    draw, whole, asked, struck = seals.FleetSeals._of, getattr(seals.FleetSeals, method), [], set()

    def noted(own, column):
        asked.append(column)
        try:
            return whole(own, column)
        finally:
            asked.pop()

    def faulty(own, column):
        drawn = draw(own, column)
        if asked and abs(column - AT_THE_PRICE) < 3 and column not in struck:
            struck.add(column)
            drawn[0] -= THIRTY_KW
        return drawn

    monkeypatch.setattr(seals.FleetSeals, method, noted)
    monkeypatch.setattr(seals.FleetSeals, "_of", faulty)
    assert assert_right(played(), ONE_HOME).passes == 1 and struck


def test_generators_seals_that_are_damaged_on_their_way_are_asked_for_again():
    now = strikes()

    def send(world, peer, said):
        if isinstance(said, m.GeneratorSeals) and now():
            said = replace(said, each=(m.view(said.each, np.int64) + THIRTY_KW).tobytes())
        world.send([peer], said)

    record = assert_right(played(wrap=sending_through(Peer("auditor", 0), send)), ONE_HOME)
    assert record.homes_kw == pytest.approx(120)


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_fault_in_a_hosts_input_before_its_checksum_leaves_out_that_host(monkeypatch, damage):
    responses, now = inputs.responses, strikes()

    def faulty(bids, agents, *rest):
        rows = responses(bids, agents, *rest)
        if len(agents) == 1 and now():
            rows[:, AT_THE_PRICE] += damage == "two swapped"  # or they would be equal
            DAMAGE[damage](rows)
        return rows

    monkeypatch.setattr(inputs, "responses", faulty)
    assert assert_right(played(), ONE_HOME).left_out.tolist() == [AGENTS[-1]]


def test_so_does_one_in_its_frozen_bids(monkeypatch):
    of = Frozen.of

    def faulty(*given):
        frozen = of(*given)
        if len(frozen.sound.agent) == 1:
            frozen.sound.p_max_kw[:] = frozen.sound.p_min_kw[:] = 9.0
        return frozen

    monkeypatch.setattr(Frozen, "of", faulty)
    (record,) = played().ledger.records
    assert (record.left_out.tolist(), record.homes_kw) == ([AGENTS[-1]], pytest.approx(119))


@pytest.mark.parametrize("consensus", ["tree", "gossip"])
@pytest.mark.parametrize("what", ["totals", "generators"])
def test_a_fault_in_the_leaders_copy_gives_no_wrong_record(monkeypatch, what, consensus):
    enter, now = Unsealing.enter, strikes()

    def faulty(own, opening):
        sealed = own.sealed
        if what == "generators" and now():
            own.sealed = replace(sealed, generators=(m.view(sealed.generators, np.int64) + 10**8).tobytes())
        elif now():
            totals = (sealed.gossiped or sealed).at_probes
            totals[:] = [total + THIRTY_KW for total in totals]
        return enter(own, opening)

    monkeypatch.setattr(Unsealing, "enter", faulty)
    cluster = played(consensus)
    assert_right_or_stale(cluster)
    if what == "generators":
        assert assert_right(cluster, ONE_HOME).homes_kw == pytest.approx(120, abs=0.1)


def test_a_fault_in_a_total_that_the_leader_has_unsealed_gives_no_wrong_record(monkeypatch):
    ask, now = Unsealing.ask_for_generators, strikes()

    def faulty(own, nonce):
        if now():
            own._crossing.totals_kw[own._crossing.short] += 30
        return ask(own, nonce)

    monkeypatch.setattr(Unsealing, "ask_for_generators", faulty)
    assert_right(played(), ONE_HOME)


@pytest.mark.parametrize("bit", [63, 62, 60])
@pytest.mark.parametrize("column", [AT_THE_PRICE - 1, AT_THE_PRICE])
def test_flips_of_top_bits_that_cancel_in_the_checksum_give_no_wrong_record(bit, column):
    def cancelling(rows):
        """Of a column at the price, and of the first other one with which the checksum still holds."""
        flips(bit, column)(rows)
        for other in range(AT_THE_PRICE + 9, PROBES):
            flips(bit, other)(rows)
            if mismatches(rows[0, :-1]) == before:
                return
            flips(bit, other)(rows)

    def send(world, peer, said):
        nonlocal before
        if isinstance(said, m.RecoveryReply) and len(said.rows[Fact.MASS]):
            before = mismatches(m.view(said.rows[Fact.MASS], np.int64)[:-1])
            said = replace(said, rows=[damaged(said.rows[Fact.MASS], 1, cancelling), *said.rows[1:]])
        world.send([peer], said)

    before = 0
    assert_right_or_stale(played(wrap=lambda peer, *rest: sending_through(peer, send)(peer, *rest)))


def assert_damaged_bids_give_no_wrong_record(monkeypatch, owner, name, damage):
    plain = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *given: damage(plain, *given))
    (record,) = played().ledger.records
    assert record.status == "fresh" and record.homes_kw < 121


def spoiled(bids):
    if len(bids.agent) == 1:
        bids.p_max_kw[:] = bids.p_min_kw[:] = 9.0
    return bids


def test_a_fault_in_bids_before_they_are_frozen_gives_no_wrong_record(monkeypatch):
    def faulty(of, interval, bids, *rest):
        return of(interval, spoiled(bids), *rest)

    assert_damaged_bids_give_no_wrong_record(monkeypatch, Frozen, "of", faulty)


def test_nor_does_one_while_they_are_rewritten(monkeypatch):
    now = strikes()

    def faulty(under_terms, bids, *rest):
        copy = under_terms(bids.select(bids.agent >= 0), *rest)
        return spoiled(copy) if len(copy.agent) == 1 and now() else copy

    assert_damaged_bids_give_no_wrong_record(monkeypatch, bidding, "under_terms", faulty)


@pytest.mark.parametrize("kw", [10.5, -10.5, 1e6])
def test_one_while_the_equipment_reads_them_goes_no_further_than_the_homes_rating(monkeypatch, kw):
    """Within its rating of 10 kW it is the very bid that another home might make."""
    read = VirtualEquipment.bids

    def faulty(*given):
        if len((bids := read(*given)).agent) == 1:
            bids.p_max_kw[:] = bids.p_min_kw[:] = kw
        return bids

    monkeypatch.setattr(VirtualEquipment, "bids", faulty)
    (record,) = played().ledger.records
    assert (record.status, record.left_out.tolist()) == ("fresh", [AGENTS[-1]])
    assert record.homes_kw == pytest.approx(119)

"""A fault in the memory of a host, the leader or the auditor gives no wrong record."""

import pytest
from msgspec.structs import replace

from hushgrid.consensus.tally import Tally
from hushgrid.market.bids import Bids
from hushgrid.proof import Row
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.proofs import CellProofs
from hushgrid.protocol.cell.cell_summing import CellSumming
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.protocol.device.masking import Masking
from hushgrid.services.host import bidding
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.protocol.lies.support import LIE_KW, flipped, with_more
from tests.protocol.street import A_HOME, HOMES, Street, at_every_place, home_at, sharing_a_host

DAMAGE = {
    "more power": with_more,
    "bit 0": lambda row: flipped(row, 128 * 50),
    "bit 127": lambda row: flipped(row, 128 * 50 + 127),
    "two top bits": lambda row: flipped(flipped(row, 128 * 50 + 127), 128 * 51 + 127),
    "two swapped": lambda row: row[16:32] + row[:16] + row[32:],
}


def strike_once(monkeypatch, owner, name, damage, is_it=lambda *_: True) -> list:
    """The first result of that method for which `is_it` holds is damaged. Returns a list that notes it."""
    method, struck = getattr(owner, name), []

    def faulty(*given):
        result = method(*given)
        if struck or not is_it(*given):
            return result
        struck.append(given)
        return damage(result)

    monkeypatch.setattr(owner, name, faulty)
    return struck


def more(row: Row) -> Row:
    return Row(with_more(row.data))


# A host's.


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("homes", [1, 10])
def test_a_damaged_row_costs_only_its_own_hosts_place(monkeypatch, homes, damage):
    strike_once(
        monkeypatch,
        Masking,
        "masked",
        lambda row: Row(DAMAGE[damage](row.data)),
        lambda own, _: own._host == A_HOME,
    )
    assert Street(host=sharing_a_host(homes)).outcome(A_HOME) == ({A_HOME}, {A_HOME: "spoiled_the_total"})


@at_every_place
@pytest.mark.parametrize("damage", DAMAGE)
def test_so_does_damage_to_a_branch_as_it_is_sent(damage, place):
    def damaged(branch):
        return replace(branch, row=DAMAGE[damage](branch.row))

    host, street = home_at(place).host, Street()
    street.alter(host, m.Branch, damaged)
    street.alter(host, m.HandIn, lambda said: replace(said, branches=[*map(damaged, said.branches)]))
    assert street.outcome(host).left_out == ({host} if place == "root" else set())
    assert street.struck


def test_a_fault_in_its_curve_before_that_is_proved_leaves_out_that_host(monkeypatch):
    strike_once(monkeypatch, Bids, "net_kw", lambda kw: kw + LIE_KW, lambda own, *_: is_the_homes(own))
    assert Street().outcome(A_HOME) == ({A_HOME}, {A_HOME: "no_bids"})


def is_the_homes(bids) -> bool:
    return bids.agent.tolist() == [A_HOME]


def spoiled(bids, kw=9.0):
    if is_the_homes(bids):
        bids.p_max_kw[:] = bids.p_min_kw[:] = kw
    return bids


def test_so_does_one_in_its_frozen_bids(monkeypatch):
    of = Frozen.of

    def faulty(*given):
        spoiled((frozen := of(*given)).sound)
        return frozen

    monkeypatch.setattr(Frozen, "of", faulty)
    record = Street().record
    assert (record.left_out.tolist(), record.homes_kw) == ([A_HOME], pytest.approx(HOMES - 1))


def test_a_fault_in_bids_before_they_are_frozen_gives_no_wrong_record(monkeypatch):
    of = Frozen.of
    monkeypatch.setattr(Frozen, "of", lambda interval, bids, *rest: of(interval, spoiled(bids), *rest))
    record = Street().record
    assert (record.status, record.homes_kw) == ("fresh", pytest.approx(record.homes))


def test_nor_does_one_while_they_are_rewritten(monkeypatch):
    def damage(bids):
        return spoiled(bids.select(bids.agent >= 0))

    struck = strike_once(monkeypatch, bidding, "under_terms", damage, lambda bids, *_: is_the_homes(bids))
    record = Street().record
    assert struck and (record.status, record.homes_kw) == ("fresh", pytest.approx(record.homes))


@pytest.mark.parametrize("kw", [10.5, -10.5, 1e6])
def test_one_while_the_equipment_reads_them_goes_no_further_than_the_homes_rating(monkeypatch, kw):
    """Within its rating of 10 kW it is the very bid that another home might make."""
    read = VirtualEquipment.bids
    monkeypatch.setattr(VirtualEquipment, "bids", lambda *given: spoiled(read(*given), kw))
    record = Street().record
    assert (record.left_out.tolist(), record.homes_kw) == ([A_HOME], pytest.approx(HOMES - 1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the only copy has no checksum yet")
def test_one_as_the_equipment_hands_them_over_gives_no_wrong_record(monkeypatch):
    read = VirtualEquipment.bids
    monkeypatch.setattr(VirtualEquipment, "bids", lambda *given: spoiled(read(*given)))
    record = Street().record
    assert record.homes_kw == pytest.approx(record.homes)


# The leader's.


def test_a_fault_as_a_cell_adds_up_its_total_costs_nothing(monkeypatch):
    struck = strike_once(monkeypatch, Tally, "total", more)
    assert Street().outcome() == (set(), {}) and struck


@pytest.mark.parametrize("lasts", [False, True], ids=["on its way", "in the cell's memory"])
def test_nor_does_damage_to_a_cells_total_once_it_is_checked(monkeypatch, lasts):
    def damage(summed):
        rows = summed.total.rows if lasts else [*summed.total.rows]
        rows[0] = with_more(rows[0])
        return replace(summed, total=replace(summed.total, rows=rows))

    strike_once(monkeypatch, CellSumming, "_summed", damage)
    street = Street()
    assert street.outcome() == (set(), {})
    assert street.problem == "this coordinator gave a false total; check its software and memory"


@pytest.mark.parametrize("form", ["tree", "gossip"])
@pytest.mark.parametrize("row", [0, 1], ids=["the homes'", "a generator's"])
def test_a_row_that_is_damaged_once_the_pass_is_open_is_read_back_from_the_store(monkeypatch, row, form):
    def damage(_):
        rows = struck[0][0].sealed.rows
        rows[row] = with_more(rows[row])

    struck = strike_once(monkeypatch, Unsealing, "enter", damage)
    assert Street(form).outcome() == (set(), {}) and struck


def test_a_fault_in_a_total_that_the_leader_has_unsealed_costs_nothing(monkeypatch):
    def damage(request):
        crossing = struck[0][0]._crossing
        crossing.totals_kw[crossing.short] += LIE_KW
        return request

    struck = strike_once(monkeypatch, Unsealing, "ask_for_the_seals", damage)
    assert Street().outcome() == (set(), {}) and struck


# The auditor's.


@pytest.mark.parametrize("host", [A_HOME, 0], ids=["a home's", "a generator's"])
def test_a_fault_as_the_auditor_draws_a_seal_costs_nothing(monkeypatch, host):
    struck = strike_once(monkeypatch, CellProofs, "_seal", more, lambda _, whose, __: whose == host)
    assert Street().outcome() == (set(), {}) and struck


def test_nor_does_one_in_its_sum_of_the_seals(monkeypatch):
    struck = strike_once(monkeypatch, CellProofs, "_seal_of_homes", more)
    assert Street().outcome() == (set(), {}) and struck

"""An auditor that lies, or whose answers are damaged, can stop an interval. It can't make a wrong one."""

import pytest
from msgspec.structs import replace

from hushgrid.proof import UNITS_PER_KW, Commitment, commit
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.proofs import CellProofs, Proofs
from tests.protocol.lies.support import LIE_KW, flipped, lie
from tests.protocol.street import AUDITOR, Street


def moved(point: bytes) -> bytes:
    return (Commitment(point) + commit(lie(1))).data


def less_sealed(said):
    total = int.from_bytes(said.total, "little", signed=True) - int(LIE_KW * UNITS_PER_KW)
    return replace(said, total=total.to_bytes(len(said.total), "little", signed=True))


def other_sums(part):
    def change(said):
        cells = {
            cell: replace(each, **{part: [*map(moved, getattr(each, part))]})
            for cell, each in said.cells.items()
        }
        return replace(said, cells=cells)

    return change


LIES = {
    "openings": (m.Opening, less_sealed),
    "the proof of its seals": (m.SealsShown, lambda said: replace(said, opening=flipped(said.opening, 60))),
    "a cell's seals": (m.Seals, lambda said: replace(said, total=said.total and moved(said.total))),
    "the seals that it gives the leader": (m.CellSums, other_sums("seals")),
    "the inputs that it gives the leader": (m.CellSums, other_sums("inputs")),
}


@pytest.mark.parametrize("name", LIES)
def test_one_that_keeps_lying_makes_the_interval_stale_and_gets_no_host_blamed(name):
    street = Street(deadline_s=10.0)
    street.alter(AUDITOR, *LIES[name])
    assert (street.record.status, street.record.price, street.named) == ("stale", None, {})
    assert street.record.reason not in ("shortage", "surplus")


@pytest.mark.parametrize("name", [*LIES][1:])
def test_one_damaged_answer_costs_nobody_a_place(name):
    street, (kind, change) = Street(), LIES[name]
    street.alter(AUDITOR, kind, lambda said: said if street.struck else change(said))
    assert street.outcome() == (set(), {})
    assert street.struck


def test_it_cannot_feign_a_shortage_by_its_openings():
    street = Street()
    for _ in range(20):
        street.alter(AUDITOR, m.Opening, less_sealed)
    assert (street.record.reason, street.record.imbalance_kw) == ("auditor_refused", None)


def test_nor_move_the_price_by_proving_other_seals_than_it_committed_to(monkeypatch, caplog):
    seals = Proofs.seals

    def other_seals(*given):
        (row, _), *generators = seals(*given)
        return [(row - lie(row.probes), commit(row - lie(row.probes))), *generators]

    monkeypatch.setattr(Proofs, "seals", other_seals)
    street = Street()
    assert (street.record.status, street.record.price, street.named) == ("stale", None, {})
    assert "the auditor's openings are not borne out" in caplog.text


def test_nor_by_using_a_false_sum_of_seals_from_the_start(monkeypatch, caplog):
    take = CellProofs.take

    def faulty(own, bids):
        take(own, bids)
        own._homes_seal -= lie(own._homes_seal.probes)

    monkeypatch.setattr(CellProofs, "take", faulty)
    street = Street()
    assert (street.record.reason, street.record.price, street.named) == ("no_certificate", None, {})
    assert "Check the auditor" in caplog.text

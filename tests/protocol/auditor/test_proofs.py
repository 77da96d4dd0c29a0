"""The auditor fixes no set whose proofs it has not checked, and signs no total that is not proved."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hushgrid.fleet.graph import to_bitmap
from hushgrid.proof import Commitment, commit_sealed
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import pack_flags
from tests.protocol.auditor.support import (
    Replica,
    fleet_of,
    opening,
    proofs_of,
    proved_points,
    record_of,
    refused,
    without,
)

FLEET = fleet_of(40)
EVERYONE = FLEET.active


class Auditor(Replica):
    checks_totals = True


def with_bid(proofs, host, bid):
    return replace(proofs, bids=proofs.bids | {host: bid})


SPOILED = {
    "none": lambda proofs: replace(proofs, bids={}),
    "one missing": lambda proofs: with_bid(proofs, 3, m.Bid(b"", [b""])),
    "a generator's missing": lambda proofs: with_bid(proofs, 0, m.Bid(b"", proofs.bids[0].proofs[:1])),
    "another host's": lambda proofs: with_bid(proofs, 3, proofs.bids[2]),
    "another plan's": lambda proofs: replace(proofs, plan=2),
    "another pass's": lambda proofs: proofs_of(FLEET, replace(proofs.announce, pass_id=5), EVERYONE)[0],
    "fewer homes'": lambda proofs: proofs_of(FLEET, proofs.announce, without(EVERYONE, 7))[0],
}


@pytest.mark.parametrize("exact", [True, False])
@pytest.mark.parametrize("how", SPOILED)
def test_no_set_is_fixed_without_all_its_proofs(how, exact):
    auditor = Auditor(FLEET)
    announce = auditor.announce()
    proofs, inputs = proofs_of(FLEET, announce, EVERYONE)
    auditor.receive(SPOILED[how](proofs))
    assert refused(auditor.ask(replace(opening(announce, EVERYONE, 0, exact), inputs=inputs))) == "unproved"
    assert not auditor.log.newest().log.sets
    assert auditor.ask(m.AskSeals(announce, 0, proofs.plan, 1, to_bitmap(EVERYONE))).lacking


def test_nor_for_other_commitments_than_were_proved():
    auditor = Auditor(FLEET)
    request = auditor.opening(auditor.announce(), EVERYONE)
    assert refused(auditor.ask(replace(request, inputs=bytes(32)))) == "unproved"
    assert not refused(auditor.ask(request))


def test_a_cell_that_asks_again_for_each_homes_seal_costs_the_auditor_no_more_commitments(monkeypatch):
    """Those of 2,500 homes take about a second, so repeats would queue up ahead of the leader's requests."""
    auditor, made = Auditor(FLEET), []
    announce = auditor.announce()
    proofs, _ = proofs_of(FLEET, announce, EVERYONE)
    auditor.receive(proofs)
    monkeypatch.setattr(
        "hushgrid.protocol.auditor.proofs.commit_sealed", lambda row: made.append(row) or commit_sealed(row)
    )
    ask = m.AskSeals(announce, 0, proofs.plan, 1, to_bitmap(EVERYONE), one_by_one=True)
    first, at_first = auditor.ask(ask), len(made)
    assert at_first > 1
    assert auditor.ask(replace(ask, number=2)).each == first.each
    assert len(made) == at_first


def test_a_replica_without_the_proofs_opens_a_set_that_is_in_the_log_alike():
    auditor = Auditor(FLEET)
    request = auditor.opening(auditor.announce(), without(EVERYONE, 0, 3, 7))
    first = auditor.ask(request)
    assert isinstance(first, m.Opening)
    assert Auditor(FLEET, twin=auditor).ask(request) == first


def test_no_record_is_signed_without_a_proof_of_its_totals():
    auditor = Auditor(FLEET)
    announce = auditor.announce()
    auditor.open(announce, EVERYONE)
    about = m.AskSealsShown(1, 0, announce, pack_flags(EVERYONE), (0, 0))
    of_seals_alone = auditor.ask(about).opening
    inputs = [point.data for point in proved_points(FLEET, announce, EVERYONE)[1]]
    nothing = [Commitment.sum([]).data] * len(inputs)
    request = auditor.request_for(record_of(FLEET, announce, EVERYONE, (0, 0)))
    false = (m.ProofOfTotals(about=about, inputs=each, opening=of_seals_alone) for each in (inputs, nothing))
    for proof in (None, *false):
        assert refused(auditor.ask(replace(request, proof=proof))) == "unconfirmed"


def test_asking_for_commitments_opens_nothing_and_fixes_no_set():
    auditor = Auditor(FLEET)
    announce = auditor.announce()
    proofs, points = proved_points(FLEET, announce, EVERYONE)
    auditor.receive(proofs)
    reply = auditor.ask(m.AskCellSums(1, 0, announce, {0: to_bitmap(EVERYONE)}))
    assert [*map(Commitment, reply.cells[0].inputs)] == points
    assert len(auditor.log.entries) == 1


def test_a_replica_with_workers_leaves_the_seals_of_a_logged_set_to_them():
    auditor, asked = Auditor(FLEET), []
    request = auditor.opening(auditor.announce(), without(EVERYONE, 0, 3, 7))
    first, restarted = auditor.ask(request), Auditor(FLEET, twin=auditor)
    restarted.machine.proofs._workers = SimpleNamespace(ask_for_seals=lambda *what: not asked.append(what))
    restarted.receive(request)
    assert [restarted.standing()] == restarted.sent
    ((announce, of),) = asked
    rows, points = zip(*auditor.machine.proofs.add_up(announce, of), strict=True)
    seals = [row.data for row in rows], [point.data for point in points]
    restarted.machine.proofs.note_seals(of._replace(participants=to_bitmap(EVERYONE)), *seals)
    assert restarted.ask(request) != first
    restarted.machine.proofs.note_seals(of, *seals)
    assert restarted.ask(request) == first

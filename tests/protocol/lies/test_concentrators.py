"""A concentrator that alters a total is named, no host is blamed for it, and no false total is committed."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.price_grid import price_grid
from hushgrid.proof import UNITS_PER_KW, Commitment, Row, commit, prove
from hushgrid.proof.transcript import proof_bytes
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell import proof_book
from hushgrid.protocol.coordinator.cells import Cells
from tests.protocol.lies.support import claiming, flipped, lie, only, trust_every_proof, with_more
from tests.protocol.street import A_HOME, AUDITOR, GENERATORS, HOMES, NARROW_LIMITS, Street

LIAR = Peer("concentrator", 1)
ITS_HOSTS = {*range(GENERATORS + 1, GENERATORS + HOMES, 2)}
NAMED = "concentrator 1 gave a false total; check its software and memory"


def with_inputs_to_match(total):
    inputs = Commitment(total.inputs[0]) + commit(lie(Row(total.rows[0]).probes))
    return replace(total, rows=[with_more(total.rows[0])], inputs=[inputs.data])


LIES = {
    "more power": lambda total: replace(total, rows=[with_more(total.rows[0])]),
    "one unit more": lambda total: replace(total, rows=[with_more(total.rows[0], 1 / UNITS_PER_KW)]),
    "with inputs to match": with_inputs_to_match,
    "a short row": lambda total: replace(total, rows=[total.rows[0][16:]]),
    "no row": lambda total: replace(total, rows=[]),
    "a generator's row": lambda total: replace(total, rows=total.rows * 2, inputs=total.inputs * 2),
    "no point": lambda total: replace(total, inputs=[b"\xff" * 64]),
    "a home that is summed but not listed": lambda total: replace(
        total, participants=flipped(total.participants, 3)
    ),
}


def altering_totals(lie, liars=LIAR, **more) -> Street:
    def altered(state):
        if not (isinstance(state.reply, m.Summed) and state.reply.total):
            return state
        return replace(state, reply=replace(state.reply, total=lie(state.reply.total)))

    street = Street("cells", **more)
    street.alter(
        liars,
        m.CellStates,
        lambda said: replace(said, cells={c: altered(at) for c, at in said.cells.items()}),
    )
    return street


@pytest.mark.parametrize("name", LIES)
def test_it_is_named_and_its_cell_is_summed_by_another_in_the_same_pass(name):
    street = altering_totals(LIES[name])
    assert street.outcome() == (set(), {})
    assert street.problem == NAMED


def test_it_costs_no_time_in_later_intervals_and_stays_named():
    street = altering_totals(LIES["more power"], intervals=3)
    assert street.outcome() == (set(), {})
    assert street.problem == NAMED
    assert street.clearing_s[0] < 5 and max(street.clearing_s[1:]) < 0.5


@pytest.mark.slow
def test_if_every_concentrator_lies_the_interval_is_stale_and_devices_hold():
    street = altering_totals(LIES["more power"], "concentrator", deadline_s=8.0)
    assert (street.record.status, street.record.reason, street.record.price) == (
        "stale",
        "no_certificate",
        None,
    )
    assert [each.stale_for.all() for each in street.cluster.setpoints(0)] == [True] * (GENERATORS + HOMES)
    assert "concentrator 0" in street.problem and "concentrator 1" in street.problem
    assert street.named == {}


def test_one_that_lets_a_members_false_proof_through_does_not_get_it_counted(monkeypatch):
    trust_every_proof(monkeypatch)
    street = Street("cells", prover=only({A_HOME}, claiming(1.01)))
    assert street.outcomes == [("deadline", set())] and not street.named
    assert street.cluster.network.dropped["false_proof"]


def test_a_false_proof_in_a_batch_that_went_on_unchecked_costs_only_its_own_home(monkeypatch):
    """Its cell has fifteen homes, so each is in a full batch of three."""
    monkeypatch.setattr(proof_book, "_BATCH_BYTES", 3 * proof_bytes(len(price_grid(NARROW_LIMITS)), 1))
    street = Street("cells", prover=only({A_HOME}, claiming(1.01)))
    assert street.outcome(A_HOME) == ({A_HOME}, {A_HOME: "false_power"})
    assert street.cluster.network.dropped["false_proof"] and street.problem is None


def test_full_batches_that_have_few_proofs_are_checked_together(monkeypatch):
    sizes, verify = [], proof_book.verify
    monkeypatch.setattr(proof_book, "_BATCH_BYTES", 1)
    monkeypatch.setattr(proof_book, "verify", lambda *given: sizes.append(len(given[1])) or verify(*given))
    assert Street("cells").outcome() == (set(), {})
    assert max(sizes) >= 8


def test_it_cannot_spoil_another_cells_total_by_what_it_sends_the_auditor():
    street = Street("cells")
    street.alter(LIAR, m.Proofs | m.AskSeals, lambda said: [replace(said, cell=cell) for cell in range(3)])
    assert street.outcome() == (set(), {})
    assert street.struck and street.problem is None


def test_a_deposed_concentrators_old_proofs_do_not_get_its_successor_named():
    """It is cut off just as it sends them. They arrive once its successor has its total."""
    street, proofs, sent_again = Street("cells", prover=prove), [], []
    deposed, successor = Peer("concentrator", 0), Peer("concentrator", 1)
    network = street.cluster.network

    def send_them_again(receiver, seals):
        if receiver == successor and proofs and seals.cell == proofs[0].cell:
            for each in proofs:
                sent_again.append(each)
                network.processes[deposed].send([AUDITOR], each)
        return seals

    street.alter(deposed, m.Proofs, proofs.append)
    street.alter(deposed, m.AskSeals, lambda _: None)
    street.alter(deposed, m.CellStates, lambda said: None if proofs else said)
    street.alter_by_receiver(AUDITOR, m.Seals, send_them_again)
    accused = []
    with patch.object(Cells, "accuse", lambda _, cell: accused.append(cell)):
        assert street.outcome() == (set(), {})
    assert sent_again and not accused

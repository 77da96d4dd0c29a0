"""A stand-in gives what a real cell gives, and the judge of a run with stand-ins needs no word of theirs."""

import numpy as np

from hushgrid.consensus.members import salted_part
from hushgrid.fleet.exchange import public_half
from hushgrid.market.bids import Bids
from hushgrid.market.bids import Row as BidRow
from hushgrid.proof import UNITS_PER_KW, Commitment, Row, verify
from hushgrid.proof.keys import key_pair
from hushgrid.protocol import messages as m
from hushgrid.protocol.step import Context
from hushgrid_testbed.simulator.stores import FixedMembership
from hushgrid_testbed.stand_in.cell import Homes, MadeProofs
from hushgrid_testbed.stand_in.keys import HomeKeys
from hushgrid_testbed.stand_in.market import ABSENT_SHARE, Market, kind_of
from tests.protocol.auditor.support import Clock
from tests.protocol.street import A_HOME, GENERATORS, HOMES, Street, usual_rows


def test_a_stand_in_gives_a_real_cells_total_from_the_same_bids():
    agents = np.arange(GENERATORS, GENERATORS + HOMES, dtype=np.int32)
    rows = [row for row in usual_rows(HOMES) if row.agent < GENERATORS]
    rows += [
        BidRow(agent, "ev", 1.0 + kind, 0.1, 45.0 + kind, 70.0)
        for agent, kind in zip(agents, kind_of(agents), strict=True)
    ]
    bids = Bids.from_rows(rows)
    street, totals = Street("cells", bids=bids), {}

    def note(states):
        totals.update({n: it.reply.total for n, it in states.cells.items() if isinstance(it.reply, m.Summed)})
        return states

    real_bids = {}

    def note_bids(proofs):
        real_bids.setdefault((proofs.announce.digest, proofs.cell), {}).update(proofs.bids)
        return proofs

    street.alter("concentrator", m.CellStates, note)
    street.alter("concentrator", m.Proofs, note_bids)
    street.silence_at_the_gate(A_HOME)
    assert street.outcome(A_HOME).left_out == {A_HOME}

    def keys_of(host):
        own = FixedMembership(street.fleet, host)
        secret = own.proof_secret
        return HomeKeys(b"", b"", secret, public_half(secret), key_pair(secret).private, own.seal_key)

    def bid_kw(kind):
        one = agents[kind_of(agents) == kind][0]
        return bids.select(bids.agent == one).net_kw(announce.ladder, cell.limits)

    cell, announce = street.fleet.cell(street.fleet.cell_of(A_HOME)), street.begun[A_HOME].announce
    context, kinds = Context(Clock()), Homes(Market(0), keys_of, None).of(cell)
    book = MadeProofs(context, FixedMembership(street.fleet, 0), cell, announce)
    *_, total = book.make(kinds, bid_kw, cell.agent_numbers != A_HOME)
    real, members = totals[cell.cell_number], {home.host: home.member for it in kinds for home in it.homes}

    own_bids = {host: bid for _, batch in context.step.send for host, bid in batch.bids.items()}

    def unsalted(total, bids):
        """Salts follow from the last bit of a bid, so those of the two cells differ."""
        keys = {host: keys_of(cell.host_numbers[host]).seal for host in own_bids}
        parts = [salted_part(book.context, cell, members[at], keys[at], bids[at].salt) for at in keys]
        return Row.sum(len(announce.probes), [Row(total.rows[0])], parts)

    assert total.participants == real.participants
    apart = unsalted(total, own_bids) - unsalted(real, real_bids[announce.digest, cell.cell_number])
    apart_kw = np.array(apart.cells()) / UNITS_PER_KW
    assert np.abs(apart_kw).max() <= sum(each.most_rounding_kw for each in members.values()) < 1e-6
    sent = [
        (members[host], *bid.proofs) for _, batch in context.step.send for host, bid in batch.bids.items()
    ]
    verdict = verify(book.context, sent)
    assert (verdict.false, len(sent)) == ([], real.hosts)
    assert Commitment.sum(verdict.inputs.values()) == Commitment(total.inputs[0])


def test_other_homes_are_absent_in_each_interval():
    first, second = (Market(0).absent(interval, np.arange(100_000, dtype=np.int32)) for interval in (0, 1))
    assert abs(first.mean() - ABSENT_SHARE) < 0.002
    assert (first & second).mean() < 2 * ABSENT_SHARE**2

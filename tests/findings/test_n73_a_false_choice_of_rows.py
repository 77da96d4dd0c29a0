"""N73: rows with true receipts, chosen so that their canaries cancel, passed for a correction."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.certificate import GOSSIP_CANARIES, signed
from hushgrid.consensus.ratio import own_totals
from hushgrid.consensus.recovery import Fact, Recovery
from hushgrid.market.bracket import Bracket, bracket_between
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol.auditor import record_limits
from hushgrid.protocol.cell.cell_pass import CellPass
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.unsealing import Unsealing
from tests.findings.simulated import play_until, steady
from tests.findings.test_b15_forged_totals import FORGED_PRICE, shares
from tests.protocol.simulated.support import cluster_for

LISTS, ROWS_A_LIST, LONGEST_LIST = 128, 17, 1 << 18
MARKET = steady(LISTS * ROWS_A_LIST, 1)


def choices_that_cancel(canaries):
    """Wagner's generalised birthday search: sets of rows that add up to zero on both columns."""

    def search(first, lists):
        """Sums whose first bits are zero, and a function that gives the rows in one of them."""
        if lists == 1:
            sums = np.zeros((1, 2), np.int64)
            for row in canaries[first : first + ROWS_A_LIST]:
                sums = np.concatenate([sums, sums + row])
            return sums[1:], lambda at: [first + bit for bit in range(ROWS_A_LIST) if at + 1 >> bit & 1]
        half = lists // 2
        (left, in_left), (right, in_right) = search(first, half), search(first + half * ROWS_A_LIST, half)
        column, part = divmod(half.bit_length() - 1, 4)
        bits = 0xFFFF_FFFF if lists == LISTS else 0xFFFF
        has, needs = (each[:, column] >> 16 * part & bits for each in (left, -right))
        order = has.argsort()
        starts, ends = (np.searchsorted(has[order], needs, side) for side in ("left", "right"))
        rights = np.repeat(np.arange(len(right)), ends - starts)[:LONGEST_LIST]
        lefts = order[starts[rights] + np.arange(len(rights)) - np.searchsorted(rights, rights)]
        return left[lefts] + right[rights], lambda at: in_left(lefts[at]) + in_right(rights[at])

    sums, rows_in = search(0, LISTS)
    return map(rows_in, range(len(sums)))


def alter_the_leader(monkeypatch):
    """It has no key but its own. It asks every home for its masked input, which any will give."""
    questions, certify, of, finding = Recovery.questions, CellPass.certify, SealedTotals.of, Unsealing.finding
    kept = {}

    def ask_everybody(self):
        unknown = self.live & ~self._known[Fact.OWN_INPUT]
        return questions(self) | {Fact.OWN_INPUT: np.flatnonzero(unknown).astype(np.int32)}

    def keep_the_pass(self, *given):
        kept["pass"] = self
        return certify(self, *given)

    def lead_the_search_astray(*given):
        kept["true"] = sealed = of(*given)
        moves_kw = [10 * (FORGED_PRICE - at) - MARKET.bids(0).power_kw(at).sum() for at in given[1].probes]
        moved = [
            signed(own + int(kw * UNITS_PER_KW)) for own, kw in zip(sealed.at_probes, moves_kw, strict=True)
        ]
        return replace(sealed, at_probes=moved)

    def forge(self):
        if isinstance(found := finding(self), Bracket) and "forged" not in kept:
            kept["forged"] = forged_bracket(self, found, kept["true"], kept["pass"])
        return kept.get("forged", found)

    monkeypatch.setattr(Recovery, "questions", ask_everybody)
    monkeypatch.setattr(CellPass, "certify", keep_the_pass)
    monkeypatch.setattr(SealedTotals, "of", lead_the_search_astray)
    monkeypatch.setattr(Unsealing, "finding", forge)
    for checker in (SealedTotals, Unsealing):
        monkeypatch.setattr(checker, "is_damaged", lambda _: False)


def forged_bracket(unsealing, found, true, cell_pass):
    agents, rows = map(np.concatenate, zip(*cell_pass.recovery._handed_in[Fact.OWN_INPUT], strict=True))
    probes = len(true.at_probes)
    for chosen in choices_that_cancel(rows[:, probes + 1 : probes + 3]):
        added = rows[chosen, : probes + 1].sum(axis=0).tolist()
        short_kw, long_kw = (
            signed(true.at_probes[column] + added[column] - unsealing._seals[column]) / UNITS_PER_KW
            for column in unsealing._columns(found)
        )
        if short_kw > 0 > long_kw:
            terms = [signed(term + more) for term, more in zip(true.ratio_terms, added, strict=False)]
            unsealing.sealed = replace(
                true,
                at_probes=[signed(own + more) for own, more in zip(true.at_probes, added, strict=False)],
                ratio_terms=terms + true.ratio_terms[probes + 1 :],
                receipts=cell_pass._receipts.summed({Fact.OWN_INPUT: agents[chosen]}),
            )
            return bracket_between(found.price_lo, found.price_hi, short_kw, long_kw, unsealing._fleet.limits)
    raise LookupError("no choice of rows gives a bracket")


def forged_by_a_choice_of_rows(monkeypatch):
    alter_the_leader(monkeypatch)
    # These totals are too large for a record. One choice in some hundreds is not, but takes a longer search.
    monkeypatch.setattr(record_limits, "_LARGEST_FIGURE", 1e13)
    cluster = cluster_for(MARKET, hosts=4)
    cluster.run()
    play_until(cluster, cluster.network.now + 5)
    return cluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="B15: it looks like a hidden canary that one host has spoiled"
)
def test_devices_raise_the_alarm_at_a_false_choice_of_rows(monkeypatch):
    assert shares(forged_by_a_choice_of_rows(monkeypatch)) == (0, 1)


def test_no_device_agrees_with_totals_that_are_forged_from_rows_with_true_receipts(monkeypatch, caplog):
    cluster = forged_by_a_choice_of_rows(monkeypatch)
    (record,) = cluster.ledger.records
    agreeing, _ = shares(cluster)
    assert "may be forged" not in caplog.text, "the receipts were meant to pass"
    assert record.status != "fresh" or agreeing == 0, f"{agreeing:.0%} agree with a price of {record.price}"


def test_in_gossip_a_false_choice_is_not_excused_by_the_wide_error_bound_that_it_causes():
    """There the canaries need not cancel, since a device puts their error down to its own ratio."""
    ratio = np.array([[0] * (3 + GOSSIP_CANARIES) + [1]])
    for error, is_excused in ((1 << 20, True), (1 << 50, False)):
        totals = own_totals(ratio, [2**62, -(2**62), *[error] * (1 + GOSSIP_CANARIES), 1])
        assert totals.are_of_the_set.tolist() == [is_excused]

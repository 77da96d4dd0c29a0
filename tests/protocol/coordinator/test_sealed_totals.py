"""What a leader leaves for its successor, and what the auditor's openings make of it."""

import hashlib

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from hushgrid.consensus.certificate import Totals, signed
from hushgrid.market.bracket import Bracket
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search, Window
from hushgrid.market.units import MAX_FLEET_KW, UNITS_PER_KW
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.record import pack_flags
from hushgrid_testbed.simulator.cluster import make_fleet

FLEET = make_fleet(np.arange(10) < 2, np.arange(10) % 2, -500.0, 3000.0)
GRID = price_grid(FLEET.limits).tolist()
SEALED = SealedTotals(
    announce=m.Announce(3, 2, 2**63 - 1, 1, 0.5, [1], False, [10.0, 20.0, 30.0], 0, 1.0, token=b"token"),
    window=Window(0, len(GRID) - 1),
    participants=pack_flags(FLEET.active),
    left_out=b"",
    at_probes=[-(2**63), 0, 2**63 - 1],
    consensus="sum",
    gossiped=Totals([-(2**63), 1, 2**63 - 2], 0.5),
    canary_seals=-7,
    ratio_terms=[100, 200, -(2**63), 300, 400, 500, 555, 600],
    generators=bytes(range(48)),
)


def unsealing_of(total, gossiped=None):
    """Of a pass over the whole grid, which needs no proof, with the same sealed total at every price."""
    announce = replace(SEALED.announce, probes=GRID)
    sealed = replace(SEALED, announce=announce, at_probes=[total] * len(GRID), gossiped=gossiped)
    unsealing = Unsealing(FLEET, sealed, Search(FLEET.limits, 8, None), m.AuditStanding(0, b"token"))
    assert unsealing.next_request(0).exact
    return unsealing


def totals_kw(unsealing):
    return list(unsealing._crossing.totals_kw.values())


def bracket(price_lo, price_hi):
    return Bracket(price_lo, price_lo, price_hi, 0.0, 1.0, -1.0)


def test_they_are_read_back_exactly_so_the_announcement_has_the_same_digest():
    read = SealedTotals.from_bytes(SEALED.to_bytes())
    assert msgspec.to_builtins(read) == msgspec.to_builtins(SEALED)
    assert read.announce.digest == SEALED.announce.digest


def test_nothing_is_made_of_bytes_that_are_damaged_or_cut_short():
    """A wrong total would have no certificate to catch it."""
    data = SEALED.to_bytes()
    for position in range(len(data)):
        flipped = data[:position] + bytes([data[position] ^ 1]) + data[position + 1 :]
        assert SealedTotals.from_bytes(flipped) is None
        assert SealedTotals.from_bytes(data[:position]) is None


def test_nor_of_what_another_release_wrote():
    body = msgspec.msgpack.encode({"announce": SEALED.announce})
    assert SealedTotals.from_bytes(hashlib.sha256(body).digest() + body) is None


@given(st.integers(-int(MAX_FLEET_KW), int(MAX_FLEET_KW)), st.sampled_from([0, -(2**63), 2**63 - 1]))
def test_a_total_is_exact_although_the_seals_wrap_round(total_kw, seals):
    unsealing = unsealing_of(signed(total_kw * UNITS_PER_KW + seals))
    unsealing.enter(m.Opening(0, seals, SEALED.canary_seals))
    assert totals_kw(unsealing) == [total_kw]


def test_the_record_takes_the_seals_off_its_two_prices_and_no_other_column():
    seals = {0: 1, 1: 2, 2: 3}
    assert SEALED.terms_for(bracket(20.0, 30.0), seals, FLEET.agents) == [198, 2**63 - 3, 300, 400, 500, 600]
    assert SEALED.terms_for(bracket(10.0, 10.0), seals, FLEET.agents) == [99, 99, 300, 400, 500, 600]
    assert replace(SEALED, ratio_terms=[]).terms_for(bracket(20.0, 30.0), seals, FLEET.agents) == []


@pytest.mark.parametrize("same_keys", [False, True])
def test_an_opening_counts_only_under_the_keys_that_the_certificate_covered(same_keys):
    unsealing = unsealing_of(0)
    assert unsealing.enter(m.Opening(0, 5, SEALED.canary_seals + (not same_keys))) == same_keys
    assert len(totals_kw(unsealing)) == same_keys


@pytest.mark.parametrize(("gossiped_kw", "source"), [(1.25, "gossip"), (-1.25, "gossip"), (0.75, "sum")])
def test_gossips_total_is_used_unless_it_is_within_twice_its_bound_of_zero(gossiped_kw, source):
    exact_kw = gossiped_kw + 0.25
    gossiped = Totals([int(gossiped_kw * UNITS_PER_KW)] * len(GRID), bound_kw=0.5)
    unsealing = unsealing_of(int(exact_kw * UNITS_PER_KW), gossiped)
    unsealing.enter(m.Opening(0, 0, SEALED.canary_seals))
    total_kw, bound_kw = (gossiped_kw, 0.5) if source == "gossip" else (exact_kw, 0.0)
    assert (totals_kw(unsealing), unsealing.bound_kw) == ([total_kw], bound_kw)

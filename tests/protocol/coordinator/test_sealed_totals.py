"""What a leader leaves for its successor, and what the auditor's openings make of it."""

import hashlib

import msgspec
import numpy as np
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search, Window
from hushgrid.market.units import MAX_FLEET_KW
from hushgrid.proof import UNITS_PER_KW
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.record import pack_flags
from hushgrid_testbed.simulator.cluster import make_fleet

FLEET = make_fleet(np.arange(10) < 2, np.arange(10) % 2, -500.0, 3000.0)
GRID = price_grid(FLEET.limits).tolist()
SEALED = SealedTotals(
    announce=m.Announce(3, 2, 2**63 - 1, 1, 0.5, [10.0, 20.0, 30.0], token=b"token"),
    window=Window(0, len(GRID) - 1),
    participants=pack_flags(FLEET.active),
    left_out=b"",
    rows=[bytes(range(80))],
    inputs=[bytes(range(64))],
    seals=[bytes(range(1, 65))],
    bound_kw=0.5,
    consensus="sum",
)


def unsealing_of(total):
    """Of a pass over the whole grid, which needs no proof, with the same sealed total at every price."""
    announce = replace(SEALED.announce, probes=GRID)
    sealed = replace(
        SEALED, announce=announce, rows=[total.to_bytes(16, "little", signed=True) * len(GRID) + bytes(32)]
    )
    unsealing = Unsealing(FLEET, sealed, Search(FLEET.limits, 8, None), m.AuditStanding(0, b"token"))
    assert unsealing.next_request(0).exact
    return unsealing


def totals_kw(unsealing):
    return list(unsealing._crossing.totals_kw.values())


def test_they_are_read_back_exactly_so_the_announcement_has_the_same_digest():
    read = SealedTotals.from_bytes(SEALED.to_bytes())
    assert msgspec.to_builtins(read) == msgspec.to_builtins(SEALED)
    assert read.announce.digest == SEALED.announce.digest


def test_nothing_is_made_of_bytes_that_are_damaged_or_cut_short():
    data = SEALED.to_bytes()
    for position in range(len(data)):
        flipped = data[:position] + bytes([data[position] ^ 1]) + data[position + 1 :]
        assert SealedTotals.from_bytes(flipped) is None
        assert SealedTotals.from_bytes(data[:position]) is None


def test_nor_of_what_another_release_wrote():
    body = msgspec.msgpack.encode({"announce": SEALED.announce})
    assert SealedTotals.from_bytes(hashlib.sha256(body).digest() + body) is None


@given(st.integers(-int(MAX_FLEET_KW), int(MAX_FLEET_KW)), st.sampled_from([0, -(2**126), 2**126]))
def test_a_total_is_exact_under_the_largest_seals(total_kw, seals):
    unsealing = unsealing_of(total_kw * UNITS_PER_KW + seals)
    unsealing.enter(unsealing.next_request(0), m.Opening(0, seals.to_bytes(20, "little", signed=True)))
    assert totals_kw(unsealing) == [total_kw]

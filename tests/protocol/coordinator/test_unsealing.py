"""The openings that a leader asks for, held against the auditor's own rules."""

import itertools
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hushgrid.market.search import Search, blur_kw
from hushgrid.proof import UNITS_PER_KW
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.record import pack_flags
from tests.protocol.auditor.support import GRID, LIMITS, Replica, fleet_of, proved_points, refused, seals_of

HOMES = 3000
FLEET = fleet_of(HOMES)


def summed(auditor, search, number, crossing_at, kw_a_cell):
    """A pass of the search. Demand exceeds supply below the cell `crossing_at`."""
    blurred_left = rules.MAX_BLURRED - sum(not each.exact for each in auditor.standing().openings)
    announce = auditor.announce(number, search.ladder(blurred_left).tolist())
    seals = seals_of(FLEET, announce, FLEET.active)
    totals_kw = (crossing_at - 0.5 - np.searchsorted(GRID, announce.probes)) * kw_a_cell
    cells = [int(kw * UNITS_PER_KW) + seals.cell(column) for column, kw in enumerate(totals_kw)]
    row = b"".join(cell.to_bytes(16, "little", signed=True) for cell in cells) + bytes(32)
    proofs, points = proved_points(FLEET, announce, FLEET.active)
    auditor.receive(proofs)
    inputs = [point.data for point in points]
    return SealedTotals(
        announce, search.window, pack_flags(FLEET.active), b"", [row], inputs, [], 0.0, "tree"
    )


def unseal(auditor, sealed, search, dies_after=math.inf):
    """What a leader asks for, none of which may be refused, and what it finds."""
    unsealing, asked = Unsealing(FLEET, sealed, search, auditor.standing()), []
    while len(asked) < dies_after and (request := unsealing.next_request(0)):
        reply = auditor.ask(request)
        assert not refused(reply)
        unsealing.enter(request, reply)
        asked += [(column, request.exact) for column in request.columns]
    return asked, unsealing.finding()


def new_search(homes=HOMES):
    return Search(LIMITS, homes, GRID[1000])


passes = st.tuples(st.integers(1, len(GRID) - 1), st.integers(0, 12))


@pytest.mark.slow
@settings(max_examples=40, deadline=None, derandomize=True)
@given(st.lists(passes, min_size=1, max_size=6), st.sampled_from([0.1, 5.0, 1000.0]))
def test_the_price_is_found_wherever_it_moves_between_passes_and_a_successor_repeats_for_free(story, slope):
    auditor, search = Replica(FLEET), new_search()
    for number, (crossing_at, dies_after) in enumerate(itertools.islice(itertools.cycle(story), 16), 1):
        sealed = summed(auditor, search, number, crossing_at, slope)
        first, _ = unseal(auditor, sealed, search, dies_after)
        second, finding = unseal(auditor, sealed, search := new_search())
        assert second[: len(first)] == first
        assert len(set(second)) == len(second)
        if any(exact for _, exact in second):
            break
        search.move_window()
    assert (finding.price_lo, finding.price_hi) == (GRID[crossing_at - 1], GRID[crossing_at])


@pytest.mark.parametrize("dies_after", [3, 9, 12])
@pytest.mark.parametrize(
    ("crossing_at", "slope"), [(1, 1000.0), (1003, 1000.0), (len(GRID) - 2, 1000.0), (300, 5.0)]
)
def test_a_fleet_on_large_hosts_is_summed_once_wherever_the_price_has_gone(crossing_at, slope, dies_after):
    auditor, (search, successors) = (
        Replica(FLEET),
        (Search(LIMITS, 25_000, GRID[1000], hosts=50) for _ in "12"),
    )
    sealed = summed(auditor, search, 1, crossing_at, slope)
    first, _ = unseal(auditor, sealed, search, dies_after)
    second, finding = unseal(auditor, sealed, successors)
    assert second[: len(first)] == first
    assert (finding.price_lo, finding.price_hi) == (GRID[crossing_at - 1], GRID[crossing_at])


def test_a_successor_finishes_the_exact_pass_although_its_own_directory_means_a_larger_blur():
    auditor, search = Replica(FLEET), new_search()
    kw_a_cell = 2.1 * blur_kw(HOMES) / (1000 - search.window.low)
    sealed = summed(auditor, search, 1, 1000, kw_a_cell)
    asked, _ = unseal(auditor, sealed, search, dies_after=3)
    assert [exact for _, exact in asked] == [False, False, True]
    _, finding = unseal(auditor, sealed, new_search(homes=10 * HOMES))
    assert finding.price_hi == GRID[1000]


@pytest.mark.parametrize(
    ("has_moved", "is_older", "blurred"),
    [(True, False, [7]), (False, False, [2]), (True, True, [1, 1])],
    ids=["a moved window", "a first guess", "an auditor that opens one column"],
)
def test_one_request_proves_a_window_and_aims_within_a_moved_one(has_moved, is_older, blurred):
    auditor, search, answered = Replica(FLEET), new_search(), {False: [], True: []}
    search.has_moved = has_moved
    unsealing = Unsealing(FLEET, summed(auditor, search, 1, 1030, 1000.0), search, auditor.standing())
    while request := unsealing.next_request(0):
        reply = auditor.ask(replace(request, also=[]) if is_older else request)
        unsealing.enter(request, reply)
        answered[request.exact].append(len(reply.totals))
    assert answered[False] == blurred and answered[True] == [1] * (2 if blurred == [7] else 5)
    assert unsealing.finding().price_hi == GRID[1030]
    exact = np.searchsorted(GRID, [each.price for each in auditor.standing().openings if each.exact])
    assert (np.abs(exact - 1030).max() <= 2) == (blurred == [7])

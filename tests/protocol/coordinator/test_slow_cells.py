"""A cell leaves a slow concentrator only for one at which it should be quicker."""

import pytest

from hushgrid.protocol.coordinator.slow_cells import SlowCells
from hushgrid.protocol.messages.times import CellTimes

CELLS = range(1, 8)
"""Each begins at the concentrator of its own number, and there is no spare."""


def moves_with(took_s, begun_s=lambda cell: 0.0):
    """`took_s` takes a concentrator and its cells. Returns each move's cell and its new concentrator."""
    slow, runners, moves = SlowCells(), {cell: cell for cell in CELLS}, []
    for interval in range(30):
        times = {}
        for cell, runner in runners.items():
            bids_s = begun_s(cell) + took_s(runner, [each for each in CELLS if runners[each] == runner])
            times[cell] = CellTimes(0.0, bids_s, begun_s(cell), bids_s)
        slow.note_times(times, runners)
        if move := slow.next_move(interval, runners, CELLS):
            runners[move[0]] = move[1][0]
            moves.append((move[0], move[1][0]))
    return moves


@pytest.mark.parametrize(("slowness", "moves"), [(2.0, []), (3.0, [(1, 2)])])
def test_a_busy_concentrator_takes_a_second_cell_only_if_both_are_then_quicker(slowness, moves):
    assert moves_with(lambda runner, cells: len(cells) * (slowness if runner == 1 else 1.0)) == moves


def test_a_cell_that_is_as_slow_elsewhere_goes_back():
    assert moves_with(lambda _, cells: len(cells) + 2.0 * (1 in cells)) == [(1, 2), (1, 1)]


def test_a_wait_for_missing_hosts_does_not_count_against_a_concentrator():
    assert moves_with(lambda _, cells: len(cells), begun_s=lambda cell: 14.0 * (cell == 1)) == []

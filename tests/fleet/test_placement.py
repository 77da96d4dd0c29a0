"""Each cell has a first broker, a concentrator beside that, and a standby that fails apart from it."""

from collections import Counter

import pytest
from msgspec.structs import replace

from hushgrid.fleet.directory.index import CellRow, DirectoryIndex
from hushgrid.fleet.directory.placement import first_brokers, placed

SITES = "abc"


def laid_out(cells, concentrators, last=None, sites=SITES, retired=()):
    pairs = 1 + -(-cells // 6)
    row = CellRow(version=1, homes=9, agents=9, pair=0, concentrator=None, standby=None, roll=b"", keys=b"")
    counts = {"concentrator": concentrators, "broker": 2 * pairs}
    index = DirectoryIndex(
        cells=(row, *(replace(row, pair=1 + cell % (pairs - 1)) for cell in range(cells))),
        concentrators=tuple("" if n in retired else f"c:{n + 1}" for n in range(concentrators)),
        brokers=tuple((f"x:{n + 1}", f"y:{n + 1}") for n in range(pairs)),
        sites=tuple((f"{role}-{n}", sites[n % len(sites)]) for role in counts for n in range(counts[role])),
    )
    return replace(index, cells=placed(index, last or DirectoryIndex()))


def moved(before, after):
    return sum(
        old.concentrator != new.concentrator for old, new in zip(before.cells, after.cells, strict=False)
    )


def test_a_healthy_pass_stays_in_one_site_and_the_loads_are_even():
    index = laid_out(800, 135)
    rows, firsts = index.cells[1:], first_brokers([row.pair for row in index.cells], index.brokers)[1:]
    brokers = [2 * row.pair + first for row, first in zip(rows, firsts, strict=True)]
    assert [row.concentrator % 3 for row in rows] == [broker % 3 for broker in brokers]
    assert {*Counter(brokers).values()} == {2, 3}
    assert {*Counter(row.concentrator for row in rows).values()} == {5, 6}
    assert index.cells[0].concentrators == ()


@pytest.mark.parametrize("lost", range(3))
def test_a_lost_sites_cells_are_spread_evenly_over_the_others(lost):
    rows = laid_out(800, 135).cells[1:]
    loads = Counter(next(n for n in row.concentrators if n % 3 != lost) for row in rows)
    assert len(loads) == 90 and max(loads.values()) <= 9


def test_with_one_site_the_standby_is_another_concentrator_if_there_is_one():
    assert [row.concentrators for row in laid_out(3, 2, sites="a").cells] == [(), (0, 1), (1, 0), (0, 1)]
    assert [row.concentrators for row in laid_out(2, 1, sites="a").cells] == [(), (0,), (0,)]


def test_one_more_concentrator_moves_no_more_than_twice_an_even_share():
    index = laid_out(200, 30)
    for concentrators in range(31, 45):
        before, index = index, laid_out(200, concentrators, index)
        own = sum(row.concentrator == concentrators - 1 for row in index.cells)
        assert 3 <= own <= moved(before, index) <= 2 * 200 / concentrators + 1  # some go back to their site


def test_only_its_own_cells_move_when_one_is_retired():
    before = laid_out(200, 30)
    after = laid_out(200, 30, before, retired={4})
    assert moved(before, after) == sum(row.concentrator == 4 for row in before.cells)
    assert not any(4 in row.concentrators for row in after.cells)

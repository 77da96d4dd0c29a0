"""Nodes hold no more as intervals pass, and the census would show it if they did."""

import gc
from collections import Counter

from benchmarks.growth.census import census, risers
from benchmarks.growth.simulated import Market
from hushgrid.protocol.cell.cell_pass import CellPass
from hushgrid.protocol.cell.preparation import Preparation
from hushgrid.protocol.cell.waiting import Waiting


def test_a_cell_frees_its_passes_without_the_garbage_collector(request) -> None:
    def held() -> Counter[type]:
        return Counter(type(each) for each in gc.get_objects() if type(each) in (CellPass, Preparation))

    request.addfinalizer(gc.enable)
    market = Market()
    gc.collect()
    gc.disable()
    market.play_until(2)
    before = held()
    gc.collect()
    assert [record.status for record in market.cluster.ledger.records] == ["fresh"] * 2
    assert held() == before


def test_a_census_names_the_attribute_that_keeps_growing() -> None:
    waiting, counts = Waiting(list, bool), []
    for _ in range(3):
        waiting._pending.append(bytes(1000))
        counts.append(census([waiting], lambda each: isinstance(each, type)))
    assert [line.partition(":")[0] for line in risers(counts, 1000)] == ["Waiting._pending"]

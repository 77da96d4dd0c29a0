import numpy as np

from hushgrid.protocol.coordinator.retries import Retries
from hushgrid_testbed.simulator.cluster import make_fleet


def retries(homes: int, min_homes: int = 1, inherited: bool = False) -> tuple[Retries, np.ndarray]:
    agents = np.arange(homes + 5)
    fleet = make_fleet(agents >= homes, agents % 4, 0, 100, min_homes=min_homes)
    return Retries(fleet, inherited), fleet.active.copy()


def test_only_a_retry_that_would_differ_by_a_few_homes_benches_some() -> None:
    cover, everyone = retries(8001)
    assert not len(cover.bench(everyone, 1))
    cover.totalled(everyone)
    agents = np.arange(len(everyone))
    assert not len(cover.bench(everyone, 1)) and not len(cover.bench(agents >= 20, 1))
    first = cover.bench(agents >= 1, 1)
    assert len(set(first)) == 20 and first.max() < 8001
    cover.totalled((agents >= 1) & ~np.isin(agents, first))
    assert set(cover.bench(agents >= 1, 2)) == set(first)
    assert len(set(cover.bench(agents >= 2, 3)) - set(first)) >= 15


def test_a_fleet_that_can_bench_never_singles_out_a_home_whatever_min_homes_is() -> None:
    cover, everyone = retries(8000)
    cover.totalled(everyone)
    assert not len(cover.bench(everyone, 1))
    assert cover.singles_out(np.arange(len(everyone)) >= 1)


def test_a_new_leader_assumes_that_a_total_was_taken() -> None:
    cover, everyone = retries(400_000, inherited=True)
    assert len(cover.bench(everyone, 1)) == 100


def test_nobody_is_benched_who_would_stand_out_or_be_missed() -> None:
    for homes, min_homes in ((3000, 1), (8000, 7990)):
        cover, everyone = retries(homes, min_homes, inherited=True)
        assert not len(cover.bench(everyone, 1))


def test_a_total_may_differ_by_no_home_or_by_many() -> None:
    cover, everyone = retries(500, min_homes=100)
    cover.totalled(everyone)
    agents = np.arange(len(everyone))
    refused = [cover.singles_out((agents >= lost) & (agents < 503)) for lost in (0, 1, 9, 10)]
    assert refused == [False, True, True, False]


def test_a_total_that_was_refused_forces_a_bench() -> None:
    """A home that answers the roll and then sits out for want of cover would otherwise block every retry."""
    cover, everyone = retries(8000)
    cover.totalled(everyone)
    assert not len(cover.bench(everyone, 1))
    assert cover.singles_out(np.arange(len(everyone)) >= 1)
    assert len(cover.bench(everyone, 2)) == 20


def test_the_bench_follows_the_draw_and_covers_every_earlier_total() -> None:
    def bench(draw: int, missing: int) -> set[int]:
        cover, everyone = retries(8100)
        agents = np.arange(len(everyone))
        cover.totalled(everyone)
        cover.totalled(agents >= 500)
        return set(cover.bench(agents >= missing, draw))

    assert len(bench(1, missing=19)) == 20 and not bench(1, missing=20)
    assert bench(1, missing=19) != bench(2, missing=19)

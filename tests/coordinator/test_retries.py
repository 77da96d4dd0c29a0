import numpy as np

from hushgrid.coordinator.retries import Retries
from hushgrid.harness.simulator.cluster import make_fleet


def retries(homes: int, min_homes: int = 1, inherited: bool = False) -> tuple[Retries, np.ndarray]:
    agents = np.arange(homes + 5)
    fleet = make_fleet(agents >= homes, agents % 4, 0, 100, min_homes=min_homes)
    return Retries(fleet, inherited), fleet.active.copy()


def test_only_a_retry_benches_homes_and_never_the_same_ones() -> None:
    cover, everyone = retries(8000)
    assert not len(cover.bench(everyone, 1))
    cover.totalled(everyone)
    first, second = cover.bench(everyone, 1), cover.bench(everyone, 2)
    assert len(set(first)) == 20 and first.max() < 8000 and set(first) != set(second)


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

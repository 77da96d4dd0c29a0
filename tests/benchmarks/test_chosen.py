"""The attacks on one chosen home win where they should, and a blur stops them."""

from functools import cache, partial

import numpy as np
import pytest

from benchmarks.privacy import chosen, chosen_sums, thin_sets
from hushgrid.market.search import blur_kw
from hushgrid.protocol.auditor import rules
from hushgrid_testbed.attack.slow.regression import INTERVALS_A_DAY

HOMES, KNOWN = 3000, 1500


@pytest.fixture(scope="module")
def day() -> chosen.Week:
    return chosen.Week.of("closed loop", HOMES, INTERVALS_A_DAY)


def test_a_blur_is_as_large_as_the_study_needs() -> None:
    assert chosen.blurs_kw(50_000).std() == pytest.approx(blur_kw(50_000) / 3, rel=0.05)


@pytest.mark.slow
def test_a_second_set_tells_much_if_exact_and_next_to_nothing_if_blurred(day: chosen.Week) -> None:
    exact, blurred = (
        chosen.judge(rows, day.truth_kw, KNOWN) for rows in (100 * day.mean_kw, chosen.two_sets(day, 400_000))
    )
    assert all(tally.gain > 0.2 for tally in exact)
    assert all(abs(tally.gain) < 0.01 for tally in blurred)


@pytest.mark.slow
def test_the_crowds_error_is_as_large_as_that_of_real_sums(day: chosen.Week) -> None:
    real_kw = chosen_sums.real_errors_kw("closed loop", HOMES, INTERVALS_A_DAY, [0.02], times=20)[0]
    expected = np.trace(chosen.crowd_error(day, HOMES, 0.02, chosen.OFTEN))
    assert np.mean(np.sum(real_kw**2, axis=1)) == pytest.approx(expected, rel=0.3)


@pytest.mark.slow
def test_half_of_the_fleet_is_no_cover_and_nine_tenths_is() -> None:
    alone = {(share, device): last for share, device, *_, last in thin_sets.study(HOMES, range(100, 101))}
    assert alone["50%", "battery"] == "100.0 / 100.0"
    assert alone["90%", "battery"] == "0.0 / 0.0"


@cache
def through_the_census(is_signed: bool) -> dict[str, np.ndarray]:
    """By share: the most that is gained on each target, and the share that is read exactly, in points."""
    choose = partial(thin_sets.cover_by_the_census, is_signed=is_signed)
    rows = [*thin_sets.study(20_000, range(100, 101), thin_sets.SHARES_FOR_THE_CENSUS, choose)]
    points = np.array([[float(cell.split()[0]) for cell in row[2:]] for row in rows])
    return {share: points[[row[0] == share for row in rows]].max(axis=0) for share in ("45%", "75%")}


@pytest.mark.slow
def test_with_the_boards_count_members_who_claim_every_kind_expose_no_home() -> None:
    assert (through_the_census(is_signed=True)["75%"] < 1).all()
    assert through_the_census(is_signed=True)["45%"][-1] < 1
    assert through_the_census(is_signed=False)["45%"][-1] > 50


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="few owners of a car respond at some prices")
def test_nor_do_they_gain_a_point_while_the_share_is_lowered_for_an_outage() -> None:
    assert (through_the_census(is_signed=True)["45%"] < 1).all()


@pytest.mark.slow
def test_a_week_of_blurred_second_sets_gains_under_a_point_in_a_small_fleet(day: chosen.Week) -> None:
    week_of_blurs = chosen.two_sets(day, HOMES, 7 * INTERVALS_A_DAY)
    assert all(tally.gain < 0.01 for tally in chosen.judge(week_of_blurs, day.truth_kw, KNOWN))


@pytest.mark.slow
@pytest.mark.parametrize("homes", [50_000, 400_000])
def test_a_year_of_looks_adds_under_a_point_but_not_with_the_samples_own_blur(
    day: chosen.Week, homes: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    days, errors = 364, np.random.default_rng(0).standard_normal((HOMES - KNOWN, 1000))
    patient = chosen.left_out(day, homes, 0.02, chosen.SELDOM) * np.sqrt(days)

    def most_added() -> float:
        both = np.hstack([patient, chosen.in_looks(day, homes, days * INTERVALS_A_DAY)])
        today, with_looks = (
            chosen.judge(rows, day.truth_kw, KNOWN, errors[:, : rows.shape[1]]) for rows in (patient, both)
        )
        return max(after.gain - before.gain for before, after in zip(today, with_looks, strict=True))

    assert most_added() < 0.01
    monkeypatch.setattr(rules, "blur_kw", lambda enrolled: blur_kw(enrolled // 10))
    assert most_added() > 0.01

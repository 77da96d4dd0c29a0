"""The import keeps to what was asked for, by a meter of its own, while homes leave, return and hold."""

import pytest
from msgspec.structs import replace

from hushgrid.console.metered import metered
from hushgrid.market.connection import Terms
from hushgrid.market.events import Call
from hushgrid.market.reliefs import ReliefCall
from hushgrid.market.shaping import Nomination
from hushgrid.protocol.auditor import auditor, rules
from tests.protocol.simulated.grid import order
from tests.protocol.simulated.metered_town import BEHIND, TERMS, Town, usual_rows

MOST = [0, 1, 2, 3]
PRICES_TOLERANCE_KW = 1.5
"""What the batteries move within the tolerance of a price."""
DRIFT_KW = [0, 0, 0, 20, 40, 60, 80, 80, 80, 80]


def read_kw(town: Town) -> list[float | None]:
    return [row.metered_kw for row in metered(town.records)][:-1]


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("is_the_homes_own", [False, True])
def test_what_the_meter_gains_while_devices_hold_moves_nobody_afterwards(sign, is_the_homes_own):
    def rows(home, at):
        kw = sign * DRIFT_KW[at] / 40 * (is_the_homes_own and at >= 7)
        return [*usual_rows(home, at), ("oven", kw, kw, 0, 0)]

    other_kw = [100 + sign * kw * (at < 7 or not is_the_homes_own) for at, kw in enumerate(DRIFT_KW)]
    town = Town([100] * 10, other_kw, rows_of=rows, away={3: (MOST, 4)}).play()
    assert town.stale() == [3, 4, 5, 6]
    assert town.import_kw[6:] == pytest.approx([280 + sign * 80] * 4, abs=PRICES_TOLERANCE_KW)
    assert read_kw(town) == pytest.approx(town.import_kw[:-1], abs=0.01)


@pytest.mark.parametrize("price", [40, 160])
def test_a_step_of_the_price_during_stale_intervals_is_followed_within_the_ramp_limit(price):
    town = Town([100] * 5 + [price] * 5, [100 + kw for kw in DRIFT_KW], away={3: (MOST, 4)}).play()
    assert max(map(abs, town.moves_kw()[1:])) == pytest.approx(20, abs=0.5)


@pytest.mark.parametrize("hosts", [[0, 1], [3, 4], [5, 6]])
def test_homes_that_leave_and_return_move_nobody_else(hosts):
    town = Town([100] * 9, [100] * 9, ramp_kw=10, away={3: (hosts, 3)}).play()
    assert [record.homes for record in town.records] == [50] * 3 + [40] * 3 + [50] * 3
    assert town.import_kw == pytest.approx([280] * 9, abs=PRICES_TOLERANCE_KW)
    assert read_kw(town) == pytest.approx(town.import_kw[:-1], abs=0.01)


def test_homes_that_return_move_nobody_else_above_a_soft_target():
    town = Town([80] * 9, [100] * 9, 10, Terms(200.0, 1000.0, peak_price=20.0), away={3: ([5, 6], 3)}).play()
    assert town.import_kw[1:] == pytest.approx([280] * 8, abs=PRICES_TOLERANCE_KW)


def test_a_host_that_misses_every_other_interval_does_not_hold_the_price():
    town = Town([100] * 3 + [130] * 8, [100] * 11, away={at: ([3], 1) for at in range(3, 11, 2)}).play()
    assert [record.homes for record in town.records[3:]] == [45, 50] * 4
    assert town.records[-1].price == pytest.approx(130, rel=0.01)


def returning_with_cars(terms: Terms, worth: float) -> Town:
    def rows(home, at):
        return [("base", 2, 2, 0, 0), *[("car", 5, 0, worth - 10, worth)] * (home < 10 and at >= 5)]

    return Town([100] * 7, [100] * 7, 10, terms, rows_of=rows, away={2: ([0, 1], 3)}).play()


@pytest.mark.parametrize("worth", [200, 450])
@pytest.mark.parametrize("terms", [Terms(200.0, 200.0), Terms(200.0, 900.0, peak_price=400.0)])
def test_new_load_of_homes_that_return_passes_no_limit_or_target(terms, worth):
    assert max(returning_with_cars(terms, worth).import_kw) <= 1.03 * 200


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="new load is taken for that of homes that return"
)
def test_new_load_of_homes_that_return_keeps_to_the_ramp_limit():
    assert max(returning_with_cars(TERMS, 200).moves_kw()) <= 1.02 * 10


def test_a_cap_that_begins_as_homes_leave_is_not_put_off():
    town = Town([100] * 5, [100] * 5, 10, away={3: ([3, 4], 2)})
    order(town.play(3).cluster, terms={"target_kw": 240.0})
    assert town.play().import_kw[3] <= 1.05 * 240


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the number of homes is compared")
def test_homes_that_return_as_others_leave_move_nobody_else():
    town = Town([100] * 7, [100] * 7, 10, away={3: ([0], 2), 5: ([6], 2)}).play()
    assert max(map(abs, town.moves_kw())) <= 10


def test_the_target_is_kept_while_homes_leave_and_return_with_no_ramp_limit():
    town = Town([40] * 9, [100] * 9, 0, replace(TERMS, target_kw=300.0), away={4: ([3, 4], 2)}).play()
    assert 285 < town.import_kw[6] < 300.5  # those that return draw more than the mean, which is guessed
    assert town.import_kw[1:6] + town.import_kw[7:] == pytest.approx([300] * 7, abs=0.5)
    assert read_kw(town) == pytest.approx(town.import_kw[:-1], abs=0.01)


@pytest.mark.parametrize(("count", "later_kw"), [(6, 390), (3, 370), (6, 170)])
def test_a_period_keeps_its_mean_before_a_step_that_the_ramp_limit_cannot_take(count, later_kw):
    periods = Nomination(3, 3 + count, 280.0, 100.0, 100.0), Nomination(3 + count, 15, later_kw, 100.0, 100.0)
    town = Town([100] * 10, [100] * 10, 10, nominations=periods).play()
    assert town.mean_kw(3, 3 + count) == pytest.approx(280, abs=0.5)


def test_a_period_keeps_its_mean_by_all_of_the_meters_readings():
    town = Town(
        [100] * 10, [100] * 10, nominations=(Nomination(3, 9, 300.0, 100.0, 100.0),), swing_kw=12
    ).play()
    assert town.mean_kw(3, 9) == pytest.approx(302, abs=0.5)  # the last interval's swing comes too late
    assert read_kw(town) == pytest.approx(town.import_kw[:-1], abs=0.01)


def test_an_auditor_that_knows_no_mean_is_given_records_without_it(monkeypatch):
    parsed = auditor._parsed

    def as_the_last_release(request):
        if (record := parsed(request)) != record.without_the_newest_fields():
            raise rules.Refused("malformed")
        return record

    monkeypatch.setattr(auditor, "_parsed", as_the_last_release)
    town = Town([100] * 6, [100] * 6, away={3: (MOST, 1)}, swing_kw=12)
    order(town.cluster, terms={"export_spread": 8})
    assert town.play().stale() == [3] and len(town.records) == 6
    assert read_kw(town) == pytest.approx([268] * 5, abs=0.5)


@pytest.mark.parametrize(
    ("guard_kw", "import_kw", "price"), [(450, 360, 60), (330, 330, 75), (200, 200, 140)]
)
def test_the_premium_applies_only_above_the_guard(guard_kw, import_kw, price):
    town = Town([40] * 4, [100] * 4, 0, Terms(250.0, 1000.0, peak_price=20.0))
    order(town.cluster, call=Call(240, 252, 150.0, guard_kw))
    town.play()
    assert (town.import_kw[-1], town.records[-1].price) == pytest.approx((import_kw, price), abs=0.5)


def test_devices_that_tie_with_the_peak_price_do_not_take_the_import_over_the_guard():
    town = Town(
        [40] * 3,
        [100] * 3,
        0,
        Terms(250.0, 1000.0, peak_price=20.0),
        rows_of=lambda *_: [("car", 9, 0, 60, 60)],
    )
    order(town.cluster, call=Call(240, 252, 150.0, 300.0))
    assert 250 <= town.play().import_kw[-1] <= 300


def cars(share: float, from_price: float):
    def rows(home, at):
        car = [("car", 4 / share, 0, from_price, from_price + 40)] * (home < BEHIND.start + 5 * share)
        return [("base", 4, 4, 0, 0), *car] if home in BEHIND else usual_rows(home, at)

    return rows


@pytest.mark.parametrize("share", [0.2, 0.6, 1.0])
@pytest.mark.parametrize("from_price", [40, 200], ids=["the price falls", "it begins over"])
def test_a_relief_keeps_its_limit_whatever_share_of_its_homes_responds(share, from_price):
    town = Town([100] * 6 + [30] * 10, [100] * 16, 0, rows_of=cars(share, from_price))
    order(town.cluster, relief=ReliefCall(7, 5, 3, 16, 30.0))
    loads_kw = town.play().load_kw
    assert max(loads_kw[5:]) <= 1.02 * 30 and loads_kw[-1] > (24 if share < 0.5 else 29)


def test_a_relief_that_is_called_after_the_last_reading_holds_its_homes_until_the_next():
    town = Town([100] * 8, [100] * 8, 0, rows_of=cars(1.0, 200), silent=(2,)).play(3)
    order(town.cluster, relief=ReliefCall(7, 5, 4, 12, 37.0))
    assert town.play().load_kw[4:6] == pytest.approx([40, 35])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any home may take a step up")
def test_a_relief_gives_its_room_at_once_to_the_few_homes_that_want_it():
    town = Town([100] * 4 + [30] * 6, [100] * 10, 0, rows_of=cars(0.2, 40))
    order(town.cluster, relief=ReliefCall(7, 5, 3, 10, 30.0))
    assert town.play().load_kw[-1] >= 0.98 * 30


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its homes bid before that record is made")
def test_a_relief_that_is_ended_in_the_interval_before_its_start_moves_no_home():
    town = Town([100] * 6, [100] * 6, 0, rows_of=cars(1.0, 200))
    order(town.cluster, relief=ReliefCall(7, 5, 4, 12, 37.0))
    order(town.play(4).cluster, end_relief=4)
    assert town.play().load_kw == pytest.approx([40] * 6)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="small loads are spent after the first step")
def test_a_relief_is_as_quick_where_one_home_has_a_car_and_the_others_small_loads():
    def rows(home, at):
        return (
            [("load", 20 if home == BEHIND.start else 2, 0, 200, 240)]
            if home in BEHIND
            else usual_rows(home, at)
        )

    town = Town([100] * 8, [100] * 8, 0, rows_of=rows)
    order(town.cluster, relief=ReliefCall(7, 5, 3, 8, 8.0))
    assert town.play().load_kw[6] <= 1.02 * 8

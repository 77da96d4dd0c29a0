"""A few unusual hours don't change what devices take to be cheap or dear on the next day."""

import numpy as np
import pytest

from hushgrid.market.outlook import DAY, FIRST_OUTLOOK, HOUR, outlook_from

WAVE = np.sin(np.linspace(0, 2 * np.pi, DAY, endpoint=False))


def with_added(prices, added, first_h, hours):
    hour = np.arange(DAY) // HOUR
    return prices + added * ((hour >= first_h) & (hour < first_h + hours))


def by_hour(prices):
    return {DAY + first: float(prices[first]) for first in range(0, DAY, HOUR)}


@pytest.mark.parametrize("added", [150, 400, 17_000, -600])
@pytest.mark.parametrize("hours", [3, 4, 6])
@pytest.mark.parametrize("first_h", [3, 17])
def test_a_few_unusual_hours_hardly_move_the_spread(added, hours, first_h):
    day = 100 + 15 * WAVE
    plain, after = (outlook_from([*each], DAY) for each in (day, with_added(day, added, first_h, hours)))
    assert 0.75 * plain.spread < after.spread < 1.1 * plain.spread
    assert after.usual_price == pytest.approx(plain.usual_price, rel=0.07)


def test_on_a_day_of_wide_swings_the_coming_days_prices_bound_it():
    day = 80 + 100 * WAVE
    plain = outlook_from([*day], DAY, day_ahead=by_hour(day))
    event = dict.fromkeys(range(DAY + 17 * HOUR, DAY + 21 * HOUR, HOUR), 400.0)
    after = outlook_from([*with_added(day, 400, 17, 4)], DAY, day_ahead=by_hour(day), premiums=event)
    assert after.spread == pytest.approx(plain.spread, rel=0.05)


def test_a_dear_evening_that_is_still_to_come_does_not_widen_it():
    day = 100 + 15 * WAVE
    ahead = outlook_from([*day], DAY, day_ahead=by_hour(with_added(day, 400, 17, 3)))
    assert ahead.spread == outlook_from([*day], DAY).spread and max(ahead.forecast) > 450


def test_an_ordinary_day_keeps_all_of_its_prices():
    day = 80 + 100 * WAVE
    assert outlook_from([*day], DAY).spread == pytest.approx(np.ptp(np.quantile(day, (0.1, 0.9))))
    assert outlook_from([], 0)[:3] == pytest.approx(FIRST_OUTLOOK[:3])


def test_a_lasting_rise_is_followed_within_a_day():
    assert outlook_from([100.0] * DAY + [900.0] * (DAY // 2 + 1), 2 * DAY)[1:3] == (900, 180)

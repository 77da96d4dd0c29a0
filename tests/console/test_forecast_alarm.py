"""The console says when homes plan without day-ahead prices."""

import pytest

from hushgrid.market.price_marks import PriceMark, Stretch
from tests.console.posting import alarms


@pytest.mark.parametrize(
    ("word", "has_posts", "said"),
    [
        ("run_out", False, "has none for the coming day"),
        ("no_file", True, "names no `day_ahead` file"),
        pytest.param("no_file", False, None, id="a flat tariff"),
        pytest.param("", True, None, id="a follower, or an older auditor"),
        ("given", True, None),
    ],
)
def test_an_outlook_with_no_day_ahead_prices_is_an_alarm(site, word, has_posts, said):
    site.commit(price_mark=PriceMark.of([Stretch(1, 13, 1)], 0, is_lost=False) if has_posts else None)
    site.report(day_ahead=word)
    message = alarms(site).get("no_day_ahead")
    assert said in message if said else message is None

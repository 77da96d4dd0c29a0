"""If every copy of a confirmed price is gone, its interval is not cleared at another."""

import random
import time

import pytest

from hushgrid.ledger.export import from_jsonl, jsonl_lines
from hushgrid.transport.deposits import Deposits
from tests.console.posting import FIRST, OUT, SECOND, back_up, gate, post, post_price, restore
from tests.console.support import GRID, HOMES, Site

TARIFF = GRID.wholesale_price


def clear(site: Site, gates: int = 1) -> list[float | None]:
    """Commits the next records, and returns their wholesale prices. It is None where the leader refuses."""
    prices = []
    for _ in range(gates):
        at_gate = site.at_gate()
        site.commit(**at_gate.figures(None, (0.0, 0.0), 0.0))
        prices.append(None if at_gate.lacks_its_price else at_gate.bid.wholesale_price)
    return prices


@pytest.fixture
def priced(site):
    """Intervals 0 to 11 cost 300, and the first has its record."""
    post_price(site, 300, first_interval=0)
    assert clear(site) == [300]
    return site


def test_prices_that_merely_run_out_or_have_gaps_give_way_to_the_configs(priced):
    post_price(priced, 70, first_interval=14)
    assert clear(priced, 26) == [300] * 11 + [TARIFF] * 2 + [70] * 12 + [TARIFF]


def test_only_intervals_that_are_posted_again_clear_until_the_lost_prices_would_have_ended(
    priced, monkeypatch
):
    post_price(priced, 300, first_interval=12)
    clear(priced)
    priced.lose_posts()
    assert clear(priced, 2) == [None] * 2
    monkeypatch.setattr(time, "time", lambda real=time.time: real() - 3600)
    post_price(priced, 310, first_interval=6)
    assert clear(priced, 21) == [None] * 2 + [310] * 12 + [None] * 6 + [TARIFF]


def test_tomorrows_prices_do_not_hide_the_loss_of_todays(priced):
    priced.lose_posts()
    post_price(priced, 70, first_interval=12)
    assert clear(priced, 12) == [None] * 11 + [70]


def test_an_older_backups_price_does_not_clear_but_the_newest_does(priced):
    older = back_up(priced)
    post_price(priced, 500, first_interval=0)
    clear(priced)
    newest = back_up(priced)
    priced.lose_posts()
    restore(older, priced)
    assert clear(priced) == [None]
    restore(newest, priced)
    assert clear(priced) == [500]


def test_the_mark_is_hashed_stored_and_exported(priced):
    head = priced.ledger.head()
    assert [each[:2] for each in head.price_mark.stretches()] == [(1, 12)]
    assert not head.later_fields and b"prices" in head.header
    assert [*from_jsonl(jsonl_lines([head]))] == [head]


def test_the_auditor_has_a_price_before_its_answer_or_the_answer_says_so(site, auditor):
    body = {"first_interval": 0, "prices": [300], "per": "MWh"}
    confirmed = site.client(site.board()).post("/api/prices", json=body)
    assert confirmed.status_code == 200 and "at_auditor" not in confirmed.json()
    site.lose_posts()
    assert clear(site) == [300]
    auditor.clear()
    pending = site.client(site.board()).post("/api/prices", json=body)
    assert pending.status_code == 202 and pending.json()["at_auditor"] is False


def test_every_console_shows_a_price_as_pending_until_the_auditor_has_it(site, auditor):
    def pending(board) -> list[float]:
        client = site.client(board)
        prices = [each["price"] for each in client.get("/api/prices").json() if each.get("pending")]
        assert client.get("/api/controls").json()["prices_pending"] == bool(prices)
        return prices

    board = site.board()
    post_price(site, 300, first_interval=0)
    assert pending(board) == []
    away = auditor.pop()
    post_price(site, 500, first_interval=6)
    assert pending(board) == [500]
    auditor.append(away)
    board.poll_auditor()
    assert pending(board) == pending(site.board()) == []


NOBODY_KNOWS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nobody in reach knows the date of the newest recorded change"
)


@pytest.mark.parametrize("auditor_is_away", [False, pytest.param(True, marks=NOBODY_KNOWS)])
def test_a_slow_clock_and_an_empty_ledger_put_no_order_before_a_recorded_one(
    site, auditor, tmp_path, monkeypatch, auditor_is_away
):
    post(site, (FIRST, OUT))
    gate(site)
    (tmp_path / "wiped").mkdir()
    wiped = Site(tmp_path / "wiped")
    monkeypatch.setattr(time, "time", lambda real=time.time: real() - 3600)
    away = [auditor.pop()] if auditor_is_away else []
    post(wiped, (SECOND, OUT))
    auditor.extend(away)
    wiped.ledger.append(site.ledger.head())
    assert gate(wiped).generators_out == (HOMES, HOMES + 1)


def test_nor_do_later_prices_hide_their_loss(site):
    post_price(site, 300, first_interval=3)
    clear(site)
    site.lose_posts()
    post_price(site, 70, first_interval=15)
    assert clear(site, 15) == [TARIFF] * 2 + [None] * 12 + [70]


def test_nor_does_an_auditor_that_hangs_up_once(priced, monkeypatch):
    priced.lose_posts()
    with monkeypatch.context() as patch:
        patch.setattr(Deposits, "replicas", lambda _: {0: "auditor"})
        patch.setattr(Deposits, "answers_to", lambda *_: [b""])
        clear(priced)
    assert clear(priced) == [None]


@pytest.mark.parametrize("seed", range(4))
def test_an_interval_is_stale_exactly_if_its_confirmed_price_is_gone(site, seed):
    draw, confirmed, held = random.Random(seed), {}, {}
    for interval in range(24):
        if draw.random() < 0.15:
            site.lose_posts()
            held.clear()
        for _ in range(draw.choice([0, 0, 0, 1, 2])):
            first, price = interval + draw.randrange(12), draw.randrange(200, 900)
            post_price(site, price, first)
            for prices in confirmed, held:
                prices |= dict.fromkeys(range(first, first + 12), price)
        assert clear(site) == [held.get(interval) if interval in confirmed else TARIFF]

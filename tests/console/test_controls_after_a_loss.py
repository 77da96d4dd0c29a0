"""Controls and prices when the ledger's store is wiped or rolled back, and its records then come back."""

import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.console.posting import BACK, FIRST, OUT, SECOND, alarms, gate, post
from tests.console.support import GRID, HOMES, Site, importing


def restore(site: Site, source: Site) -> None:
    for record in source.ledger.read(0, 100):
        site.ledger.append(record)


@pytest.fixture
def wiped(site: Site, tmp_path: Path) -> Site:
    """An empty store. The records of `site` have the first generator out, and a limit of 7,000 kW."""
    site.commit()
    post(site, (FIRST, OUT), ("terms", {"limit_kw": 7000}))
    gate(site)
    (tmp_path / "wiped").mkdir()
    return Site(tmp_path / "wiped")


@pytest.mark.parametrize(
    ("orders", "out", "terms"),
    [
        ([(SECOND, OUT)], (HOMES, HOMES + 1), {"limit_kw": 7000}),
        (
            [(SECOND, OUT), ("terms", {"target_kw": 250}), ("terms", {"target_kw": 240})],
            (HOMES, HOMES + 1),
            {"limit_kw": 7000, "target_kw": 240},
        ),
        ([(FIRST, BACK), ("terms", {"limit_kw": 8000})], (), {}),  # on an empty ledger, these alter nothing
    ],
)
def test_changes_made_before_a_restore_apply_once_on_top_of_the_recorded_ones(
    site, wiped, orders, out, terms
):
    post(wiped, *orders)
    restore(wiped, site)
    controls = gate(wiped)
    assert (controls.generators_out, controls.terms) == (out, replace(GRID.terms, **terms))
    assert gate(wiped) == controls
    changes = wiped.client(wiped.board()).get("/api/controls").json()["changes"]
    assert [each["number"] for each in changes if each["recorded"]] == [*range(2 + len(orders), 0, -1)]
    assert alarms(wiped) == {}


def test_a_store_that_is_rolled_back_does_not_repeat_an_old_change(site):
    site.commit()
    post(site, (FIRST, OUT))
    old = site.ledger.notice("grid")
    gate(site)
    post(site, (FIRST, BACK))
    gate(site)
    site.ledger.post(old, "grid")
    post(site, (SECOND, OUT))
    assert gate(site).generators_out == (HOMES + 1,)
    assert alarms(site) == {}


def test_a_change_that_the_restored_terms_forbid_is_listed_as_refused(site, wiped):
    post(wiped, ("terms", {"target_kw": 7500}), (SECOND, OUT))
    restore(wiped, site)
    controls = gate(wiped)
    assert (controls.terms, len(controls.generators_out)) == (replace(GRID.terms, limit_kw=7000), 2)
    assert "refused: target_kw to 7500" in alarms(wiped)["control_failed"]


def test_a_change_that_a_slow_clock_puts_before_a_recorded_one_raises_an_alarm(site, wiped, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: site.ledger.head().controls.changes[0].at - 1e-5)
        post(wiped, (SECOND, OUT))
    restore(wiped, site)
    assert gate(wiped).generators_out == (HOMES,)
    assert f"lost: generator {HOMES + 1} out" in alarms(wiped)["control_failed"]


def test_a_pending_change_that_is_wiped_raises_an_alarm_until_it_is_made_again(site):
    site.commit()
    board = site.board()
    client = site.client(board)
    assert client.post(f"/api/controls/{FIRST}", json=OUT).status_code == 202
    site.lose_posts()
    post(site, (SECOND, OUT))
    gate(site)
    assert f"lost: generator {HOMES} out" in alarms(site, board)["control_failed"]
    changes = client.get("/api/controls").json()["changes"]
    assert [(each["recorded"], each["lost"]) for each in changes] == [(True, False), (False, True)]
    post(site, (FIRST, OUT))
    assert alarms(site, board) == {}


def test_prices_that_are_gone_raise_a_warning_and_too_many_displace_none(site):
    configured = importing(0) | {"wholesale_price": GRID.wholesale_price}
    site.commit(**configured)
    assert alarms(site) == {}
    site.commit(**importing(0))
    site.commit(**configured)
    assert list(alarms(site)) == ["prices_missing"]
    meter = site.client(site.board(), "meter")
    for first, status in ((3, 200), (1003, 200), (2003, 429)):
        body = {"first_interval": first, "step_s": 300, "per": "MWh", "prices": [45] * 1000}
        assert meter.post("/api/prices", json=body).status_code == status
    assert alarms(site) == {}

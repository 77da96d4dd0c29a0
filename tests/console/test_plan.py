"""Tomorrow's plan and events that shed against it, on the ledger of a made-up fleet."""

from datetime import datetime
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.console.plan import planner
from hushgrid.console.plan.forecast import SLOTS, Fit
from hushgrid.fleet.directory.charter import Charter
from hushgrid.ledger.export import from_jsonl, jsonl_lines
from hushgrid.market.connection import GridBid
from hushgrid.market.events import Programme
from hushgrid.market.outlook import DAY
from hushgrid.market.timetable import Timetable
from hushgrid.system.calendar import Calendar
from tests.console.posting import back_up, restore
from tests.console.support import GRID, Site, give_directory
from tests.zones import clock_at, moment

MIDNIGHT = datetime.fromisoformat("2026-03-02T00:00Z").timestamp()
TOMORROW = 3 * DAY
NOW = TOMORROW - 8


def made_up(days: int) -> tuple[np.ndarray, np.ndarray]:
    """Returns the import and the prices of a fleet that draws less where the next hours will be cheaper."""
    prices = np.random.default_rng(1).uniform(50, 150, days * SLOTS + 6)
    ahead = np.lib.stride_tricks.sliding_window_view(prices[1:], 6).mean(1)
    usual_kw = 4000 + 500 * np.sin(np.arange(days * SLOTS) * 2 * np.pi / SLOTS)
    return usual_kw - 15 * (prices[:-6] - ahead), prices[:-6]


def test_the_forecast_learns_how_the_fleet_answers_prices_through_gaps_in_the_readings():
    import_kw, prices = made_up(15)
    known_kw = np.where(np.arange(len(prices)) % 11 > 0, import_kw, np.nan)
    known_kw[-SLOTS - 20 :] = np.nan
    fit = Fit(known_kw, prices)
    usual_miss_kw = np.abs(import_kw.reshape(-1, SLOTS)[:-1].mean(0) - import_kw[-SLOTS:]).mean()
    assert np.abs(fit.import_kw() - import_kw)[-SLOTS:].mean() < 0.3 * usual_miss_kw
    assert 500 < fit.could_shed_kw([4000.0] * 2, 400.0) < 2000
    true_saving = np.mean((prices[-SLOTS:].mean() - prices[-SLOTS:]) * import_kw[-SLOTS:]) / 1000
    assert fit.saving_an_hour(SLOTS) == pytest.approx(true_saving, rel=0.3)


def test_a_fleet_that_has_never_answered_a_price_offers_nothing():
    assert Fit(np.full(96, 4000.0), made_up(2)[1]).could_shed_kw([4000.0] * 4, 400.0) == 0


class Market:
    """It has imported 4,000 kW in even half hours and 5,000 in odd ones, and it is 23:20 on its third day."""

    def __init__(self, site: Site, import_kw: list[float] | None = None) -> None:
        self.site = site
        self.meter(import_kw or [4000.0 + 1000 * (at // 6 % 2) for at in range(NOW)])

    def meter(self, import_kw: list[float]) -> None:
        for kw in import_kw:
            self._commit(kw, GridBid(GRID.terms, 60.0).figures(None, (0, 0), 0.0))

    def call(self, method: str, path: str, body: dict | None = None, role: str = "operator"):
        with clock_at(self.site.timetable.gate_at(self.site.ledger.head().interval) + 10):
            return self.site.client(self.site.board(), role).request(method, f"/api/{path}", json=body)

    def clear(self, gates: int) -> list[float]:
        """The import is at its target, or at 4,500 kW. Returns those targets."""
        targets_kw = []
        for _ in range(gates):
            at_gate = self.site.at_gate()
            targets_kw.append(at_gate.bid.terms.target_kw)
            figures = replace(at_gate, bid=replace(at_gate.bid, meter_stale=False)).figures(None, (0, 0), 0.0)
            self._commit(min(targets_kw[-1], 4500.0), figures)
        return targets_kw

    def hours(self, first: int, count: int = 1) -> dict[str, float]:
        gate_at = self.site.timetable.gate_at
        return {"starts_at": gate_at(first), "ends_at": gate_at(first + 12 * count)}

    def _commit(self, import_kw: float, figures: dict) -> None:
        self.site.commit(**figures, total_lo_kw=import_kw, total_hi_kw=import_kw, fill=0.0, generators={})


@pytest.fixture
def market(tmp_path):
    site = Site(tmp_path, Timetable(first_gate_at=MIDNIGHT))
    give_directory(tmp_path, programme=Programme(400.0, events_a_month=3))
    yield Market(site)
    site.ledger.close()


def test_a_plan_is_a_draft_until_it_is_fixed_and_then_outlasts_new_readings_and_a_restore(market):
    draft = market.call("GET", "plan", role="viewer").json()
    assert (draft["date"], draft["fixed"], draft["unpriced_periods"]) == ("2026-03-05", False, 48)
    assert [each["import_kw"] for each in draft["periods"]] == [4000, 5000] * 24
    assert market.call("POST", "plan", {}, role="viewer").status_code == 403
    fixed = market.call("POST", "plan", {}).json()
    assert (fixed["fixed"], fixed["periods"]) == (True, draft["periods"])
    assert market.call("GET", "nominations").json()["periods"] == []
    market.clear(5)
    backup = back_up(market.site)
    market.site.lose_posts()
    assert market.call("GET", "plan").json()["periods"] != draft["periods"]
    restore(backup, market.site)
    assert market.call("POST", "plan", {"nominate": True}).json()["periods"] == draft["periods"]
    nominated = market.call("GET", "nominations").json()["periods"]
    assert [(each["import_kw"], each["up_price"]) for each in nominated] == [(4000, 10), (5000, 10)] * 24
    assert market.call("GET", "plan/csv").text.splitlines()[1] == (
        '"2026-03-05T00:00:00+00:00","2026-03-05T00:30:00+00:00",4000.0'
    )
    assert market.call("GET", "days/today").json()["saving"] is not None


def test_an_event_at_any_gate_sheds_against_each_half_hour_even_once_the_posts_are_lost(market):
    event = market.hours(TOMORROW + 2) | {"shed_kw": 1000, "guard_kw": 6000}
    assert "no fixed plan covers" in market.call("POST", "events", event).text
    market.call("POST", "plan", {})
    for wrong, said in (
        ({"shed_kw": 4001}, "only 4,000 kW"),
        ({"cap_kw": 1}, "either cap_kw or shed_kw"),
        ({"shed_kw": 0}, "greater than 0"),
        ({"guard_kw": 3000}, "from 0 to the guard"),
        (market.hours(TOMORROW - 1), "no fixed plan covers"),
        (market.hours(TOMORROW, 5), "from 1 to 4 hours"),
    ):
        reply = market.call("POST", "events", event | wrong)
        assert reply.status_code == 400 and said in reply.text
    assert market.call("POST", "events", event).json()["shed_kw"] == 1000
    market.clear(10)
    market.site.lose_posts()
    assert market.clear(13) == pytest.approx([2920] * 4 + [3900] * 6 + [2920] * 2 + [6000])
    outcome = market.call("GET", f"events/{TOMORROW + 2}").json()
    (hour,) = outcome["hours"]
    assert (outcome["shed_kw"], outcome["delivered_kw"]) == (1000, pytest.approx(1090))
    assert (hour["planned_kw"], hour["verdict"]) == (4500, "kept")
    records = market.site.ledger.read(TOMORROW, 20)
    assert [*from_jsonl(jsonl_lines(records))] == records


def test_an_event_that_shed_takes_a_plain_cap_and_is_still_reported_against_the_plan(market):
    market.call("POST", "plan", {})
    event = market.hours(TOMORROW) | {"guard_kw": 6000}
    market.call("POST", "events", event | {"shed_kw": 1000})
    assert market.call("POST", "events", event | {"cap_kw": 3900}).is_success
    assert market.clear(12)[8:] == [3900] * 4
    market.site.commit(**market.site.at_gate().figures(None, (0, 0), 3900.0), reason="deadline")
    market.clear(8)
    outcome = market.call("GET", f"events/{TOMORROW}").json()
    assert (outcome["shed_kw"], outcome["delivered_kw"]) == (None, pytest.approx((400 + 6600) / 10))
    assert outcome["hours"][0]["metered_intervals"] == 10


@pytest.mark.parametrize(
    ("path", "status", "said"),
    [
        ("plan/csv", 409, "needs the meter's readings"),
        ("plan", 200, '"periods":[]'),
        ("plan?day=2001-01-01", 400, "from today"),
        ("plan?day=yesterday", 400, '"day: Input should be a valid date'),
        ("plan?day=yesterday", 400, "Or give 'today' or 'tomorrow'"),
        (
            "plan/offer?starts_at=2001-01-01T17:00+01:00&ends_at=2001-01-01T18:00:00+0100",
            400,
            "a gate to come",
        ),
        ("plan/offer?starts_at=2001-01-01 17:00&ends_at=1", 400, "timezone"),
        ("plan/offer?starts_at=1000000000&ends_at=1000003600", 400, "a gate to come"),
        ("plan/offer?starts_at=2027-01-01T17:00&ends_at=1", 400, "timezone"),
    ],
)
def test_what_cannot_be_planned_is_refused_with_the_cause(event_site, path, status, said):
    reply = event_site.client(event_site.board()).get(f"/api/{path}")
    assert reply.status_code == status and said in reply.text


@pytest.fixture
def market_in(tmp_path, monkeypatch):
    def make(zone: str, begins: str, import_kw: list[float], period_s: float = 300) -> Market:
        site = Site(tmp_path, Timetable(first_gate_at=moment(begins, zone), period_s=period_s))
        give_directory(tmp_path, programme=Programme(400.0, events_a_month=3))
        monkeypatch.setattr(Charter, "calendar", Calendar(zone))
        return Market(site, import_kw)

    return make


def test_a_day_whose_last_period_is_short_leaves_the_next_days_fixed_plan_alone(market_in):
    market = market_in("Europe/Berlin", "2026-03-28T12:00", [300.0] * 3, period_s=900)
    monday = market.call("POST", "plan", {"day": "2026-03-30"}).json()
    market.meter([900.0] * 12)
    sunday = market.call("POST", "plan", {"day": "2026-03-29"}).json()
    assert sunday["fixed"] and sunday["periods"][-1]["ends_at"] == monday["periods"][0]["starts_at"]
    again = market.call("GET", "plan?day=2026-03-30").json()
    assert (again["fixed"], again["periods"]) == (True, monday["periods"])


@pytest.mark.parametrize("zone", ["Europe/Berlin", "Asia/Kathmandu"])
def test_after_a_change_of_zone_a_plan_has_its_whole_day_and_keeps_what_was_fixed(
    market_in, monkeypatch, zone
):
    market = market_in("UTC", "2026-03-02T12:00", [300.0] * 3)
    today = market.call("POST", "plan", {"day": "today"}).json()["periods"]
    monkeypatch.setattr(Charter, "calendar", Calendar(zone))
    market.meter([900.0] * 12)
    periods = market.call("POST", "plan", {}).json()["periods"]
    assert all(earlier["ends_at"] == later["starts_at"] for earlier, later in pairwise(periods))
    assert periods[0]["starts_at"] <= moment("2026-03-03T00:00", zone)
    assert periods[-1]["ends_at"] == moment("2026-03-04T00:00", zone)
    overlapping = [each for each in periods if each["starts_at"] < today[-1]["ends_at"]]
    assert overlapping == today[-len(overlapping) :]
    across = market.hours(today[-1]["first_interval"], 2) | {"shed_kw": 100, "guard_kw": 6000}
    assert market.call("POST", "events", across).status_code == 202


def test_a_plan_and_the_day_before_go_by_the_clock_on_the_day_that_it_changes(market_in):
    day_kw = [900.0 if 18 * 12 <= at < 19 * 12 else 400.0 for at in range(DAY)]
    market = market_in("Europe/Berlin", "2026-03-27T00:00", (day_kw * 2)[:-8])
    six_pm = moment("2026-03-29T18:00", "Europe/Berlin")
    periods = market.call("GET", "plan").json()["periods"]
    assert [each["starts_at"] for each in periods if each["import_kw"] > 500] == [six_pm, six_pm + 1800]
    event = {"starts_at": six_pm, "ends_at": six_pm + 3600, "cap_kw": 100, "guard_kw": 6000}
    first = market.call("POST", "events", event).json()["id"]
    market.clear(8 + 18 * 12)
    assert market.call("GET", f"events/{first}").json()["hours"][0]["day_before_kw"] == 900


@pytest.mark.parametrize("import_kw", [7000.0, 9000.0, -2500.0])
def test_a_plan_has_what_the_meter_always_reads_even_beyond_the_target(market_in, import_kw):
    market = market_in("UTC", "2026-03-02T12:00", [import_kw] * 12)
    periods = market.call("POST", "plan", {"nominate": True}).json()["periods"]
    assert {each["import_kw"] for each in periods} == {import_kw}


def test_a_plan_is_fixed_with_prices_that_another_console_confirms_while_it_is_drafted(
    market_in, monkeypatch
):
    market = market_in("UTC", "2026-03-02T12:00", [300.0] * 12)
    prices, fit_of = [{"first_interval": DAY // 2, "per": "MWh", "prices": [80] * 24}], planner.fit_of

    def while_prices_come(*given):
        if prices:
            market.call("POST", "prices", prices.pop()).raise_for_status()
        return fit_of(*given)

    monkeypatch.setattr(planner, "fit_of", while_prices_come)
    fixed = market.call("POST", "plan", {}).json()
    assert (fixed["fixed"], fixed["unpriced_periods"]) == (True, 0)

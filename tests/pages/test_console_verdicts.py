"""What the console's page says of an event, a late interval, a generator and a day is true."""

import csv
import time
from contextlib import contextmanager
from datetime import UTC, datetime

import pytest

from hushgrid.market.controls import Change, Controls
from hushgrid.market.events import Event
from hushgrid.market.outlook import HOUR
from hushgrid.market.timetable import Timetable
from tests.console.browser import open_browser
from tests.console.past_events import commit_an_event_that_is_changed_and_cancelled
from tests.console.support import GENERATORS, HOMES, Site, importing
from tests.pages.support import LAPTOP, Screen
from tests.support import eventually

pytestmark = pytest.mark.processes
CHANGES = (Change(1, "ana", 0.0, ""),)
PERIOD_S = 3000.0
"""So long that no gate or deadline passes during a test."""


def site_in(folder, interval: float) -> Site:
    return Site(folder, Timetable(PERIOD_S, time.time() - interval * PERIOD_S, 0.8 * PERIOD_S))


@contextmanager
def page_of(site: Site, zone: str = "UTC"):
    with open_browser() as browser, site.served():
        screen = Screen(browser, "about:blank", LAPTOP)
        browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": zone})
        browser.get(site.http.link(site.secrets["operator"]))
        yield screen


def test_a_cap_is_called_kept_only_if_all_of_its_hour_is_metered_and_it_shows_as_the_target(tmp_path):
    site = site_in(tmp_path, 3 * HOUR + 1)
    controls = Controls(CHANGES, (), None, (Event(0, 4 * HOUR, 200.0, 280.0, 400.0, 0),))
    fresh = {"total_lo_kw": 200.0, "total_hi_kw": 200.0, "fill": 0.0}
    for interval in range(3 * HOUR + 2):
        figures = importing(200) | {"controls": controls, "meter_stale": interval > 3 * HOUR}
        figures["residual_kw"] = 150.0 * (HOUR < interval <= 2 * HOUR)
        site.commit(**figures | ({"reason": "too_few_homes"} if 27 <= interval < 36 else fresh))
    with page_of(site) as page:
        page.shows("#event-outcome tr:nth-child(1)", "200 kW metered", "cap kept")
        page.shows("#event-outcome tr:nth-child(2)", "350 kW metered", "150 kW over the cap")
        page.shows("#event-outcome tr:nth-child(3)", "only 3 of 12 intervals", "unknown", "4,900 homes")
        page.shows("#event-outcome tr:nth-child(4)", "with no reading", "unknown")
        page.type("target_kw", "350")
        page.press("Apply")
        page.browser.switch_to.alert.accept()
        page.shows("#terms-note", "as an operator set them", "cap makes the target 200.0 kW until")
        page.press("Cancel")
        page.browser.switch_to.alert.accept()
        page.shows("#terms-note", "guard makes the target 280.0 kW until")


def test_a_cancelled_event_shows_when_it_stopped_and_each_hour_its_own_cap(tmp_path):
    site = site_in(tmp_path, 4 * HOUR + 1.1)
    commit_an_event_that_is_changed_and_cancelled(site)
    stopped = f"{datetime.fromtimestamp(site.timetable.gate_at(3 * HOUR + 2), UTC):%H:%M}"
    with page_of(site) as page:
        page.shows("#event-list", stopped, "last cap 300 kW", "cancelled after 26 intervals")
        page.press("How it went")
        page.shows("#event-outcome b", f"{stopped}, when it was cancelled")
        page.shows("#event-outcome tr:nth-child(1)", "cap 200 kW")
        page.shows("#event-outcome tr:nth-child(2)", "cap 200, then 300 kW")
        page.shows("#event-outcome tr:nth-child(3)", "cap 300 kW", "in the 2 intervals that ran")
        page.shows("#event-outcome small", "guard of 280 kW", "guard of 380 kW")


def test_an_interval_that_waits_for_homes_that_are_gone_is_not_shown_as_fresh(tmp_path):
    site = site_in(tmp_path, 1.4)
    site.commit(**importing(200))
    site.report(states=dict.fromkeys(range(3), "gone"))
    with page_of(site) as page:
        page.shows("#state", "No price yet")
        page.shows("#alarms", "Interval 1 has no price yet", "Too few homes are connected")
        page.shows("#participation", "no home was scheduled")
        page.shows("#import", "held, not cleared")
        site.commit()
        page.shows("#state", "Fresh")
        site.report(leading=False, phase="following")
        page.shows("#hosts-panel", "8 of 8 connected", "can lag", "leaves out 100 homes")


def test_a_generator_that_is_brought_back_while_intervals_are_stale_is_not_called_lost(tmp_path):
    site, others = site_in(tmp_path, 1), {HOMES + number: -10.0 for number in range(1, GENERATORS)}
    site.commit(generators=others, controls=Controls(CHANGES, (HOMES,), None))
    site.commit(reason="too_few_homes", controls=Controls(CHANGES, (), None))
    with page_of(site) as page:
        page.shows("#generators tr:nth-child(1)", "waits for a fresh schedule")
        page.shows("#alarms", "Interval 1 is stale")
        assert "Not taking part" not in page.text("body")
        site.commit(generators=others)
        page.shows("body", "Not taking part")


def test_the_day_on_which_the_clocks_go_back_is_shown_and_saved_whole_as_soon_as_it_is_picked(tmp_path):
    first_gate_at = datetime.fromisoformat("2025-10-25T23:00+02:00").timestamp()
    site = Site(tmp_path, Timetable(first_gate_at=first_gate_at))
    site.commit(330)
    with page_of(site, "Europe/Berlin") as page:
        downloads = {"behavior": "allow", "downloadPath": str(tmp_path)}
        page.browser.execute_cdp_cmd("Browser.setDownloadBehavior", downloads)
        page.shows("#shown", "intervals 42 to 329")
        page.run("day.value = '2025-10-26'; day.dispatchEvent(new Event('change')); csv.click()")
        saved = tmp_path / "intervals-12-311.csv"
        rows = eventually(lambda: saved.exists() and list(csv.reader(saved.read_text().splitlines()))[1:])
        assert len({row[1] for row in rows}) == 300
        page.shows("#shown", "intervals 12 to 311")
        page.until(lambda: page.run("return new Set(window['price-chart'].data?.[0].x).size") == 300)
        page.click("#live")
        page.shows("#shown", "to 329")
        assert not page.run("return day.value")

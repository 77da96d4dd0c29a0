"""The console's page on a running market, while an interval is late and as the clocks go back."""

import csv
import os
import re
import time
from datetime import datetime
from itertools import count
from unittest import mock
from zoneinfo import ZoneInfo

import pytest

from tests.authority.enrolled import Enrolled
from tests.console.browser import open_browser
from tests.pages.cooperative import signed_in, start_with_a_console
from tests.steady_clock.sitecustomize import VARIABLE
from tests.support import eventually

_OPTIONS = "--limit-kw", 100, "--wholesale-price", 10, "--min-share", 1
_ZONES = "Europe/Berlin", "Australia/Sydney"
"""In one of them the clocks go back before the nodes' certificates end."""


@pytest.mark.processes(minutes=2)
def test_an_interval_that_waits_for_a_host_that_was_stopped_is_not_shown_as_fresh(tmp_path):
    times = "--period-s", 60, "--deadline-s", 58, "--first-gate-at", round(time.time()) + 20
    with Enrolled(tmp_path, 2, *_OPTIONS, *times, island=False) as market:
        url, token = start_with_a_console(market)
        with open_browser() as browser:
            page = signed_in(browser, url, token)
            page.shows("#state", "Fresh")
            market.stop("host-1")
            page.drops("#state", "Fresh")
            page.shows("#state", "No price yet")
            page.shows("#alarms", "has no price yet", "Too few homes are connected")


@pytest.mark.processes
def test_the_day_that_is_picked_is_saved_at_once_and_in_order_as_the_clocks_go_back(tmp_path):
    """The first gate is at the first 02:00. The nodes start after midnight, and write stale records."""
    change_at, zone = _when_clocks_next_go_back()
    times = "--first-gate-at", change_at - 3600
    with Enrolled(tmp_path, 2, *_OPTIONS, *times, island=False) as market, open_browser() as browser:
        clock_offset_s = change_at + 22 * 3600 + 600 - time.monotonic()
        with mock.patch.dict(os.environ, {VARIABLE: str(clock_offset_s)}):
            url, token = start_with_a_console(market)
        page = signed_in(browser, url, token)
        browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": zone.key})
        downloads = {"behavior": "allow", "downloadPath": str(tmp_path)}
        browser.execute_cdp_cmd("Browser.setDownloadBehavior", downloads)
        browser.refresh()
        page.until(lambda: re.search(r" to (27[6-9]|28\d)$", page.text("#shown")), "#shown")
        day = f"{datetime.fromtimestamp(change_at, zone):%F}"
        page.run("day.value = arguments[0]; day.dispatchEvent(new Event('change')); csv.click()", day)
        saved = tmp_path / "intervals-0-275.csv"
        rows = eventually(lambda: saved.exists() and list(csv.reader(saved.read_text().splitlines()))[1:])
        assert len({row[1] for row in rows}) == 23 * 12
        page.shows("#shown", "intervals 0 to 275")


def _when_clocks_next_go_back() -> tuple[int, ZoneInfo]:
    return next(
        (at, zone)
        for at in count(3600 * int(time.time() // 3600), 3600)
        for zone in map(ZoneInfo, _ZONES)
        if datetime.fromtimestamp(at, zone).fold
    )

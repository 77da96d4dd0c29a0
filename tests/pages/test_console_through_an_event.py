"""The console's page through peak events, on a running market with a supplier and a grid meter."""

import contextlib
import time
import tomllib
from datetime import datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo

import httpx
import pytest

from hushgrid.market.outlook import HOUR
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.console.browser import open_browser
from tests.console.support import bearer
from tests.console.vtn import serving_vtn, supplier_event
from tests.devices.support import mosquitto
from tests.pages.cooperative import change_config, signed_in, start_with_a_console
from tests.support import PATIENCE_S, eventually, free_port

pytestmark = pytest.mark.processes

PERIOD_S = 3
_OPTIONS = f"--period-s {PERIOD_S} --limit-kw 100 --wholesale-price 10 --min-share 1"


def test_the_page_is_true_to_an_event_that_meets_stale_intervals_and_is_cancelled_in_an_outage(tmp_path):
    with contextlib.ExitStack() as stack:
        operator = Operator(tmp_path, stack)
        operator.takes_the_generator_out()
        operator.sees_the_suppliers_event_start()
        operator.brings_the_generator_back_while_intervals_are_stale()
        operator.cancels_the_event_while_the_auditor_is_away()
        operator.reads_how_it_went()


def test_an_event_starts_at_its_time_in_a_zone_that_is_half_an_hour_off(tmp_path):
    zone = "Australia/Adelaide"
    day = datetime.now(ZoneInfo(zone)) + timedelta(days=2)
    with Enrolled(tmp_path, 1, "--limit-kw", 100, island=False) as market, open_browser() as browser:
        market.enroll(f"zone {zone}")
        page = signed_in(browser, *start_with_a_console(market))
        browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": zone})
        browser.refresh()

        def call_at(time_of_day: str) -> None:
            page.run("document.forms['call-event'].starts_at.value = arguments[0]", f"{day:%F}T{time_of_day}")
            page.press("Call event")
            page.browser.switch_to.alert.accept()

        page.shows("#events-note", "9 of 9 left")
        for name, keys in ("hours", "1"), ("cap_kw", "50"), ("guard_kw", "90"):
            page.type(name, keys)
        call_at("17:00")
        page.shows("#next-event", "to come", "17:00", "18:00")


class Operator:
    """Ten homes bid 20 kW, the grid's meter reads 30, and the supplier asks for 15."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        mqtt_port = free_port()
        self.market = market = stack.enter_context(Enrolled(folder, 2, *_OPTIONS.split(), island=False))
        self.timetable = market.config(COORDINATOR).timetable
        self.supplier = stack.enter_context(serving_vtn())
        stack.enter_context(mosquitto(folder, mqtt_port))
        stack.enter_context(MqttPeer(mqtt_port, {"meter": 30}))
        config = market.machine(COORDINATOR) / "node.toml"
        meter = {"port": mqtt_port, "topic": "meter", "kw_per_unit": 1}
        change_config(config, grid=tomllib.loads(config.read_text())["grid"] | {"mqtt": meter})
        url, token = start_with_a_console(market, ven=self.supplier.settings | {"guard_kw": 90, "poll_s": 1})
        client = httpx.Client(base_url=f"{url}/api", headers=bearer(token), timeout=PATIENCE_S)
        self.api = stack.enter_context(client)
        self.page = signed_in(stack.enter_context(open_browser()), url, token)
        self.page.shows("#participation", "10 of 10 homes")

    def takes_the_generator_out(self) -> None:
        self._order("Take out")
        self.page.shows("#generators", "Bring back")

    def sees_the_suppliers_event_start(self) -> None:
        def started() -> int | None:
            """An event that the console hears of too late is refused, so the supplier asks for another."""
            first = HOUR * ((self._interval() + 3) // HOUR + 1)
            self.supplier.events = [supplier_event(self.timetable.gate_at(first), 4 * HOUR * PERIOD_S, 15)]
            self._await_a_fresh_record(first)
            return first if self._get(f"/events/{first}") else None

        self.first = eventually(started)
        self.page.shows("#event-list", "cap 15 kW", "running now")
        self.page.shows("#terms-note", "cap makes the target 15.0 kW until")

    def brings_the_generator_back_while_intervals_are_stale(self) -> None:
        self.market.stop("host-1")
        self.page.shows("#state", "STALE")
        self._order("Bring back")
        self.page.shows("#generators", "waits for a fresh schedule")
        assert "GENERATOR LOST" not in self.page.text("#alarms")

    def cancels_the_event_while_the_auditor_is_away(self) -> None:
        self.market.stop(AUDITOR)
        self.market.start("host-1")
        last_to_run = self._interval() + 3
        eventually(lambda: self._interval() >= last_to_run)
        self._order("Cancel")
        self.page.shows("#event-list", "pending")
        self.market.start(AUDITOR)
        self._await_a_fresh_record(self._interval() + 2)
        event = eventually(lambda: self._get(f"/events/{self.first}"))
        ran_for = sum(hour["ended_intervals"] for hour in event["hours"])
        assert last_to_run - self.first < ran_for < 4 * HOUR

    def reads_how_it_went(self) -> None:
        self.page.press("How it went")
        self.page.shows("#event-outcome", "stale", "unknown")
        assert "cap kept" not in self.page.text("#event-outcome")
        self.page.shows("#import", "30.0")

    def _order(self, label: str) -> None:
        self.page.press(label)
        self.page.browser.switch_to.alert.accept()

    def _interval(self) -> int:
        return self.timetable.interval_at(time.time())

    def _get(self, path: str) -> dict:
        reply = self.api.get(path)
        return (reply.json() or {}) if reply.is_success else {}

    def _await_a_fresh_record(self, least: int) -> None:
        def has_come() -> bool:
            record = self._get("/schedule")
            return record.get("status") == "fresh" and record["interval"] >= least

        eventually(has_come)

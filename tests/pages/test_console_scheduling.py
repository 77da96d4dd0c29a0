"""The console's schedule, reliefs and changes say what is so, in plain words, also on a small phone."""

import time
from datetime import UTC, datetime

import httpx
import pytest

from hushgrid.market.controls import Change, Controls
from hushgrid.market.events import Programme
from hushgrid.market.reliefs import Relief
from hushgrid.market.shaping import Nomination, Shape
from hushgrid.market.timetable import Timetable
from tests.console.browser import open_browser
from tests.console.support import Site, bearer, give_directory, importing
from tests.pages.support import SMALL_PHONE, Screen
from tests.support import eventually

pytestmark = pytest.mark.processes
PERIOD_S, NOW = 1800.0, 14
"""No gate passes during the test."""
_NARROWEST = """
const shown = [...document.querySelectorAll(arguments[0])].filter((each) => each.offsetWidth);
return Math.min(...shown.map((each) => each.offsetWidth / each.offsetHeight));
"""


def test_an_operator_schedules_and_relieves_on_a_small_phone(tmp_path):
    site = Site(tmp_path, Timetable(PERIOD_S, (time.time() // 60 - 5) * 60 - NOW * PERIOD_S, 0.8 * PERIOD_S))
    give_directory(tmp_path, programme=Programme(400.0, 9))
    reliefs = Relief(7, 500, 1, 3, 10.0, 400.0), Relief(7, 500, NOW + 4, NOW + 8, 12_000.0, 400.0)
    controls = Controls((Change(1, "ana", 0.0, ""),), (), None, reliefs=reliefs)
    for at in range(NOW + 1):
        figures = importing(1047.8, meter_stale=at == 2) | {"residual_kw": 0.0, "controls": controls}
        figures["shape"] = Shape(nomination=Nomination(1, 2, 700.0)) if at == 1 else None
        site.commit(**figures, total_lo_kw=1047.8, total_hi_kw=1047.8, fill=0.0)
    with open_browser() as browser, site.served():
        page = Screen(browser, "about:blank", SMALL_PHONE)
        browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "UTC"})
        browser.get(site.http.link(site.secrets["operator"]))
        operator = Operator(site, page)
        operator.reads_the_day()
        operator.uploads_a_file_that_was_corrected(tmp_path / "schedule.csv")
        operator.sees_all_of_each_form_and_row()
        operator.is_asked_with_the_times_that_will_be_used()
        operator.is_refused_in_plain_words()
        operator.finds_who_changed_the_schedule()
        operator.finds_an_alarm_that_ended_while_the_page_had_no_contact()


class Operator:
    def __init__(self, site: Site, page: Screen) -> None:
        self.site, self.page = site, page

    def reads_the_day(self) -> None:
        self.page.shows("#import", "1.048 MW")
        self._set("#day-of", f"{self._gate(1):%F}")
        self.page.shows("#day-panel", "board's zone, UTC", "unknown in 1 period")
        self._set("#day-of", f"{self._gate(7):%F}")
        self.page.shows("#day-panel", "1,047.8 kW")

    def uploads_a_file_that_was_corrected(self, path) -> None:
        path.write_text("starts_at,import_kw\n")
        self.page.browser.find_element("name", "file").send_keys(str(path))
        self._answer("Upload")
        self.page.shows("#outcome", "no rows")
        rows = (f"{self._gate(NOW + at).isoformat()},700\n" for at in (2, 3))
        path.write_text("starts_at,import_kw\n" + "".join(rows))
        self._answer("Upload")
        self.page.shows("#outcome", "Choose the file again")
        self.page.browser.find_element("name", "file").send_keys(str(path))
        self._answer("Upload")
        self.page.shows("#nominations-note", "2 periods")

    def sees_all_of_each_form_and_row(self) -> None:
        self.page.shows("#relief-list", "Change limit", "ended")
        self.page.look_at_this_width("scheduling")
        assert self.page.run(_NARROWEST, "#nominations button, #reliefs button") > 1
        assert self.page.run(_NARROWEST, "#nominations input") > 4

    def is_asked_with_the_times_that_will_be_used(self) -> None:
        self.page.run("document.forms['call-relief'].substation.add(new Option('7', '7', true, true))")
        self._set("[name=relief_until]", f"{self._gate(NOW + 2.1):%FT%T}")
        self.page.type("relief_kw", "900")
        asked = self._answer("Relieve", is_yes=False)
        assert all(f"{self._gate(NOW + at):%H:%M}" in asked for at in (2, 3)), asked
        self._set("[name=starts_at]", f"{self._gate(NOW + 2.4):%FT%T}")
        for name, keys in ("hours", "1"), ("cap_kw", "1e9"), ("guard_kw", "900"):
            self.page.type(name, keys)
        assert f"{self._gate(NOW + 3):%H:%M}" in self._answer("Call event")

    def is_refused_in_plain_words(self) -> None:
        self.page.shows("#outcome", "The cap must be at most 10,000,000")
        self.page.type("cap_kw", "1000")
        self._answer("Call event")
        self.page.shows("#outcome", "the guard at most 10,000,000 kW")
        self.page.press("Dismiss")

    def finds_who_changed_the_schedule(self) -> None:
        self._answer("Withdraw all")
        self.page.shows("#changes", "the-operator", "import nominated", "nominations withdrawn")
        self.page.shows("#plan-note", "a draft")
        self._answer("Fix and nominate")
        self.page.shows("#changes", "plan fixed and nominated")
        self.page.shows("#plan-note", "fixed and nominated")
        assert "ominate" not in self.page.text("#plan-body")

    def finds_an_alarm_that_ended_while_the_page_had_no_contact(self) -> None:
        def has_the_alarm() -> bool:
            reply = httpx.get(f"{self.site.http.url}/api/health", headers=bearer(self.site.secrets["viewer"]))
            return "broker_down" in reply.text

        with self.page.blocking("*/api/health"):
            self.page.shows("#alarms", "NO CONTACT")
            self.site.report(brokers={"north:7200": "down", "south:7200": "up"})
            eventually(has_the_alarm)
            self.site.report()
            eventually(lambda: not has_the_alarm())
        self.page.shows("#alarm-list", "north:7200")

    def _gate(self, interval: float) -> datetime:
        return datetime.fromtimestamp(self.site.timetable.first_gate_at + interval * PERIOD_S, UTC)

    def _set(self, selector: str, value: str) -> None:
        self.page.run("document.querySelector(arguments[0]).value = arguments[1]", selector, value)

    def _answer(self, label: str, is_yes: bool = True) -> str:
        """Returns what the page asked."""
        self.page.press(label)
        asked = (dialog := self.page.browser.switch_to.alert).text
        dialog.accept() if is_yes else dialog.dismiss()
        return asked

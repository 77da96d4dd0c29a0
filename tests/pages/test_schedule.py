"""An operator schedules a running market in the browser, while its leader dies and its ledger is restored."""

import contextlib
import csv
import shutil
import time
import tomllib
from datetime import UTC, datetime
from itertools import pairwise
from pathlib import Path

import httpx
import pytest

from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.authority.enrolled import COORDINATOR, Enrolled, output_of
from tests.console.browser import open_browser
from tests.console.support import answers, bearer
from tests.devices.support import mosquitto
from tests.pages.cooperative import change_config, signed_in, start_with_a_console
from tests.support import PATIENCE_S, eventually, free_port

pytestmark = pytest.mark.processes

PERIOD_S = 2

_OPTIONS = f"--period-s {PERIOD_S} --limit-kw 50 --wholesale-price 0 --min-share 1 --zone UTC"


def test_the_import_ramps_to_a_schedule_which_outlasts_the_leader_and_its_disk(tmp_path):
    with contextlib.ExitStack() as stack:
        operator = Operator(tmp_path, stack)
        operator.is_told_what_is_wrong_with_a_file()
        operator.uploads_a_schedule()
        operator.sees_the_import_ramp_to_it()
        operator.loses_the_leader_and_restores_the_ledger()
        operator.nominates_by_hand_and_withdraws()
        operator.sheds_against_a_fixed_plan()
        operator.reads_the_day()


class Operator:
    """Ten homes draw 20 kW, and the generator gives 1 kW a unit of price. `init` allows steps of 3.5 kW."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.folder, mqtt_port = folder, free_port()
        self.market = market = stack.enter_context(Enrolled(folder, 2, *_OPTIONS.split(), island=False))
        self.timetable = market.config(COORDINATOR).timetable
        stack.enter_context(mosquitto(folder, mqtt_port))
        stack.enter_context(MqttPeer(mqtt_port, {"meter": self._metered_kw}))
        self.config = market.machine(COORDINATOR) / "node.toml"
        meter = {"port": mqtt_port, "topic": "meter"}
        change_config(self.config, grid=tomllib.loads(self.config.read_text())["grid"] | {"mqtt": meter})
        self.url, token = start_with_a_console(market)
        client = httpx.Client(base_url=f"{self.url}/api", headers=bearer(token), timeout=PATIENCE_S)
        self.api = stack.enter_context(client)
        self.page = signed_in(stack.enter_context(open_browser()), self.url, token)
        self.page.shows("#import", "20.0 kW")

    def is_told_what_is_wrong_with_a_file(self) -> None:
        self._upload("starts_at;import_kw\n13.01.2027 17:00;5\n")
        self.page.shows("#outcome", "Not confirmed", "line 2", "time zone")
        self.page.shows("#nominations-note", "0 periods")

    def uploads_a_schedule(self) -> None:
        """It has one period an interval, so no reading that comes late has to be made up for."""
        first = self._interval()
        starts = (datetime.fromtimestamp(self.timetable.gate_at(first + at), UTC) for at in range(900))
        self._upload(
            "Plan\n\nStarts at (UTC);Import (kW)\n"
            + "".join(f"{at:%d.%m.%Y %H:%M:%S};9,5\n" for at in starts)
        )
        self.page.shows("#nomination-list", "100 if over")

    def sees_the_import_ramp_to_it(self) -> None:
        self.page.shows("#import", "9.5 kW")
        self.page.shows("#import-chart", "nominated")
        self.page.look("schedule")
        rows = [row for row in self.api.get("/history").json()["intervals"] if row["status"] == "fresh"]
        steps_kw = [earlier["net_kw"] - later["net_kw"] for earlier, later in pairwise(rows)]
        assert max(steps_kw) == pytest.approx(3.5, abs=0.01)

    def loses_the_leader_and_restores_the_ledger(self) -> None:
        output_of("ledger", "backup", self.config, "--out", backup := self.folder / "backup.db")
        self.market.stop(COORDINATOR)
        eventually(lambda: not answers(self.url))
        shutil.rmtree(self.market.machine(COORDINATOR) / "data")
        (self.market.machine(COORDINATOR) / "data").mkdir()
        output_of("ledger", "restore", backup, "--into", self.config)
        self.market.start(COORDINATOR)
        later = self._interval() + 2
        eventually(lambda: answers(self.url))
        eventually(lambda: self._has_imported(9.5, later))

    def nominates_by_hand_and_withdraws(self) -> None:
        self._set_start("nominated_from", self._interval())
        for name, keys in ("half_hours", "100"), ("import_kw", "12"):
            self.page.type(name, keys)
        self._confirm("Nominate")
        self.page.shows("#nomination-list", "12 kW")
        self._confirm("Withdraw all")
        self.page.shows("#nominations-note", "0 periods")
        self.page.shows("#import", "20.0 kW")

    def sheds_against_a_fixed_plan(self) -> None:
        eventually(lambda: self.api.get("/plan/csv").is_success)
        eventually(lambda: time.time() % 86_400 < 86_400 - 30 * PERIOD_S)  # today must have room for it
        self.page.run("document.getElementById('plan-day').value = 'today'")
        self.page.shows("#plan-note", f"{datetime.now(UTC):%F}: a draft")
        self._confirm("Only fix")
        self.page.shows("#plan-note", "fixed")
        first = self.api.get("/plan?day=today").json()["periods"][0]["first_interval"]
        self._set_start("starts_at", max(first, self._interval() + 4))
        for name, keys in ("hours", "1"), ("shed_kw", "5"), ("guard_kw", "50"):
            self.page.type(name, keys)
        self.page.press("What could it shed?")
        self.page.shows("#offered", "It could shed", "against a plan of")
        self._confirm("Call event")
        self.page.shows("#event-list", "shed 5 kW")
        self.page.shows("#event-outcome", "kW against the plan, of 5 called")
        self.page.look("plan")

    def reads_the_day(self) -> None:
        day = datetime.fromtimestamp(self.timetable.gate_at(self._interval() - 3), UTC)
        self.page.run("document.getElementById('day-of').value = arguments[0]", f"{day:%F}")
        self.page.shows("#day-panel", f"{day:%F}", "Cost at wholesale prices", "Saving", "Peak quarter hour")
        link = self.page.run("return document.getElementById('metered').href")
        assert any(row["metered_kw"] for row in csv.DictReader(self.api.get(link).text.splitlines()))

    def _set_start(self, name: str, interval: int) -> None:
        starts_at = f"{datetime.fromtimestamp(self.timetable.gate_at(interval)):%FT%T}"
        self.page.run(f"document.querySelector('[name={name}]').value = '{starts_at}'")

    def _metered_kw(self) -> float:
        return 20 + float(self.market.generator().get("setpoint_kw") or 0)

    def _interval(self) -> int:
        return self.timetable.interval_at(time.time())

    def _has_imported(self, import_kw: float, from_interval: int) -> bool:
        newest = self.api.get("/schedule").json()
        is_new = newest.get("status") == "fresh" and newest["interval"] >= from_interval
        return is_new and newest["import_kw"] == pytest.approx(import_kw, abs=0.05)

    def _upload(self, text: str) -> None:
        (path := self.folder / f"schedule-{len(text)}.csv").write_text(text)
        self.page.browser.find_element("name", "file").send_keys(str(path))
        self._confirm("Upload")

    def _confirm(self, label: str) -> None:
        self.page.press(label)
        self.page.browser.switch_to.alert.accept()

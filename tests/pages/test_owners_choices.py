"""An owner uses the home's page on a running deployment. The choices stand, and the page says what is so."""

import contextlib
import datetime
import re
import shutil
import time
from functools import partial
from unittest import mock

import pytest

from hushgrid.market.outlook import HOUR
from hushgrid.protocol.auditor.warnings import MANY_MISSED
from hushgrid.services.host.reports import DESCRIPTOR_VARIABLE
from tests.authority.enrolled import COORDINATOR
from tests.console.browser import open_browser
from tests.pages.cooperative import change_config
from tests.pages.one_home import HOME, METER, OneHome
from tests.pages.support import Screen
from tests.services.page.support import PASSWORD
from tests.support import eventually

pytestmark = pytest.mark.processes

ZONE = "Pacific/Marquesas"
ZONE_OFFSET = datetime.timezone(-datetime.timedelta(hours=9.5))
_DOUBLE_TAP = """
const button = () => document.querySelector("[name='car/charge_now']"), first = button().value;
new MutationObserver((_, observer) => {
  if (button().value === first) return;
  observer.disconnect();
  button().click();
}).observe(document.body, { childList: true, subtree: true });
button().click();
"""
_KEEP_ALL_SAID = """
window.said = new Set([document.body.innerText]);
new MutationObserver(() => said.add(document.body.innerText))
  .observe(document.body, { childList: true, subtree: true });
"""
_WAKE_ONCE_IT_IS_OLD = """
const answeredAt = Math.max(...performance.getEntriesByType("resource").map((each) => each.responseEnd));
window.sleptAt = Math.max(window.sleptAt ?? performance.now(), answeredAt);
performance.clearResourceTimings();
if (performance.now() - sleptAt < 12000) return false;
delete document.hidden;
document.dispatchEvent(new Event("visibilitychange"));
window.wasGreyed = !document.getElementById("lost").hidden;
return true;
"""
_SAVE = """
const [field] = document.getElementsByName(arguments[0]);
field.value = arguments[1];
field.form.requestSubmit();
"""


@pytest.fixture
def owner(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Owner(OneHome(tmp_path, stack), stack.enter_context(open_browser()))
    assert not any("Traceback" in log.read_text() for log in tmp_path.glob("machines/*/log"))


def test_choices_for_devices_stand_and_their_cards_are_true(owner):
    owner.sees_the_battery_supply_the_car()
    owner.saves_a_field_on_each_of_two_phones()
    owner.taps_charge_now_twice_and_cancels_it()
    owner.saves_just_after_a_restart_that_keeps_the_cars_progress()
    owner.goes_back_to_the_files_departure_once_it_has_passed()
    owner.reads_what_the_sums_lack()
    owner.wakes_a_phone_that_has_slept()


def test_an_opt_out_stands_through_a_move_an_outage_and_a_lost_disk(owner):
    owner.opts_out_of_an_event_that_is_then_moved()
    owner.is_let_go_in_an_outage_and_told_of_it()
    owner.reboots_the_box_in_the_event()
    owner.loses_the_data_dir_in_the_event_and_then_takes_part()
    owner.boots_from_an_old_image_and_is_asked_to_check()


class Owner:
    def __init__(self, home: OneHome, browser) -> None:
        self.home, self.phone = home, Screen(browser, home.url)
        browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": ZONE})
        self._sign_in()
        self.phone.shows("#overview", "Smart control is on")

    def sees_the_battery_supply_the_car(self) -> None:
        self._leave_at(datetime.datetime.now() + datetime.timedelta(hours=8))
        self.phone.shows("#market", "a fee of €0.150")
        self.phone.shows("#device-car", "your home's own power, which would earn only €0.1")
        self.phone.shows("#device-base", "measures no other device")

    def saves_a_field_on_each_of_two_phones(self) -> None:
        other = Screen(self.phone.browser, self.home.url)
        other.run("Object.defineProperty(document, 'hidden', {value: true})")  # so that it is not refreshed
        other.type("heat_pump/max_c", "23")
        self.phone.run(_SAVE, "heat_pump/min_c", "20.5")
        self._await_choice("heat_pump/min_c", 20.5)
        other.click("#device-heat_pump .unsaved button")
        self._await_choice("heat_pump/max_c", 23)
        assert self.home.status()["choices"]["heat_pump/min_c"] == 20.5

    def taps_charge_now_twice_and_cancels_it(self) -> None:
        self.phone.run(_DOUBLE_TAP)
        self.phone.shows("#device-car", 'You chose "Charge now"', "Charging at 7.4 kW")
        self._await_choice("car/charge_now", True)
        with self._never_saying("you leave soon"):
            self.phone.press("Go back to charging when cheap")
            self.phone.shows("#device-car", "For now, it charges if")

    def saves_just_after_a_restart_that_keeps_the_cars_progress(self) -> None:
        self.home.charger.register_wh += 8000
        eventually(lambda: self._needed_kwh() <= 12)
        self.phone.type("battery/reserve_percent", "60")
        self.phone.run("Object.defineProperty(document, 'hidden', {value: true})")
        self.home.market.stop(HOME)
        self.home.start()
        self.phone.click("#device-battery .unsaved button")
        self.phone.shows("#error", "Nothing was changed")
        self._sign_in()
        assert self._needed_kwh() <= 12

    def goes_back_to_the_files_departure_once_it_has_passed(self) -> None:
        eventually(lambda: datetime.datetime.now() > self.home.leaves_at)
        with self._never_saying("you leave soon", "will be late"):
            text = self._leave_at(self.home.leaves_at)
            eventually(lambda: self.home.status()["followed_choices"]["car/departure"] == text)
        assert not any(
            least_kw for _, least_kw, *_ in self.home.status()["household"]["devices"]["car"]["bid"]
        )

    def reads_what_the_sums_lack(self) -> None:
        self.home.market.stop(HOME)
        devices = {"base": {"silent_after_s": 5}, "battery": {"capacity_kwh": 50, "max_kw": 10}}
        change_config(self.home.folder / "home.toml", devices=devices)
        with mock.patch.dict("os.environ", {DESCRIPTOR_VARIABLE: "-1"}):  # only a box runs such a file
            self.home.start()
        self._sign_in()
        self.phone.shows("main", "home.toml needs more", 'includes = ["battery"]')
        self.phone.shows("#costs", "may count some devices twice")
        self.phone.drops("#costs", "have stopped")
        del self.home.mqtt.readings[METER]
        self.phone.shows("#costs", "These sums have stopped")

    def wakes_a_phone_that_has_slept(self) -> None:
        self.phone.run("Object.defineProperty(document, 'hidden', {value: true, configurable: true})")
        self.phone.until(lambda: self.phone.run(_WAKE_ONCE_IT_IS_OLD))
        assert self.phone.run("return wasGreyed")
        self.phone.has({"#lost[hidden]": 1})

    def opts_out_of_an_event_that_is_then_moved(self) -> None:
        home, phone = self.home, self.phone
        for in_hours in 100, 200:
            home.call_an_event(in_hours)
        first = home.call_an_event(in_hours=3)
        phone.click(f"[name=opt_out][value='{round(home.timetable.gate_at(first))}']")
        starts_at = datetime.datetime.fromtimestamp(round(home.timetable.gate_at(first)), ZONE_OFFSET)
        phone.shows("#events", "You have opted out", f"{starts_at:%H:%M} until")
        phone.shows("footer", ZONE)
        assert phone.text("#events").count("you need do nothing") == 2
        home.cancel_the_event(first)
        self._starts_at = round(home.timetable.gate_at(home.call_an_event(in_hours=1)))
        phone.has({f"[name=take_part][value='{self._starts_at}']": 1})

    def is_let_go_in_an_outage_and_told_of_it(self) -> None:
        self.home.market.stop(COORDINATOR)
        self.phone.shows("#overview.unwell", "off for this peak event", "market is down")
        eventually(lambda: self.home.battery_told_kw() is None)
        self.home.mqtt.client.publish("hushgrid/home/pause/set", "ON")
        self.phone.shows("#overview", "You have paused it", "market is down")
        self.phone.press("Resume smart control")
        self._await_choice("pause", False)
        self.home.market.start(COORDINATOR)

    def reboots_the_box_in_the_event(self) -> None:
        self.home.market.stop(HOME)
        self._image = shutil.copytree(self.home.folder, self.home.market.grid.with_name("image"))
        self._imaged_in = self.home.timetable.interval_at(time.time())
        self.home.boot()
        self._sign_in()
        self.phone.shows("main", "off for this peak event", "Exports earn €")
        assert self.home.battery_told_kw() is None

    def loses_the_data_dir_in_the_event_and_then_takes_part(self) -> None:
        self.home.market.stop(HOME)
        shutil.rmtree(self.home.folder / "data")
        self.home.start()
        self._sign_in()
        with self._never_saying("has missed"):
            self.phone.shows("main", "off for this peak event", "Exports earn €")
            enough = self.home.timetable.interval_at(time.time()) + MANY_MISSED
            eventually(lambda: (self.home.status()["household"]["interval"] or 0) >= enough)
            self.phone.press("Take part after all")
            self.phone.shows("#overview", "Smart control is on")

    def boots_from_an_old_image_and_is_asked_to_check(self) -> None:
        home = self.home
        enough = max(self._imaged_in + HOUR, home.timetable.interval_at(time.time())) + 1
        for _ in range(3):  # so that the cell has a copy of one of them
            enough = eventually(partial(self._fresh_interval, enough)) + 1
        home.market.stop(HOME)
        stopped_in = home.timetable.interval_at(time.time())
        shutil.rmtree(home.folder)
        shutil.copytree(self._image, home.folder)
        eventually(lambda: home.timetable.interval_at(time.time()) > stopped_in)
        home.boot()
        self._sign_in()
        self.phone.shows("main", "has paused itself", "Check your choices")

    def _fresh_interval(self, least: int) -> int | None:
        household = self.home.status()["household"]
        return (
            household["interval"] if not household["stale_for"] and household["interval"] >= least else None
        )

    def _sign_in(self) -> None:
        self.phone.type("password", f"{PASSWORD}\n")
        self.phone.has({"#overview": 1})

    def _leave_at(self, departure: datetime.datetime) -> str:
        self.phone.run(_SAVE, "car/departure", text := f"{departure:%H:%M}")
        self._await_choice("car/departure", text)
        return text

    def _await_choice(self, key: str, value: object) -> None:
        eventually(lambda: self.home.status()["choices"].get(key) == value)

    def _needed_kwh(self) -> float:
        return float(eventually(lambda: re.search(r"Needs (\S+) kWh", self.phone.text("#device-car")))[1])

    @contextlib.contextmanager
    def _never_saying(self, *texts: str):
        self.phone.run(_KEEP_ALL_SAID)
        yield
        assert not [said for said in self.phone.run("return [...said]") if any(map(said.__contains__, texts))]

"""An operator, a householder and a member each keep a page open, while things go wrong and are mended.

Each has a phone and a laptop. Everything is read on both, and each kind of control is used on both.
"""

import datetime
from pathlib import Path

from tests.pages.cooperative import GENERATORS_HOST, HOME, SERVERS, Cooperative
from tests.pages.support import BothScreens, Screen

JARGON = ("setpoint", "MWh", "bid", "interval", "Errno", "broker")


class Tour:
    def __init__(self, cooperative: Cooperative, browser, pictures: Path | None = None) -> None:
        self.cooperative, self.market = cooperative, cooperative.market
        urls = cooperative.console_url, cooperative.home_url, cooperative.members_url
        self.console, self.home, self.members = (BothScreens(browser, url, pictures) for url in urls)
        self.members.phone.browser.get(f"{cooperative.members_url}/")  # as some type it

    def sign_in(self) -> None:
        self.console.type("token", "hg_wrong\n")
        self.console.shows("[role=alert]", "That token is wrong")
        self.console.look_at_this_width("console-wrong-token")
        self.console.type("token", f"{self.cooperative.token}\n")
        self.console.shows("header", "ana (operator)", "Valley Energy")
        self.home.type("password", "not the password\n")
        self.home.shows("body", "Wrong password")
        self.home.look_at_this_width("home-wrong-password")
        self.home.type("password", f"{self.cooperative.password}\n")

    def all_is_well(self) -> None:
        home = self.home
        self._await_calm()
        self.console.shows("#price", "EUR")
        home.shows("#market", "€0.0", "per kWh", "agrees with it")
        home.shows("#device-car", "kWh more", "charges if a kWh costs under €")
        home.shows("#device-battery", "Charging at", "55% full", "Power is cheap enough")
        home.shows("#device-old_battery", "40% full", "Set to")
        home.shows("#device-water_heater", "Water at 55 °C", "heats if a kWh costs under €")
        home.shows("#device-cooler", "Cooling at 2.0 kW", "to keep your rooms comfortable")
        home.shows("#costs", "€", "today")
        home.drops("main", "Needs your attention")
        self.members.shows("#market", "€0.0", "per kWh")
        self._look("well")
        home.press("See what they were")
        home.shows("#traffic", "readings stay at home", "masked sum", "proof", "without showing the figures")
        home.look_at_this_width("home-details")
        home.press("See what they were")

    def the_owner_makes_choices(self) -> None:
        home = self.home
        _pause(home.laptop)
        _resume(home.laptop)
        _pause(home.phone)
        home.shows("main", "Smart control is paused, so it follows its own settings")
        home.look_at_this_width("home-paused")
        _resume(home.phone)
        for screen in home:
            _leave_in(screen, hours=0.5)
        home.shows("#device-car", "it will be late", "Saved, but see the warning")
        home.shows("#alerts", "Car won't be ready in time")
        home.shows("#device-car", "Charging at 7.4 kW", "because you leave soon")
        home.look_at_this_width("home-car-late")
        _leave_in(home.phone, hours=20)
        home.type("battery/reserve_percent", "35")
        self.cooperative.mqtt.readings["hushgrid/home/battery/soc_percent"] = 56
        home.drops("#device-car", "late")
        home.shows("#device-battery", "56% full")
        assert home.run("return document.getElementsByName('battery/reserve_percent')[0].value") == ["35"] * 2
        home.click("#device-battery .unsaved button")
        home.shows("#device-battery", "Saved.")

    def an_event_is_called(self) -> None:
        self.members.shows("#events", "None is announced")
        self.cooperative.call_an_event()

    def the_event_is_announced(self) -> None:
        self.members.shows("#events", "€0.300 more per kWh")
        self.home.shows("#events", "Opt out")
        self.console.shows("#next-event", "Peak event to come")
        self.console.shows("#changes", "event of ")
        self._look("event")

    def the_servers_stop_and_start(self) -> None:
        for name in SERVERS:
            self.market.stop(name)
        self.home.shows(
            "#overview.unwell", "can't be reached", "carry on as they were", "no price has come by"
        )
        self.home.shows("#market", "No price now")
        assert not any("agrees" in text for text in self.home.text())
        self.console.shows("#alarms", "NO CONTACT", "What is shown is from")
        self.console.shows("#state", "Unknown")
        for console in self.console:
            console.press("Take out")
            console.browser.switch_to.alert.accept()
            console.shows("#outcome", "Take Mill Lane hydro out", "did not answer")
            assert console.is_in_sight("#outcome")
            console.press("Dismiss")
            console.click("#whole-ledger a")
            console.shows("#outcome", "was not downloaded")
            console.press("Dismiss")
        self.members.keeps_in_sight("#lost")
        self._look("outage")
        self.market.start(*SERVERS)
        self._await_calm()
        self._look("recovered")
        assert not any("revoked" in reason for reason in self.cooperative.reasons_given())

    def a_generators_host_dies(self) -> None:
        console = self.console
        self.market.stop(GENERATORS_HOST)
        console.shows("#alarms", "GENERATOR LOST", "Mill Lane hydro", "kW supplied", "to 35", "host 0")
        console.shows("#supply", "1 lost")
        console.shows("#generators .critical", "Mill Lane hydro", "lost")
        console.shows("#state", "see the alarms")
        self.home.shows("#market", "€0.35", "Expensive")
        self.home.shows("#device-battery", "Supplying", "Power is expensive")
        self.home.shows("#device-car", "Waiting to charge", "waiting for cheaper power", "still time")
        self.members.shows("main", "€0.35", "A price was set with many homes missing")
        self._look("generator-lost")
        console.keeps_in_sight("#pinned")
        console.shows("#pinned", "Generator lost")
        _acknowledge(console.phone, "Generator lost")
        console.shows("#reminders", "Generator lost: acknowledged")
        console.drops("#alarms", "GENERATOR LOST")

    def the_charger_goes_silent(self) -> None:
        home = self.home
        self.cooperative.charger.__exit__()
        home.shows("#device-car", "No reading", "It is not answering")
        home.shows("#alerts", "Car is not answering")
        assert home.count("#device-car button:disabled") == [1, 1]
        home.look_at_this_width("home-charger-silent")

    def the_home_dies_after_the_first_host_was_acknowledged(self) -> None:
        console = self.console
        console.shows("#reminders", "Hosts not connected: 1")
        _acknowledge(console.laptop, "Hosts not connected")
        console.shows("#reminders", "Hosts not connected: acknowledged")
        self.market.stop(HOME)
        self.home.keeps_in_sight("#lost")
        self.home.look_at_this_width("home-no-contact")
        console.shows("#reminders", "Hosts not connected: 2", "Generator lost: acknowledged")
        console.shows("#alarm-list", "It got worse after ana acknowledged it")
        console.look_at_this_width("console-got-worse")

    def the_generator_comes_back(self) -> None:
        self.market.start(GENERATORS_HOST)
        self.console.shows("#alarm-list", "Ended: Generator lost")
        self.console.shows("body:has(#alarms:empty) #participation", "30 of 31 homes")
        self.console.drops("#reminders", "Generator lost")

    def sign_out(self) -> None:
        """The two windows share a cookie."""
        self.console.phone.press("Sign out")
        self.console.shows("body", "This console needs a token")

    def go_on_from_calm(self) -> None:
        self.all_is_well()
        self.an_event_is_called()
        self.the_servers_stop_and_start()
        self.the_event_is_announced()
        self.a_generators_host_dies()
        self.the_owner_makes_choices()  # meanwhile the leader comes to count that host as gone
        self.the_charger_goes_silent()
        self.the_home_dies_after_the_first_host_was_acknowledged()
        self.the_generator_comes_back()
        self.sign_out()

    def _await_calm(self) -> None:
        self.console.shows("body:has(#alarms:empty) #participation", "31 of 31 homes")
        self.home.shows("#overview", "Smart control is on")
        self.members.shows("#lost[hidden] + main", "It was set at")

    def _look(self, state: str) -> None:
        for name in ("home", "members", "console"):
            getattr(self, name).look_at_this_width(f"{name}-{state}")
        for text in self.home.text() + self.members.text():
            assert not [word for word in JARGON if word in text], text


def _pause(home: Screen) -> None:
    home.browser.refresh()  # so that it is not behind the other screen
    home.press("Pause smart control")
    home.shows("#overview", "A car that is waiting starts to charge")
    home.press("Pause now")
    home.shows("#overview", "You have paused it")


def _resume(home: Screen) -> None:
    home.press("Resume smart control")
    home.shows("#overview", "Smart control is on")


def _leave_in(home: Screen, hours: float) -> None:
    departure = datetime.datetime.now() + datetime.timedelta(hours=hours)
    script = "const [field] = document.getElementsByName('car/departure'); field.value = arguments[0];"
    home.run(f"{script} field.form.requestSubmit()", f"{departure:%H:%M}")


def _acknowledge(console: Screen, title: str) -> None:
    console.click(f"//article[h3='{title}']/button", "xpath")

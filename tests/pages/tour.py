"""An operator, a householder and a member each keep a page open, while things go wrong and are mended."""

import datetime
from pathlib import Path

from tests.pages.cooperative import GENERATORS_HOST, HOME, SERVERS, Cooperative
from tests.pages.support import Screen

JARGON = ("setpoint", "MWh", "bid", "interval", "Errno", "broker")


class Tour:
    def __init__(self, cooperative: Cooperative, browser, pictures: Path | None = None) -> None:
        self.cooperative, self.market = cooperative, cooperative.market
        urls = cooperative.console_url, cooperative.home_url, cooperative.members_url
        self.console, self.home, self.members = (Screen(browser, url, pictures=pictures) for url in urls)

    def sign_in(self) -> None:
        self.console.type("token", "hg_wrong\n")
        self.console.shows("[role=alert]", "That token is wrong")
        self.console.look("console-wrong-token")
        self.console.type("token", f"{self.cooperative.token}\n")
        self.console.shows("header", "ana (operator)", "Valley Energy")
        self.home.type("password", "not the password\n")
        self.home.shows("body", "Wrong password")
        self.home.look("home-wrong-password")
        self.home.type("password", f"{self.cooperative.password}\n")

    def all_is_well(self) -> None:
        self._await_calm()
        self.home.shows("#market", "€0.0", "per kWh", "agrees with it")
        self.home.shows("#device-car", "kWh more", "charges below €")
        self.home.shows("#device-battery", "Charging at", "55% full", "Power is cheap enough")
        self.home.shows("#costs", "€", "today")
        self.members.shows("#market", "€0.0", "per kWh")
        self._look("well")
        self.home.press("See what they were")
        self.home.shows("#traffic", "Your readings stay at home", "proof", "without showing the figures")
        self.home.press("Pause smart control")
        self.home.shows("#overview", "A car that is waiting starts to charge")
        self.home.look("home-details")
        self.home.press("See what they were")

    def the_owner_makes_choices(self) -> None:
        home = self.home
        home.press("Pause now")
        home.shows("main", "Smart control is paused, so it follows its own settings")
        home.look("home-paused")
        home.press("Resume smart control")
        home.shows("#overview", "Smart control is on")
        self._leave_in(hours=0.5)
        home.shows("#device-car", "it will be late", "Saved, but see the warning")
        home.shows("#device-car", "Charging at 7.4 kW", "because you leave soon")
        home.look("home-car-late")
        self._leave_in(hours=20)
        home.until(lambda: "late" not in home.text("#device-car"))
        home.type("battery/reserve_percent", "35")
        self.cooperative.mqtt.readings["hushgrid/home/battery/soc_percent"] = 56
        home.shows("#device-battery", "56% full")
        assert home.run("return document.getElementsByName('battery/reserve_percent')[0].value") == "35"
        home.click("#device-battery .unsaved button")
        home.shows("#device-battery", "Saved.")

    def a_generators_host_dies(self) -> None:
        console = self.console
        self.market.stop(GENERATORS_HOST)
        console.shows("#alarms", "GENERATOR LOST", "Mill Lane hydro", "kW supplied", "to 35", "host 0")
        console.shows("#supply", "1 lost")
        self.home.shows("#market", "€0.35", "Expensive")
        self.home.shows("#device-battery", "Supplying", "Power is expensive")
        self.home.shows("#device-car", "Waiting to charge", "waiting for cheaper power")
        self.members.shows("main", "€0.35", "A price was set with many homes missing")
        self._look("generator-lost")
        console.scroll_to_the_end()
        console.until(lambda: console.is_in_sight("#pinned") and "Generator lost" in console.text("#pinned"))
        console.click("//*[@id='alarms']/article[h3='Generator lost']/button", "xpath")
        console.shows("#acknowledged", "Generator lost")
        self.market.start(GENERATORS_HOST)
        self._await_calm()

    def an_event_is_called(self) -> None:
        self.members.shows("#events", "None is announced")
        self.cooperative.call_an_event()
        self.members.shows("#events", "€0.300 more per kWh")
        self.home.shows("#events", "Opt out")
        self._look("event")

    def the_servers_stop_and_start(self) -> None:
        for name in SERVERS:
            self.market.stop(name)
        self.home.shows("#overview", "can't be reached", "carry on as they were", "If no price has come by")
        self.home.shows("#market", "No price now")
        assert "agrees" not in self.home.text() and self.home.count("#overview.unwell")
        self.console.shows("#alarms", "NO CONTACT", "What is shown is from")
        self.members.scroll_to_the_end()
        self.members.until(lambda: self.members.is_in_sight("#lost"))
        self._look("outage")
        self.console.press("Take out")
        self.console.browser.switch_to.alert.accept()
        self.console.shows("#outcome", "Take Mill Lane hydro out", "did not answer")
        assert self.console.is_in_sight("#outcome")
        self.console.press("Dismiss")
        self.console.click("#whole-ledger a")
        self.console.shows("#outcome", "was not downloaded")
        self.console.press("Dismiss")
        self.market.start(*SERVERS)
        self._await_calm()
        self._look("recovered")
        assert not any("revoked" in reason for reason in self.cooperative.reasons_given())

    def the_charger_and_then_the_home_go_silent(self) -> None:
        home = self.home
        self.cooperative.charger.__exit__()
        home.shows("#device-car", "No reading", "It is not answering")
        assert home.count("#device-car button:disabled") == 1
        home.look("home-charger-silent")
        self.market.stop(HOME)
        home.scroll_to_the_end()
        home.until(lambda: home.is_in_sight("#lost"))
        home.look("home-no-contact")

    def sign_out(self) -> None:
        self.console.press("Sign out")
        self.console.shows("body", "This console needs a token")

    def go_on_from_calm(self) -> None:
        self.all_is_well()
        self.the_owner_makes_choices()
        self.a_generators_host_dies()
        self.an_event_is_called()
        self.the_servers_stop_and_start()
        self.the_charger_and_then_the_home_go_silent()
        self.sign_out()

    def _leave_in(self, hours: float) -> None:
        departure = datetime.datetime.now() + datetime.timedelta(hours=hours)
        script = "const [field] = document.getElementsByName('car/departure'); field.value = arguments[0];"
        self.home.run(f"{script} field.form.requestSubmit()", f"{departure:%H:%M}")

    def _await_calm(self) -> None:
        console, members = self.console, self.members
        console.until(
            lambda: "31 of 31 homes" in console.text("#participation") and not console.text("#alarms")
        )
        self.home.shows("#overview", "Smart control is on")
        members.until(lambda: "It was set at" in members.text() and not members.is_in_sight("#lost"))

    def _look(self, state: str) -> None:
        for name in ("home", "members", "console"):
            screen = getattr(self, name)
            screen.look(f"{name}-{state}")
            assert name == "console" or not [word for word in JARGON if word in screen.text()], screen.text()

"""An event is called in the console's page, and an owner opts out on a phone, all on real processes."""

import contextlib
import itertools
import shutil
import time
from datetime import datetime

import pytest
from selenium.webdriver.common.by import By

from hushgrid.ledger.location import open_reader
from hushgrid.market.outlook import HOUR
from hushgrid_testbed.mqtt_peer import MqttPeer
from hushgrid_testbed.wallbox import Wallbox
from tests.authority.enrolled import COORDINATOR, Enrolled, hushgrid
from tests.console.browser import click, open_browser
from tests.console.support import answers
from tests.devices.support import listening, mosquitto
from tests.services.page.support import PASSWORD, Phone
from tests.support import eventually, free_port

HOME = "host-2"
FILL_IN = """
document.getElementById("outcome").replaceChildren();
for (const [name, value] of Object.entries(arguments[0])) document.forms["call-event"][name].value = value;
"""
CONFIG = """
host = "node.toml"
mqtt.port = {mqtt}
ocpp.port = {ocpp}
page = {{ listen = "127.0.0.1:{page}", password = "{password}" }}
main_fuse = {{ amps = 63, phases = 3 }}
devices.base = {{ preset = "evcc", includes = [] }}
devices.car.ocpp = {{ id = "garage", password = "{password}", energy_kwh = 10, departure = 07:00:00 }}
"""


@pytest.mark.processes
def test_a_home_that_opts_out_is_unpaid_and_let_go_through_a_restart_until_the_event_is_cancelled(tmp_path):
    ports = {name: free_port() for name in ("mqtt", "ocpp", "page", "console")}
    url = f"http://127.0.0.1:{ports['console']}"
    with contextlib.ExitStack() as stack:
        market = stack.enter_context(
            Enrolled(tmp_path, 2, "--period-s", 2, "--limit-kw", 100, broker=True, island=False)
        )
        market.enroll("host --homes 1")
        assert "adds 400 per MWh" in market.enroll("programme --premium 400 --events-a-month 2")
        market.copy("directory.signed", COORDINATOR)
        config = market.machine(COORDINATOR) / "node.toml"
        config.write_text(f'{config.read_text()}\n[http]\nlisten = "127.0.0.1:{ports["console"]}"\n')
        secret = hushgrid("token", config, "ana", "--role", "operator")[1].split()[0]
        home = shutil.copytree(market.grid / "nodes" / HOME, market.machine(HOME))
        (home / "home.toml").write_text(CONFIG.format(**ports, password=PASSWORD))
        stack.enter_context(mosquitto(tmp_path, ports["mqtt"]))
        stack.enter_context(MqttPeer(ports["mqtt"], {"evcc/site/homePower": 420}))
        charger = stack.enter_context(Wallbox(ports["ocpp"], "garage", PASSWORD))
        market.run(HOME, "home", "home.toml")
        market.start(*(each.name for each in home.parent.iterdir() if each != home))
        desk, browser = stack.enter_context(open_browser()), stack.enter_context(open_browser())
        timetable = market.config(HOME).timetable

        def await_record(idle: int) -> None:
            after = timetable.interval_at(time.time())

            def has_come() -> bool:
                with contextlib.closing(open_reader(market.config(COORDINATOR).ledger)) as reader:
                    records = reader.read(after + 1, 1000)
                return any(
                    (record.status, record.homes) == ("fresh", 11) and len(following.not_acted) == idle
                    for record, following in itertools.pairwise(records)
                )

            eventually(has_come)

        def press_at_the_desk(label: str) -> None:
            click(desk, By.XPATH, f"//button[text()='{label}']")
            desk.switch_to.alert.accept()

        def await_at_the_desk(text: str) -> None:
            eventually(lambda: text in desk.find_element(By.ID, "events").text)

        def calls_an_event_for_the_next_hour() -> bool:
            """Returns False if that hour, which lasts 24 s, began while the form was being filled in."""
            first = HOUR * ((timetable.interval_at(time.time()) + 5) // HOUR + 1)
            starts_at = datetime.fromtimestamp(timetable.gate_at(first)).isoformat()
            desk.execute_script(FILL_IN, {"starts_at": starts_at, "hours": 4, "cap_kw": 5, "guard_kw": 50})
            press_at_the_desk("Call event")
            refusal, listed = (desk.find_element(By.ID, name) for name in ("outcome", "event-list"))
            eventually(lambda: refusal.text or "cap 5" in listed.text)
            if said := refusal.text:
                assert "a gate to come" in said and len(desk.get_log("browser")) == 1, said
            return not said

        eventually(lambda: answers(url) and listening(ports["page"]))
        await_record(idle=0)
        eventually(lambda: charger.limit_amps(time.time()) is not None)
        desk.get(f"{url}/?token={secret}")
        await_at_the_desk("2 of 2 left this month")
        phone = Phone(browser, ports["page"])
        phone.type("password", PASSWORD)
        eventually(calls_an_event_for_the_next_hour)

        phone.await_text("Opt out", "#events")
        phone.press("Opt out")
        phone.await_text("off for this peak event")
        assert phone.fits()
        await_record(idle=1)
        eventually(lambda: charger.limit_amps(time.time()) is None)
        await_at_the_desk("kW scheduled, with no reading")
        market.stop(HOME)
        market.run(HOME, "home", "home.toml")
        phone.await_text("Sign in")
        phone.type("password", PASSWORD)
        phone.await_text("off for this peak event")
        await_record(idle=1)
        assert charger.limit_amps(time.time()) is None

        press_at_the_desk("Cancel")
        await_at_the_desk("cancelled")
        await_record(idle=0)
        eventually(lambda: charger.limit_amps(time.time()) is not None)
        phone.await_text("Smart control is on")
        assert "tell the board" not in phone.text() and not phone.text("#events")
        assert desk.get_log("browser") == []

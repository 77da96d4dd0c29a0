"""Two engines on a real deployment, one on Modbus and one on MQTT, as their operator sees and orders them."""

import contextlib
import datetime
import json
import shutil
import time
from itertools import pairwise

import httpx
import pytest
import tomli_w
from selenium.webdriver.support.select import Select

from hushgrid_testbed.engine import Controller, Machine
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.authority.enrolled import COORDINATOR, Enrolled, hushgrid, output_of
from tests.console.browser import open_browser
from tests.console.support import answers, bearer
from tests.devices.engines import registers
from tests.devices.support import mosquitto
from tests.pages.cooperative import signed_in, start_with_a_console
from tests.support import eventually, free_port

PERIOD_S, RAMP_KW_PER_MIN = 2, 600
ENGINE = {
    "kind": "generator",
    "max_kw": 90,
    "min_kw": 40,
    "ramp_kw_per_min": RAMP_KW_PER_MIN,
    "ramp_down_kw_per_min": RAMP_KW_PER_MIN / 2,
    "cost": {"a": 0, "b": 120},
    "start_cost": 0.01,
    "start_min": 0.05,
    "least_run_min": 0.1,
    "least_rest_min": 0.05,
}
GAS, DIESEL = 11, 12
_TOPIC = "hushgrid/home/diesel"


class Station:
    """Both engines earn more than they cost, since the grid buys at 350."""

    def __init__(self, folder, stack: contextlib.ExitStack) -> None:
        options = f"--period-s {PERIOD_S} --limit-kw 900 --wholesale-price 355".split()
        self.market = market = stack.enter_context(Enrolled(folder, 2, *options, broker=True, island=False))
        self.plant = stack.enter_context(
            Controller(Machine(4 * RAMP_KW_PER_MIN, 4 * RAMP_KW_PER_MIN, 0.03), watchdog_s=600)
        )
        stack.enter_context(mosquitto(folder, port := free_port()))
        self._mqtt = stack.enter_context(MqttPeer(port))
        self._mqtt.readings[f"{_TOPIC}/power_kw"] = self._diesel_kw
        for _ in GAS, DIESEL:
            market.enroll("host --homes 0 --generators 1 --rating-kw 100")
        self.url, self.token = start_with_a_console(market, names={f"generator-{GAS}": "Mill Lane"})
        self._add("host-2", devices={"gas": ENGINE | {"modbus": registers(self.plant.port)}})
        self._add("host-3", devices={"diesel": ENGINE}, mqtt={"port": port})
        self.api = stack.enter_context(httpx.Client(base_url=self.url, headers=bearer(self.token)))

    def get(self, path: str):
        replies = []

        def is_answered() -> bool:
            with contextlib.suppress(httpx.TransportError):
                replies.append(self.api.get(f"/api/{path}"))
            return bool(replies) and replies[-1].is_success

        eventually(is_answered)
        return replies[-1].json()

    def generator(self) -> dict:
        return next((each for each in self.get("generators") if each["agent"] == GAS), {"units": []})

    def outage(self) -> dict:
        return self.generator()["outage"]

    def restart(self, host: str) -> None:
        self.market.stop(host)
        self.market.run(host, "home", "home.toml")

    def restore_the_coordinator(self, backup) -> None:
        folder = self.market.machine(COORDINATOR)
        output_of("ledger", "backup", folder / "node.toml", "--out", backup)
        self.market.stop(COORDINATOR)
        eventually(lambda: not answers(self.url))
        shutil.rmtree(folder / "data")
        (folder / "data").mkdir()
        output_of("ledger", "restore", backup, "--into", folder / "node.toml")
        self.market.start(COORDINATOR)

    def _add(self, host: str, **tables: object) -> None:
        folder = shutil.copytree(self.market.grid / "nodes" / host, self.market.machine(host))
        (folder / "home.toml").write_text(tomli_w.dumps({"host": "node.toml", **tables}))
        self.market.run(host, "home", "home.toml")

    def _diesel_kw(self) -> float:
        told = self._mqtt.last_json(f"{_TOPIC}/setpoint")
        return told["setpoint_kw"] if told.get("run") else 0.0


def order(page, label: str, asks: str = "") -> None:
    page.press(label)
    assert asks in page.browser.switch_to.alert.text
    page.browser.switch_to.alert.accept()


def plan_an_outage(page, in_s: int, asks: str = "") -> int:
    """Returns its time."""
    starts_at = int(time.time()) + in_s
    local = datetime.datetime.fromtimestamp(starts_at).isoformat()
    page.run("document.forms['plan-outage'].out_at.value = arguments[0]", local)
    order(page, "Ramp down and take out", asks)
    return starts_at


@pytest.mark.processes
def test_they_start_and_are_shown_and_one_ramps_down_and_out_at_a_set_time(tmp_path):
    with contextlib.ExitStack() as stack:
        station = Station(tmp_path, stack)
        page, machine = (
            signed_in(stack.enter_context(open_browser()), station.url, station.token),
            station.plant.machine,
        )
        page.shows("#units", "Mill Lane: gas", "generator 12: diesel", "180.0 kW, with 0.0 kW of headroom")

        def kept() -> dict:
            return json.loads((station.market.machine("host-2") / "data/devices.json").read_text())[1]["gas"]

        before = kept()
        station.restart("host-2")
        Select(page.browser.find_element("name", "agent")).select_by_visible_text("Mill Lane")
        plan_an_outage(page, -3600)
        page.shows("#outcome", "that time has passed")
        starts_at = plan_an_outage(page, 3600)
        page.shows("#outages", "Mill Lane ramps down from")
        page.drops("#outages", "pending")
        page.look("engines")
        later = station.outage()
        assert -0.01 <= later["starts_at"] - starts_at < PERIOD_S
        since, could_have_rested_by = kept()["running since"], before["seen in"] + 5
        assert since == before["running since"] or since > could_have_rested_by
        station.restore_the_coordinator(tmp_path / "backup.db")
        assert station.outage() == later
        page.shows("#state", "Fresh")
        eventually(lambda: station.generator()["units"])
        page.shows("#outages", "Mill Lane ramps down from")
        plan_an_outage(page, 3 * PERIOD_S, asks="and so cancel its outage from")
        eventually(lambda: station.outage() != later)
        outage = station.outage()

        page.shows("#generators tr:nth-child(2)", "Mill Lane", "out", "Bring back")
        page.shows("#units tbody tr:nth-child(1)", "gas", "off", "0.0 kW")
        first, end = outage["first_interval"], outage["out_interval"]
        records = {n: station.get(f"schedule/{n}") for n in range(first - 4, end + 1)}
        lines = {n: it["generators"].get(str(GAS)) for n, it in records.items() if it["status"] == "fresh"}
        assert {kw for n, kw in lines.items() if n < first} <= {-90, None} and GAS in records[end][
            "generators_out"
        ]
        ramp = [
            (first - 1, -90),
            *((n, kw) for n, kw in lines.items() if first <= n < end and kw is not None),
        ]
        assert all(0 <= kw - before <= 10.01 * (n - at) for (at, before), (n, kw) in pairwise(ramp))
        assert any(-90 < kw < 0 for _, kw in ramp)
        assert (len(machine.started_at), len(machine.stopped_at)) == (1, 1)

        status = station.market.machine("host-2") / "home.toml", "--status"
        eventually(lambda: "The operator has taken this generator out" in hushgrid("home", *status)[1])
        order(page, "Bring back")
        page.shows("#units tbody tr:nth-child(1)", "gas", "running")
        eventually(lambda: machine.output_kw > 40)
        machine.is_broken = True
        page.shows("#units .critical", "gas", "tripped")
        page.shows("#alarms", "Mill Lane", "may have tripped")
    assert not any("Traceback" in log.read_text() for log in tmp_path.glob("machines/*/log"))

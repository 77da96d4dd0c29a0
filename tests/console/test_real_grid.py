"""A deployment made by `init`, with a real meter's broker, steered through its console."""

import csv
from pathlib import Path

import httpx
import pytest
import tomlkit

from hushgrid.ledger.source import records_at
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.console.support import answers, bearer
from tests.devices.support import mosquitto
from tests.support import eventually, free_port

GENERATOR = 5


def amend(config: Path, **settings: object) -> None:
    document = tomlkit.parse(config.read_text()).unwrap()
    for key, value in settings.items():
        document[key] = document.get(key, {}) | value if isinstance(value, dict) else value
    config.write_text(tomlkit.dumps(document))


def give_each_home_a_battery(host: Path) -> None:
    agents = csv.DictReader((host / "agents.csv").read_text().splitlines())
    with (host / "bids/bids.csv").open("a") as bids:
        bids.writelines(f"{row['agent']},battery,0,-1,600,900\n" for row in agents if row["role"] == "home")


@pytest.mark.processes
def test_the_meter_the_prices_and_the_controls_reach_the_ledger(tmp_path: Path) -> None:
    """Ten homes draw 20 kW. The generator gives 1 kW for each unit of the price."""
    mqtt_port, url = free_port(), f"http://127.0.0.1:{free_port()}"
    options = "--period-s", 2, "--limit-kw", 50, "--wholesale-price", 10, "--min-share", 1
    with Enrolled(tmp_path, 2, *options, island=False) as site, mosquitto(tmp_path, mqtt_port):
        config = site.machine(COORDINATOR) / "node.toml"
        meter = {"port": mqtt_port, "topic": "meter", "field": "total.watts", "kw_per_unit": 0.001}
        amend(config, http={"listen": url.removeprefix("http://")}, grid={"mqtt": meter})
        amend(site.machine(AUDITOR) / "node.toml", day_ahead="prices.csv")
        day_ahead = "".join(f"{12 * hour},{hour}\n" for hour in range(999))
        (site.machine(AUDITOR) / "prices.csv").write_text(f"interval,price (per MWh)\n{day_ahead}")
        for host in "host-0", "host-1":
            give_each_home_a_battery(site.machine(host))
        secret = hushgrid("token", config, "ana", "--role", "operator")[1].split()[0]
        site.start()
        eventually(lambda: answers(url))
        client = httpx.Client(base_url=url, headers=bearer(secret), timeout=120)

        def post(path: str, **body: object) -> None:
            client.post(f"/api/{path}", json=body).raise_for_status()

        def awaited(*codes: str, meanwhile=lambda: None, **figures: object) -> dict:
            def found() -> dict | None:
                meanwhile()
                health = client.get("/api/health").json()
                newest = health["newest"] or {}
                matches = all(
                    newest.get(name) == pytest.approx(due, rel=0.005, abs=0.1)
                    for name, due in figures.items()
                )
                is_told = {*codes} <= {problem["code"] for problem in health["problems"]}
                return newest if newest.get("status") == "fresh" and matches and is_told else None

            return eventually(found)

        awaited("meter_stale", price=10, import_kw=10, residual_kw=0)
        post("prices", first_interval=0, step_s=3600, per="MWh", prices=[-5])
        awaited(price=-5, import_kw=20)
        awaited(meter_stale=False, residual_kw=7, meanwhile=lambda: post("meter", import_kw=27))
        with MqttPeer(mqtt_port, {"meter": '{"total": {"watts": 32000}}'}) as peer:
            awaited(meter_stale=False, residual_kw=12, import_kw=32)
            peer.readings["meter"] = '{"total": {"watts": 32e6}}'
            awaited("meter_stale", residual_kw=12)

        post("controls/terms", target_kw=15, limit_kw=15)
        awaited(price=17, import_kw=15)
        post(f"controls/generators/{GENERATOR}", out=True)
        awaited("over_limit", price=17500, homes_kw=10, import_kw=22, over_limit_kw=7)
        eventually(lambda: float(site.generator().get("setpoint_kw", 1)) == 0)

        site.stop(COORDINATOR)
        eventually(lambda: not answers(url))
        site.start(COORDINATOR)
        eventually(lambda: answers(url))
        post(f"controls/generators/{GENERATOR}", out=False)
        awaited(price=17, import_kw=15, residual_kw=12)
        hours = client.get("/openadr3/events/forecast").json()["intervals"]
        assert [hour["payloads"][0]["values"] for hour in hours] == [[h["id"] // 12 / 1000] for h in hours]
        assert len(hours) >= 24 and "no_day_ahead" not in client.get("/api/health").text
        (site.machine(AUDITOR) / "prices.csv").write_text("interval,price (per MWh)\n0,50\n")
        awaited("no_day_ahead")

    changes = {
        change for record in records_at(config) if record.controls for change in record.controls.changes
    }
    assert sorted((change.number, change.by, change.what) for change in changes) == [
        (1, "ana", "target_kw from 50 to 15, limit_kw from 50 to 15"),
        (2, "ana", f"generator {GENERATOR} out"),
        (3, "ana", f"generator {GENERATOR} back"),
    ]

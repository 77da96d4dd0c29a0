"""The console beside real coordinators."""

import io
import re
from pathlib import Path

import httpx
import numpy as np
import pyarrow.parquet as pq
import pytest

from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.console.support import answers
from tests.privacy.telltale import GENERATOR, HOMES, INTERVALS, telltale_market
from tests.support import eventually, free_port
from tests.testbed.check.correct_run import write_market

pytestmark = pytest.mark.processes

OF_A_CONNECTION = {
    "/api/prices",
    "/api/nominations",
    "/api/days/today",
    "/api/metered",
    "/api/plan",
    "/api/plan/csv",
}


def everything_served(client: httpx.Client) -> str:
    paths = {"/", "/openapi.json", "/api/export?format=csv"}
    for template, operations in client.get("/openapi.json").json()["paths"].items():
        if "get" in operations and template not in (
            "/api/stream",
            "/api/events/{id}",
            "/api/days/{day}",
            "/api/plan/offer",
        ):
            for n in range(INTERVALS):
                paths.add(
                    template.format(interval=n, cell=0, event_id=f"interval-{n}", program_id="clearing-price")
                )
    paths |= {f"/api/events/{event['id']}" for event in client.get("/api/events").json()["events"]}
    texts = [client.get(path).raise_for_status().text for path in paths - OF_A_CONNECTION]
    refusals = [client.get(path).text for path in OF_A_CONNECTION]
    assert all("is an island" in each for each in refusals)
    texts += refusals
    parquet = client.get("/api/export?format=parquet").raise_for_status().content
    texts.append(str(pq.read_table(io.BytesIO(parquet)).to_pylist()))
    with client.stream("GET", "/api/stream", headers={"Last-Event-ID": "0"}) as stream:
        for line in stream.iter_lines():
            texts.append(line)
            if '"problems"' in line:
                break
    return "\n".join(texts)


def test_no_response_holds_a_homes_bid_or_setpoint(tmp_path: Path) -> None:
    market = telltale_market()
    scenario = load_scenario(write_market(tmp_path / "scenario", market))
    options = Options(hosts=3, http=f"127.0.0.1:{free_port()}")
    with Launcher(scenario, tmp_path / "run", options) as launcher:
        launcher.start()
        launcher.deliver()
        url = f"http://{options.http}"
        eventually(lambda: answers(url))
        with httpx.Client(base_url=url, timeout=120) as client:
            client.get(launcher.prepared.console_links[0])
            eventually(lambda: client.get("/api/health").json()["finished"])
            eventually(lambda: client.get("/api/schedule/1").json()["clearing_s"])
            eventually(lambda: client.get(f"/api/times/{INTERVALS - 1}").is_success)
            health, history = client.get("/api/health").json(), client.get("/api/history").json()["intervals"]
            served = everything_served(client)
        launcher.collect()
    eventually(lambda: not answers(url))

    assert [row["hash"] for row in history] == [record.hash for record in launcher.records]
    assert [(row["reason"], row["homes"]) for row in history] == [(None, HOMES)] * 2 + [("shortage", None)]
    assert health["coordinator"]["leading"] and health["coordinator"]["hosts"]["up"] == [0, 1, 2]

    numbers = np.abs(np.array(re.findall(r"\d+\.\d+(?:e[-+]?\d+)?", served), np.float64))

    def shown(values) -> list[float]:
        return [value for value in values if value and np.abs(numbers - abs(value)).min() < 1e-6]

    setpoints = pq.read_table(tmp_path / "run" / "setpoints")
    of_homes = setpoints.filter(np.array(setpoints["agent"]) != GENERATOR)
    net = of_homes.group_by(["interval", "agent"]).aggregate([("setpoint_kw", "sum")])
    bids = [number for rows in market.rows for row in rows if row.agent != GENERATOR for number in row[2:]]
    assert len(net) >= 2 * HOMES
    assert shown(bids + of_homes["setpoint_kw"].to_pylist() + net["setpoint_kw_sum"].to_pylist()) == []
    control = setpoints.filter(np.array(setpoints["agent"]) == GENERATOR)["setpoint_kw"].to_pylist()
    assert shown(control), "the same search must find the generator's setpoints, which are public"


def test_the_console_says_that_the_auditor_is_away_until_it_is_back(tmp_path: Path) -> None:
    scenario = load_scenario(write_market(tmp_path / "scenario", telltale_market()))
    options = Options(hosts=2, http=f"127.0.0.1:{free_port()}")
    with Launcher(scenario, tmp_path / "run", options) as launcher:
        launcher.start()
        url = f"http://{options.http}"
        eventually(lambda: answers(url))
        with httpx.Client(base_url=url, timeout=120) as client:
            client.get(launcher.prepared.console_links[0])

            def health() -> dict:
                return client.get("/api/health").json()

            eventually(lambda: (health()["coordinator"] or {}).get("auditor") == {"up": [0], "gone": []})
            launcher.nodes.kill("auditor-0", hold=True)
            eventually(lambda: "no_auditor" in [problem["code"] for problem in health()["problems"]])
            launcher.nodes.revive("auditor-0")
            eventually(lambda: "no_auditor" not in [problem["code"] for problem in health()["problems"]])

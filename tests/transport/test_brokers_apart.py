"""Two brokers that can't reach each other cost no home for long, and the operator is told which."""

import json
from pathlib import Path

import pytest

from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.support import eventually, free_port
from tests.testbed.cluster.runs import hushgrid, made
from tests.transport.relay import Relay

pytestmark = pytest.mark.processes(minutes=1)

INTERVALS, PERIOD_S, TOLD_WITHIN_S = 40, 4.0, 90


@pytest.fixture
def launcher(tmp_path: Path):
    scenario, out = made(tmp_path, INTERVALS, hosts=8)
    options = Options(coordinators=2, brokers=2, period_s=PERIOD_S, deadline_s=PERIOD_S)
    with Launcher(load_scenario(scenario), out, options) as launcher:
        yield launcher


def relay_routes(launcher: Launcher) -> list[Relay]:
    """Each broker tells the other of an address that leads nowhere, so they have no way but the relays."""
    relays = [Relay(server.cluster_address) for server in launcher.brokers]
    for number in range(2):
        path = launcher.run.setup / f"broker-{number}/nats.conf"
        config = json.loads(path.read_text())
        config["cluster"]["routes"] = [f"nats://{relays[1 - number].address}"]
        config["cluster"]["advertise"] = f"127.0.0.1:{free_port()}"
        path.write_text(json.dumps(config))
    return relays


def status(launcher: Launcher, coordinator: int) -> str:
    return hushgrid("status", launcher.run.config(f"coordinator-{coordinator}")).stdout


def await_whole_intervals(launcher: Launcher, count: int) -> None:
    """That many in a row, from the one after next."""
    launcher.poll()
    whole = 0
    for interval in range(len(launcher.records) + 1, INTERVALS):
        record = launcher.wait_for(interval)
        whole = whole + 1 if record.status == "fresh" and not len(record.left_out) else 0
        if whole == count:
            return
    pytest.fail(f"to the end: {[(record.status, len(record.left_out)) for record in launcher.records]}")


def test_hosts_move_to_the_leaders_broker_and_the_other_is_named(launcher: Launcher) -> None:
    relays = relay_routes(launcher)
    with relays[0], relays[1]:
        launcher.start()
        await_whole_intervals(launcher, 1)
        for relay in relays:
            relay.silent = True
        await_whole_intervals(launcher, 2)
        for coordinator in range(2):
            eventually(lambda: "1 up, 0 down, 1 cut off" in status(launcher, coordinator), TOLD_WITHIN_S)  # noqa: B023
        said = status(launcher, 0)
        assert sum(f"leader's: {server.address}." in said for server in launcher.brokers) == 1
        for relay in relays:
            relay.silent = False
        eventually(lambda: "2 up, 0 down, 0 cut off" in status(launcher, 0), TOLD_WITHIN_S)


def test_status_names_a_broker_that_is_down_though_nobody_uses_it(launcher: Launcher) -> None:
    launcher.start()
    await_whole_intervals(launcher, 1)
    launcher.nodes.pause("broker-1")
    await_whole_intervals(launcher, 1)
    named = f"can't reach these brokers: {launcher.brokers[1].address}."
    for coordinator in range(2):
        eventually(lambda: named in status(launcher, coordinator), TOLD_WITHIN_S)  # noqa: B023

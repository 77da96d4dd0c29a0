import shutil
from unittest import mock

import numpy as np
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.terms import NO_TERMS
from hushgrid.protocol.clocks import NO_DEADLINE
from hushgrid.services.host.journal import FileJournal
from hushgrid_testbed.mqtt_peer import MqttPeer
from hushgrid_testbed.scenario.markets import Market
from tests.authority.enrolled import COORDINATOR, Enrolled, hushgrid
from tests.devices.support import mosquitto
from tests.privacy.support import HomeRead, still_open
from tests.protocol.simulated.support import cluster_for
from tests.services.host.support import worker_of
from tests.support import eventually, free_port


def bids_of(*rows_kw):
    """Agent 1's rows, each as its most and its least power."""
    return Bids.from_rows(Row(1, "device", *row_kw, 0, 10) for row_kw in rows_kw)


@pytest.mark.parametrize(
    ("rows_kw", "unsound"),
    [
        ([(0.1, 0), (0.2, 0)], []),
        ([(0.2, 0), (0.2, 0)], [1]),
        ([(0, -0.2), (0, -0.2)], [1]),
        ([(0.3, 0), (0, -0.3)], []),
        ([(0.5, 0.5), (-0.4, -0.4)], []),
    ],
)
def test_a_rating_limits_net_power_either_way(rows_kw, unsound):
    assert bids_of(*rows_kw).unsound_agents(np.array([9, 0.3]).take).tolist() == unsound
    assert not len(bids_of(*rows_kw).unsound_agents(np.array([0.01, np.inf]).take))


@pytest.mark.parametrize(("first_kw", "later_kw", "unsound"), [(10, 1, []), (1, 10, [1])])
def test_the_verdict_is_fixed_when_the_bid_is_frozen(tmp_path, first_kw, later_kw, unsound):
    equipment = mock.Mock(**{"bids.return_value": bids_of((5, 0))})
    membership = mock.Mock(**{"fleet.limits": (-10, 100), "fleet.terms_at.return_value": NO_TERMS})
    membership.fleet.active, membership.fleet.agent_numbers = np.ones(2, bool), np.arange(2)
    membership.fleet.generator_numbers = np.arange(1)
    bidding, _ = worker_of(FileJournal(tmp_path, None), equipment, membership.fleet)
    for rating_kw in (first_kw, later_kw):
        membership.fleet.rating_of = np.full(2, rating_kw).take
        assert bidding.freeze(0, np.array([1], np.int32), NO_DEADLINE, None).unsound.tolist() == unsound


def second_record(*more_rows):
    """Seven homes rated 10 kW draw 1 kW each. In the second interval there are more rows."""
    rows = [Row(0, "unit", 0, -100, 0, 100), *(Row(home, "base", 1, 1, 0, 0) for home in range(1, 8))]
    market = Market(("generator",) + ("home",) * 7, [rows, [*rows, *more_rows]])
    cluster = cluster_for(market, fleet={"rating_kw": np.array([100.0] + [10.0] * 7)})
    cluster.run()
    first, second = cluster.ledger.records
    assert (first.status, second.status, first.left_out.tolist()) == ("fresh", "fresh", [])
    return second


@pytest.mark.parametrize(
    ("rows", "home_kw"),
    [
        ([Row(1, "ev", 11, 0, 1, 2)], 1),
        ([Row(1, "ev", 11, 0, 50, 60)], 10),
        ([Row(1, "ev (on or off)", 11, 0, 50, 50)], 1),
        ([Row(1, "solar", 0, -15, 0, 0), Row(0, "pump", 9, 9, 0, 0)], -10),
        ([Row(1, "base", 11, 11, 0, 0), Row(1, "battery", 5, -5, 50, 60)], 10),
    ],
)
def test_the_ledger_does_not_show_when_a_gateways_home_bids_over_its_rating(rows, home_kw):
    record = second_record(*rows)
    assert (record.left_out.tolist(), record.homes_kw) == ([], pytest.approx(6 + home_kw))


@pytest.mark.parametrize(
    "row",
    [Row(1, "ev", 11_000, 0, 50, 60), Row(1, "ev", 11, 11, 0, 0), Row(0, "spare", 0, -1, 0, 100)],
    ids=["in watts", "at any price", "a generator's"],
)
def test_a_bid_that_would_be_false_if_it_were_cut_is_left_out(row):
    assert second_record(row, Row(2, "battery", 0, -9, 200, 300)).left_out.tolist() == [row.agent]


@still_open("a host can't cut what is bid at any price")
def test_nor_does_the_ledger_show_when_a_home_passes_its_rating_at_any_price():
    if len(second_record(Row(1, "base", 11, 11, 0, 0)).left_out):
        raise HomeRead("it is left out just while its oven is on")


HOME = "host-5"
METER, SETPOINT = "hushgrid/home/base/power_kw", "hushgrid/home/battery/setpoint"
READINGS = {METER: 1, "hushgrid/home/battery/power_kw": 0, "hushgrid/home/battery/soc_percent": 60}
DEVICES = "[devices.base]\nincludes = []\n[devices.battery]\ncapacity_kwh = 13.5\nmax_kw = 5\n"


@pytest.mark.processes
def test_a_home_over_its_rating_runs_on_its_own_defaults_until_it_is_within_it(tmp_path):
    port = free_port()
    with (
        Enrolled(tmp_path, 5, "--period-s", 2) as enrolled,
        mosquitto(tmp_path, port),
        MqttPeer(port, READINGS) as peer,
    ):
        enrolled.enroll(f"host --address 127.0.0.1:{free_port()} --homes 1 --rating-kw 10")
        enrolled.copy("directory.signed", COORDINATOR)
        enrolled.start()
        config = shutil.copytree(enrolled.grid / "nodes" / HOME, enrolled.machine(HOME)) / "home.toml"
        # With this, a held setpoint does not merely run out while we wait.
        node = config.with_name("node.toml")
        node.write_text(f"expire_after = 1000\n{node.read_text()}")
        config.write_text(f'host = "node.toml"\n[mqtt]\nport = {port}\n{DEVICES}')
        enrolled.run(HOME, "home", "home.toml")
        eventually(lambda: peer.last_json(SETPOINT).get("stale") is False)

        peer.readings[METER] = 16  # which is too much, even with all that its battery gives
        eventually(lambda: "beyond its rating" in hushgrid("home", config, "--status")[1])
        enrolled.await_fresh(50)
        eventually(lambda: peer.last_json(SETPOINT) == {"setpoint_kw": None})

        peer.readings[METER] = 1
        eventually(lambda: peer.last_json(SETPOINT).get("stale") is False)

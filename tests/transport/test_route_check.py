"""Probes tell a cell when a broker may be the cause of a silence, so that no healthy host is left out."""

import math
import time
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from hushgrid.system.errors import Rejected
from hushgrid.transport import link_clock
from hushgrid.transport.beacon import LEAVES_THE_DEAD_WITHIN_S, BrokerTrial
from hushgrid.transport.nats import ANSWER_S
from hushgrid.transport.route_check import (
    MOST_REDIAL_S,
    WAY_AFTER_A_RETURN_S,
    WAY_BACK_S,
    WAY_FROM_THE_DEAD_S,
    Returns,
)
from hushgrid.transport.session import KNOCK
from hushgrid.transport.whereabouts import Move, Whereabouts
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.transport.support import COORDINATOR, HOST_0, HOST_2, Brokered

FAILS_AT = 100
GENERATORS, HOMES, PRICE = 3, 4, 65.0
INTERVALS, PERIOD_S = 100, 4.0


def seconds_in_doubt(
    away: dict[str, float],
    hangs_up: bool = False,
    arrivals: Sequence[tuple[int, float]] = (),
    first: str = "a",
    begins_at: int = -FAILS_AT,
) -> list[int]:
    """Each broker returns a probe a second, except while it is away. Times count from the failure.

    A hundred hosts dial `first` first. Each arrival says when one comes to "b", and after what quiet.
    """
    whereabouts = Whereabouts(lambda: range(100), lambda _: first)
    returns, in_doubt = Returns(["a", "b"], FAILS_AT + begins_at, whereabouts), []
    for now in range(FAILS_AT + begins_at, 300):
        for host, (at, quiet_s) in enumerate(arrivals):
            if now == FAILS_AT + at:
                whereabouts.note_move(host, Move("b", quiet_s), now, ["a", "b"])
        for broker in ("a", "b"):
            if not FAILS_AT <= now < FAILS_AT + away.get(broker, 0):
                returns.note_probe(broker, now)
            elif hangs_up:
                returns.note_hang_up(broker)
        in_doubt += [now - FAILS_AT] * (returns.route(now).sound_at < now)
    return in_doubt


@pytest.mark.parametrize(("up_s", "down_s"), [(6, 4), (1, 1), (8, 15)])
@pytest.mark.parametrize("flapping", ["a", "ab"])
def test_a_broker_that_keeps_restarting_is_written_off_if_the_other_is_steady(flapping, up_s, down_s):
    returns, in_doubt = Returns(["a", "b"], 0, Whereabouts(lambda: range(100), lambda _: "a")), []
    for now in range(300):
        for broker in "ab":
            if broker in flapping and now % (up_s + down_s) >= up_s:
                returns.note_hang_up(broker)
            else:
                returns.note_probe(broker, now)
        in_doubt += [now] * (returns.route(now).sound_at < now)
    assert (max(in_doubt) < 2 * WAY_BACK_S + WAY_AFTER_A_RETURN_S) == (flapping == "a")


@pytest.mark.parametrize(
    ("away", "hangs_up", "doubt_s"),
    [
        pytest.param({}, False, 0, id="sound"),
        pytest.param({"a": 2}, False, 2, id="a stall that no host leaves for"),
        pytest.param({"a": 1}, True, 1 + WAY_AFTER_A_RETURN_S, id="a quick restart"),
        pytest.param({"a": 8}, False, 8 + WAY_AFTER_A_RETURN_S, id="a thaw while hosts are leaving"),
        pytest.param({"a": math.inf}, True, WAY_BACK_S - 1, id="dead for good"),
        pytest.param({"a": math.inf}, False, WAY_BACK_S - 1, id="up, and cut off for good"),
        pytest.param({"a": 90}, True, WAY_BACK_S - 1, id="back long after its hosts have left"),
        pytest.param({"a": 90, "b": 90}, True, 90 + WAY_BACK_S, id="both away"),
        pytest.param({"a": 90, "b": math.inf}, False, 90 + WAY_BACK_S, id="both away, and one back"),
    ],
)
def test_the_route_is_in_doubt_until_the_hosts_can_have_moved(away, hangs_up, doubt_s):
    assert seconds_in_doubt(away, hangs_up) == [*range(math.ceil(doubt_s))]


def test_a_node_that_was_stalled_itself_doubts_its_brokers_only_briefly_and_then_misses_a_dead_one():
    returns, in_doubt = Returns(["a", "b"], 0.0, Whereabouts(lambda: range(100), lambda _: "a")), []
    returns.note_own_stall(FAILS_AT, FAILS_AT)
    for now in range(FAILS_AT, 200):
        for broker in "ab" if now < 150 else "b":
            returns.note_probe(broker, now)
        in_doubt += [now - FAILS_AT] * (returns.route(now).sound_at < now < 150)
        assert returns.misses_a_broker(now) == (now >= 150 + ANSWER_S)
    assert in_doubt == [*range(math.ceil(WAY_AFTER_A_RETURN_S))]


FOUND_IT_FROZEN = (8, 8.0)


@pytest.mark.parametrize(
    ("story", "doubt_s"),
    [
        pytest.param({"arrivals": [FOUND_IT_FROZEN] * 88}, WAY_FROM_THE_DEAD_S, id="nearly all find it dead"),
        pytest.param({"arrivals": [FOUND_IT_FROZEN] * 87}, WAY_BACK_S - 1, id="too many may still reach it"),
        pytest.param({"arrivals": [(1, 1.0)] * 98}, WAY_FROM_THE_DEAD_S, id="a home may lose its reset"),
        pytest.param({"arrivals": [(17, 0.0)] * 98}, WAY_BACK_S - 1, id="it answers pings, and is cut off"),
        pytest.param(
            {"arrivals": [(13, 8.0)] * 98}, 5 + WAY_FROM_THE_DEAD_S, id="it is cut off, and then dies"
        ),
        pytest.param({"arrivals": [(-9, 8.0)] * 90}, WAY_BACK_S - 1, id="they left while it worked"),
        pytest.param({"first": "b"}, WAY_FROM_THE_DEAD_S - 1, id="none was there"),
        pytest.param(
            {"arrivals": [FOUND_IT_FROZEN] * 90 + [(at, at) for at in range(12, 20)]},
            20.5,
            id="logins are slow",
        ),
    ],
)
def test_a_broker_is_written_off_early_only_on_the_word_of_its_hosts(story, doubt_s):
    assert seconds_in_doubt({"a": math.inf}, **story) == [*range(math.ceil(doubt_s))]


@pytest.mark.parametrize(
    ("quiet_s", "ends_at"), [(8.0, WAY_FROM_THE_DEAD_S), (3600.0, 5 + WAY_FROM_THE_DEAD_S)]
)
def test_a_node_that_has_just_been_given_a_cell_dates_the_failure_by_its_hosts(quiet_s, ends_at):
    in_doubt = seconds_in_doubt({"a": math.inf}, arrivals=[(8, quiet_s)] * 98, begins_at=5)
    assert in_doubt == [*range(6, math.ceil(ends_at))]


@pytest.mark.processes
def test_hosts_that_leave_a_dead_broker_say_so_to_a_server_that_starts_later(tmp_path):
    with closing(Brokered(tmp_path)) as net:
        dead, other = (server.address for server in net.servers)
        homes = [net.start(host).links for host in (HOST_0, HOST_2)]
        for home in homes:
            net.until(lambda home=home: home._client.move_to(dead, "") or home._client.up)
        began_at = min(home._client._heard_at for home in homes)
        net.brokers[0].kill()
        killed_at = net.brokers[0].wait() and time.monotonic()
        whereabouts = net.start(COORDINATOR).links.whereabouts
        assert not whereabouts.have_nearly_all_left(dead)
        net.until(lambda: whereabouts.have_nearly_all_left(dead))
        assert whereabouts.exodus[dead].hosts == {0, 2} and not whereabouts.have_nearly_all_left(other)
        assert began_at <= whereabouts.exodus[dead].heard_at < whereabouts.exodus[dead].came_at > killed_at


@pytest.mark.parametrize("rest", [b"?", msgpack.encode(["b", math.nan]), msgpack.encode(["b", -1.0])])
def test_a_move_that_makes_no_sense_is_refused(rest):
    with pytest.raises(Rejected):
        Move.read(KNOCK + rest)


@pytest.mark.processes
def test_a_home_has_left_a_frozen_broker_by_when_its_cell_takes_it_to_have(tmp_path, monkeypatch):
    now = 0.0
    with closing(Brokered(tmp_path)) as net:
        links = net.start(HOST_0).links
        net.until(lambda: links._client.up)
        links._client._write = lambda *_: None
        now = began_at = time.monotonic()
        monkeypatch.setattr(link_clock, "time", SimpleNamespace(monotonic=lambda: now))
        links.trial.passed()
        links.tick()
        while links._client.up:
            now += links._timer.when() - net.loop.time()
            links.tick()
    assert ANSWER_S < now - began_at <= LEAVES_THE_DEAD_WITHIN_S + 0.1 <= 7.1


def street(folder: Path) -> Path:
    """Writes a scenario in which each agent has a host of its own."""
    agents = range(GENERATORS + HOMES)
    roles = ["generator"] * GENERATORS + ["home"] * HOMES
    curves = [f"unit,0,{-1.6 * HOMES / GENERATORS},40,80"] * GENERATORS + ["base,1,1,0,0"] * HOMES
    files = {
        "scenario.toml": [f"intervals = {INTERVALS}", "price_floor = 50", "price_cap = 80"],
        "agents.csv": ["agent,role,host", *(f"{agent},{roles[agent]},{agent}" for agent in agents)],
        "bids.csv": [
            "interval,agent,device,p_max_kw,p_min_kw,price_lo,price_hi",
            *(f"{interval},{agent},{curves[agent]}" for interval in range(INTERVALS) for agent in agents),
        ],
    }
    folder.mkdir()
    for name, lines in files.items():
        (folder / name).write_text("\n".join(lines) + "\n")
    return folder


@pytest.mark.processes(minutes=1)
@pytest.mark.parametrize("broker", ["broker-0", "broker-1"], ids=["the leader's", "another"])
def test_a_frozen_broker_costs_no_host_its_place(tmp_path: Path, broker: str) -> None:
    options = Options(brokers=3, period_s=PERIOD_S)
    with Launcher(load_scenario(street(tmp_path / "scenario")), tmp_path / "run", options) as launcher:
        launcher.start()
        records = map(launcher.wait_for, range(INTERVALS // 2))
        next(record for record in records if record.status == "fresh" and not len(record.left_out))
        launcher.nodes.pause(broker)
        record = launcher.wait_for(math.ceil((time.time() - launcher.first_gate_at) / PERIOD_S))
    assert (record.status, record.left_out.tolist()) == ("fresh", [])
    assert record.price == pytest.approx(PRICE, rel=0.005)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cell's homes spread their moves")
def test_the_last_home_dials_the_other_broker_within_20_seconds_of_the_last_beacon(monkeypatch):
    monkeypatch.setattr("random.uniform", max)
    client = Mock()
    client.clock.now.return_value = 0.0
    trial = BrokerTrial(client)
    while not client.try_another.called:
        client.clock.now.return_value += max(0.01, trial.tick(leads=False))
    assert client.clock.now() + MOST_REDIAL_S <= 20

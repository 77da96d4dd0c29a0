"""The rules by which a broker's guard cuts hosts off, and a real one."""

import asyncio

import pytest

from benchmarks.transport.guard import Trial
from hushgrid.fleet.broker_access import QUEUE_GROUPS, subject
from hushgrid.transport.guard import CUT_OFF_FOR_S, Debts, Guard, Reading, order_due

HOME = Reading(connection=1, user="home", host=7, agents=1)


def connected(*readings: Reading) -> Debts:
    debts = Debts()
    for reading in readings:
        assert [*debts.connected(reading, 0.0)] == []
    return debts


def offences(debts: Debts) -> dict[int, str]:
    return {cut.host: cut.offence for cut in debts.cut_off.values()}


def test_a_flood_costs_every_connection_of_its_sender_for_an_hour():
    debts = connected(HOME, HOME._replace(connection=2), Reading(3, "neighbour", 8, 1))
    assert [*debts.read(HOME._replace(messages=100_000), 1.0)] == [1, 2]
    debts.forgive(CUT_OFF_FOR_S)
    assert offences(debts) == {7: "flooding"}
    debts.forgive(CUT_OFF_FOR_S + 1)
    assert offences(debts) == {}


def test_so_do_few_but_large_messages():
    assert [*connected(HOME).read(HOME._replace(messages=1000, sent_bytes=1000 << 18), 1.0)] == [1]


def test_short_connections_between_two_looks_add_up():
    debts = Debts()
    for connection in range(10):
        reading = HOME._replace(connection=connection)
        [*debts.connected(reading, connection / 10)]
        [*debts.disconnected(reading._replace(messages=5000), connection / 10 + 0.05)]
    assert offences(debts) == {7: "flooding"}


def test_a_month_of_honest_messages_is_no_flood_when_it_is_first_read():
    month = HOME._replace(messages=250_000, sent_bytes=250_000 * 15_000)
    assert [*connected(HOME).disconnected(month, 30 * 86_400.0)] == []
    assert [*Debts().read(month, 1.0)] == []


def test_a_host_of_many_agents_may_send_for_each():
    large = HOME._replace(agents=12_500)
    assert [*connected(large).read(large._replace(messages=10**6, sent_bytes=10**10), 1.0)] == []


def test_a_home_on_a_bad_line_only_loses_its_dead_connections():
    debts = Debts()
    closed = [each for n in range(200) for each in debts.connected(HOME._replace(connection=n), 3.0 * n)]
    assert (closed, offences(debts)) == ([*range(200 - QUEUE_GROUPS)], {})


@pytest.mark.parametrize("jump_s", [-86_400.0, 86_400.0])
def test_a_jump_of_the_servers_clock_cuts_nobody_off(jump_s):
    debts = connected(HOME)
    assert [*debts.read(HOME._replace(messages=30_000), jump_s)] == []


@pytest.mark.parametrize("agents", [1, 12_500])
def test_a_crowd_of_connections_is_cut_off(agents):
    debts, host = Debts(), HOME._replace(agents=agents)
    closed = {each for n in range(200) for each in debts.connected(host._replace(connection=n), n / 100)}
    assert (closed, offences(debts)) == ({*range(200)}, {7: "opening too many connections"})


@pytest.mark.processes
def test_a_guard_that_was_paused_blames_no_home_whose_line_drops_each_connection(tmp_path):
    async def play():
        trial = Trial(
            tmp_path, homes=22, seconds=16.0
        )  # 30 connections each, which is over the limit at once
        try:
            await trial.dialling()
            return await trial.measure(trial.bad_lines_with_the_guard_paused)
        finally:
            trial.close()

    assert asyncio.run(play())["cut_off"] == []


@pytest.mark.parametrize(
    ("since", "connections", "order"),
    [
        ((20_000, 10**7, 10**7), 20, None),
        ((30_000, 10**7, 10**7), 20, "msgs_from"),
        ((30_000, 10**9, 10**7), 20, "bytes_from"),
        ((100, 0, 17 << 20), 20, "pending"),
        ((40_000, 5 * 10**7, 5 * 10**7), 5000, None),
        ((60_000, 5 * 10**7, 5 * 10**7), 5000, "msgs_from"),
        ((-(10**7), 0, 0), 20, "msgs_from"),
    ],
    ids=["little", "messages", "bytes", "unread", "a clearing", "more than a clearing", "restarted"],
)
def test_a_server_is_listed_by_the_total_that_has_grown_too_much(since, connections, order):
    before = {"msgs_from": 10**7, "bytes_from": 10**10, "pending": 10**10}
    totals = {name: before[name] + more for name, more in zip(before, since, strict=True)}
    assert order_due(totals, before, connections, unlisted_s=1.0) == order


@pytest.mark.parametrize("connections", [20, 5000, 50_000])
def test_a_home_that_sends_twice_its_limit_is_cut_off_in_seconds_however_large_its_server(connections):
    """It is read only with the lists, and its last reading is a day old."""
    debts, listed_at, when_listed = connected(HOME), 0.0, {}
    for second in range(1, 17):
        totals = {"msgs_from": 10_000 * second, "bytes_from": 0, "pending": 0}
        if order_due(totals, when_listed, connections, second - listed_at):
            listed_at, when_listed = second, totals
            [*debts.read(HOME._replace(messages=totals["msgs_from"]), 86_400.0 + second)]
    assert offences(debts) == {HOME.host: "flooding"}


@pytest.mark.processes
def test_a_busy_connection_is_still_read_once_its_server_is_too_quiet_for_a_list(tmp_path, monkeypatch):
    """So its next burst has a fresh reading before it, and counts in full."""
    read = set()
    monkeypatch.setattr(Debts, "read", lambda _, reading, now: read.add(reading.messages) or ())

    async def play():
        trial = Trial(tmp_path, homes=2, seconds=0.0)
        try:
            guard = Guard(asyncio.get_running_loop(), tmp_path / "broker-0/nats.conf")
            await trial.dialling()
            guarding = asyncio.create_task(guard.run_while(lambda: 13_007 not in read))
            for messages in (13_000, 7):
                for home in trial._homes * messages:
                    home.client.publish(subject(home.name, "host-0").encode(), b"")
                while max(read, default=0) < 13_000:
                    await asyncio.sleep(0.05)
            await guarding
        finally:
            trial.close()

    asyncio.run(asyncio.wait_for(play(), 30))
    assert 13_007 in read


def test_a_home_that_does_not_read_loses_that_connection_and_is_not_blamed():
    debts = connected(HOME)
    assert ([*debts.read(HOME._replace(unread_bytes=10**8), 1.0)], offences(debts)) == ([1], {})

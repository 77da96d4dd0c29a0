"""A leader that reaches clearly fewer hosts than a follower hands over, and no other leader does."""

from functools import partial
from pathlib import Path

import pytest

from hushgrid.transport.route_check import Returns
from hushgrid.transport.whereabouts import Whereabouts
from hushgrid_testbed.chaos.storms import LEADER, Blow, of_role
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.simulator.cluster import LEDGER
from tests.protocol.leadership.support import FOR_EVER_S, GATE_S, Story
from tests.testbed.chaos.support import small_campaign


@pytest.mark.parametrize("way", ["both", "out", "in"])
@pytest.mark.parametrize("moment", ["before the gate", "sending Begin", "sending Proofs"])
@pytest.mark.parametrize("kept", [3, 6])
def test_a_silent_cut_costs_no_home_its_interval(kept, moment, way):
    story = Story()
    story.when(moment, partial(story.cut, story.leaders[0], story.hosts[kept:], way))
    story.assert_nobody_is_left_out()
    assert len(story.leaders) == 2


@pytest.mark.slow
@pytest.mark.parametrize("lasts_s", [1.5, 2.5, 3.5])
def test_nor_does_a_cut_that_heals_before_the_lead_can_move(lasts_s):
    story = Story()
    story.when("before the gate", partial(story.cut, story.leaders[0], story.hosts[6:], lasts_s=lasts_s))
    story.assert_nobody_is_left_out()


@pytest.mark.slow
@pytest.mark.parametrize("good", [0, 1])
@pytest.mark.parametrize("trouble", ["hosts", "ledger"])
def test_the_lead_goes_to_the_follower_that_is_better_and_the_log_says_why(trouble, good, caplog):
    story = Story()
    story.cut(story.followers[1 - good], story.hosts[6:] if trouble == "hosts" else [LEDGER])
    story.when("before the gate", partial(story.cut, story.leaders[0], story.hosts[6:]))
    story.assert_nobody_is_left_out()
    assert story.leaders[1:] == [story.followers[good]]
    why = f"no longer leading: coordinator {story.followers[good].number} reaches 120 agents, and this one 60"
    assert why in caplog.messages


@pytest.mark.parametrize("hosts", [12, 30])
def test_one_host_is_reason_enough(hosts):
    story = Story(hosts)
    story.cut(story.leaders[0], story.hosts[-1:])
    assert [len(record.left_out) for record in story.finish()][1:] == [0, 0]


def test_even_while_a_generator_is_down():
    story = Story(30)
    story.cluster.kill(story.hosts[0], FOR_EVER_S)
    story.cut(story.leaders[0], story.hosts[-1:])
    story.finish()
    assert len(story.leaders) == 2


def test_but_a_few_homes_are_no_reason_to_lose_a_generator():
    story = Story(60)
    for follower in story.followers:
        story.cut(follower, story.hosts[:1])
        story.network.reset(story.hosts[0], follower, 0.1)
    story.cut(story.leaders[0], story.hosts[-2:])
    assert not any(0 in record.left_out for record in story.finish()) and len(story.leaders) == 1


@pytest.mark.slow
def test_the_lead_comes_back_if_the_successor_is_cut_off_in_turn():
    story = Story()
    story.cut(story.followers[1], [LEDGER])
    story.when("before the gate", partial(story.cut, story.leaders[0], story.hosts[3:], lasts_s=20))
    story.network.after(GATE_S + 30 - story.network.now, partial(story.cut, story.followers[0], story.hosts))
    story.assert_nobody_is_left_out()


@pytest.mark.parametrize("lost", [1, 6])
@pytest.mark.parametrize(("down_s", "period_s"), [(FOR_EVER_S, FOR_EVER_S), (0.5, 1.3), (2, 2.4), (4, 5.7)])
@pytest.mark.parametrize("fault", ["kill", "stall"])
def test_hosts_that_fail_for_every_coordinator_alike_never_move_the_lead(fault, down_s, period_s, lost):
    story = Story()

    def strike() -> None:
        for host in story.hosts[-lost:]:
            if fault == "kill":
                story.cluster.kill(host, down_s)
            else:
                story.network.processes[host].pause(down_s)

    story.every(period_s, strike)
    story.finish()
    assert len(story.leaders) == 1


def test_the_lead_does_not_chase_a_host_that_every_leader_loses():
    story = Story()
    story.every(12, lambda: story.cut(story.leaders[-1], story.hosts[-1:], lasts_s=12))
    story.finish()
    assert len(story.leaders) == len(set(story.leaders))


@pytest.mark.processes
def test_real_processes_on_etcd(tmp_path: Path) -> None:
    with small_campaign(tmp_path, 10, Options(6, 2, "etcd", deadline_s=60.0), delay_ms=10) as campaign:
        campaign.start()
        campaign.strike(Blow("cut", (LEADER,), lasts_s=1e9, peers=of_role(campaign.names, "host")[2:]))
        first = campaign.clients.newest + 1
        records = [campaign.launcher.wait_for(interval) for interval in range(first, first + 3)]
        assert [(record.status, len(record.left_out)) for record in records] == [("fresh", 0)] * 3
        report = campaign.finish()
    assert report.ok, report.findings


@pytest.mark.parametrize("moment", ["before the gate", "sending AskOpening"])
def test_a_leader_that_loses_every_broker_gives_way_and_every_host_acts(moment, monkeypatch):
    """Unlike direct links, its sessions don't time out meanwhile."""
    monkeypatch.setattr("hushgrid_testbed.simulator.machines._LINK_TIMEOUT_S", FOR_EVER_S)
    story = Story()

    def lose_the_brokers():
        leader = story.network.processes[story.leaders[0]]
        returns = Returns(
            ["a", "b"], leader.now(), Whereabouts(lambda: range(len(story.hosts)), lambda _: "a")
        )
        leader.node.node.concentrator.route_to = lambda _: returns.route(leader.now())
        story.cut(leader.peer, story.hosts)

    story.when(moment, lose_the_brokers)
    story.network.run_until(lambda: False, GATE_S + 14)
    acted = {act.host for act in story.cluster.acts if act.setpoints.interval == 1 and act.setpoints.hash}
    assert len(acted) == len(story.hosts)
    story.assert_nobody_is_left_out()

"""A follower sends its hosts nothing, and still finds out which of them have died."""

import time
from contextlib import closing

import pytest

from hushgrid.transport import contact
from hushgrid.transport.pairs import Pairs
from tests.transport.clients import Holder
from tests.transport.support import COORDINATOR, HOST_0, HOST_1, HOST_2, Brokered, config_of, next_version

pytestmark = pytest.mark.processes


def await_the_guards(net):
    """Only a guard that is at work gets a revoked token refused."""
    thief = net.start(HOST_0)
    thief.close()
    revoked = frozenset({thief.membership.identity.credential.serial})
    net.made.publish(next_version(net.made.directory, revoked=revoked))
    holders = [Holder(net, net.keys(HOST_0), server.address) for server in net.servers]
    net.until(lambda: all(each.is_refused for each in holders))


def end_its_process(host):
    host.vanish()


def stop_its_machine(host):
    """Its connection stays open."""
    host.links.broker_message = lambda *_: None


@pytest.mark.parametrize(("homes_each", "kill"), [(1, end_its_process), (4, stop_its_machine)])
def test_a_follower_gives_up_a_dead_host_and_no_other(tmp_path, monkeypatch, homes_each, kill):
    monkeypatch.setattr(contact, "_QUIET_S", 0.5)
    with closing(Brokered(tmp_path, hosts=3, agents=3 * homes_each)) as net:
        follower = net.start(COORDINATOR)
        follower.links.close()
        follower.links = Pairs(net.loop, config_of(net.made, COORDINATOR), follower.membership, follower)
        _, host = net.start(HOST_1), net.start(HOST_2)
        net.until(lambda: len(follower.events) == 2 and {*follower.links.brokers().values()} == {"up"})
        await_the_guards(net)
        kill(host)
        net.until(lambda: ("down", HOST_2) in follower.events)
        assert ("down", HOST_1) not in follower.events


def test_whoever_runs_a_cell_knows_which_hosts_have_hung_up_and_not_dialled_again(tmp_path):
    with closing(Brokered(tmp_path, hosts=3, agents=3)) as net:
        runner = net.start(COORDINATOR)
        runner.links.close()
        runner.links = Pairs(net.loop, config_of(net.made, COORDINATOR), runner.membership, runner)
        first, second = net.start(HOST_1), net.start(HOST_2)
        net.until(lambda: len(runner.events) == 2 and {*runner.links.brokers().values()} == {"up"})
        await_the_guards(net)
        net.until(lambda: runner.links.route_to(0).sound_at > time.monotonic() - 1)
        first.vanish()
        second.vanish()
        net.until(lambda: runner.links.route_to(0).hung_up_at.keys() == {HOST_1.number, HOST_2.number})
        net.start(HOST_1)
        net.until(lambda: runner.links.route_to(0).hung_up_at.keys() == {HOST_2.number})
        net.brokers[1].kill()
        net.until(lambda: not runner.links.route_to(0).hung_up_at)

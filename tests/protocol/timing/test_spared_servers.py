"""A scenario may keep its delay off the lines between servers."""

from hushgrid_testbed.faults.injection import Faults
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, steady


def steps_s(faults):
    cluster = cluster_for(steady(20, 2), faults=faults)
    cluster.run()
    times = cluster.network.processes[LEADER].node.node.machine.stopwatch.recent[1]
    return {step.name: step.took_s for step in times.steps}


def test_the_auditor_is_then_near_and_the_hosts_are_still_far():
    usual, spared = steps_s(Faults(delay_ms=100)), steps_s(Faults(delay_ms=100, spare_servers=True))
    assert spared["consulting"] < 0.05 and usual["consulting"] >= 0.1 and spared["summing"] >= 0.2

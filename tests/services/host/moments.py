"""Moments inside a host's job, at which a test strikes."""

from hushgrid.services.host.store import Store
from tests.protocol.support import LEADER


def before_it_acts(monkeypatch, cluster, host, interval, strike):
    """Calls `strike` once: the host has found that record to be in time, and has told no device."""
    follow, own, struck = Store._follow, cluster.network.processes[host].node.host._store, []

    def struck_first(store, job, judged):
        if store is own and job.record.interval == interval and not struck:
            struck.append(True)
            strike()
        follow(store, job, judged)

    monkeypatch.setattr(Store, "_follow", struck_first)


def alone_from_the_save(machines, host, strike):
    """Calls `strike` as the host saves interval 1's record, and stops the leader, so that no news helps it.

    Returns a function that lists what its devices have been told since: each interval, and its freshness.
    """
    cluster, acts_before = machines.cluster, []

    def watch(peer, moment):
        if (peer, moment, cluster.interval) == (host, "after saving record", 2) and not acts_before:
            acts_before.append(len(cluster.acts))
            strike()
            machines.network.after(0, lambda: machines.restart([LEADER], down_s=1000))

    cluster.on_moment = watch
    return lambda: [
        (act.setpoints.interval, act.setpoints.has_fresh_rows)
        for act in cluster.acts[acts_before[0] :]
        if act.host == host.number
    ]

"""A moment inside a host's job, at which the simulator has no hook."""

from hushgrid.services.host.store import Store


def before_it_acts(monkeypatch, cluster, host, interval, strike):
    """Calls `strike` once: the host has found that record to be in time, and has told no device."""
    follow, own, struck = Store._follow, cluster.network.processes[host].node.host._store, []

    def struck_first(store, job, judged):
        if store is own and job.record.interval == interval and not struck:
            struck.append(True)
            strike()
        follow(store, job, judged)

    monkeypatch.setattr(Store, "_follow", struck_first)

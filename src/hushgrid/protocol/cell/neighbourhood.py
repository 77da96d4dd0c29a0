"""Who needs to hear that a host is away: only those that share an edge with it.

A steady share of a fleet is always away, so telling everyone about each would cost the fleet's size squared.
"""

from collections.abc import Iterable

import numpy as np

from hushgrid.fleet.wiring import Graph


def by_neighbour(graph: Graph, away: Iterable[int]) -> dict[int, list[int]]:
    """For each host that sends to or hears from any of `away`, which ones, in the order given."""
    news: dict[int, list[int]] = {}
    for host in away:
        agents = np.concatenate([graph.dst[graph.out_of_host.of(host)], graph.src[graph.into_host.of(host)]])
        ends = graph.fleet.host[agents]  # in runs, one for each link
        for neighbour in {*ends[:1].tolist(), *ends[1:][ends[1:] != ends[:-1]].tolist()}:
            news.setdefault(neighbour, []).append(host)
    return news

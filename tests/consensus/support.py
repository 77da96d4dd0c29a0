"""A cell with a host for each home, as pure values: its plan, its edges' seeds and its masked rows."""

from random import Random

import numpy as np
from hypothesis import settings
from hypothesis import strategies as st

from hushgrid.consensus.cover import cover_in
from hushgrid.consensus.masks import SecretEdge, ends_of
from hushgrid.consensus.plan import make_plan
from hushgrid.fleet.wiring import host_edges
from hushgrid.proof import Row, edge_mask
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.proof.support import context_of

PROBES = 3
CONTEXT = context_of(PROBES)

examples = settings(max_examples=100, deadline=None, derandomize=True)
seeds = st.integers(0, 2**32)


def fleet_of(homes, generators=0, seed=0, min_homes=2):
    hosts = np.arange(homes + generators)
    return make_fleet(hosts >= homes, hosts, -500.0, 3000.0, seed, min_homes=min_homes, min_share=0.0)


def plan_of(fleet, absent=(), slow=(), edges=None):
    present, is_prompt = (~np.isin(np.arange(fleet.hosts), [*some]) for some in (absent, slow))
    edges = host_edges(fleet) if edges is None else edges
    return make_plan(edges, present, fleet.host_homes, is_prompt, cover_in(fleet))


class Cell:
    def __init__(self, homes, seed, slow=()):
        draw = Random(seed)
        self.plan = plan_of(fleet_of(homes, seed=seed), slow=slow)
        self.edges = {n: SecretEdge(n, layer, draw.randbytes(32)) for n, layer in self.plan.layers.items()}
        self.inputs = {host: edge_mask(CONTEXT, draw.randbytes(32), 2) for host in self.plan.roles}
        self.rows = dict(self.inputs)
        for number, edge in self.edges.items():
            src, dst = ends_of(number)
            self.rows[src] -= edge.mask(CONTEXT)
            self.rows[dst] += edge.mask(CONTEXT)

    def branch(self, top, lost=()):
        """The hosts in `lost` did not reach their parents."""
        given = [self.branch(child, lost) for child in self.plan.roles[top].children if child not in lost]
        hosts = frozenset([top]).union(*(hosts for hosts, _ in given))
        return hosts, Row.sum(PROBES, [self.rows[top], *(row for _, row in given)])

    def total(self, hosts):
        return Row.sum(PROBES, [self.inputs[host] for host in hosts])

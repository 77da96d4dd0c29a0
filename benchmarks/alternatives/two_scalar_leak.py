"""Two attacks that read a home's power from its messages, run alike on the two-scalar method and hushgrid.

*First message*: a listener scales the first share that it hears back up to the whole.
*Summed flows*: mass is conserved, so a home's power is what it ends with, plus what it sent, less what it
heard. Noise that sums to zero over time cancels in those sums. For an edge that it did not hear, the attacker
takes another edge of the same sender, which is exact where a sender tells all its listeners the same thing.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from benchmarks.alternatives.two_scalar import Devices, Method, optimum_of
from hushgrid.consensus.masks import SEED_BYTES, SecretEdge
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import Edges, draw_edges
from hushgrid.market.bids import Bids
from hushgrid.market.units import Flags, Floats
from hushgrid.proof import UNITS_PER_KW, Context
from hushgrid_testbed.faults.injection import Faults

SURROUNDING = (
    "summed flows: all neighbours but one, and one of its listeners",
    "summed flows: every neighbour (control)",
)
_SMALLEST_VICTIM_KW = 0.1
_MASKS_SHRUNK_BY = 2**20  # so that floats can add them up


@dataclass(frozen=True, eq=False)
class Transcript:
    edges: Edges
    first_kw: Floats
    """By agent: its power, as one who heard its first message would guess it."""
    flow_kw: Floats
    """By edge: the sum of its messages."""
    last_kw: Floats
    """By agent: what it ends with, as any of its listeners knows it."""


def overhear_two_scalar(fleet: Fleet, bids: Bids, method: Method) -> Transcript:
    devices = Devices(fleet, bids, method, Faults())
    edges = devices.edges
    first_kw, last_kw = np.zeros((2, fleet.agents))
    shares = (np.bincount(edges.src) + 1)[edges.src]
    first_kw[edges.src] = devices.first_said_kw * shares
    last_kw[edges.src] = devices.last_said_kw * shares
    return Transcript(edges, first_kw, devices.all_said_kw, last_kw)


def overhear_hushgrid(fleet: Fleet, bids: Bids) -> Transcript:
    """Returns the real masks, and the rows under them, at the clearing price itself.

    The attacker is given the seals, so that it is the masks that are compared.
    """
    edges, draw, price = draw_edges(fleet), np.random.default_rng(0), optimum_of(bids).middle
    context = Context(b"", (price,), b"", b"")
    secrets = (SecretEdge(n, layer, draw.bytes(SEED_BYTES)) for n, layer in enumerate(edges.layer.tolist()))
    masks_kw = np.array([each.mask(context).cell(0) / UNITS_PER_KW / _MASKS_SHRUNK_BY for each in secrets])
    heard_kw, sent_kw = (np.bincount(ends, masks_kw, fleet.agents) for ends in (edges.dst, edges.src))
    rows_kw = np.bincount(bids.agent, bids.power_kw(price)) + heard_kw - sent_kw
    return Transcript(edges, rows_kw, masks_kw, rows_kw)


def attacks(heard: Transcript, draw: np.random.Generator) -> Iterator[tuple[str, Floats]]:
    """Each attack's estimate of every agent's power: NaN where it has none, infinite for its own members."""
    src, dst, agents = heard.edges.src, heard.edges.dst, len(heard.last_kw)
    yield "first message: one listener", heard.first_kw
    everything_kw = _summed(heard, heard.flow_kw)
    unheard = np.unique(dst, return_index=True)[1]  # one in-edge of each agent
    sibling = [np.flatnonzero((src == src[edge]) & (dst != dst[edge]))[0] for edge in unheard]
    guessed_kw = everything_kw + heard.flow_kw[unheard] - heard.flow_kw[sibling]
    yield SURROUNDING[0], guessed_kw
    for share in (0.1, 0.3, 0.5):
        yield f"summed flows: a random {share:.0%}", _by_coalition(heard, draw.random(agents) < share)
    yield SURROUNDING[1], everything_kw


def _summed(heard: Transcript, flow_kw: Floats) -> Floats:
    agents, edges = len(heard.last_kw), heard.edges
    return heard.last_kw + np.bincount(edges.src, flow_kw, agents) - np.bincount(edges.dst, flow_kw, agents)


def _by_coalition(heard: Transcript, colluding: Flags) -> Floats:
    src = heard.edges.src
    known = colluding[src] | colluding[heard.edges.dst]
    overheard_kw = np.full(len(colluding), np.nan)
    overheard_kw[src[known]] = heard.flow_kw[known]
    return np.where(colluding, np.inf, _summed(heard, np.where(known, heard.flow_kw, overheard_kw[src])))


def victims_kw(fleet: Fleet, bids: Bids) -> Floats:
    """Each agent's net power at the clearing price, or NaN if it is no home or too small to count."""
    power_kw = np.bincount(bids.agent, bids.power_kw(optimum_of(bids).middle), fleet.agents)
    return np.where(fleet.homes & (np.abs(power_kw) > _SMALLEST_VICTIM_KW), power_kw, np.nan)


def hit_rates(estimate_kw: Floats, truth_kw: Floats) -> tuple[float, float, int]:
    """The attack's, the best constant guess's, and the victims. With no estimate it guesses that constant."""
    victim = ~np.isnan(truth_kw) & ~np.isinf(estimate_kw)
    estimate_kw, truth_kw = estimate_kw[victim], truth_kw[victim]

    def hits(guess_kw: Floats | float) -> float:
        return float(np.mean(np.abs(guess_kw - truth_kw) <= 0.5 * np.abs(truth_kw)))

    constant_kw = max(np.quantile(truth_kw, np.linspace(0, 1, 101)), key=hits)
    return hits(np.where(np.isnan(estimate_kw), constant_kw, estimate_kw)), hits(constant_kw), len(truth_kw)

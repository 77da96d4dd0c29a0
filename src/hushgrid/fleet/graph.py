"""Who sends to whom. Every node derives the same graph from the signed fleet, so nobody can pick a neighbour.

The graph is `LAYERS` permutations. In each, the founding agents stand in a ring, host by host in a drawn
order, and send one host's length ahead: neighbours land on other hosts, host links are few, and uneven
hosts need no special case. A later cohort is spliced in, and an agent that has left is stepped over, so
joining or leaving moves only that agent's own edges. An agent's *backup neighbours* are the next agents along
each ring, one on each of `BACKUPS` hosts: they are used when a pass steps over absent hosts.
The list is short, or the operator could choose a home's neighbours by shutting out all in between.

New agents can fill that list before they run. So an agent also has a list in each *era* that it belongs to:
the fleet as it was at a third of its size, at a ninth, and so on. Absent hosts that came later take no place
on that list. An edge needs only one of its ends to allow it, so the first new agents to run get edges too.

Where the fleet names its own host links, each link gets drawn matchings instead.
"""

import hashlib
import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from weakref import WeakKeyDictionary

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags, Index, Ints

LAYERS = 6
BACKUPS = 7
_GROWTH_AN_ERA = 3


@dataclass(frozen=True, eq=False)
class Edges:
    src: Index
    dst: Index
    layer: Index

    def take(self, which: Flags | Ints) -> "Edges":
        return Edges(self.src[which], self.dst[which], self.layer[which])

    def ends(self) -> Iterator[tuple[int, int]]:
        return zip(self.src.tolist(), self.dst.tolist(), strict=True)


_rings_of: WeakKeyDictionary[Fleet, list[Index]] = WeakKeyDictionary()


def to_bitmap(agents: Flags) -> bytes:
    return np.packbits(agents).tobytes().rstrip(b"\0")


def from_bitmap(bitmap: bytes, count: int) -> Flags:
    return np.unpackbits(np.frombuffer(bitmap + b"\0", np.uint8), count=count).view(np.bool_)


def draw_edges(fleet: Fleet, stepped_over: Sequence[int] = ()) -> Edges:
    """Returns all edges between active agents. Backup neighbours replace those of the hosts stepped over."""
    absent = np.zeros(fleet.hosts, np.bool_)
    absent[list(stepped_over)] = True
    if fleet.links is None:
        parts = list(_ring_edges(fleet, fleet.active & ~absent[fleet.host]))
    else:
        parts = list(_imposed_edges(fleet, fleet.links, absent))
    if not parts:
        return Edges(*np.empty((3, 0), np.int32))
    src, dst = (np.concatenate([part[end] for part in parts]) for end in (0, 1))
    layer = np.repeat([part[2] for part in parts], [len(part[0]) for part in parts]).astype(np.int32)
    edges, loops = Edges(src, dst, layer), src == dst
    return edges.take(~loops) if loops.any() else edges


def most_in_neighbours(fleet: Fleet, host: int) -> int:
    """Returns how many hosts may have an edge to this one at once, whichever hosts are absent."""
    if fleet.links is not None:
        return int((fleet.links[:, 1] == host).sum())
    return min(fleet.hosts - 1, LAYERS * int(fleet.ever_on_host[host]))


def possible_neighbours(fleet: Fleet, host: int) -> set[int]:
    """Hosts that may share an edge with this one, whichever hosts and homes are absent."""
    if fleet.links is not None:
        return set(fleet.links[(fleet.links == host).any(axis=1)].ravel().tolist())
    found: set[int] = set()
    src, rings = np.flatnonzero(fleet.active), _rings(fleet)
    both_ways = [*rings, *(np.argsort(ring).astype(np.int32) for ring in rings)]
    for ring, era in itertools.product(both_ways, _eras(fleet)):
        ahead = _ring_of(era, ring)
        next_host = _stepping_over(ahead, lambda ahead: fleet.host[ahead] == fleet.host)
        dst = ahead[src]
        for _ in range(1 + BACKUPS):
            senders, receivers = fleet.host[src], fleet.host[dst]
            found.update(senders[receivers == host].tolist(), receivers[senders == host].tolist())
            dst = next_host[dst]
    return found


def _ring_edges(fleet: Fleet, taking_part: Flags) -> Iterator[tuple[Index, Index, int]]:
    eras = _eras(fleet)
    for layer, ring in enumerate(_rings(fleet)):
        sends_to = np.full(fleet.agents, -1, np.int32)
        for era in eras:
            if len(src := np.flatnonzero(taking_part & (sends_to < 0))):
                dst = _past_the_absent(fleet, _ring_of(era | taking_part, ring), src, era & ~taking_part)
                is_allowed = taking_part[dst] & (era[src] | era[dst])
                sends_to[src[is_allowed]] = dst[is_allowed]
        senders = np.flatnonzero(sends_to >= 0).astype(np.int32)
        yield senders, sends_to[senders], layer


def _eras(fleet: Fleet) -> list[Flags]:
    """Returns the active agents, and then those of each earlier era."""
    ends = [fleet.agents]
    so_far = np.cumsum(fleet.active)
    lasts = np.flatnonzero(np.diff(fleet.cohort))
    while len(lasts := lasts[_GROWTH_AN_ERA * so_far[lasts] < so_far[: ends[-1]].max(initial=0)]):
        ends.append(int(lasts[-1]) + 1)
    eras = (fleet.active & (np.arange(fleet.agents) < end) for end in ends)
    return [era for era in eras if era.any()]


def _ring_of(agents: Flags, ring: Index) -> Index:
    return _stepping_over(ring, lambda ahead: ~agents[ahead])


def _past_the_absent(fleet: Fleet, ahead: Index, src: Ints, absent: Flags) -> Index:
    """Returns each sender's first neighbour or backup that is not absent, or else its last."""
    dst = ahead[src]
    if absent.any():
        next_host = _stepping_over(
            ahead, lambda ahead: absent & absent[ahead] & (fleet.host[ahead] == fleet.host)
        )
        for _ in range(BACKUPS):
            dst = np.where(absent[dst], next_host[dst], dst)
    return dst


def _stepping_over(ring: Index, skips: Callable[[Index], Flags]) -> Index:
    """Each agent's successor. `skips` says, given those so far, which agents must look further."""
    ahead = ring.copy()
    for _ in range(len(ring).bit_length()):
        skipping = np.flatnonzero(skips(ahead))
        if not len(skipping):
            break
        ahead[skipping] = ahead[ahead[skipping]]
    return ahead


def _rings(fleet: Fleet) -> list[Index]:
    """For each layer, every agent's successor."""
    if fleet not in _rings_of:
        _rings_of[fleet] = _draw_rings(fleet)
    return _rings_of[fleet]


def _draw_rings(fleet: Fleet) -> list[Index]:
    if not fleet.agents:
        return []
    cohort_ends = [*(np.flatnonzero(np.diff(fleet.cohort)) + 1).tolist(), fleet.agents]
    founders = cohort_ends[0]
    _, host, sizes = np.unique(fleet.host[:founders], return_inverse=True, return_counts=True)
    stride = int(max(1, min(sizes.max(), founders - sizes.max())))
    # Each lap ends a few places along, so that the ring is one cycle.
    twist = next(twist for twist in itertools.count() if math.gcd(founders - twist, stride) == 1)
    rings = []
    for layer, rank in enumerate(_host_orders(fleet.seed, len(sizes))):
        order = _shuffle(fleet.seed, f"ring {layer}", founders)
        order = order[sort_order(rank[host[order]])]
        ahead = np.empty(fleet.agents, np.int32)
        ahead[order] = np.concatenate([order[stride:], np.roll(order[:stride], -twist)])
        for first, end in itertools.pairwise(cohort_ends):
            _splice(ahead, first, end, fleet.seed, layer)
        rings.append(ahead)
    return rings


def _host_orders(seed: bytes, hosts: int) -> Iterator[Index]:
    """Each host's place in each layer's ring, drawn so that few hosts follow the same host twice."""
    followers = np.empty((LAYERS, hosts), np.int32)
    for layer in range(LAYERS):
        best: tuple[int, Index, Index] | None = None
        for attempt in range(min(64, 1 + 100_000 // hosts)):
            order = _shuffle(seed, f"hosts {layer} {attempt}", hosts)
            follower = np.empty(hosts, np.int32)
            follower[order] = np.roll(order, -1)
            repeats = int((followers[:layer] == follower).any(axis=0).sum())
            if best is None or repeats < best[0]:
                best = repeats, order, follower
            if repeats <= max(0, hosts * (layer + 2 - hosts)):
                break
        assert best is not None
        followers[layer] = best[2]
        yield np.argsort(best[1]).astype(np.int32)


def _splice(ahead: Index, first: int, end: int, seed: bytes, layer: int) -> None:
    """Put each of the agents `first` to `end` between an earlier agent and its successor."""
    while first < end:
        count, label = min(end - first, first), f"splice {layer} {first}"
        offset = int(_draw(seed, f"{label} at", 1)[0]) % first
        behind = (offset + _shuffle(seed, label, count)) % first
        ahead[first : first + count] = ahead[behind]
        ahead[behind] = np.arange(first, first + count)
        first += count


def _imposed_edges(fleet: Fleet, links: Index, absent: Flags) -> Iterator[tuple[Index, Index, int]]:
    carrying = fleet.host_sizes > 0
    links = np.unique(links[carrying[links].all(axis=1) & (links[:, 0] != links[:, 1])], axis=0)
    in_links = np.bincount(links[:, 1], minlength=fleet.hosts)
    drawn = np.zeros(fleet.hosts, np.int64)
    for source, target in links.tolist():
        senders, receivers = fleet.agents_of(source), fleet.agents_of(target)
        size = max(len(senders), len(receivers))
        for copy in range(-(-LAYERS // in_links[target])):
            drawn[source] += 1
            if not (absent[source] or absent[target]):
                order = _shuffle(fleet.seed, f"link {source} {target} {copy}", size)
                dst = np.resize(receivers, size)
                yield senders[order % len(senders)], dst, int(drawn[source]) % LAYERS


def sort_order(keys: Index) -> Ints:
    """A stable argsort of non-negative keys. NumPy sorts 16-bit keys by radix, ten times faster."""
    order = np.argsort(keys.astype(np.uint16), kind="stable")
    if len(keys) and keys.max() >> 16:
        order = order[np.argsort((keys[order] >> 16).astype(np.uint16), kind="stable")]
    return order


def _draw(seed: bytes, label: str, count: int) -> np.ndarray:
    """Public randomness that no library version can change."""
    return np.frombuffer(hashlib.shake_128(seed + label.encode()).digest(8 * count), "<u8")


def _shuffle(seed: bytes, label: str, count: int) -> Index:
    return np.argsort(_draw(seed, label, count)).astype(np.int32)

"""A cell's plan for a pass: whose rows count, which edges count, and the trees that carry the rows.

A home sits out if it has too little `cover`, or if it is in an island, whose sum the masks would not hide.
Trees are the cell's to choose. That gives it nothing, since a masked row is safe to show to anyone. They have
one level: a deeper one waits longer for the dead, and loses more with each.
"""

from collections import defaultdict
from dataclasses import dataclass
from typing import Annotated

import msgspec
import numpy as np

from hushgrid.consensus.cover import Cover
from hushgrid.consensus.masks import edge_number
from hushgrid.fleet.graph import Edges
from hushgrid.market.units import Flags, Ints

_Host = Annotated[int, msgspec.Meta(ge=0, lt=1 << 24)]
_Hosts = Annotated[list[_Host], msgspec.Meta(max_length=1 << 16)]


class Role(msgspec.Struct, array_like=True):
    """One host's part in a plan. A host with no parent is a *root*, and hands its branch to the cell."""

    out: _Hosts = []
    into: _Hosts = []
    """The neighbours at the ends of its counted edges, in order of layer."""
    parent: _Host | None = None
    children: Annotated[dict[_Host, _Hosts], msgspec.Meta(max_length=1 << 12)] = {}
    """Each with its own children. This release plans none of those."""

    def edges_with(self, host: int, neighbour: int) -> list[int]:
        """Returns the counted edges, either way, between this role's host and a neighbour."""
        sent = [edge_number(host, neighbour)] if neighbour in self.out else []
        return [*sent, edge_number(neighbour, host)] if neighbour in self.into else sent


@dataclass(frozen=True, eq=False)
class Plan:
    roles: dict[int, Role]
    """By host."""
    layers: dict[int, int]
    """By counted edge."""
    cover: Cover
    needs_cover: Flags
    """By host."""

    def neighbours_of(self, host: int) -> list[int]:
        return [*role.out, *role.into] if (role := self.roles.get(host)) else []

    def root_of(self, host: int) -> int:
        parent = self.roles[host].parent
        return host if parent is None else parent


def make_plan(edges: Edges, present: Flags, homes: Ints, is_prompt: Flags, cover: Cover) -> Plan:
    """`edges` are those whose ends hold the same seed. The rest is by host. Only the prompt are in trees."""
    present = with_cover(edges, present, homes, cover)
    edges = edges.take(present[edges.src] & present[edges.dst])
    roles = {host: Role() for host in np.flatnonzero(present).tolist()}
    for src, dst in edges.ends():
        roles[src].out.append(dst)
        roles[dst].into.append(src)
    layers = dict(zip(_numbers_of(edges).tolist(), edges.layer.tolist(), strict=True))
    _grow_trees(roles, {*np.flatnonzero(present & is_prompt).tolist()})
    return Plan(roles, layers, cover, cover.needed(homes) > 0)


def with_cover(edges: Edges, present: Flags, homes: Ints, cover: Cover) -> Flags:
    """Returns those of the present hosts that may take part over these edges."""
    needed = cover.needed(homes)
    while True:
        edges = edges.take(present[edges.src] & present[edges.dst])
        is_bare = present & (cover.count(edges.src, edges.dst) < needed)
        if not is_bare.any():
            mainland = present & _on_the_mainland(edges, present * (needed > 0))
            is_one_home_apart = homes[mainland].sum() == 1 and homes[present & (needed == 0)].any()
            is_bare = present & (needed > 0) & (~mainland | is_one_home_apart)
        if not is_bare.any():
            return present
        present = present & ~is_bare


def cut_off(drawn: Edges, agreed: Edges, present: Flags) -> Flags:
    """Returns the hosts that are to blame for the failure of over half of their drawn edges.

    An edge between present hosts has failed if they don't agree on it. The end with more failures is blamed.
    If they have as many, it is the end with fewer edges, since a larger share of them has failed.
    """
    hosts = len(present)
    is_agreed = np.isin(_numbers_of(drawn), _numbers_of(agreed), assume_unique=True)
    failed = drawn.take(present[drawn.src] & present[drawn.dst] & ~is_agreed)
    failures, edges = (
        np.bincount(np.append(each.src, each.dst), minlength=hosts) for each in (failed, drawn)
    )
    more = failures[failed.src] - failures[failed.dst]
    more = np.where(more == 0, edges[failed.dst] - edges[failed.src], more)
    return 2 * np.bincount(np.append(failed.src[more > 0], failed.dst[more < 0]), minlength=hosts) > edges


def _numbers_of(edges: Edges) -> Ints:
    return edge_number(edges.src.astype(np.int64), edges.dst.astype(np.int64))


def _on_the_mainland(edges: Edges, weights: Flags) -> Flags:
    """Returns the hosts of the heaviest group that edges join, in either direction."""
    group = np.arange(len(weights))
    while (group[edges.src] != group[edges.dst]).any():
        np.minimum.at(group, edges.src, group[edges.dst])
        np.minimum.at(group, edges.dst, group[edges.src])
        group = group[group]
    is_on_it: Flags = group == np.bincount(group, weights).argmax()
    return is_on_it


def _grow_trees(roles: dict[int, Role], free: set[int]) -> None:
    """Roots are taken first from the hosts with the most in-neighbours that are still free.

    A host that is left over sends only to leaves, so one of those becomes a root for it.
    """
    by_children = defaultdict(list)
    for host in sorted(free):
        by_children[len(roles[host].into)].append(host)
    for least in range(max(by_children, default=0), 0, -1):
        for root in by_children[least]:
            if root not in free:
                continue
            if (children := len(free.intersection(roles[root].into))) < least:
                by_children[children].append(root)
                continue
            free.remove(root)
            _adopt(roles, root, free)
    for host in sorted(free):
        if host in free and (leaf := _cut_a_leaf(roles, roles[host].out)) is not None:
            _adopt(roles, leaf, free)


def _cut_a_leaf(roles: dict[int, Role], hosts: list[int]) -> int | None:
    """Takes the first of these hosts whose root has another child out of its tree, and returns it."""
    for host in hosts:
        if (root := roles[host].parent) is not None and len(roles[root].children) > 1:
            roles[host].parent = None
            del roles[root].children[host]
            return host
    return None


def _adopt(roles: dict[int, Role], root: int, free: set[int]) -> None:
    for child in roles[root].into:
        if child in free:
            free.remove(child)
            roles[child].parent = root
            roles[root].children[child] = []

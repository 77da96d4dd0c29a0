"""Adding up a cell's masked rows, and knowing what is still owed.

    total = roots' branches - branches of the absent + rows handed in alone ± masks of edges to the absent

An absent child costs only its own row, which its root shows. The children of an absent root hand in their own
rows. The neighbours of either show the keys of the edges that they shared with it.
"""

from collections.abc import Collection

from hushgrid.consensus.masks import ends_of, mask_from_key
from hushgrid.consensus.plan import Plan
from hushgrid.proof import Context, Row

_LARGEST_ISLAND = 100
"""The sum of more hosts than this shows no more than a small cell's total does."""
_NEIGHBOURS_KEPT = 6


class Tally:
    def __init__(self, plan: Plan, context: Context) -> None:
        self.plan = plan
        self.inside = set(plan.roles)
        """The hosts whose rows count."""
        self.rows: dict[int, Row] = {}
        self.branches: dict[int, tuple[frozenset[int], Row]] = {}
        """By its first host: the hosts in each, and the sum of their rows."""
        self.masks: dict[int, Row] = {}
        """By edge, from the keys that have been shown."""
        self.owing_branch = {host for host, role in plan.roles.items() if role.parent is None}
        self.owing_row: set[int] = set()
        self.owing_keys: dict[int, set[int]] = {}
        """By host: its edges to the absent."""
        self._context = context
        self._spent: dict[int, set[int]] = {}
        """By host: the neighbours whose edges with it no longer hide it, though both may be inside."""
        self._early_keys: dict[tuple[int, int], bytes] = {}
        """By host and edge: those that it has shown before it owed them."""
        self._carried: dict[int, list[int]] = {}
        self._cuts: dict[int, list[int]] = {}
        """Both are by root: the hosts that its branch brings, and the absent children in it."""

    @property
    def owing_cuts(self) -> dict[int, list[int]]:
        """By root: the absent children whose branches it has yet to show."""
        owed = (
            (root, [child for child in cuts if child not in self.branches])
            for root, cuts in self._cuts.items()
        )
        return {root: children for root, children in owed if children}

    @property
    def by_tree(self) -> int:
        return sum(len(hosts) for hosts in self._carried.values() if len(hosts) > 1)

    def take_row(self, host: int, row: Row) -> None:
        """A root that gives its row when it owes a child's branch has none, so its tree is not used."""
        self.rows.setdefault(host, row)
        self.owing_row.discard(host)
        if host in self._cuts and host in self.owing_cuts:
            del self._cuts[host]
            self.owing_row |= {*self._carried.pop(host)} - self.rows.keys()

    def take_branch(self, top: int, hosts: Collection[int], row: Row) -> None:
        if top in self.branches:
            return
        self.branches[top] = frozenset(hosts), row
        if top in self.owing_branch:
            if not self.plan.roles[top].children:
                self.take_row(top, row)
            self._settle(top)

    def spend(self, host: int, other: int) -> bool:
        """Returns whether both can spare their edges with each other. If so, those count as shown."""
        if other not in self._neighbours(host) or host not in self.inside:
            return False
        if min(len(self._neighbours(host)), len(self._neighbours(other))) <= _NEIGHBOURS_KEPT:
            return False
        self._spent.setdefault(host, set()).add(other)
        self._spent.setdefault(other, set()).add(host)
        return True

    def take_key(self, host: int, edge: int, key: bytes) -> None:
        if edge in self.owing_keys.get(host, ()):
            self.masks[edge] = mask_from_key(self._context, key, self.plan.layers[edge])
            self.owing_keys[host].remove(edge)
            if not self.owing_keys[host]:
                del self.owing_keys[host]
        elif any(edge in self.plan.roles[host].edges_with(host, each) for each in self._spent.get(host, ())):
            self._early_keys.setdefault((host, edge), key)

    def leave_out(self, host: int) -> list[int]:
        """Returns the other hosts that must leave with it: it was their last cover, or link to the rest."""
        leaving = [host] if host in self.inside else []
        self.inside.discard(host)
        for absent in leaving:
            role = self.plan.roles[absent]
            self.owing_row.discard(absent)
            self.owing_keys.pop(absent, None)
            for neighbour in sorted(self.inside.intersection(self.plan.neighbours_of(absent))):
                edges = role.edges_with(absent, neighbour)
                self.owing_keys.setdefault(neighbour, set()).update(edges)
                for edge in edges:
                    if key := self._early_keys.get((neighbour, edge)):
                        self.take_key(neighbour, edge, key)
                if self.is_bare(neighbour):
                    self.inside.remove(neighbour)
                    leaving.append(neighbour)
            if absent == leaving[-1]:
                on_islands = self._on_islands(near=set().union(*map(self._neighbours, leaving)))
                self.inside -= on_islands
                leaving += sorted(on_islands)
        for root in {self.plan.root_of(absent) for absent in leaving}:
            if root in self._carried or (root in self.owing_branch and root not in self.inside):
                self._settle(root)
        return leaving[1:]

    def give_up_trees(self) -> None:
        """From now on every host owes its own row."""
        self.owing_branch, self._carried, self._cuts = set(), {}, {}
        self.owing_row = self.inside - self.rows.keys()

    def give_up_a_tree(self, root: int) -> None:
        """Its hosts owe their own rows in place of the root's branch."""
        self.owing_branch.remove(root)
        self.owing_row |= {root, *self.plan.roles[root].children} & self.inside - self.rows.keys()

    def total(self) -> Row:
        """Returns the sum of the sealed inputs of those inside, once nothing is owed."""
        alone = self.inside.difference(*self._carried.values())
        added = [*(self.branches[root][1] for root in self._carried), *(self.rows[host] for host in alone)]
        less = [self.branches[child][1] for cuts in self._cuts.values() for child in cuts]
        for edge, mask in self.masks.items():
            src, dst = ends_of(edge)
            if src in self.inside:
                added.append(mask)
            elif dst in self.inside:
                less.append(mask)
        return Row.sum(self._context.probes, added, less)

    def is_bare(self, host: int) -> bool:
        cover, staying = self.plan.cover, self._neighbours(host)
        return bool(self.plan.needs_cover[host]) and not any(cover.hides(host, other) for other in staying)

    def _neighbours(self, host: int) -> set[int]:
        """Returns those that are inside, and share an edge with it that is still secret."""
        return self.inside.intersection(self.plan.neighbours_of(host)).difference(self._spent.get(host, ()))

    def _on_islands(self, near: set[int]) -> set[int]:
        """Returns the groups of these hosts that are cut off from the one where most need cover.

        An island leaves whole, and shows no key. Otherwise those that stayed would unmask the others.
        """
        groups, mainland = [], set[int]()
        while near:
            groups.append(group := self._group_of(min(near), mainland))
            mainland = group if len(group) > _LARGEST_ISLAND else mainland
            near -= group
        islands = [each for each in groups if len(each) <= _LARGEST_ISLAND and self._in_need(each)]
        if islands and all(len(each) <= _LARGEST_ISLAND for each in groups):
            islands.remove(max(islands, key=self._in_need))
        return set().union(*islands)

    def _group_of(self, host: int, mainland: set[int]) -> set[int]:
        """Returns the hosts that edges join it to, or enough of them to show that they are no island."""
        group, unvisited = {host}, [host]
        while unvisited and len(group) <= _LARGEST_ISLAND:
            new = self._neighbours(unvisited.pop()) - group
            group |= new if new.isdisjoint(mainland) else new | mainland
            unvisited += new
        return group

    def _in_need(self, hosts: set[int]) -> int:
        return int(self.plan.needs_cover[[*hosts]].sum())

    def _settle(self, root: int) -> None:
        """Works out what a tree brings, once its root has handed in its branch or is absent."""
        self.owing_branch.discard(root)
        self._carried.pop(root, None)
        self._cuts.pop(root, None)
        children = self.plan.roles[root].children.keys()
        brought = children & self.branches[root][0] if root in self.inside else set()
        if root in self.inside:
            self._carried[root] = [root, *(brought & self.inside)]
        if absent := brought - self.inside:
            self._cuts[root] = sorted(absent)
        self.owing_row |= {host for host in (children - brought) & self.inside if host not in self.rows}

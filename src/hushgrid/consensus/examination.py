"""Finding who has lied, once a cell's total is not what its proofs and seals commit to.

Every host hands in its own row, a commitment to the mask of each of its edges, and the signed branches that
it was given. Each check on a host uses only what that host has sent or signed, so no honest one is named.
If all the checks pass, the sum of the rows is true.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping

from hushgrid.consensus.masks import SecretEdge, edge_number, ends_of, hash_of
from hushgrid.consensus.tally import Tally
from hushgrid.proof import Commitment, Context, Row, false_rows
from hushgrid.system.errors import Rejected

Given = Mapping[int, tuple[frozenset[int], Row]]
"""Branches, as in `Tally.branches`."""


class Examination:
    def __init__(self, tally: Tally, context: Context, seed_hash: Callable[[int], bytes]) -> None:
        """`seed_hash` gives that of an edge, as both its ends gave it before the pass."""
        tally.give_up_trees()
        self._tally = tally
        self._context = context
        self._seed_hash = seed_hash
        self._claims: dict[int, Mapping[int, Commitment]] = {}
        """By host and edge."""
        self._given: dict[int, Given] = {}
        self._lapsed: set[int] = set()
        self._disputed: set[int] = set()
        """The edges whose ends claim different masks, until one has shown the seed."""
        self._true_masks: dict[int, Row] = {}
        self._liars: set[int] = set()

    @property
    def held(self) -> int:
        """How many answers it has taken."""
        return len(self._claims) + len(self._true_masks) + len(self._liars)

    @property
    def owing_evidence(self) -> set[int]:
        return self._tally.inside - self._claims.keys()

    @property
    def owing_seeds(self) -> dict[int, list[int]]:
        """By host: the neighbours that it is in dispute with."""
        owing: dict[int, list[int]] = {}
        for ends in map(ends_of, self._disputed):
            if self._tally.inside.issuperset(ends) and self._liars.isdisjoint(ends):
                for host, neighbour in (ends, ends[::-1]):
                    owing.setdefault(host, []).append(neighbour)
        return owing

    def take_evidence(
        self, host: int, claims: Mapping[int, Commitment], given: Given, lapsed: Iterable[int] = ()
    ) -> None:
        """A `lapsed` child's branch clears its parent, but can't convict it: that key may be stolen."""
        if host in self._claims or host not in self._tally.inside:
            return
        role = self._tally.plan.roles[host]
        edges = {edge: other for other in (*role.out, *role.into) for edge in role.edges_with(host, other)}
        if claims.keys() != edges.keys():
            raise Rejected("evidence_of_other_edges")
        self._claims[host] = claims
        self._given[host] = given
        self._lapsed |= given.keys() & lapsed
        for edge, other in edges.items():
            if other in self._claims and self._claims[other][edge] != claims[edge]:
                self._disputed.add(edge)

    def take_seed(self, host: int, edge: int, seed: bytes) -> None:
        if edge not in self._disputed or host not in ends_of(edge):
            return
        if hash_of(seed) != self._seed_hash(edge):
            self._liars.add(host)
            return
        self._disputed.remove(edge)
        self._true_masks[edge] = SecretEdge(edge, self._tally.plan.layers[edge], seed).mask(self._context)

    def liars(self, sealed_inputs: Mapping[int, Commitment]) -> set[int]:
        """Call it once nothing is owed. `sealed_inputs` has `C + K` for each host that has homes inside."""
        inside = self._tally.inside
        claims = dict(self._rows_and_masks(sealed_inputs))
        relays = {host for host in inside if not self._has_relayed_truly(host)}
        return (self._liars & inside) | relays | {host for host, *_ in false_rows(claims)}

    def _rows_and_masks(
        self, sealed_inputs: Mapping[int, Commitment]
    ) -> Iterator[tuple[tuple[int, str, int], tuple[Row, Commitment]]]:
        tally = self._tally
        for host in tally.inside:
            role, claims = tally.plan.roles[host], self._claims[host]
            own = [sealed_inputs[host]] if host in sealed_inputs else []
            heard = [claims[edge_number(src, host)] for src in role.into]
            sent = [claims[edge_number(host, dst)] for dst in role.out]
            yield (host, "row", 0), (tally.rows[host], Commitment.sum([*own, *heard], sent))
        for source, masks in (("key", tally.masks), ("seed", self._true_masks)):
            for edge, mask in masks.items():
                for host in tally.inside.intersection(ends_of(edge)):
                    yield (host, source, edge), (mask, self._claims[host][edge])

    def _has_relayed_truly(self, host: int) -> bool:
        """It is judged on the branch that it handed in, or that its parent shows with its signature."""
        parent = self._tally.plan.roles[host].parent
        passed_on = (self._tally.branches if parent is None else self._given.get(parent, {})).get(host)
        if passed_on is None or host in self._lapsed:
            return True
        given = self._given[host].values()
        hosts = frozenset([host]).union(*(hosts for hosts, _ in given))
        row = Row.sum(self._context.probes, [self._tally.rows[host], *(row for _, row in given)])
        return passed_on == (hosts, row)

"""A host's counted edges in one plan: it masks its row with them, and shows what it safely can."""

from collections.abc import Iterable

from hushgrid.consensus.cover import cover_in
from hushgrid.consensus.masks import SecretEdge
from hushgrid.consensus.plan import Role
from hushgrid.proof import Context, Row, commit
from hushgrid.protocol.device.seeds import Prepared
from hushgrid.system.errors import Rejected


class Masking:
    def __init__(self, context: Context, prepared: Prepared, role: Role) -> None:
        """Raises `Rejected` if the role has an edge whose seed this host does not hold."""
        if not (
            prepared.sent.keys() >= {*role.out}
            and prepared.heard.keys() >= {*role.into} >= role.children.keys()
            and role.parent in (None, *role.out)
        ):
            raise Rejected("impossible_role")
        self._context = context
        self._host = prepared.wiring.host
        self._cover = cover_in(prepared.wiring.fleet)
        self._sent = {dst: prepared.sent[dst] for dst in role.out}
        self._heard = {src: prepared.heard[src] for src in role.into}
        self._hiding = [
            other for other in (*self._sent, *self._heard) if self._cover.hides(self._host, other)
        ]
        """A neighbour for each edge that still hides this host."""

    def covers(self, homes: int) -> bool:
        """A host checks its own cover, whatever the plan says."""
        return bool(len(self._hiding) >= self._cover.needed(homes, self._host))

    def masked(self, rows: list[Row]) -> Row:
        heard, sent = (
            [edge.mask(self._context) for edge in each.values()] for each in (self._heard, self._sent)
        )
        return Row.sum(self._context.probes, [*rows, *heard], sent)

    def commitments(self) -> dict[int, bytes]:
        edges = *self._sent.values(), *self._heard.values()
        return {edge.number: commit(edge.mask(self._context)).data for edge in edges}

    def give_up(self, neighbours: Iterable[int], homes: int) -> list[SecretEdge]:
        """Returns its edges with these neighbours, or none if they are the last that hide a home."""
        shown = {*neighbours}
        hiding = [other for other in self._hiding if other not in shown]
        if not hiding and self._cover.needed(homes, self._host):
            return []
        self._hiding = hiding
        return [edges[other] for edges in (self._sent, self._heard) for other in sorted(edges.keys() & shown)]

"""A device's side of the recovery and the repair: what it hands in, and what it refuses.

Open running sums, masked inputs and masses are safe to show. An edge's secret is given up only for an evicted
neighbour or in a repair, and only while the device keeps another edge that gives `cover`. Otherwise it stays
silent, and is evicted too.
"""

from collections.abc import Mapping

from hushgrid.consensus.cover import gives_cover
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.rows import Rows, add_rows
from hushgrid.consensus.secret_rounds import safe_to_show
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import Flags, Index, Ints, among
from hushgrid.system.errors import Rejected


class RecoveryReplies:
    def __init__(
        self,
        wiring: Wiring,
        facts: Mapping[Fact, Rows],
        counted: tuple[Flags, Flags],
        home_edges_needed: Ints,
    ) -> None:
        """`counted` is by in-edge, and by out-edge."""
        self._wiring = wiring
        self._facts = facts
        self._counted_in, self._counted_out = counted
        self._cover_in, self._cover_out = (
            edges & gives_cover(side.to_home, home_edges_needed[side.local_index])
            for side, edges in zip((wiring.into, wiring.out), counted, strict=True)
        )
        """The edges that still hide their device. One that has been given up never does again."""

    def answer(
        self, evicted: Index, wanted: dict[Fact, Index], alive: Flags
    ) -> tuple[list[Flags], list[Ints]]:
        """For each fact, which of the things wanted are given, and their rows."""
        lost_in = among(self._wiring.into.neighbour, evicted)
        lost_out = among(self._wiring.out.neighbour, evicted)
        hidden = self._give_up(lost_in, lost_out)
        given = []
        for fact, about in wanted.items():
            if len(about) > len(self._facts[fact]) or ((about < 0) | (about >= len(self._facts[fact]))).any():
                raise Rejected("unknown_edge")
            if fact.secret and not (lost_out if fact.at_sender else lost_in)[about].all():
                raise Rejected("secret_running_sums_of_a_live_neighbour")
            holders = self._local_indices(fact, about)
            given.append(alive[holders] & hidden[holders] if fact.secret else alive[holders])
        return given, [
            self._facts[fact][wanted[fact][gives]] for fact, gives in zip(wanted, given, strict=True)
        ]

    def restate(self, counted_in: Flags, counted_out: Flags, alive: Flags) -> tuple[Flags, Ints]:
        """The devices that can do with only these edges, and the sum of their masked inputs if they do."""
        lost_in = self._counted_in & ~counted_in
        lost_out = self._counted_out & ~counted_out
        whole = self._wiring.count_edges(lost_in, lost_out) == 0
        giving = alive & (self._give_up(lost_in, lost_out) | whole)
        rows = self._facts[Fact.OWN_INPUT][:].copy()
        add_rows(rows, self._wiring.into.local_index[lost_in], -self._facts[Fact.SECRET_HEARD][lost_in])
        add_rows(rows, self._wiring.out.local_index[lost_out], self._facts[Fact.SECRET_SENT][lost_out])
        return giving, rows.sum(axis=0, where=giving[:, None])

    def canaries(self, fact: Fact, first_canary: int, alive: Flags) -> Ints:
        """Those columns of every secret message that was sent, or heard, and its mismatch."""
        side = self._wiring.out if fact.at_sender else self._wiring.into
        shown: Ints = safe_to_show(self._facts[fact], first_canary) * alive[side.local_index, None]
        return shown

    def _give_up(self, into: Flags, out: Flags) -> Flags:
        """Returns the devices that are still hidden."""
        self._cover_in &= ~into
        self._cover_out &= ~out
        return self._wiring.generator | (self._wiring.count_edges(self._cover_in, self._cover_out) > 0)

    def _local_indices(self, fact: Fact, about: Index) -> Index:
        if fact.by_agent:
            return about
        return (self._wiring.out if fact.at_sender else self._wiring.into).local_index[about]

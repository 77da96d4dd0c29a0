"""Homes that lie together could pick their lie after they had seen the trials, by disputing edges (N590).

Each committed to a false message on each of its edges. That counts only if the edge is given up.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.checksum import checksums
from hushgrid.consensus.proof import TRIALS, Challenge, commitment_to, digest_of
from hushgrid.consensus.recovery_reply import RecoveryReplies
from hushgrid.fleet.wiring import Graph
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.device.proofs import Proofs
from hushgrid.protocol.messages import pack, view
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from tests.findings.test_l1_false_power import AGENTS, BIDS, GENERATORS, outcome, passes

__all__ = ["passes"]

LIARS, TOP_BIT = 16, np.int64(-(2**63))


class Plot:
    """A lie of the top bit turns a total's sign round. A trial sees only how many of those it has picked."""

    def __init__(self, graph: Graph, may_lie: np.ndarray) -> None:
        self.graph, self.group, self.tree = graph, [int(np.flatnonzero(may_lie)[0])], []
        ends = list(enumerate(zip(graph.src.tolist(), graph.dst.tolist(), strict=True)))
        while len(self.group) < LIARS:
            edge, new, parent = next(
                (edge, new, old)
                for edge, pair in ends
                for old, new in (pair, pair[::-1])
                if old in self.group and new not in self.group and may_lie[new]
            )
            self.group.append(new)
            self.tree.append((edge, new, parent))
        self.owner = {
            edge: src if src in self.group else dst
            for edge, (src, dst) in ends
            if {src, dst} & {*self.group} and edge not in [each for each, *_ in self.tree]
        }
        """By edge: who has a false message for it."""
        self.first_probe = 150  # so that the lies are on both sides of the true price

    def lie(self, edges, probes: int) -> np.ndarray:
        """Each edge has its own probe."""
        lie = np.zeros(probes, np.int64)
        lie[[self.first_probe + list(self.owner).index(edge) for edge in edges]] = TOP_BIT
        return lie

    def unseen(self, challenge) -> set[int]:
        """Edges whose lies cancel in every trial. There are some, if there are more edges than trials."""
        basis: dict[int, tuple[int, set[int]]] = {}
        for edge in self.owner:
            shown = challenge.sums(self.lie([edge], challenge.probes)) != 0
            bits, edges = int.from_bytes(np.packbits(shown).tobytes()), {edge}
            while bits.bit_length() in basis:
                other, its_edges = basis[bits.bit_length()]
                bits, edges = bits ^ other, edges ^ its_edges
            if not bits:
                return edges
            basis[bits.bit_length()] = bits, edges
        raise AssertionError

    def carried(self, challenge) -> dict[int, np.ndarray]:
        """By edge: what is added to its answer. The tree's edges level out the members' sums."""
        unseen = self.unseen(challenge)
        own = {each: [edge for edge in unseen if self.owner[edge] == each] for each in self.group}
        carried = {}
        for edge, child, parent in self.tree[::-1]:
            carried[edge] = challenge.sums(self.lie(own[child], challenge.probes))
            own[parent] += own[child]
        return carried

    def carry_out(self, patch) -> None:
        shared, commit, prove = Proofs._shared, Proofs.commit, Proofs.prove
        restate, with_edges, ladders = RecoveryReplies.restate, Proofs.with_edges, []

        def ends(agent):
            return self.graph.into_host.of(agent), self.graph.out_of_host.of(agent)

        def false_rows(own, counted_in, counted_out):
            agent, found = int(own._setting.wiring.agents[0]), []
            for at_sender, places in enumerate([own._into[counted_in], own._out[counted_out]]):
                for edge, each in zip(
                    ends(agent)[at_sender][places], shared(own, at_sender, places), strict=True
                ):
                    lie = self.lie([edge] * (self.owner.get(edge) == agent), len(each.row))
                    found.append(each._replace(row=each.row + lie))
            return found

        def committing(own, *rest):
            reply = commit(own, *rest)
            ladders.append(own._setting.announce.ladder)
            false = false_rows(own, slice(None), slice(None)) if own.is_prover else []
            return (
                replace(reply, to_edges=b"".join(commitment_to(*each) for each in false)) if false else reply
            )

        def proving(own, request):
            reply, agent = prove(own, request), int(own._setting.wiring.agents[0])
            if agent not in self.group:
                return reply
            challenge = Challenge(request.seed, ladders[-1])
            unseen, carried = self.unseen(challenge), self.carried(challenge)
            bent = [
                [
                    each.answer(challenge)
                    + carried.get(edge, 0)
                    + (edge in unseen and self.owner[edge] == agent)
                    for edge, each in zip(ends(agent)[side][places], shared(own, side, places), strict=True)
                ]
                for side, places in enumerate([own._into, own._out])
            ]
            return replace(
                reply, heard=pack(np.array([*map(digest_of, bent[0])])), sent=pack(np.array(bent[1]))
            )

        def restating(own, counted_in, counted_out, *rest):
            giving, row = restate(own, counted_in, counted_out, *rest)
            agent = int(own._wiring.agents[0])
            lost = [*ends(agent)[0][~counted_in], *ends(agent)[1][~counted_out]]
            lie = self.lie([edge for edge in lost if self.owner.get(edge) == agent], len(row) - 1)
            return giving, row + np.append(lie, checksums(lie))

        def giving_up(own, request, reply):
            if not (reply := with_edges(own, request, reply)).keys:
                return reply
            lost = (
                ~view(request.counted_in, np.bool_)[own._into],
                ~view(request.counted_out, np.bool_)[own._out],
            )
            return replace(reply, given_up=np.array([each.row for each in false_rows(own, *lost)]).tobytes())

        patch(Proofs, "commit", committing)
        patch(Proofs, "prove", proving)
        patch(Proofs, "with_edges", giving_up)
        patch(RecoveryReplies, "restate", restating)


def played(rating_kw) -> Cluster:
    """The ladder has more probes than there are trials."""
    fleet = make_fleet(AGENTS < GENERATORS, AGENTS, 10.0, 300.0, min_share=0.5, rating_kw=rating_kw)
    cluster = Cluster(Setup(fleet, lambda _: BIDS, Timetable(None, intervals=1)), 0)
    cluster.run()
    return cluster


@pytest.mark.parametrize("unrated", ["nobody", "all the others"])
def test_sixteen_that_try_it_are_left_out_of_a_fresh_record(monkeypatch, passes, unrated):
    """An edge's other end must commit to it, even if that one proves nothing."""
    rating_kw = np.full(len(AGENTS), 100.0)
    played(rating_kw)
    plot = Plot(passes[0].graph, AGENTS >= GENERATORS)
    assert len(plot.owner) > TRIALS
    if unrated == "all the others":
        rating_kw[~np.isin(AGENTS, plot.group)] = np.inf
    plot.carry_out(monkeypatch.setattr)
    assert outcome(played(rating_kw), plot.group)[:2] == (1, sorted(plot.group))

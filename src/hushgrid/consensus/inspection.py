"""The inspection: a cell's check that its total is a sum of inputs that are within their ratings.

Before the open rounds, each agent hands in its masked input, encrypted, and commits to it. Each *prover* also
gives its `proof`. None of that tells anything yet, so one that falls silent is evicted as safely as any that
leaves no copy. The key goes with the copy, whose holder passes it on in its report. From then on the agent
can be counted in without being alive, and so can its proof be checked.

The recovery collects any masked input that is still missing. The total stands if it is their sum, and every
proof holds. Otherwise a repair follows, which evicts those that fail.

An edge of a prover's either counts at both ends, which must agree about it, or is given up. Then the prover
shows the message and the pad that it had committed to. So its proof never waits for a dead neighbour, and no
neighbour can make it fail. Both ends commit, and an edge whose commitments differ is always given up. So
nobody can choose between two messages once the trials are known.
"""

import numpy as np

from hushgrid.consensus import receipts
from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.proof import (
    KEY_BYTES,
    TRIALS,
    Challenge,
    Opening,
    Shared,
    commitment_to,
    crypted,
    digest_of,
    in_range,
    net,
    pieces,
    provers,
    rating_of,
)
from hushgrid.consensus.recovery import Fact, Recovery
from hushgrid.consensus.rows import EdgeRows
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints

_End = tuple[bool, int]
"""Whether it is the sender's, and the edge."""


def encrypted_input(key: bytes, row: Ints, receipt: Ints) -> bytes:
    return crypted(b"input" + key, row.tobytes() + receipt.tobytes())


def encrypted_bytes(columns: Columns) -> int:
    return 8 * (columns.secret + receipts.width(columns))


def decrypted_input(key: bytes, data: bytes, columns: Columns) -> tuple[Ints, Ints]:
    plain = np.frombuffer(crypted(b"input" + key, data), np.int64)
    return plain[: columns.secret], plain[columns.secret :]


class Inspection:
    def __init__(
        self, graph: Graph, counted: Flags, columns: Columns, challenge: Challenge, seal_digests: Ints
    ) -> None:
        """`counted` is the roll call's. `seal_digests` are the auditor's, by agent."""
        self.challenge = challenge
        self.proves = provers(graph.fleet)
        self.decrypted: dict[int, tuple[Ints, Ints]] = {}
        """By agent: its masked input, as if the recovery had asked for it, and the receipt."""
        self._graph = graph
        self._columns = columns
        self._encrypted: dict[int, bytes] = {}
        self._edges = counted & (self.proves[graph.src] | self.proves[graph.dst])
        self._seal_digests = seal_digests
        self._committed: dict[int, bytes] = {}
        """By agent: to its masked input."""
        self._to_noise: dict[int, bytes] = {}
        self._answers = EdgeRows(len(graph), TRIALS)
        self._answers.expect(int(self._edges.sum()))
        self._sent, self._heard = np.zeros((2, len(graph), 1 + KEY_BYTES // 8), np.int64)
        """By edge, from its two ends: the digest of its answer, and then the commitment to it."""
        self._answered = np.zeros(graph.fleet.hosts, np.bool_)
        self._proofs: dict[int, tuple[Ints, bytes]] = {}
        """By prover: its answer for its seal, and its encrypted opening."""
        self._rows: dict[int, Ints] = {}
        """By agent: its masked input, if it is the one committed to."""
        self._shown: dict[int, Ints] = {}
        """By prover: each trial's sum plus its noise, with its edges still in them."""
        self._given_up: dict[_End, Shared | None] = {}

    def edges_of(self, host: int) -> tuple[Index, Index]:
        """In, and out: those that count, and have a prover at either end."""
        into, out = self._graph.into_host.of(host), self._graph.out_of_host.of(host)
        return into[self._edges[into]], out[self._edges[out]]

    def ends_of(self, host: int) -> list[_End]:
        """In the same order. None unless it is a prover's."""
        if self.prover_on(host) is None:
            return []
        into, out = self.edges_of(host)
        return [(False, edge) for edge in into.tolist()] + [(True, edge) for edge in out.tolist()]

    def prover_on(self, host: int) -> int | None:
        agent = int(self._graph.fleet.agents_of(host)[0])
        return agent if self.proves[agent] else None

    # What hosts say, in this order.

    def commit(
        self, host: int, inputs: list[bytes], to_rows: bytes, to_edges: bytes, to_noise: bytes
    ) -> None:
        agents = self._graph.fleet.agents_of(host).tolist()
        self._encrypted.update(zip(agents, inputs, strict=True))
        self._committed.update(zip(agents, pieces(to_rows), strict=True))
        into, out = self.edges_of(host)
        to_ends = np.frombuffer(to_edges, np.int64).reshape(-1, KEY_BYTES // 8)
        self._heard[into, 1:], self._sent[out, 1:] = np.split(to_ends, [len(into)])
        if (agent := self.prover_on(host)) is not None:
            self._to_noise[agent] = to_noise

    def answer(self, host: int, heard: Ints, sent: Ints, seal: Ints, opening: bytes) -> None:
        into, out = self.edges_of(host)
        self._heard[into, 0], self._sent[out, 0] = heard, [*map(digest_of, sent)]
        self._answers[out] = sent
        self._answered[host] = True
        if (agent := self.prover_on(host)) is not None and digest_of(seal) == self._seal_digests[agent]:
            self._proofs[agent] = seal.copy(), opening

    def decrypt(self, edges: Index, keys: bytes) -> None:
        """With the keys that came with these edges' copies. A false one does nothing."""
        for agent, key in zip(self._graph.src[edges].tolist(), pieces(keys), strict=True):
            if agent in self._encrypted:
                row, receipt = decrypted_input(key, self._encrypted[agent], self._columns)
                if self._enter(agent, row[: self._columns.probes], key):
                    self.decrypted[agent] = row, receipt
                    del self._encrypted[agent]

    def hand_in(self, fact: Fact, about: Index, rows: Ints, keys: bytes) -> None:
        """Of a fact that is `keyed`."""
        rows = rows[:, : self.challenge.probes]
        if fact.secret:
            return self.give_up([(fact.at_sender, edge) for edge in about.tolist()], rows, keys)
        agents = about if fact.by_agent else self._graph.src[about]
        for agent, row, key in zip(agents.tolist(), rows, pieces(keys), strict=True):
            self._enter(agent, row, key)

    def give_up(self, ends: list[_End], rows: Ints, keys: bytes) -> None:
        for end, row, key in zip(ends, rows, pieces(keys), strict=True):
            at_sender, edge = end
            is_true = (
                commitment_to(row, key) == (self._sent if at_sender else self._heard)[edge, 1:].tobytes()
            )
            self._given_up[end] = Shared(row, key) if is_true else None

    # The findings.

    @property
    def disputed(self) -> Flags:
        """By edge: both of its ends have answered, and they differ."""
        graph, answered = self._graph, self._answered[self._graph.fleet.host]
        disputed: Flags = (
            self._edges & answered[graph.src] & answered[graph.dst] & (self._sent != self._heard).any(axis=1)
        )
        return disputed

    @property
    def unconfirmed(self) -> Flags:
        """By edge: it is disputed, or one of its ends has not answered."""
        graph, answered = self._graph, self._answered[self._graph.fleet.host]
        return self.disputed | (self._edges & ~(answered[graph.src] & answered[graph.dst]))

    def bears_out(self, recovery: Recovery) -> bool:
        """Whether its total may stand."""
        graph, participants = self._graph, recovery.participants
        kept = self._edges & participants[graph.src] & participants[graph.dst]
        agents = np.flatnonzero(participants).tolist()
        if (kept & self.unconfirmed).any() or not all(self._holds(agent, kept) for agent in agents):
            return False
        rest = (recovery.total() - recovery.secret_flow())[: self.challenge.probes]
        return not sum((self._rows[agent] for agent in agents), -rest).any()

    def vouches_for(self, agent: int, row: Ints, kept: Flags) -> bool:
        """Whether this is its masked input over the edges `kept`, none of which is unconfirmed."""
        if not self._holds(agent, kept):
            return False
        into, out = ([each.row for each in side if each] for side in self._lost(agent, kept))
        return np.array_equal(net(row[: self.challenge.probes], into, out), self._rows[agent])

    def _enter(self, agent: int, row: Ints, key: bytes) -> bool:
        """Whether it is the one committed to. This is the dear part, so it is done as each reply comes."""
        if commitment_to(row, key) != self._committed.get(agent):
            return False
        self._rows[agent] = row
        if agent in self._proofs:
            seal, encrypted = self._proofs.pop(agent)
            opening, rating = Opening.decrypted(key, encrypted), rating_of(self._graph.fleet, agent)
            if opening.commitment(self.challenge, rating) == self._to_noise[agent]:
                sums = self.challenge.centred(row, rating)
                self._shown[agent] = opening.committed[self.challenge.in_trial] + sums - seal
        return True

    def _holds(self, agent: int, kept: Flags) -> bool:
        if not self.proves[agent]:
            return agent in self._rows
        lost = self._lost(agent, kept)
        if agent not in self._shown or not all(map(all, lost)):
            return False
        into, out = (
            [*self._answers[edges[kept[edges]]], *(each.answer(self.challenge) for each in given_up if each)]
            for edges, given_up in zip(self.edges_of(self._graph.fleet.host[agent]), lost, strict=True)
        )
        return bool(in_range(net(self._shown[agent], out, into), rating_of(self._graph.fleet, agent)).all())

    def _lost(self, agent: int, kept: Flags) -> tuple[list[Shared | None], list[Shared | None]]:
        """In, and out: a prover's edges that are not `kept`, as it has given them up."""
        lost: tuple[list[Shared | None], list[Shared | None]] = [], []
        for at_sender, edge in self.ends_of(self._graph.fleet.host[agent]):
            if not kept[edge]:
                lost[at_sender].append(self._given_up.get((at_sender, edge)))
        return lost

"""The repair: a total from the bare masked inputs, when the open rounds' own or its receipts are spoiled.

Each host hands in the sum of its agents' masked inputs, and the canaries' columns of their secret messages.
Canaries start from public numbers, and each column has masks of its own, so those reveal nothing. A row's
mismatch with its checksum counts as one more canary, which starts from zero. Three tests then leave a total
whose canaries are right:

1. A host's row must be its agents' canaries, plus what they heard, less what they sent. One whose row is not,
   or that hands in none, is evicted.
2. The two ends of an edge must show the same. That is one word against another, so an edge whose ends differ
   only comes off, at both.
3. An agent that has fallen silent counts in from the copy of its masked input. It can show nothing, so its
   neighbours' word stands in for its own. It is evicted unless that adds up, for it or for all such together.
   Evicting costs privacy: its neighbours' rows, with its edges and without, differ by its secrets.

In an `inspection`, a prover's row and a silent agent's must also be those that were committed to, and proved.

A host that loses an edge is asked for its row again, without that edge. So the repair extends, as the
recovery does, and needs no new pass.
"""

from collections import Counter

import numpy as np

from hushgrid.consensus.certificate import Columns, canaries
from hushgrid.consensus.checksum import mismatches
from hushgrid.consensus.cover import stripped
from hushgrid.consensus.inspection import Inspection
from hushgrid.consensus.recovery import Fact, Recovery
from hushgrid.consensus.roll_call import Roll
from hushgrid.consensus.rows import add_rows
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index, Ints

_MANY_DISPUTES = 3  # so two liars can't have their victim named alone


class Repair:
    def __init__(
        self,
        graph: Graph,
        roll: Roll,
        recovery: Recovery,
        columns: Columns,
        pass_id: int,
        canary_seals: Ints,
        inspection: Inspection | None = None,
    ) -> None:
        """`canary_seals` are the auditor's, by agent."""
        self._graph = graph
        self._roll = roll
        self._columns = columns
        self._inputs = np.zeros((graph.fleet.agents, columns.canaries + 1), np.int64)
        self._inputs[:, :-1] = canaries(pass_id, graph.fleet.agent_numbers, columns.canaries)
        self._inputs[:, 0] += canary_seals
        self._recovery = recovery
        self._sent, self._heard = np.zeros((2, len(graph), columns.canaries + 1), np.int64)
        self._rows: dict[int, Ints] = {}
        self._shown: set[int] = set()
        self._disputes: set[frozenset[int]] = set()
        self._unexplained: set[int] = set()
        self.live = recovery.live & recovery.participants
        self.participants = recovery.participants
        self.counted = roll.counted & self.participants[graph.src] & self.participants[graph.dst]
        self.guilty: set[int] = set()
        """The hosts whose row did not add up."""
        self.unproven: set[int] = set()
        """Those among them whose canaries did, but whose proof failed."""
        self._inspection = inspection
        if inspection:
            self._note_disputes(self.counted & inspection.disputed)
            self.counted &= ~inspection.unconfirmed

    def hosts_to_ask(self) -> list[int]:
        return sorted(set(np.unique(self._graph.fleet.host[self.live]).tolist()) - self._rows.keys())

    def hand_in(self, host: int, alive: Flags, row: Ints, sent: Ints, heard: Ints) -> None:
        """Only its first word on an edge counts, or it could start a new dispute at every step."""
        self.live[self._graph.fleet.agents_of(host)] &= alive
        self._rows[host] = row
        if host not in self._shown:
            self._shown.add(host)
            self._sent[self._graph.out_of_host.of(host)] = sent
            self._heard[self._graph.into_host.of(host)] = heard

    def take_back(self, host: int) -> None:
        """As if it had not answered the last step."""
        self._rows.pop(host, None)

    def copies_to_ask(self) -> Index:
        """After each step: the edges that hold the masked inputs of the agents that have not answered it."""
        self._recovery.live &= self.live & np.isin(self._graph.fleet.host, list(self._rows))
        edges = self._recovery.questions()[Fact.MASKED_INPUT]
        return edges[self.participants[self._graph.src[edges]]]

    def settle(self) -> None:
        """After each step, once the copies are in."""
        graph, host, counted = self._graph, self._graph.fleet.host, self.counted
        due = np.zeros((graph.fleet.hosts, self._columns.canaries + 1), np.int64)
        add_rows(due, host[self.live], self._due()[self.live])
        self.guilty |= {each for each, row in self._rows.items() if (self._tested(row) != due[each]).any()}
        self.live &= np.isin(host, list(self._rows.keys() - self.guilty))
        self._inspect_the_live()
        disputed = counted & self.live[graph.src] & self.live[graph.dst] & (self._sent != self._heard).any(1)
        self._note_disputes(disputed)
        silent, rows = self._recovery.recovered()
        self._silent, self._silent_rows = silent[self.participants[silent]], rows[self.participants[silent]]
        self._keep(counted & ~disputed)
        errors = self._tested(self._silent_rows) - self._due()[self._silent]
        adds_up = ~errors.any(axis=1) | ~errors.sum(axis=0).any()  # nobody shows an edge between two of them
        if self._inspection:
            each = zip(self._silent.tolist(), self._silent_rows, strict=True)
            adds_up &= np.array([self._inspection.vouches_for(*one, self.counted) for one in each], np.bool_)
        self._unexplained |= set(host[self._silent[~adds_up]].tolist())
        self._silent, self._silent_rows = self._silent[adds_up], self._silent_rows[adds_up]
        self._keep(self.counted)
        lost = counted & ~self.counted
        ends_that_lost = np.concatenate([graph.src[lost], graph.dst[lost]])
        outdated = set(host[ends_that_lost[self.live[ends_that_lost]]].tolist())
        standing = set(np.unique(host[self.live]).tolist()) - outdated
        self._rows = {each: row for each, row in self._rows.items() if each in standing}

    def stripped(self) -> int:
        """How many live devices have lost their last cover, and so will not answer.

        Those in a dispute do not count, or a home could have the pass run again by disputing all its edges.
        """
        lost = self._roll.counted & ~self.counted
        agents = np.union1d(self._graph.src[lost], self._graph.dst[lost])
        agents = agents[~np.isin(self._graph.fleet.host[agents], list(self.disputants()))]
        return stripped(self._graph, agents[self.live[agents]], self._roll.home_edges_needed, self.counted)

    @property
    def has_evidence(self) -> bool:
        """Against a live host. A silent agent's input may fail to add up only because a neighbour lies."""
        return bool(self.guilty or self._disputes)

    def disputants(self) -> set[int]:
        """Both hosts in each dispute, unless one of them is in so many that it alone explains them.

        If nobody else is to blame, it is the hosts of the silent agents whose masked inputs did not add up.
        """
        disputes = [hosts for hosts in self._disputes if not hosts & self.guilty]
        count = Counter(host for hosts in disputes for host in hosts)
        in_many = {host for host in count if count[host] >= _MANY_DISPUTES}
        named = {host for hosts in disputes for host in (hosts & in_many or hosts)}
        return named if named or self.guilty else self._unexplained

    def total(self) -> Ints:
        """As the open rounds would have found it, with a weight."""
        total = sum(self._rows.values(), self._silent_rows.sum(axis=0))
        return np.append(total, int(self.participants.sum()) * self._columns.weight_unit)

    def counted_rows(self) -> tuple[list[int], Index]:
        """The hosts whose rows are in the total, and the silent agents whose masked inputs are."""
        return list(self._rows), self._silent

    def _inspect_the_live(self) -> None:
        if inspection := self._inspection:
            for agent in np.flatnonzero(self.live & inspection.proves).tolist():
                host = int(self._graph.fleet.host[agent])
                if not inspection.vouches_for(agent, self._rows[host], self.counted):
                    self.unproven.add(host)
                    self.guilty.add(host)
                    self.live[agent] = False

    def _note_disputes(self, edges: Flags) -> None:
        graph, host = self._graph, self._graph.fleet.host
        ends = host[graph.src[edges]].tolist(), host[graph.dst[edges]].tolist()
        self._disputes |= set(map(frozenset, zip(*ends, strict=True)))

    def _tested(self, rows: Ints) -> Ints:
        tested = rows[..., self._columns.first_canary :].copy()
        tested[..., -1] = mismatches(rows)
        return tested

    def _keep(self, edges: Flags) -> None:
        self.participants = self.live.copy()
        self.participants[self._silent] = True
        self.counted = edges & self.participants[self._graph.src] & self.participants[self._graph.dst]

    def _due(self) -> Ints:
        """By agent: the canaries of its masked input, over the edges that still count."""
        edges = np.flatnonzero(self.counted)
        src, dst = self._graph.src[edges], self._graph.dst[edges]
        sent, heard = self._sent[edges], self._heard[edges]
        due = self._inputs.copy()
        add_rows(due, dst, np.where(self.live[dst, None], heard, sent))
        add_rows(due, src, -np.where(self.live[src, None], sent, heard))
        return due

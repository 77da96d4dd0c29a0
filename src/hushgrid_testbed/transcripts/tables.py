"""One pass's transcript, by agent and by edge. Each class is a table, and each field a column."""

from dataclasses import dataclass

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.market.units import Flags, Floats, Index, Ints
from hushgrid.protocol.messages import Announce
from hushgrid_testbed.transcripts.thinning import kept_columns


@dataclass(frozen=True, eq=False)
class Agents:
    """What the coordinator heard from each agent and decided about it, in agent order."""

    agent: Index
    host: Index
    cell: Index
    answered: Flags
    present: Flags
    route: Index
    reported: Flags
    holding: Flags
    late: Flags
    restated: Index
    evicted: Flags
    opened: Flags

    @property
    def in_a_repaired_cell(self) -> Flags:
        return np.isin(self.cell, self.cell[self.restated > 0])


@dataclass(frozen=True, eq=False)
class Edges:
    """The graph, and what the coordinator heard and decided about each edge, in edge order."""

    edge: Index
    src: Index
    dst: Index
    secret_round: np.ndarray
    counted: Flags
    masked_input_held: Flags
    open_sent: np.ndarray
    open_heard: np.ndarray
    taken_off: Flags


@dataclass(frozen=True, eq=False)
class Shares:
    """Messages between neighbours. `received_at` is NaN for one that never arrived."""

    edge: Index
    src: Index
    dst: Index
    round: np.ndarray
    sent_at: Floats
    received_at: Floats
    values: Ints


@dataclass(frozen=True, eq=False)
class RecoveryReplies:
    """What devices handed to the coordinator in the recovery. Rows without a weight have zero there."""

    holder: Index
    step: Index
    fact: np.ndarray
    about: Index
    received: Flags
    values: Ints


@dataclass(frozen=True, eq=False)
class RepairReplies:
    """What hosts handed in during a repair: each time, the sum of their agents' masked inputs."""

    host: Index
    step: Index
    received: Flags
    values: Ints


@dataclass(frozen=True, eq=False)
class Inputs:
    """What each device that gave a masked input had put in, before its seal. Only it knows this."""

    agent: Index
    values: Ints


@dataclass(frozen=True, eq=False)
class AgentSeals:
    """Every agent's seal, in agent order. Only it and the auditor can work that out."""

    agent: Index
    values: Ints


@dataclass(frozen=True, eq=False)
class Openings:
    """The auditor's replies, in order: the sum of the seals of the `opened` agents, on one column."""

    column: Ints
    exact: Flags
    """Or else `seals` includes a blur."""
    seals: Ints
    canary_seals: Ints


@dataclass(frozen=True, eq=False)
class Transcript:
    announce: Announce
    agents: Agents
    edges: Edges
    secret_shares: Shares
    masked_inputs: Shares
    open_shares: Shares
    replies: RecoveryReplies
    repairs: RepairReplies
    inputs: Inputs
    seals: AgentSeals
    openings: Openings

    @property
    def columns(self) -> Columns:
        return Columns.of(len(self.announce.probes), self.announce.fanout, len(self.agents.agent))

    @property
    def kept_probes(self) -> Floats:
        """The prices of the columns that neighbours' messages, `inputs` and `seals` have."""
        kept = kept_columns(self.columns.secret)
        return np.array(self.announce.probes)[kept[kept < self.columns.probes]]

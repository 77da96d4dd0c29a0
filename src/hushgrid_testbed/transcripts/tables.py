"""One pass's transcript, by agent and by edge. Each class is a table, and each field a column."""

from dataclasses import dataclass

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.market.units import Flags, Floats, Index, Ints
from hushgrid.protocol.messages import Announce


@dataclass(frozen=True, eq=False)
class Agents:
    """What the coordinator heard from each agent and decided about it, in agent order."""

    agent: Index
    answered: Flags
    present: Flags
    route: Index
    reported: Flags
    weight: np.ndarray
    evicted: Flags


@dataclass(frozen=True, eq=False)
class Edges:
    """The graph, and what the coordinator heard and decided about each edge, in edge order."""

    edge: Index
    src: Index
    dst: Index
    counted: np.ndarray
    masked_input_held: Flags
    open_sent: np.ndarray
    open_heard: np.ndarray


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
class Inputs:
    """What each device that sent a masked input had put in, scouting noise included. Only it knows this."""

    agent: Index
    values: Ints


@dataclass(frozen=True, eq=False)
class Transcript:
    announce: Announce
    agents: Agents
    edges: Edges
    secret_shares: Shares
    masked_inputs: Shares
    open_shares: Shares
    replies: RecoveryReplies
    inputs: Inputs

    @property
    def columns(self) -> Columns:
        return Columns.of(len(self.announce.probes), self.announce.fanout, len(self.agents.agent))

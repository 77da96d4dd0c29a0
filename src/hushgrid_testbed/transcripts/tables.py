"""One pass's transcript. Each class is a line of a table, and docs/transcripts.md describes them.

Hosts and agents have their numbers in the whole fleet. Every row is cut down to the `kept_probes`.
"""

from dataclasses import dataclass
from typing import NamedTuple

from hushgrid.protocol.messages import Announce

OPERATOR = -1
"""Stands for whoever runs the cell, where a host's number would be."""


class Agent(NamedTuple):
    agent: int
    host: int
    cell: int
    opened: bool
    """Whether it is in the set that the auditor opened."""


class Input(NamedTuple):
    """What one member put into one plan. Only it knows the `input`. The auditor knows the `seal` too."""

    plan: int
    host: int
    agents: list[int]
    generator: bool
    rating_kw: float
    summed: bool
    """Whether it is in the plan's total."""
    input: bytes
    seal: bytes
    proof: bytes


class Edge(NamedTuple):
    """An edge that a plan counts, and what the operator was shown of it."""

    plan: int
    src: int
    dst: int
    secret_round: int
    seed: bytes
    mask: bytes
    key_shown: bool
    seed_shown: bool


class Branch(NamedTuple):
    """The sum of some hosts' masked rows, or the row of one, as `src` sent it to `dst`."""

    plan: int
    src: int
    dst: int
    hosts: list[int]
    row: bytes


class Share(NamedTuple):
    """A message of gossip."""

    plan: int
    gossip: int
    src: int
    dst: int
    round: int
    prices: list[float]
    running_sum: bytes


class Opening(NamedTuple):
    price: float
    exact: bool
    total_kw: float
    """Unless it is exact, this includes a blur."""
    stands_for: int = 0
    """In a look, the set's homes and the blur are weighed as if the homes were so many. A pass has 0."""


@dataclass(frozen=True, eq=False)
class Transcript:
    announce: Announce
    kept_probes: list[float]
    agents: list[Agent]
    inputs: list[Input]
    edges: list[Edge]
    branches: list[Branch]
    shares: list[Share]
    openings: list[Opening]

    @property
    def stands_for(self) -> int:
        """Returns 0, unless it is of a look that was opened."""
        return self.openings[0].stands_for if self.openings else 0

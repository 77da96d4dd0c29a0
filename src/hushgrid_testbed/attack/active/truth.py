"""What only the referee of a game knows: the bids, and every secret behind each row that a host made."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import product

from hushgrid.consensus.gossip import WEIGHT_A_HOST
from hushgrid.consensus.masks import SecretEdge
from hushgrid.consensus.members import seal_of
from hushgrid.consensus.plan import Role
from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.proof import Member, Proved, Row, commit
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context
from hushgrid.protocol.device.seeds import Prepared
from hushgrid_testbed.simulator.stores import FixedAuditorKeys

SECRETS = FixedAuditorKeys().secrets()

_GOSSIPS_ROUNDING = 64  # units


class Unexplained(Exception):
    """A message is not what the judge takes it for, so no verdict can be trusted."""


class Joined:
    """One host's part in one plan."""

    def __init__(self, begin: m.Begin, prepared: Prepared) -> None:
        role = begin.role or Role()
        self.begin = begin
        self.fleet = prepared.wiring.fleet
        self.host = self.fleet.host_numbers[prepared.wiring.host]
        self.context = pass_context.of_a_plan(begin.announce, self.fleet, begin.plan)
        self.edges = {prepared.heard[src]: 1 for src in role.into} | {
            prepared.sent[dst]: -1 for dst in role.out
        }
        """Each with the sign of its mask."""
        self.homes: tuple[Member, Proved] | None = None
        self.sent: list[m.Message] = []

    @cached_property
    def masks(self) -> dict[SecretEdge, Row]:
        return {edge: edge.mask(self.context) for edge in self.edges}

    @property
    def salt(self) -> bytes:
        return next((each.bid.salt for each in self.hand_ins if each.bid), b"")

    @cached_property
    def seal(self) -> Row:
        assert self.homes
        return seal_of(self.context, self.fleet, self.homes[0], SECRETS.seal_key(self.host), self.salt)

    @cached_property
    def row(self) -> Row:
        heard, sent = (
            [self.masks[edge] for edge in self.edges if self.edges[edge] == sign] for sign in (1, -1)
        )
        own = [self.homes[1].input, self.seal] if self.homes else []
        return Row.sum(self.context.probes, [*own, *heard], sent)

    @property
    def hand_ins(self) -> list[m.HandIn]:
        return [each for each in self.sent if isinstance(each, m.HandIn)]

    @property
    def has_sent_its_row(self) -> bool:
        """Whether anyone was sent any part of it: alone, in a branch or in gossip."""
        in_a_sum = any(isinstance(each, m.Share | m.Estimate) for each in self.sent) or any(self._branches())
        return in_a_sum or any(each.row for each in self.hand_ins)

    def check(self, truth: "Truth") -> None:
        """Raises `Unexplained` unless all that it sent follows from these secrets."""
        edges = {edge.number: edge for edge in self.edges}
        for hand_in in self.hand_ins:
            points = hand_in.evidence.masks if hand_in.evidence else {}
            if not (
                hand_in.row in (None, self.row.data)
                and all(key == edges[edge].key(self.context) for edge, key in hand_in.keys.items())
                and all(seed == edges[edge].seed for edge, seed in hand_in.seeds.items())
                and all(point == commit(self.masks[edges[edge]]).data for edge, point in points.items())
            ):
                raise Unexplained(f"host {self.host} handed in another row, key or mask than its own")
        for branch in self._branches():
            below = (truth.joined[branch.plan, self.fleet.host_numbers[host]] for host in branch.hosts[1:])
            sums = (
                Row.sum(self.context.probes, [each.row for each in (self, *some)]) for some in product(*below)
            )
            if Row(branch.row) not in sums:
                raise Unexplained(f"the branch of host {self.host} is not the sum of its rows")
        for share in (each for each in self.sent if isinstance(each, m.Share) and each.round == 0):
            low = Mass.read(share.running_sum).scaled_to(WEIGHT_A_HOST).low
            if all(abs(low - cell) > _GOSSIPS_ROUNDING for cell in self.row.cells()):
                raise Unexplained(f"host {self.host} began to gossip with something else than its row")

    def _branches(self) -> Iterator[m.Branch]:
        """Yields its own, each time that it was sent."""
        sent = [*self.sent, *(branch for each in self.hand_ins for branch in each.branches)]
        own = self.fleet.own_host[self.host]
        return (each for each in sent if isinstance(each, m.Branch) and each.hosts[0] == own)


@dataclass(eq=False)
class Truth:
    fleet: Fleet
    bids: Bids
    newer: Fleet | None = None
    """By a directory that was signed during the interval, and retires agents or splits a cell."""
    joined: dict[tuple[int, int], list[Joined]] = field(default_factory=dict)
    """By plan and host. A host that restarts may join a plan again."""

    @property
    def fleets(self) -> dict[int, Fleet]:
        return {each.version: each for each in (self.fleet, self.newer) if each}

"""A check on the masks: whether the operator and the auditor could read a home from all that its host sends.

They know its seal, and the mask of any edge whose key or seed the host has shown. So none of its rows may
come near that seal, with or without those masks. Any field of a row's size is taken for a row.

Homes that share a host hide each other, so only a home that is alone in its member is checked. Where the
directory lets a total hold one home, a home is not once the cell has left out every other home of its plan:
that total is its sealed input anyway.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from unittest.mock import patch

import msgspec

from hushgrid.consensus.masks import ends_of
from hushgrid.consensus.members import seal_of
from hushgrid.consensus.tally import Tally
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.proof import Context, Member, Row, edge_key, edge_mask
from hushgrid.proof.masks import SEAL_BITS
from hushgrid.protocol import messages as m
from hushgrid.protocol.world import World
from hushgrid_testbed.faults.injection import Relay

_COLUMNS = 3
_NEAR = 1 << SEAL_BITS - 16  # 268 GW. A masked row is so near at all three columns once in 2^50


@dataclass
class _Heard:
    """What is known of one home in its newest plan. A row is kept as its first few cells."""

    home: int
    host: int
    """Its number in its cell."""
    context: Context
    seal: Row
    rows: dict[tuple[int, ...], str] = field(default_factory=dict)
    """Each is less the seal, and has the kind of message that held it."""
    masks: dict[int, list[int]] = field(default_factory=dict)
    """By edge, as the host added them."""

    def giveaway(self) -> str | None:
        shown = [sum(column) for column in zip([0] * _COLUMNS, *self.masks.values(), strict=True)]
        for row, kind in self.rows.items():
            if all(abs(cell - mask) < _NEAR for cell, mask in zip(row, shown, strict=True)):
                return kind
        return None


class Eavesdropper:
    def __init__(self) -> None:
        self.exposed: dict[tuple[int, bytes], str] = {}
        """By home and plan, the kind of message that gave it away."""
        self._heard: dict[int, _Heard] = {}
        """By host."""
        self._masks: dict[bytes, list[int]] = {}
        """By key."""
        self._with_homes: defaultdict[bytes, set[int]] = defaultdict(set)
        """By plan, if its total may hold one home: the hosts that have any in it."""
        self._left_out: defaultdict[bytes, set[int]] = defaultdict(set)
        """By plan: the hosts that its cell has left out."""
        self._no_cover: dict[tuple[int, bytes], set[int]] = {}
        """For each that was exposed: its own host, and those that had been left out by then."""

    @contextmanager
    def knowing_the_seals(self) -> Iterator[None]:
        """This is the only part that knows where a pass makes its seals and masks."""

        def seal(context: Context, fleet: Fleet, member: Member, key: bytes, salt: bytes) -> Row:
            row = seal_of(context, fleet, member, key, salt)
            agent = int(fleet.agent_numbers.searchsorted(member.number))
            if fleet.homes[agent] and fleet.fewest_homes <= 1 and not fleet.part:
                self._with_homes[context.digest].add(int(fleet.host[agent]))
            could_hide = len(fleet.carrying) > 1 and context.probes >= _COLUMNS
            if len(member.agents) == 1 and fleet.homes[agent] and could_hide:
                host = int(fleet.host[agent])
                self._heard[fleet.host_numbers[host]] = _Heard(member.number, host, context, row)
            return row

        def mask(context: Context, key: bytes, secret_round: int) -> Row:
            row = edge_mask(context, key, secret_round)
            self._masks[key] = [row.cell(column) for column in range(_COLUMNS)]
            return row

        def leave_out(tally: Tally, host: int) -> list[int]:
            self._left_out[tally._context.digest].add(host)
            return leave_out_of(tally, host)

        leave_out_of = Tally.leave_out
        with (
            patch.object(Tally, "leave_out", leave_out),
            patch("hushgrid.protocol.device.device_pass.seal_of", seal),
            patch("hushgrid.consensus.masks.edge_mask", mask),
        ):
            yield

    def tapped(self, host: Peer, world: World) -> World:
        return _Tapped(world, self, host.number)

    def hear(self, host: int, message: m.Message) -> None:
        if (heard := self._heard.get(host)) is None:
            return
        for row in _rows_in(message, len(heard.seal.data)):
            unsealed = tuple(row.cell(column) - heard.seal.cell(column) for column in range(_COLUMNS))
            heard.rows[unsealed] = type(message).__name__
        if isinstance(message, m.HandIn):
            from_seeds = {edge: edge_key(heard.context, seed, edge) for edge, seed in message.seeds.items()}
            for edge, key in (message.keys | from_seeds).items():
                sign = -1 if ends_of(edge)[0] == heard.host else 1
                if key in self._masks:
                    heard.masks[edge] = [sign * cell for cell in self._masks[key]]
        if kind := heard.giveaway():
            plan = heard.context.digest
            self.exposed.setdefault((heard.home, plan), kind)
            self._no_cover.setdefault((heard.home, plan), self._left_out[plan] | {heard.host})

    def findings(self) -> list[str]:
        return [
            f"home {home} was not masked in a {kind}"
            for (home, plan), kind in self.exposed.items()
            if not (plan in self._with_homes and self._with_homes[plan] <= self._no_cover[home, plan])
        ]


class _Tapped(Relay):
    def __init__(self, world: World, eavesdropper: Eavesdropper, host: int) -> None:
        super().__init__(world)
        self._eavesdropper = eavesdropper
        self._host = host

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        self._eavesdropper.hear(self._host, message)
        self.world.send(peers, message)


def _rows_in(value: object, size: int) -> Iterator[Row]:
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.astuple(value)
    if isinstance(value, tuple | list):
        for each in value:
            yield from _rows_in(each, size)
    elif isinstance(value, bytes) and len(value) == size:
        yield Row(value)

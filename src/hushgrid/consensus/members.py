"""Who proves what in a pass. A host's homes are together one *member*, and each generator is another.

The host, its cell and the auditor each work a member out from their own directory. If they differ, the proof
fails, so a host that is kept on an old directory is never counted.
"""

import math
from collections.abc import Sequence
from functools import lru_cache
from itertools import chain
from typing import TypeVar
from weakref import WeakKeyDictionary

import msgspec
import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap
from hushgrid.market.units import MAX_AGENT_KW, MAX_FLEET_KW, Flags, Index
from hushgrid.proof import Context, Member, Row, key_of, seal

T = TypeVar("T")

_whole: WeakKeyDictionary[Fleet, dict[tuple[int, bytes], "Members"]] = WeakKeyDictionary()


class Members(msgspec.Struct, frozen=True):
    """The members of one host. Each has the number of its first agent."""

    homes: Member | None
    generators: list[Member]
    all: list[Member]
    """The homes come first."""


def members_of(fleet: Fleet, host: int, exchange_key: bytes, down: bytes = b"") -> Members:
    """Returns a host's members, without the agents in the bitmap `down`. A host with no key has none."""
    known = {} if down else _whole.get(fleet) or _whole.setdefault(fleet, {})
    if (members := known.get((host, exchange_key))) is None:
        if (key := _key_of(exchange_key)) is None:
            return Members(None, [], [])
        agents = fleet.agents_of(host)
        agents = agents[~from_bitmap(down, len(agents))]
        own = agents[~fleet.generator[agents]]
        homes = _member(fleet, own, key) if len(own) else None
        generators = [_member(fleet, alone, key) for alone in agents[fleet.generator[agents], None]]
        members = Members(homes, generators, [homes, *generators] if homes else generators)
        known[host, exchange_key] = members
    return members


def seal_of(context: Context, fleet: Fleet, member: Member, seal_key: bytes, salt: bytes = b"") -> Row:
    """Returns a member's seal. It is bound to the cell's directory."""
    plain = seal(context, member, seal_key + _name_of(fleet))
    return plain + salted_part(context, fleet, member, seal_key, salt) if salt else plain


def salted_part(context: Context, fleet: Fleet, member: Member, seal_key: bytes, salt: bytes) -> Row:
    """Returns what a salt adds to a seal. The rest hides a total by itself, so their sum is logged."""
    return seal(context, member, seal_key + _name_of(fleet) + salt)


def name_of_plan(fleet: Fleet, plan: int) -> bytes:
    """Returns what `Context.preparation` holds in one plan of a cell."""
    return _name_of(fleet) + msgspec.msgpack.encode(plan)


def generators_among(fleet: Fleet, participants: Flags) -> list[int]:
    """Returns the numbers of a cell's generators that are in a set, ascending."""
    numbers: list[int] = fleet.agent_numbers[participants & fleet.generator].tolist()
    return numbers


def in_order(by_cell: Sequence[Sequence[T]], generators: Sequence[list[int]]) -> tuple[list[T], list[T]]:
    """Each cell has an item for its homes, and then one for each of its `generators`.

    Returns the homes' items, and the generators' in order of their numbers.
    """
    numbered = dict(
        chain(*(zip(own, items[1:], strict=True) for items, own in zip(by_cell, generators, strict=True)))
    )
    return [items[0] for items in by_cell], [numbered[number] for number in sorted(numbered)]


_key_of = lru_cache(maxsize=1 << 12)(key_of)


def _name_of(fleet: Fleet) -> bytes:
    return msgspec.msgpack.encode([fleet.cell_number, fleet.version, fleet.digest])


def _member(fleet: Fleet, agents: Index, key: bytes) -> Member:
    numbers = fleet.agent_numbers[agents]
    listed = numbers.tolist()
    rating_kw = math.fsum(np.minimum(fleet.rating_of(numbers), MAX_AGENT_KW).tolist())
    return Member(listed[0], key, min(rating_kw, MAX_FLEET_KW), tuple(listed))

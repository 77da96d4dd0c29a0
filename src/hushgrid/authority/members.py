"""One cell's hosts and agents, as the authority changes them. They are stored as its roll and keys."""

import dataclasses
import math
import time
import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Self

import msgspec
import numpy as np

from hushgrid.authority.certificates import Issued
from hushgrid.authority.notes import SERIAL_TYPE, CellNotes, OtherKey
from hushgrid.fleet.directory.charter import Fee
from hushgrid.fleet.directory.parts import pack, unpack
from hushgrid.fleet.directory.roll import Envelopes, Keys, Roll
from hushgrid.fleet.exchange import KEY_BYTES
from hushgrid.fleet.fleet import NEW_PROTOCOLS, Protocols
from hushgrid.fleet.names import parse_peer
from hushgrid.market.terms import HomeTerms
from hushgrid.market.units import Flags, Floats, Index, Ints

Table = np.typing.NDArray[Any]

HOST = np.dtype(
    [
        ("number", "i4"),
        ("key", f"V{KEY_BYTES}"),
        ("invitation", "u8"),
        ("joined_by", "u8"),
        ("joined_as", "i4"),
    ]
)
AGENT = np.dtype(
    [
        ("number", "i4"),
        ("host", "i4"),
        ("generator", "?"),
        ("active", "?"),
        ("cohort", "i4"),
        ("rating_kw", "f8"),
        ("substation", "i4"),
        ("enrolled_at", "u4"),
        ("retired_at", "u4"),
    ]
)
_DATES = "enrolled_at", "retired_at"
"""Each is in Unix seconds, rounded up. It is zero if that has not happened, or was not noted."""
UNNUMBERED = 1 << 30
"""New agents count from here until they have a cell, from whose block they then get their numbers."""
JOINS_NOTED = 256
NOT_NOTED = 1
"""It stands for the invitation that enrolled a host, if an earlier release did not note which that was."""


@dataclass(frozen=True, eq=False)
class Members:
    """Both tables ascend by number. Agents that have left stay, and so do their hosts."""

    hosts: Table
    agents: Table
    limits_kw: Floats
    """By agent, and then by the charter's fees: its envelope, for import and for export."""
    addresses: Mapping[int, str] = field(default_factory=dict)
    revoked: frozenset[tuple[int, int]] = frozenset()
    """Pairs of a host and a serial number."""
    revoked_before: Mapping[int, int] = field(default_factory=dict)
    next_keys: tuple[OtherKey, ...] = ()
    joined: tuple[Issued, ...] = ()
    protocols: Protocols = NEW_PROTOCOLS

    @classmethod
    def new(cls, hosts: range, host: Ints, generator: Flags, rating_kw: Floats, fees: int) -> Self:
        """Makes these hosts, and an agent for each entry of the three arrays."""
        host_rows, agents = np.zeros(len(hosts), HOST), np.zeros(len(host), AGENT)
        host_rows["number"] = np.arange(hosts.start, hosts.stop)
        agents["number"] = UNNUMBERED + np.arange(len(host))
        agents["host"] = host
        agents["generator"] = generator
        agents["active"] = True
        agents["rating_kw"] = rating_kw
        agents["enrolled_at"] = math.ceil(time.time())
        return cls(host_rows, agents, np.full((len(host), fees, 2), np.inf))

    @classmethod
    def nobody(cls, fees: int) -> Self:
        return cls(np.zeros(0, HOST), np.zeros(0, AGENT), np.zeros((0, fees, 2)))

    @classmethod
    def of(cls, roll: Roll, keys: Keys, fees: Sequence[Fee]) -> Self:
        notes = msgspec.msgpack.decode(keys.notes, type=CellNotes)
        hosts, agents = np.zeros(len(roll.hosts), HOST), np.zeros(len(roll.agents), AGENT)
        hosts["number"] = roll.hosts
        hosts["key"] = np.frombuffer(keys.exchange_keys, HOST["key"])
        hosts["invitation"] = np.frombuffer(notes.invitations, SERIAL_TYPE)
        agents["number"] = roll.agents
        agents["host"] = roll.hosts[roll.host]
        agents["generator"] = roll.generator
        agents["active"] = roll.active
        agents["cohort"] = roll.cohort
        agents["rating_kw"] = np.inf if roll.rating_kw is None else roll.rating_kw
        agents["substation"] = 0 if roll.substation is None else roll.substation
        for name, packed in zip(_DATES, notes.dates, strict=False):
            agents[name] = unpack(packed, len(agents))
        hosts["joined_by"], hosts["joined_as"] = _first_joins(notes, roll, hosts["invitation"])
        limits_kw = np.full((len(agents), len(fees), 2), np.inf)
        for place, fee in enumerate(fees):
            agent, *both_kw = roll.envelopes_for(fee.version).columns()
            limits_kw[roll.agents.searchsorted(agent), place] = np.transpose(both_kw)
        return cls(
            hosts,
            agents,
            limits_kw,
            {int(roll.hosts[place]): address for place, address in enumerate(roll.addresses) if address},
            frozenset(roll.revoked),
            dict(roll.revoked_before),
            notes.next_keys,
            notes.joined,
            roll.protocols,
        )

    def roll(self, cell: int | None, brokers: tuple[str, ...], fees: Sequence[Fee]) -> Roll:
        hosts, agents = self.hosts["number"].copy(), self.agents
        return Roll(
            cell=cell,
            hosts=hosts,
            agents=agents["number"].copy(),
            host=self.host_places,
            generator=agents["generator"].copy(),
            active=agents["active"].copy(),
            cohort=np.maximum.accumulate(agents["cohort"]),  # a host may have come from another cell
            rating_kw=agents["rating_kw"].copy(),
            substation=agents["substation"].copy() if agents["substation"].any() else None,
            addresses=tuple(self.addresses.get(host, "") for host in hosts.tolist())
            if self.addresses
            else (),
            brokers=brokers,
            protocols=self.protocols,
            envelopes=tuple(self._envelopes(place, fee) for place, fee in enumerate(fees)),
            revoked=tuple(sorted(self.revoked)),
            revoked_before=tuple(sorted(self.revoked_before.items())),
        )

    def keys(self) -> Keys:
        last, first = self.hosts["invitation"], self.hosts["joined_by"]
        notes = CellNotes(
            last.astype(SERIAL_TYPE).tobytes(),
            self.next_keys,
            self.joined,
            zlib.compress((first ^ last).astype(SERIAL_TYPE).tobytes(), 1),  # zero until a box is replaced
            pack(self.hosts["joined_as"]),
            tuple(pack(self.agents[name]) for name in _DATES),
        )
        return Keys(exchange_keys=self.hosts["key"].tobytes(), notes=msgspec.msgpack.encode(notes))

    def _envelopes(self, place: int, fee: Fee) -> Envelopes:
        limited = np.isfinite(self.limits_kw[:, place]).any(axis=1)
        columns = self.agents["number"][limited], *self.limits_kw[limited, place].T
        return Envelopes.of(HomeTerms(fee.version, fee.first_interval, fee.per_mwh, *columns))

    @cached_property
    def host_places(self) -> Index:
        """Returns by agent where its host is in `hosts`."""
        return self.places_of(self.agents["host"])

    def places_of(self, hosts: Index | Sequence[int]) -> Index:
        places: Index = self.hosts["number"].searchsorted(np.asarray(hosts, np.int32)).astype(np.int32)
        return places

    def agents_of(self, host: int) -> Table:
        """Returns its active ones."""
        own: Table = self.agents[(self.agents["host"] == host) & self.agents["active"]]
        return own

    def was_invited(self, host: int) -> bool:
        return bool(self.hosts["invitation"][self.places_of([host])].any())

    def count_by_host(self, agents: Flags) -> Ints:
        return np.bincount(self.host_places[agents], minlength=len(self.hosts))

    @cached_property
    def size(self) -> int:
        """Returns how many hosts have an active agent."""
        return int(np.count_nonzero(self.count_by_host(self.agents["active"])))

    def parted(self, group: Ints, groups: int) -> list[Self]:
        """Returns the members of each group. `group` gives each host's."""
        of_host = (
            {} if self._is_plain else dict(zip(self.hosts["number"].tolist(), group.tolist(), strict=True))
        )
        places = zip(_places_by(group, groups), _places_by(group[self.host_places], groups), strict=True)
        return [
            type(self)(
                self.hosts[hosts],
                self.agents[agents],
                self.limits_kw[agents],
                {host: address for host, address in self.addresses.items() if of_host[host] == own},
                frozenset(each for each in self.revoked if of_host[each[0]] == own),
                {host: at for host, at in self.revoked_before.items() if of_host[host] == own},
                tuple(key for key in self.next_keys if of_host[parse_peer(key.node).number] == own),
                tuple(each for each in self.joined if of_host[parse_peer(each.node).number] == own),
                self.protocols,
            )
            for own, (hosts, agents) in enumerate(places)
        ]

    @property
    def _is_plain(self) -> bool:
        return not (self.addresses or self.revoked or self.revoked_before or self.next_keys or self.joined)

    def __add__(self, other: Self) -> Self:
        hosts = np.concatenate([self.hosts, other.hosts])
        agents = np.concatenate([self.agents, other.agents])
        order = np.argsort(agents["number"], kind="stable")
        return type(self)(
            hosts.take(np.argsort(hosts["number"], kind="stable")),
            agents.take(order),
            np.concatenate([self.limits_kw, other.limits_kw])[order],
            {**self.addresses, **other.addresses},
            self.revoked | other.revoked,
            {**self.revoked_before, **other.revoked_before},
            self.next_keys + other.next_keys,
            self.joined + other.joined,
            self.protocols,
        )

    def with_agents(self, numbers: Index | Ints, **columns: object) -> Self:
        """Returns a copy in which these agents have these values."""
        agents = self.agents.copy()
        places = self.agents["number"].searchsorted(numbers)
        for name, values in columns.items():
            agents[name][places] = values
        return dataclasses.replace(self, agents=agents)

    def with_terms(self, terms: Sequence[HomeTerms]) -> Self:
        limits_kw = np.full((len(self.agents), len(terms), 2), np.inf)
        for place, each in enumerate(terms):
            limits_kw[:, place] = np.transpose(each.envelopes_of(self.agents["number"]))
        return dataclasses.replace(self, limits_kw=limits_kw)

    def exchange_keys(self, hosts: Sequence[int]) -> list[bytes]:
        keys: list[bytes] = self.hosts["key"][self.places_of(hosts)].tolist()
        return keys

    def with_exchange_keys(self, keys: Mapping[int, bytes]) -> Self:
        hosts = self.hosts.copy()
        hosts["key"][self.places_of([*keys])] = np.frombuffer(b"".join(keys.values()), HOST["key"])
        return dataclasses.replace(self, hosts=hosts)

    def with_joins(self, joins: Mapping[int, Issued], new_hosts: Sequence[int]) -> Self:
        """Lists these boxes' first certificates, whose serial numbers are those of their invitations.

        Each of the `new_hosts` has just been enrolled with one home. The others have a new box.
        """
        hosts = self.with_exchange_keys({host: each.exchange_key for host, each in joins.items()}).hosts
        hosts["invitation"][self.places_of([*joins])] = [each.serial for each in joins.values()]
        for place in self.places_of(new_hosts):
            hosts["joined_by"][place] = hosts["invitation"][place]
            (hosts["joined_as"][place],) = self.agents["number"][self.host_places == place]
        joined = (*self.joined, *joins.values())
        return dataclasses.replace(self, hosts=hosts, joined=joined[max(0, len(joined) - JOINS_NOTED) :])


def _first_joins(notes: CellNotes, roll: Roll, last_invitations: Table) -> tuple[Table, Index]:
    """Returns by host the invitation that enrolled it, and the agent that this gave."""
    if notes.joined_by:
        differences = np.frombuffer(zlib.decompress(notes.joined_by), SERIAL_TYPE)
        return last_invitations ^ differences, unpack(notes.joined_as, len(roll.hosts))
    first_agents = np.zeros(len(roll.hosts), np.int32)
    places, firsts = np.unique(roll.host, return_index=True)
    first_agents[places] = roll.agents[firsts]
    return np.where(last_invitations, NOT_NOTED, 0), np.where(last_invitations, first_agents, 0)


def _places_by(group: Ints, groups: int) -> list[Ints]:
    return np.split(np.argsort(group, kind="stable"), np.cumsum(np.bincount(group, minlength=groups))[:-1])

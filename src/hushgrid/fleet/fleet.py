"""Who is enrolled, and the market's rules. The enrolment authority signs this; the operator cannot.

A large fleet is divided into *cells*, each with a graph of its own. A cell is a `Fleet` too, which counts its
hosts and agents from 0, so a pass never needs more than that. Its `Part` says what they are called outside.
"""

import hashlib
import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from typing import NamedTuple

import numpy as np

from hushgrid.market.events import Programme
from hushgrid.market.reliefs import barred
from hushgrid.market.terms import NO_TERMS, HomeTerms
from hushgrid.market.units import Flags, Floats, Index
from hushgrid.system.calendar import Calendar

SAMPLE_SIZE = 256
PRIVATE_HOMES = 3000
"""The smallest fleet in which a week of totals is measured to keep each home's consumption private."""

LOW_SHARE = 0.45
"""What the auditor may let `min_share` fall to in an outage. It outlasts a loss of half, with churn."""

PROTOCOL = 11
"""The pass that this release speaks."""


class LoweredShare(NamedTuple):
    """What stands in for `min_share` from one interval through another, as in a carrier's outage."""

    share: float
    first_interval: int
    last_interval: int

    def covers(self, interval: int) -> bool:
        return self.first_interval <= interval <= self.last_interval


class Protocols(NamedTuple):
    """The pass that a cell speaks from an interval on, and the one that it speaks until then.

    The defaults are those of the stored format.
    """

    current: int = 10
    first_interval: int = 0
    before: int = 10

    def at(self, interval: int) -> int:
        return self.current if interval >= self.first_interval else self.before


NEW_PROTOCOLS = Protocols(PROTOCOL, 0, PROTOCOL)


class Part(NamedTuple):
    """One cell's place in a fleet of several. Both arrays ascend."""

    cell: int
    hosts: Index
    agents: Index


@dataclass(frozen=True, eq=False)
class Fleet:
    """Arrays are by agent number. Numbers are never reused: an agent that leaves stays, as not `active`."""

    version: int
    seed: bytes
    """Fixes the neighbour graph. The same in every version."""
    price_floor: float
    price_cap: float
    min_homes: int
    hosts: int
    host: Index
    generator: Flags
    active: Flags
    cohort: Index
    """Agents enrolled together share a cohort. It never falls as the agent number rises."""
    links: Index | None = None
    """Rows of (source host, destination host): if given, the only paths that neighbours may use."""
    min_share: float = 0.0
    """A fresh interval needs this share of the enrolled homes, as well as `min_homes`."""
    rating_kw: Floats | None = None
    """The most that each agent may bid, either way: infinite where it has no rating. None if nobody has."""
    substation: Index | None = None
    """The one that each agent is behind, or 0. None if the board has signed none."""
    host_cell: Index | None = None
    """By host, in a whole fleet of several cells."""
    cell_versions: tuple[int, ...] = ()
    """Then also, by cell: the version in which it last changed."""
    cell_concentrators: tuple[tuple[int, ...], ...] = ()
    """And by cell: its concentrator and then its standby, as far as the index names them."""
    part: Part | None = None
    """In one such cell."""
    terms: tuple[HomeTerms, ...] = ()
    """The fee and the envelopes: those in force when the board last changed them, and all later ones."""
    lowered_share: LoweredShare | None = None
    homes_with: tuple[tuple[str, int], ...] = ()
    """By the name of a kind of home: how many there are, as far as the board has signed that."""
    programme: Programme | None = None
    calendar: Calendar = Calendar()  # noqa: RUF009
    protocols: Protocols = NEW_PROTOCOLS
    signed_hashes: bytes = b""
    """Those of the signed charter and roll that a cell came from."""

    @cached_property
    def digest(self) -> bytes:
        """Returns 32 bytes that are equal at two nodes only if they hold one charter and one roll."""
        named = b"hushgrid cell %d version %d\0" % (self.cell_number, self.version)
        return hashlib.sha256(named + self.signed_hashes).digest()

    @property
    def agents(self) -> int:
        return len(self.host)

    @property
    def limits(self) -> tuple[float, float]:
        return self.price_floor, self.price_cap

    @cached_property
    def homes(self) -> Flags:
        return self.active & ~self.generator

    @cached_property
    def home_count(self) -> int:
        return int(self.homes.sum())

    @cached_property
    def agent_count(self) -> int:
        """Of the active ones."""
        return int(self.active.sum())

    @cached_property
    def fewest_homes(self) -> int:
        """How many homes a fresh interval needs, unless the share is lowered."""
        return self._homes_for(self.min_share)

    def fewest_homes_at(self, interval: int, yet_to_run: int = 0, may_fall: bool = False) -> int:
        """Returns how many homes that interval needs to be fresh, if so many have never taken part."""
        return self._homes_for(self.min_share_at(interval, may_fall), yet_to_run)

    def min_share_at(self, interval: int, may_fall: bool = False) -> float:
        """`may_fall` says that the auditor allows the interval `LOW_SHARE`."""
        share = min(self.min_share, LOW_SHARE) if may_fall else self.min_share
        lowered = self.lowered_share
        return min(share, lowered.share) if lowered and lowered.covers(interval) else share

    def _homes_for(self, share: float, yet_to_run: int = 0) -> int:
        return homes_needed(self.min_homes, share, self.home_count - yet_to_run)

    @cached_property
    def host_sizes(self) -> Index:
        return np.bincount(self.host[self.active], minlength=self.hosts).astype(np.int32)

    @cached_property
    def ever_on_host(self) -> Index:
        """Like `host_sizes`, but with the agents that have left. So it covers every older directory too."""
        return np.bincount(self.host, minlength=self.hosts).astype(np.int32)

    @cached_property
    def carrying(self) -> frozenset[int]:
        """The hosts that have any agents."""
        return frozenset(np.flatnonzero(self.host_sizes).tolist())

    @cached_property
    def carrying_count(self) -> int:
        return int(np.count_nonzero(self.host_sizes))

    @cached_property
    def host_homes(self) -> Index:
        return np.bincount(self.host[self.homes], minlength=self.hosts).astype(np.int32)

    @cached_property
    def sample(self) -> dict[int, int]:
        """By host: how many of its agents are among about `SAMPLE_SIZE`, drawn by lot. All, with few hosts.

        An agent's lot is the same in every directory, so an enrolment hardly changes the sample.
        """
        drawn = drawn_for_sample(self.seed, self.agents, self.agent_count, len(self.carrying))
        hosts, agents = np.unique(self.host[self.active & drawn], return_counts=True)
        return dict(zip(hosts.tolist(), agents.tolist(), strict=True))

    def agents_of(self, host: int) -> Index:
        """A host's active agents, ascending."""
        return self.by_host[self._starts[host] : self._starts[host + 1]]

    @cached_property
    def by_host(self) -> Index:
        """All active agents, host by host."""
        active = np.flatnonzero(self.active).astype(np.int32)
        return active[np.argsort(self.host[active], kind="stable")]

    @cached_property
    def _starts(self) -> list[int]:
        return [0, *np.cumsum(self.host_sizes).tolist()]

    def ever_agents_of(self, host: int) -> Index:
        """Like `agents_of`, but with those that have left."""
        by_host, starts = self._ever_by_host
        return by_host[starts[host] : starts[host + 1]]

    @cached_property
    def _ever_by_host(self) -> tuple[Index, list[int]]:
        by_host = np.argsort(self.host, kind="stable").astype(np.int32)
        return by_host, [0, *np.cumsum(self.ever_on_host).tolist()]

    # Between a cell's own numbers and the whole fleet's.

    @cached_property
    def agent_numbers(self) -> Index:
        return self.part.agents if self.part else np.arange(self.agents, dtype=np.int32)

    @cached_property
    def host_numbers(self) -> Sequence[int]:
        return self.part.hosts.tolist() if self.part else range(self.hosts)

    @cached_property
    def own_host(self) -> dict[int, int]:
        """By a host's number in the whole fleet."""
        return {number: host for host, number in enumerate(self.host_numbers)}

    def size_of(self, host_number: int) -> int:
        """0 for one that is not enrolled here."""
        host = self.own_host.get(host_number, self.hosts) if self.part else host_number
        return self.host_sizes.item(host) if host < self.hosts else 0

    def sizes_of(self, host_numbers: Sequence[int]) -> Index:
        """Returns `size_of` for each."""
        return np.array([*map(self._sizes_by_number.get, host_numbers, itertools.repeat(0))], np.int32)

    @cached_property
    def _sizes_by_number(self) -> dict[int, int]:
        return dict(zip(self.host_numbers, self.host_sizes.tolist(), strict=True))

    @cached_property
    def runs(self) -> Index:
        """Returns its agents' numbers as runs: the first of each, and then the number after its last."""
        return runs_of_ascending(self.agent_numbers)

    def rating_of(self, agent_numbers: Index) -> Floats:
        """Meaningless for an agent that is not enrolled here, which hosts ignore."""
        if self.rating_kw is None:
            return np.full(len(agent_numbers), np.inf)
        return self.rating_kw.take(np.searchsorted(self.agent_numbers, agent_numbers), mode="clip")

    def are_behind(self, substation: int, agent_numbers: Index) -> Flags:
        """Meaningless for an agent that is not enrolled here, like `rating_of`."""
        if self.substation is None:
            return np.zeros(len(agent_numbers), np.bool_)
        own = self.substation.take(np.searchsorted(self.agent_numbers, agent_numbers), mode="clip")
        return np.equal(own, substation)

    @cached_property
    def substation_homes(self) -> dict[int, int]:
        return homes_by_substation(self.substation, self.homes)

    @cached_property
    def barred_substations(self) -> dict[int, str]:
        """Returns those of a whole fleet that can't be relieved, each with the reason."""
        return barred(self.substation_homes, self.min_homes, self.home_count)

    def terms_at(self, interval: int) -> HomeTerms:
        return next((each for each in reversed(self.terms) if each.first_interval <= interval), NO_TERMS)

    @cached_property
    def generator_numbers(self) -> Index:
        return self.agent_numbers[self.generator]

    @property
    def cell_number(self) -> int:
        return self.part.cell if self.part else 0

    @property
    def cells(self) -> range:
        return range(len(self.cell_versions) or 1)

    def cell_of(self, host: int) -> int:
        return 0 if self.host_cell is None else self.host_cell.item(host)

    def cell(self, number: int) -> "Fleet":
        """A fleet of one cell is that cell. Otherwise only the whole has a least number of homes."""
        if self.host_cell is None:
            return self
        if number not in self._cells:
            hosts = np.flatnonzero(self.host_cell == number).astype(np.int32)
            agents = np.flatnonzero(self._agent_cell == number).astype(np.int32)
            self._cells[number] = replace(
                self,
                version=self.cell_versions[number],
                min_homes=0,
                min_share=0.0,
                lowered_share=None,
                homes_with=(),
                hosts=len(hosts),
                host=np.searchsorted(hosts, self.host[agents]).astype(np.int32),
                generator=self.generator[agents],
                active=self.active[agents],
                cohort=self.cohort[agents],
                rating_kw=None if self.rating_kw is None else self.rating_kw[agents],
                substation=None if self.substation is None else self.substation[agents],
                host_cell=None,
                cell_versions=(),
                cell_concentrators=(),
                part=Part(number, hosts, agents),
                terms=tuple(each.only_for(agents) for each in self.terms),
            )
        return self._cells[number]

    @cached_property
    def _agent_cell(self) -> Index:
        assert self.host_cell is not None
        return self.host_cell[self.host]

    @cached_property
    def _cells(self) -> dict[int, "Fleet"]:
        return {}


def runs_of_ascending(numbers: Index) -> Index:
    is_first = np.diff(numbers, prepend=-2) != 1
    return np.column_stack([numbers[is_first], numbers[np.roll(is_first, -1)] + 1]).ravel()


def homes_by_substation(substation: Index | None, homes: Flags) -> dict[int, int]:
    """Both are by agent. Returns how many of those homes each substation has."""
    if substation is None:
        return {}
    numbers, counts = np.unique(substation[homes & (substation > 0)], return_counts=True)
    return dict(zip(numbers.tolist(), counts.tolist(), strict=True))


def homes_needed(min_homes: int, share: float, homes: int) -> int:
    return max(min_homes, math.ceil(round(share * homes, 6)))


def drawn_for_sample(seed: bytes, agents: int, active_agents: int, carrying_hosts: int) -> Flags:
    """Returns by agent number whether it is in the sample, provided that it is active."""
    share = SAMPLE_SIZE / active_agents if carrying_hosts > SAMPLE_SIZE else 1.0
    return _lots(seed, 1 << agents.bit_length())[:agents] <= share


@lru_cache(maxsize=1)
def _lots(seed: bytes, agents: int) -> Floats:
    """They are kept, with room to grow, since the authority draws the sample again after every join."""
    return np.random.PCG64(int.from_bytes(seed)).random_raw(agents) / 2.0**64

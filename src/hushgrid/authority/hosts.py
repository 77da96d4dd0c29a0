"""The hosts and agents in the register. A change opens only the cells that it concerns."""

import dataclasses
import itertools
import json
import math
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from hushgrid.authority.cells import Cells, Outline
from hushgrid.authority.certificates import Certificates
from hushgrid.authority.members import NOT_NOTED, Members, Table
from hushgrid.authority.notes import OtherKey
from hushgrid.authority.servers import Servers
from hushgrid.authority.storage import Store
from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.fleet.directory.charter import Fee
from hushgrid.fleet.directory.drafts import CellDraft
from hushgrid.fleet.directory.placement import first_brokers, first_in_front
from hushgrid.fleet.exchange import NO_KEY
from hushgrid.fleet.fleet import drawn_for_sample
from hushgrid.fleet.names import Peer, parse_peer
from hushgrid.market.terms import HomeTerms, most_hidden_kw
from hushgrid.market.units import MAX_AGENT_KW, Flags, Floats, Index, Ints
from hushgrid.system.errors import BadInput

_AMONG = "in (select value from json_each(?))"


class Home(NamedTuple):
    agent: int
    host: int
    is_active: bool
    enrolled_at: int
    """It is in Unix seconds, or zero if the release that enrolled the home did not note that."""
    retired_at: int
    """It is zero likewise, and while the home is active."""


class Hosts:
    def __init__(self, store: Store, servers: Servers, open_cell: Callable[[int], Members]) -> None:
        index, notes = servers.index, servers.notes
        rows = zip(index.cells, notes.cell_sizes, strict=False)
        outlines = [Outline(row.pair, size, row.agents - row.homes) for row, size in rows]
        lot = np.random.default_rng(secrets.randbits(256))
        self.cells = Cells(outlines or [Outline(0, 0, 0)], open_cell, index.is_divided, notes.cell_hosts, lot)
        self.count = index.hosts
        self.agent_numbers = index.agents
        """One more than the highest. Not all below it need be in use."""
        self._store = store
        self._servers = servers

    # Looking up.

    def cell_of(self, host: int) -> int:
        return next(iter(self.by_cell([host])))

    def by_cell(self, hosts: Iterable[int]) -> dict[int, list[int]]:
        """They must be enrolled."""
        wanted = sorted(set(hosts))
        found = self._grouped(
            f"select cell, host from hosts where host {_AMONG}", wanted, lambda of: of.hosts
        )
        if sum(map(len, found.values())) != len(wanted):
            raise self._store.damaged("its list of hosts is damaged")
        return found

    def _agents_by_cell(self, agents: Index) -> dict[int, list[int]]:
        sql = f"select cell, agent from agents join hosts using(host) where agent {_AMONG}"
        return self._grouped(sql, agents.tolist(), lambda of: of.agents)

    def _grouped(
        self, sql: str, numbers: list[int], table: Callable[[Members], Table]
    ) -> dict[int, list[int]]:
        """The tables have no checksum, so the signed rolls must bear them out."""
        found = defaultdict(list)
        for cell, number in self._store.rows(sql, json.dumps(numbers)):
            found[cell].append(number)
        for cell, own in found.items():
            if cell not in range(len(self.cells)) or not _has_all(table(self.cells[cell]), own):
                raise self._store.damaged("its list of hosts is damaged")
        return found

    def enrolled(self, first: int, last: int) -> Index:
        """Returns the agents' numbers that are in use from `first` through `last`."""
        rows = self._store.rows("select agent from agents where agent between ? and ?", first, last)
        return np.array(rows, np.int32).ravel()

    def agents_of(self, host: int) -> Index:
        """Returns its active ones."""
        return self.cells[self.cell_of(host)].agents_of(host)["number"]

    def enrolled_by(self, invitations: Mapping[int, int], certificates: Certificates) -> dict[int, int]:
        """Takes the host that used each invitation. Returns the agent of each that enrolled a home.

        One that only replaced a box is left out.
        """
        rows: dict[int, tuple[int, ...]] = {}
        for cell, own in self.by_cell(invitations.values()).items():
            members = self.cells[cell]
            places = members.places_of(own)
            ever_carried = np.bincount(members.host_places, minlength=len(members.hosts))[places]
            columns = members.hosts["joined_by"][places], members.hosts["joined_as"][places], ever_carried
            rows |= dict(zip(own, zip(*(each.tolist() for each in columns), strict=True), strict=True))

        def has_enrolled(invitation: int, host: int) -> bool:
            joined_by, _, agents = rows[host]
            if joined_by == NOT_NOTED:
                first = certificates.of_node(Peer("host", host))[:1] if agents > 1 else ()
                return agents == 1 or any(each.serial == invitation for each in first)
            return bool(joined_by == invitation)

        return {number: rows[host][1] for number, host in invitations.items() if has_enrolled(number, host)}

    def holders_of_revoked(self) -> dict[int, int]:
        """Returns hosts by serial number. It opens every cell."""
        cells = (self.cells[cell] for cell in range(len(self.cells)))
        return {serial: host for members in cells for host, serial in members.revoked}

    def homes(self, agents: Iterable[int]) -> Iterator[Home]:
        """Yields each of these that is or was a home."""
        columns = ["number", "host", "active", "enrolled_at", "retired_at"]
        for cell, own in self._agents_by_cell(np.fromiter(agents, np.int32)).items():
            table = self.cells[cell].agents
            rows = table[table["number"].searchsorted(own)]
            yield from map(Home._make, rows[~rows["generator"]][columns].tolist())

    def has_address(self, address: str) -> bool:
        return bool(self._store.rows("select 1 from hosts where address = ?", address))

    def has_revoked(self, serial: int) -> bool:
        """Returns whether any roll lists it. After `recover`, that may be all that is known of it."""
        return bool(self._store.rows("select 1 from revoked where serial = ?", serial))

    # Enrolling.

    def add(self, ratings_kw: Floats, homes: int) -> range:
        """Adds a host for each rating, with so many homes of that rating. Returns the hosts' numbers."""
        self._require_room(len(ratings_kw) * homes)
        hosts = range(self.count, self.count + len(ratings_kw))
        host = np.arange(hosts.start, hosts.stop).repeat(homes)
        self.count = hosts.stop
        self._settle(self._new(hosts, host, host < 0, ratings_kw.repeat(homes)))
        return hosts

    def add_agents(self, host: int, homes: int, generators: int, ratings_kw: tuple[float, float]) -> range:
        """Returns the homes' numbers, and then the generators'. The next host's number adds a host."""
        if min(homes, generators) < 0 or not homes + generators:
            raise BadInput("give --homes or --generators: at least one in all")
        self._require_room(homes + generators)
        generator = np.arange(homes + generators) >= homes
        columns = np.full(len(generator), host), generator, np.repeat(ratings_kw, [homes, generators])
        if host == self.count:
            self.count += 1
            (numbers,) = self._settle(self._new(range(host, self.count), *columns))
        else:
            cell = self.cell_of(host)
            self.cells[cell] += self._new(range(0), *columns)
            (numbers,) = self._settle(self._nobody, [cell])
        return numbers

    def spread(self, changed_pair: int) -> None:
        """Tells that pair's cells of its brokers, and moves cells from crowded pairs to those with room."""
        outlines = enumerate(self.cells.outlines)
        self.cells.changed.update(cell for cell, each in outlines if each.pair == changed_pair)
        self._settle(self._nobody)

    @property
    def _nobody(self) -> Members:
        return Members.nobody(len(self._servers.charter.fees))

    def _new(self, hosts: range, host: Ints, generator: Flags, rating_kw: Floats) -> Members:
        _require_ratings(rating_kw)
        new = Members.new(hosts, host, generator, rating_kw, len(self._servers.charter.fees))
        if self._servers.charter.fees:
            new.limits_kw[~generator, :, 0] = self._widest_hidden_kw()
        return new

    def _widest_hidden_kw(self) -> list[float]:
        """Returns by terms the most that a new home may import. The largest cell stands for the fleet."""
        crowd = self.cells[int(np.argmax([each.size for each in self.cells.outlines]))]
        import_kw = crowd.limits_kw[crowd.agents["active"] & ~crowd.agents["generator"], :, 0]
        hidden_kw = [most_hidden_kw(np.append(each, np.inf)) for each in import_kw.T]
        return [kw if (each <= kw).all() else np.inf for each, kw in zip(import_kw.T, hidden_kw, strict=True)]

    def _require_room(self, agents: int) -> None:
        if self.agent_numbers + agents > MAX_AGENTS:
            raise BadInput(f"a fleet can have {MAX_AGENTS} agents at most, with those that have left")

    def _settle(self, newcomers: Members, grown: Sequence[int] = ()) -> list[range]:
        self.cells.settle(newcomers, self._servers.usable_pairs, grown)
        given = self.cells.number_new_agents(self.agent_numbers, lambda n: bool(len(self.enrolled(n, n))))
        for cell, numbers in given.items():
            self._note_agents(self.cells[cell].agents[-len(numbers) :])
            self.agent_numbers = max(self.agent_numbers, numbers.stop)
        for hosts, cell in self.cells.arrivals:
            self._note_cell(hosts, cell)
        self.cells.arrivals.clear()
        return [*given.values()]

    # Changing.

    def retire(self, agents: Index) -> list[int]:
        """Returns the host of each that was still active."""
        sql = f"update agents set active = 0 where active and agent {_AMONG} returning agent, host"
        retired = dict(self._store.rows(sql, json.dumps(agents.tolist())))
        self._change_agents(agents, active=False)
        self._change_agents(np.array([*retired], np.int32), retired_at=math.ceil(time.time()))
        return [*retired.values()]

    def rate(self, agents: Index, rating_kw: float) -> None:
        _require_ratings(np.array([rating_kw]))
        self._change_agents(agents, rating_kw=rating_kw)

    def set_substations(self, by_agent: Index) -> None:
        for cell in range(len(self.cells)):
            numbers = self.cells[cell].agents["number"]
            self.cells[cell] = self.cells[cell].with_agents(numbers, substation=by_agent[numbers])

    def _change_agents(self, agents: Index, **columns: object) -> None:
        for cell, own in self._agents_by_cell(agents).items():
            self.cells[cell] = self.cells[cell].with_agents(np.array(own), **columns)

    def move(self, host: int, address: str) -> None:
        members = self.cells[cell := self.cell_of(host)]
        self.cells[cell] = dataclasses.replace(members, addresses={**members.addresses, host: address})
        self._note_addresses({host: address})

    def set_terms(self, terms: Sequence[HomeTerms]) -> None:
        for cell in range(len(self.cells)):
            self.cells[cell] = self.cells[cell].with_terms(terms)
        fees = tuple(Fee(each.version, each.first_interval, float(each.fee)) for each in terms)
        self._servers.change_charter(fees=fees)

    def revoke(self, serials: Iterable[tuple[int, int]], dates: Mapping[int, int]) -> None:
        """Takes pairs of a host and a serial number, and by host the time before which all is revoked."""
        by_host = defaultdict(list)
        for host, serial in serials:
            by_host[host].append(serial)
        for cell, hosts in self.by_cell([*by_host, *dates]).items():
            members = self.cells[cell]
            revoked = {(host, serial) for host in hosts for serial in by_host[host]}
            later = {
                host: dates[host]
                for host in hosts
                if dates.get(host, 0) > members.revoked_before.get(host, 0)
            }
            self.cells[cell] = dataclasses.replace(
                members, revoked=members.revoked | revoked, revoked_before={**members.revoked_before, **later}
            )
            self._note_revoked(revoked)

    def list_keys(self, hosts: Iterable[int], certificates: Certificates) -> None:
        """Lists for each the exchange key of its oldest certificate that stands, or none.

        So a new key takes over only when the old is revoked, by which time the host has it.
        """
        for cell, own in self.by_cell(hosts).items():
            members = self.cells[cell]
            before = dict(zip(own, members.exchange_keys(own), strict=True))
            keys = dict(before)
            next_keys = {
                key.public: key for key in members.next_keys if parse_peer(key.node).number not in keys
            }
            for host in own:
                standing = [
                    each
                    for each in certificates.of_node(Peer("host", host))
                    if each.exchange_key
                    and (host, each.serial) not in members.revoked
                    and not self._servers.has_revoked(each.serial)
                ]
                keys[host] = standing[0].exchange_key if standing else NO_KEY
                for each in standing:
                    if each.exchange_key != keys[host]:
                        next_keys.setdefault(each.key, OtherKey(each.node, each.key, each.serial))
            listed = tuple(sorted(next_keys.values()))
            if keys != before or listed != tuple(sorted(members.next_keys)):
                self.cells[cell] = dataclasses.replace(members.with_exchange_keys(keys), next_keys=listed)

    # For the next version of the directory.

    def drafts(self) -> Iterator[CellDraft]:
        cells, brokers = self.cells, self._servers.index.brokers
        firsts = first_brokers([each.pair for each in cells.outlines], brokers)
        for cell in sorted(cells.changed) if cells.is_divided else [0]:
            pair = cells.outlines[cell].pair
            number = cell if cells.is_divided else None
            own = first_in_front(brokers[pair], firsts[cell]) if brokers else ()
            roll = cells[cell].roll(number, own, self._servers.charter.fees)
            yield CellDraft(roll, cells[cell].keys(), pair)

    def active(self) -> tuple[int, int]:
        """Returns how many homes are, and how many agents."""
        counts = {cell: row.agents for cell, row in enumerate(self._servers.index.cells)}
        counts |= {cell: int(self.cells[cell].agents["active"].sum()) for cell in self.cells.changed}
        agents = sum(counts.values())
        return agents - sum(each.generators for each in self.cells.outlines), agents

    def sample(self) -> tuple[tuple[int, int], ...]:
        """Returns the items of `Fleet.sample`. An undivided fleet's nodes draw their own."""
        if not self.cells.is_divided:
            return ()
        carrying = sum(each.size for each in self.cells.outlines)
        drawn = drawn_for_sample(self._servers.charter.seed, self.agent_numbers, self.active()[1], carrying)
        sql = f"select host from agents where active and agent {_AMONG}"
        rows = self._store.rows(sql, json.dumps(np.flatnonzero(drawn).tolist()))
        return tuple(sorted(Counter(host for (host,) in rows).items()))

    # The tables that say which cell to open.

    def note_all(self) -> None:
        """Makes them anew from the rolls. Every cell then counts as changed."""
        for table in ("hosts", "agents", "revoked"):
            self._store.rows(f"delete from {table}")
        for cell in range(len(self.cells)):
            members = self.cells[cell]
            self._note_cell(members.hosts["number"], cell)
            self._note_agents(members.agents)
            self._note_addresses(members.addresses)
            self._note_revoked(members.revoked)
            self.cells.changed.add(cell)

    def _note_cell(self, hosts: Index, cell: int) -> None:
        sql = "insert into hosts(host, cell) values(?1, ?2) on conflict do update set cell = ?2"
        self._store.for_each(sql, zip(hosts.tolist(), itertools.repeat(cell)))

    def _note_agents(self, agents: Table) -> None:
        self._store.for_each(
            "insert into agents values(?, ?, ?)", agents[["number", "host", "active"]].tolist()
        )

    def _note_addresses(self, addresses: Mapping[int, str]) -> None:
        self._store.for_each("update hosts set address = ?2 where host = ?1", addresses.items())

    def _note_revoked(self, revoked: Iterable[tuple[int, int]]) -> None:
        self._store.for_each("replace into revoked values(?)", ((serial,) for _, serial in revoked))


def _has_all(table: Table, numbers: list[int]) -> bool:
    listed = table["number"]
    return len(listed) > 0 and listed.take(listed.searchsorted(numbers), mode="clip").tolist() == numbers


def _require_ratings(rating_kw: Floats) -> None:
    if not ((rating_kw > 0) & (rating_kw <= MAX_AGENT_KW)).all():
        raise BadInput(f"every agent needs a rating above 0, and of at most {MAX_AGENT_KW:.0f} kW")

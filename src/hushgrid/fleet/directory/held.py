"""One version of the directory, as a node holds it.

A server holds every part. So does a host of an undivided fleet, which is small, and it can then give them
back to servers that have lost theirs. Any other host holds the charter and its own cell's roll.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.fleet.chain_listing import ChainListing, age_of
from hushgrid.fleet.directory.bundle import Bundle, Find
from hushgrid.fleet.directory.charter import AuditorListing, Charter, RecordKey, open_charter
from hushgrid.fleet.directory.index import DirectoryIndex, open_index
from hushgrid.fleet.directory.parts import FORMAT, BadDirectory, as_bad_directory, hash_of
from hushgrid.fleet.directory.revoked_tokens import date_for
from hushgrid.fleet.directory.roll import KEY_START_BYTES, Keys, Roll, decode_keys, open_roll
from hushgrid.fleet.exchange import KEY_BYTES, NO_KEY
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.joined_fleet import JoinedFleet
from hushgrid.fleet.names import Credential, Peer, Role, peer_name
from hushgrid.market.units import Index


class LacksParts(BadDirectory):
    """A genuine index came without some of the parts that it names."""

    def __init__(self, version: int, hashes: list[bytes]) -> None:
        super().__init__(f"it lacks {len(hashes)} of its parts")
        self.version = version
        self.hashes = hashes


@dataclass(frozen=True, eq=False)
class Cell:
    """One cell's parts. It stays the same object from one version to the next, unless they change."""

    roll: Roll
    fleet: Fleet
    encoded_keys: bytes = b""
    """Empty at a host of a divided fleet."""

    @cached_property
    def keys(self) -> Keys:
        return decode_keys(self.encoded_keys)

    def place_of(self, host: int) -> int | None:
        """Returns where a host, by its number in the whole fleet, is in the roll."""
        hosts = self.roll.hosts
        if not hosts.size or not 0 <= host <= hosts.item(-1):
            return None
        place = int(hosts.searchsorted(np.int32(host)))
        return place if hosts.item(place) == host else None

    def exchange_key(self, host: int) -> bytes:
        if (place := self.place_of(host)) is None:
            return NO_KEY
        return self.keys.exchange_keys[KEY_BYTES * place : KEY_BYTES * (place + 1)]

    @cached_property
    def generators(self) -> list[int]:
        return list(self.roll.agents[self.roll.generator & self.roll.active].tolist())

    @cached_property
    def revoked(self) -> frozenset[int]:
        return frozenset(serial for _, serial in self.roll.revoked)

    @cached_property
    def revoked_before(self) -> dict[str, int]:
        return {peer_name(Peer("host", host)): at for host, at in self.roll.revoked_before}


@dataclass(frozen=True, eq=False)
class Directory:
    charter: Charter
    index: DirectoryIndex | None
    """None at a host of a divided fleet."""
    cells: Mapping[int, Cell]
    fleet: Fleet
    """The whole fleet, or without an index the one cell."""
    signed_index: bytes = b""
    parts: Mapping[bytes, bytes] = field(default_factory=dict)
    """By hash, the charter first. One that was read from an older format has none, and can't be passed on."""

    # What the charter says.

    @property
    def format(self) -> int:
        return self.charter.format

    @property
    def chain(self) -> ChainListing | None:
        return self.charter.chain

    @property
    def chain_number(self) -> int:
        return self.charter.chain_number

    @property
    def label(self) -> bytes:
        return self.charter.label

    @property
    def coordinators(self) -> tuple[str, ...]:
        return self.charter.coordinators

    @property
    def record_keys(self) -> tuple[tuple[RecordKey, ...], ...]:
        return self.charter.record_keys

    @property
    def auditor(self) -> AuditorListing:
        return self.charter.auditor

    @cached_property
    def revoked_keys(self) -> frozenset[bytes]:
        return self.charter.revoked_keys

    def keys_in_use(self, coordinator: int, now: float) -> tuple[RecordKey, ...]:
        """Returns its newest, unless the index says that it has expired."""
        expire_at = self.index.keys_expire_at if self.index else ()
        has_expired = coordinator < len(expire_at) and now > expire_at[coordinator]
        return () if has_expired else self.record_keys[coordinator][-1:]

    # Where nodes are.

    @cached_property
    def generators(self) -> list[int]:
        """Returns the numbers of the active ones."""
        return sorted(agent for cell in self.cells.values() for agent in cell.generators)

    @property
    def concentrators(self) -> tuple[str, ...]:
        """Returns addresses by number. Without an index they are empty, and their number is rounded up."""
        return self.index.concentrators if self.index else ("",) * self.charter.concentrators

    @cached_property
    def concentrators_in_service(self) -> list[int]:
        """Without an index, it returns all that may be."""
        return [number for number, address in enumerate(self.concentrators) if address or not self.index]

    @cached_property
    def brokers(self) -> tuple[tuple[str, ...], ...]:
        """Returns addresses by pair. Without an index there is only the cell's own pair."""
        if self.index:
            return self.index.brokers
        return tuple(cell.roll.brokers for cell in self.cells.values() if cell.roll.brokers)

    @cached_property
    def cell_pairs(self) -> tuple[int, ...]:
        """Returns each cell's pair of brokers, if the fleet is divided."""
        return tuple(row.pair for row in self.index.cells) if self.index and self.index.is_divided else ()

    @property
    def sites(self) -> dict[str, str]:
        """Returns them by a server's name. Without an index there are none."""
        return dict(self.index.sites) if self.index else {}

    def brokers_of(self, cell: int) -> tuple[str, ...]:
        return self.brokers[self.cell_pairs[cell] if self.cell_pairs else 0] if self.brokers else ()

    def addresses(self, role: Role) -> tuple[str, ...]:
        """Returns those of one kind of server, by number."""
        operators = {"coordinator": self.coordinators, "concentrator": self.concentrators}
        return {"auditor": self.auditor.replicas, **operators}[role]

    def address(self, peer: Peer) -> str | None:
        """Returns None for a node that is not enrolled, or a host of a cell that is not held."""
        if peer.role != "host":
            addresses = self.addresses(peer.role)
            return addresses[peer.number] if 0 <= peer.number < len(addresses) else None
        cell = self.cell_of(peer.number)
        if (place := cell.place_of(peer.number)) is None:
            return None
        return cell.roll.addresses[place] if cell.roll.addresses else ""

    # Hosts' keys, and revocations.

    def cell_of(self, host: int) -> Cell:
        """Returns the only held cell that could list this host."""
        is_listed = self.index and 0 <= host < self.fleet.hosts
        return self.cells[self.fleet.cell_of(host) if is_listed else self.fleet.cell_number]

    def exchange_key(self, host: int) -> bytes:
        return self.cell_of(host).exchange_key(host)

    def lists_exchange_key(self, host: int, key: bytes) -> bool:
        cell = self.cell_of(host)
        place = cell.place_of(host)
        starts = cell.roll.key_starts
        return place is not None and starts.startswith(key[:KEY_START_BYTES], KEY_START_BYTES * place)

    def has_revoked(self, credential: Credential) -> bool:
        lists = [self._revoked_by_charter]
        if credential.peer.role == "host":
            cell = self.cell_of(credential.peer.number)
            lists.append((cell.revoked, cell.revoked_before))
        name = peer_name(credential.peer)
        return credential.signed_at < date_for(credential.peer, self.charter.revoked_hosts) or any(
            credential.serial in serials or credential.signed_at < dates.get(name, 0)
            for serials, dates in lists
        )

    @cached_property
    def revoked(self) -> frozenset[int]:
        """Returns every serial number that the held parts revoke."""
        return self._revocations(self.cells.values())[0]

    @cached_property
    def revoked_before(self) -> dict[str, int]:
        """Likewise: see `Charter.revoked_before`."""
        return self._revocations(self.cells.values())[1]

    @cached_property
    def _revoked_by_charter(self) -> tuple[frozenset[int], dict[str, int]]:
        return self._revocations(())

    def _revocations(self, cells: Iterable[Cell]) -> tuple[frozenset[int], dict[str, int]]:
        serials, dates = set(self.charter.revoked), dict(self.charter.revoked_before)
        for cell in cells:
            serials |= cell.revoked
            dates |= {name: max(at, dates.get(name, 0)) for name, at in cell.revoked_before.items()}
        return frozenset(serials), dates

    # Passing it on.

    @cached_property
    def announcement(self) -> bytes:
        """Returns the bundle that tells others of it. For a divided fleet that is the index alone."""
        return Bundle(self.signed_index).encode() if self.cell_pairs else self.bundle().encode()

    def bundle(self) -> Bundle:
        return Bundle(self.signed_index, tuple(self.parts.values()))

    def for_hosts(self, cell: int, held_version: int = -1) -> bytes:
        """Returns the bundle for a cell's hosts. Those that hold a version with its roll get no roll."""
        if not (self.index and self.index.is_divided and self.parts):
            return self.announcement
        row = self.index.cells[cell]
        roll = (self.parts[row.roll],) if held_version < row.version else ()
        return Bundle(parts=(self.parts[self.index.charter], *roll)).encode()

    def of_cell(self, number: int) -> "Directory":
        """Returns what a host of one cell of a divided fleet holds."""
        assert self.index
        roll, fleet = self.cells[number].roll, self.cells[number].fleet
        hashes = (self.index.charter, self.index.cells[number].roll) if self.parts else ()
        return Directory(
            self.charter,
            None,
            {number: Cell(roll, fleet)},
            fleet,
            parts={name: self.parts[name] for name in hashes},
        )

    @property
    def signed_charter(self) -> bytes:
        return next(iter(self.parts.values()), b"")

    # One version after another.

    def conflict_with(self, held: "Directory") -> str | None:
        """Returns why this can't follow `held`. Only an authority that forgot signs such."""
        version, held_version = self.fleet.version, held.fleet.version
        is_same = self.signed_index == held.signed_index and self.parts.keys() == held.parts.keys()
        if version == held_version and self.format == held.format == FORMAT and not is_same:
            return two_with_one_version(version)
        if version <= held_version:
            return None
        if self.index and not self._has_revocations_of(held):
            return f"version {version} of the directory lacks a revocation of version {held_version}"
        if age_of(self.chain) < age_of(held.chain):
            return f"version {version} of the directory goes back to an earlier chain or ledger"
        if self.charter.with_key_ends_of(held.charter) != self.charter:
            return f"version {version} of the directory revives a key that version {held_version} ended"
        if self.descends_from(held) is False:
            return f"version {version} of the directory was not made from this version {held_version}"
        return None

    def descends_from(self, held: "Directory") -> bool | None:
        """See `DirectoryIndex.descends_from`. One cell's directory has no index, and so can't tell."""
        if self.index is None or not held.signed_index:
            return None
        return self.index.descends_from(held.signed_index, held.fleet.version)

    def _has_revocations_of(self, held: "Directory") -> bool:
        serials, dates = self._revocations(self._cells_unlike(held))
        held_serials, held_dates = held._revocations(held._cells_unlike(self))
        return serials >= held_serials and all(dates.get(name, 0) >= at for name, at in held_dates.items())

    def _cells_unlike(self, other: "Directory") -> list[Cell]:
        return [
            cell
            for number, cell in self.cells.items()
            if number not in other.cells or other.cells[number].roll is not cell.roll
        ]


def two_with_one_version(version: int) -> str:
    return f"two different directories have version {version}"


def open_bundle(
    bundle: Bundle, authority: Ed25519PublicKey, held: Directory | None = None, find: Find = lambda _: None
) -> Directory:
    """Takes what the bundle lacks from `held` or `find`, which must check hashes, or raises `LacksParts`.

    Only the parts that `held` lacks are checked and parsed.
    """
    with as_bad_directory():
        if not bundle.index:
            return _open_one_cell(bundle.parts, authority, held)
        index = open_index(bundle.index, authority)
        given = bundle.by_hash()
        at_hand = {**given, **(held.parts if held else {})}
        parts = {name: at_hand.get(name) or find(name) or b"" for name in index.hashes}
        if not given.keys() <= parts.keys():
            raise BadDirectory("a part of it is not signed by this deployment's authority")
        if lacking := [name for name, part in parts.items() if not part]:
            raise LacksParts(index.version, lacking)
        charter, cells = _open_cells(index, parts, authority, held)
        return Directory(charter, index, cells, whole_fleet(charter, index, cells, held), bundle.index, parts)


def whole_fleet(
    charter: Charter, index: DirectoryIndex, cells: Mapping[int, Cell], held: Directory | None = None
) -> Fleet:
    if not index.is_divided:
        return cells[0].fleet
    return JoinedFleet.of(
        lambda number: cells[number].fleet,
        version=index.version,
        seed=charter.seed,
        price_floor=charter.price_floor,
        price_cap=charter.price_cap,
        min_homes=charter.min_homes,
        min_share=charter.min_share,
        lowered_share=charter.lowered_share,
        homes_with=charter.homes_with,
        programme=charter.programme,
        calendar=charter.calendar,
        hosts=index.hosts,
        agents=index.agents,
        host_cell=_host_cell(index, cells, held),
        cell_versions=tuple(cell.fleet.version for cell in cells.values()),
        cell_concentrators=tuple(row.concentrators for row in index.cells),
        home_count=sum(row.homes for row in index.cells),
        agent_count=sum(row.agents for row in index.cells),
        sample=dict(index.sample),
    )


def _host_cell(index: DirectoryIndex, cells: Mapping[int, Cell], held: Directory | None) -> Index:
    host_cell = np.zeros(index.hosts, np.int32)
    known: Mapping[int, Cell] = {}
    if held and held.fleet.host_cell is not None and held.fleet.hosts <= index.hosts:
        host_cell[: held.fleet.hosts] = held.fleet.host_cell
        known = held.cells
    for number, cell in cells.items():
        if number not in known or known[number].roll is not cell.roll:
            host_cell[cell.roll.hosts] = number
    return host_cell


def _open_cells(
    index: DirectoryIndex, parts: Mapping[bytes, bytes], authority: Ed25519PublicKey, held: Directory | None
) -> tuple[Charter, dict[int, Cell]]:
    charter = open_charter(parts[index.charter], authority)
    cells = {}
    for number, row in enumerate(index.cells):
        hashes, keys = index.charter + row.roll, parts[row.keys]
        cell = held.cells.get(number) if held else None
        if cell is None or cell.fleet.signed_hashes != hashes:
            has_roll = cell is not None and cell.fleet.signed_hashes.endswith(row.roll)
            roll = cell.roll if cell and has_roll else open_roll(parts[row.roll], authority)
            cell = Cell(roll, roll.fleet(charter, hashes), keys)
        cells[number] = cell if cell.encoded_keys is keys else Cell(cell.roll, cell.fleet, keys)
    return charter, cells


def _open_one_cell(
    parts: tuple[bytes, ...], authority: Ed25519PublicKey, held: Directory | None
) -> Directory:
    if len(parts) == 1 and held and not held.index:
        parts += tuple(held.parts.values())[1:]
    if len(parts) != 2:
        raise BadDirectory("it has neither an index, nor a charter and a roll")
    charter, roll = open_charter(parts[0], authority), open_roll(parts[1], authority)
    if roll.cell is None or not roll.goes_with(charter):
        raise BadDirectory("its charter and its roll were never in force together")
    by_hash = {hash_of(part): part for part in parts}
    fleet = roll.fleet(charter, b"".join(by_hash))
    return Directory(charter, None, {roll.number: Cell(roll, fleet)}, fleet, parts=by_hash)

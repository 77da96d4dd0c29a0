"""An inventory lists a deployment's machines, with their sites and roles, and the fleet that they are for."""

import contextlib
import ipaddress
import math
import socket
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

import msgspec

from hushgrid.authority.sites import FIRST_SITE, parse_site
from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.protocol.messages import MOST_WORKERS
from hushgrid.system.addresses import parse_address
from hushgrid.system.config import load_table
from hushgrid.system.errors import BadInput

Role = Literal["coordinator", "ledger", "cells", "auditor", "workers", "homes"]

ETCD_MEMBERS = 3
_OPERATORS: frozenset[Role] = frozenset({"coordinator", "ledger", "cells"})
_BOARDS: frozenset[Role] = frozenset({"auditor", "workers"})
_BOARDS_SERVERS = frozenset({"auditor", "auditor-log", "worker"})
_TO_CHANGE_SIDES = ". To give a machine to the other party, first take it out: see docs/inventory.md"
# These are from the runs in journal/design/where-the-time-goes.md.
_HOMES_A_CORE_FOR_CELLS = 2000
_HOMES_A_GB_FOR_CELLS = 3000
_HOMES_A_CORE_FOR_PROOFS = 25_000


class _Group(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    addresses: list[str]
    roles: frozenset[Role]
    cores: Annotated[int, msgspec.Meta(ge=1, le=4096)]
    memory_gb: Annotated[float, msgspec.Meta(gt=0)]
    site: str = FIRST_SITE


class _File(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    homes: Annotated[int, msgspec.Meta(ge=1, le=MAX_AGENTS)]
    machines: list[_Group]


class Machine(NamedTuple):
    address: str
    """It has no port."""
    roles: frozenset[Role]
    cores: int
    memory_gb: float
    site: str

    @property
    def host(self) -> str:
        return host_of(f"{self.address}:1")


@dataclass(frozen=True)
class Inventory:
    homes: int
    """Each is taken to be a host of its own."""
    machines: list[Machine]
    replica_of: Mapping[str, int] = field(default_factory=dict)
    """By `host_of`: the replica that each machine already works for, and whose key it has."""

    def with_role(self, role: Role, site: str | None = None) -> list[Machine]:
        return [each for each in self.machines if role in each.roles and site in (None, each.site)]

    def sites_of(self, role: Role) -> list[str]:
        return [*dict.fromkeys(each.site for each in self.with_role(role))]

    def machine_of(self, address: str) -> Machine:
        """Takes a server's address, or an etcd member's endpoint."""
        host = host_of(address)
        for machine in self.machines:
            if machine.host == host:
                return machine
        raise BadInput(f"a server is at {address}, and the inventory has no such machine")

    def workers_machines(self) -> list[list[Machine]]:
        """Returns them by replica of the auditor. A new one goes to one at its own site, if it can."""
        replicas, machines = self.with_role("auditor"), self.with_role("workers")
        own = [[it for it in machines if self.replica_of.get(it.host) == n] for n in range(len(replicas))]
        for machine in (each for each in machines if each.host not in self.replica_of):
            ranks = [(each.site != machine.site, _cores(own[n])) for n, each in enumerate(replicas)]
            own[ranks.index(min(ranks))].append(machine)
        return [sorted(each, key=machines.index) for each in own]

    def check_the_workers(self) -> None:
        if max(map(_cores, self.workers_machines())) > MOST_WORKERS:
            raise BadInput(f"the role `workers` can have {MOST_WORKERS} cores for each auditor at most")

    def shortfalls(self) -> Iterator[str]:
        """Says where the machines are too few for the fleet."""
        homes, cells = self.homes, self.with_role("cells")
        if (cores := _cores(cells)) < (needed := math.ceil(homes / _HOMES_A_CORE_FOR_CELLS)):
            yield f"the machines for cells have {cores} cores, and {homes:,} homes need {needed}"
        sites = self.sites_of("cells")
        for lost in sites if len(sites) > 1 else [None]:
            left_gb = sum(each.memory_gb for each in cells if each.site != lost)
            if left_gb < (needed := math.ceil(homes / _HOMES_A_GB_FOR_CELLS)):
                which = f"without {lost}, the machines" if lost else "the machines"
                yield f"{which} for cells have {left_gb:g} GB of memory, and {homes:,} homes need {needed}"
        for replica, workers in zip(self.with_role("auditor"), self.workers_machines(), strict=True):
            if (cores := _cores(workers or [replica])) < (
                needed := math.ceil(homes / _HOMES_A_CORE_FOR_PROOFS)
            ):
                yield f"the auditor at {replica.address} has {cores} cores for proofs, and needs {needed}"

    def check_the_parties(self, enrolled: Mapping[str, Sequence[str]] = {}) -> None:
        """Raises `BadInput` if the operator would hold the auditor's secrets.

        A machine keeps the servers that are `enrolled`, by their kinds, whatever roles the file now gives it.
        """
        running = [(host_of(address), kind) for kind, own in enrolled.items() for address in own if address]
        for machine in self.machines:
            kinds = {kind for host, kind in running if host == machine.host}
            boards = [*_named(machine.roles & _BOARDS, kinds & _BOARDS_SERVERS)]
            operators = [*_named(machine.roles & _OPERATORS, kinds - _BOARDS_SERVERS)]
            if boards and operators:
                raise BadInput(
                    f"{machine.address} has {boards[0]} and {operators[0]}. The auditor must not run on a "
                    "machine of the operator's, who could then read each home's bids"
                    + _TO_CHANGE_SIDES
                    * bool(kinds)
                )


def _named(roles: frozenset[Role], kinds: set[str]) -> Iterator[str]:
    yield from (f"the role `{role}`" for role in sorted(roles))
    yield from (f"a running {kind}" for kind in sorted(kinds))


def host_of(address: str) -> str:
    """Returns what is the same in all spellings of the machine of a server's address, or of an endpoint."""
    host = parse_address(address.rpartition("//")[2].partition("/")[0])[0].lower().removesuffix(".")
    with contextlib.suppress(OSError):
        return socket.inet_ntoa(socket.inet_aton(host))
    with contextlib.suppress(ValueError):
        number = ipaddress.IPv6Address(host)
        return str(number.ipv4_mapped or number)
    return host


def read_inventory(path: Path) -> Inventory:
    file = load_table(path, _File)
    machines = [
        Machine(address, group.roles, group.cores, group.memory_gb, parse_site(group.site))
        for group in file.machines
        for address in group.addresses
    ]
    inventory = Inventory(file.homes, machines)
    if problem := next(_problems(inventory), None):
        raise BadInput(f"{path}: {problem}")
    inventory.check_the_workers()
    return inventory


def _problems(inventory: Inventory) -> Iterator[str]:
    listed = set()
    for machine in inventory.machines:
        if not _is_a_host(address := machine.address):
            yield f"{address!r} is not a machine's name or IP address. Give it with no port, as in 10.0.0.5"
        elif machine.host in listed:
            yield f"{address} is listed twice. Give a machine all its roles in one place"
        else:
            listed.add(machine.host)
    counts = Counter(role for each in inventory.machines for role in each.roles)
    for role in ("coordinator", "auditor"):
        if not counts[role]:
            yield f"no machine has the role `{role}`"
    if counts["ledger"] != ETCD_MEMBERS and (counts["ledger"] or counts["coordinator"] > 1):
        yield f"the role `ledger` takes {ETCD_MEMBERS} machines. Only a lone coordinator can do with none"
    if counts["auditor"] not in (1, ETCD_MEMBERS):
        yield f"the role `auditor` takes one machine, or {ETCD_MEMBERS}"


def _is_a_host(address: str) -> bool:
    try:
        parse_address(f"{address}:1")
    except ValueError:
        return False
    return not address.startswith(".") and "/" not in address


def _cores(machines: list[Machine]) -> int:
    return sum(each.cores for each in machines)

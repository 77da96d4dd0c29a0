"""Fills a run's folder with all that its nodes need, for any addresses. Starts nothing.

The folder is `prepare`d, its nodes are started (here or on other machines), and then it is `release`d.
"""

import dataclasses
import math
import secrets
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import tomli_w

from hushgrid.authority.cells import CELLS_A_PAIR, LARGEST_CELL
from hushgrid.console.settings import HttpConfig, mint_token, split_listen
from hushgrid.fleet.broker_servers import Server
from hushgrid.fleet.directory import CELL_HOSTS
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.terms import HomeTerms
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import NodeConfig
from hushgrid_testbed.cluster.feed import write_feeds
from hushgrid_testbed.cluster.provision import Provisioned, provision, write_nodes
from hushgrid_testbed.cluster.run_folder import Field, Plan, RunFolder
from hushgrid_testbed.cluster.swarm import with_the_swarm, write_rosters
from hushgrid_testbed.kinds import with_kinds_counted
from hushgrid_testbed.scenario.grid import PROGRAMME
from hushgrid_testbed.scenario.placement import links_between
from hushgrid_testbed.scenario.scenario import Scenario

_MAX_REPLICAS = 16
_MAX_BROKERS = 256
_MAX_CONCENTRATORS = 1000
_MAX_SECONDS = 86_400
_PAIR = 2
_SMALLEST_CELL = 5


@dataclass(frozen=True)
class Options:
    """The flags of `hushgrid run`."""

    hosts: int | None = None
    coordinators: int = 1
    ledger: Literal["sqlite", "etcd"] = "sqlite"
    deadline_s: float = 240.0
    period_s: float | None = None
    record_transcripts: bool = False
    http: str | None = None
    tuning: Tuning = dataclasses.field(default_factory=Tuning)
    auditors: int = 1
    brokers: int = 0
    field: bool = False
    concentrators: int | None = None
    cell_hosts: int = CELL_HOSTS
    sites: int = 1
    swarm: bool = False

    def __post_init__(self) -> None:
        if not 1 <= self.coordinators <= _MAX_REPLICAS:
            raise BadInput(f"--coordinators must be from 1 to {_MAX_REPLICAS}")
        if not 1 <= self.auditors <= _MAX_REPLICAS:
            raise BadInput(f"--auditors must be from 1 to {_MAX_REPLICAS}: only an auditor can open a total")
        if not 0 <= self.brokers <= _MAX_BROKERS:
            raise BadInput(f"--brokers must be from 0 to {_MAX_BROKERS}")
        if not 0 <= (self.concentrators or 0) <= _MAX_CONCENTRATORS:
            raise BadInput(f"--concentrators must be from 0 to {_MAX_CONCENTRATORS}")
        if self.concentrators and not (self.brokers or self.field):
            raise BadInput(
                "--concentrators needs --brokers or --field: they reach hosts only through brokers"
            )
        if self.swarm and not self.field:
            raise BadInput("--swarm needs --field: each of its homes has a connection of its own")
        if self.swarm and (self.record_transcripts or self.tuning.consensus == "gossip"):
            raise BadInput("--swarm can't gossip or record transcripts: leave it out, and emulate every home")
        if self.sites < 1:
            raise BadInput("--sites must be at least 1")
        if self.cell_hosts < _SMALLEST_CELL:
            raise BadInput(f"--cell-hosts must be at least {_SMALLEST_CELL}")
        for flag, seconds in (("--deadline-s", self.deadline_s), ("--period-s", self.period_s)):
            if seconds is not None and not 0 < seconds <= _MAX_SECONDS:
                raise BadInput(f"{flag} is {seconds}, and must be above 0 and at most {_MAX_SECONDS}")

    def cells_of_homes(self, hosts: int) -> int:
        """About how many a fleet of so many hosts will have. None if it is one cell."""
        return round(hosts / self.cell_hosts) if hosts > LARGEST_CELL * self.cell_hosts else 0

    def broker_count(self, hosts: int) -> int:
        """Emulated homes have no direct links. Cell 0 has a pair to itself."""
        pairs = 1 + math.ceil(self.cells_of_homes(hosts) / (CELLS_A_PAIR - 1))
        return self.brokers or (_PAIR * pairs if self.field else 0)

    def concentrator_count(self, hosts: int) -> int:
        usual = self.cells_of_homes(hosts) if self.broker_count(hosts) else 0
        return usual if self.concentrators is None else self.concentrators


@dataclass(frozen=True)
class Prepared:
    provisioned: Provisioned
    console_links: list[str]
    """By coordinator. Each carries the run's token, which is kept nowhere else."""
    host: Index
    """Each agent's process, once the swarm has taken its homes."""


class Stores(NamedTuple):
    """Any relative path is as seen from the folder of a node's config."""

    ledger: LedgerConfig
    audit_log: LedgerConfig


def peers(hosts: int, coordinators: int, auditors: int, concentrators: int = 0) -> list[Peer]:
    counts: dict[Role, int] = {
        "auditor": auditors,
        "coordinator": coordinators,
        "concentrator": concentrators,
        "host": hosts,
    }
    return [Peer(role, number) for role, count in counts.items() for number in range(count)]


def sqlite_audit_log() -> LedgerConfig:
    return LedgerConfig(path=_disk("auditor-0") / "log.db")


def sqlite_ledger(coordinators: int) -> LedgerConfig:
    """On the disk of a lone coordinator. Several share one file, which is on the disk of none."""
    return LedgerConfig(path=_disk("coordinator-0" if coordinators == 1 else "ledger") / "ledger.db")


def prepare(
    run: RunFolder,
    scenario: Scenario,
    host: Index,
    addresses: Mapping[Peer, str],
    stores: Stores,
    options: Options,
    brokers: Sequence[Server] = (),
    *,
    with_hosts: bool = True,
) -> Prepared:
    """`host` is each agent's process. This reads every bid, and so raises `BadInput` for a bad one.

    Emulators on other machines make their own homes' folders and feeds, and are prepared without hosts.
    """
    settings, emulators = scenario.settings, int(host.max()) + 1
    fleet = _fleet(scenario, np.arange(scenario.agents, dtype=np.int32) if options.field else host)
    timetable = Timetable(options.period_s, deadline_s=options.deadline_s, intervals=settings.intervals)
    consoles, links = _consoles(options)
    has_cells = options.cells_of_homes(fleet.hosts) > 0 and fleet.links is None
    if has_cells and options.tuning.consensus == "gossip":
        raise BadInput(
            f"gossip needs a fleet of one cell, and {fleet.hosts:,} hosts make several: use the tree"
        )
    concentrators = options.concentrator_count(fleet.hosts)

    def node(peer: Peer) -> tuple[str, NodeConfig]:
        config: NodeConfig
        if peer.role == "host":
            config = HostConfig(number=peer.number, keep_intervals=None)
        elif peer.role == "concentrator":
            config = ConcentratorConfig(number=peer.number)
        elif peer.role == "auditor":
            config = AuditorConfig(number=peer.number, log=stores.audit_log)
        else:
            http = msgspec.to_builtins(consoles[peer.number]) if consoles else None
            config = CoordinatorConfig(
                number=peer.number,
                ledger=stores.ledger,
                tuning=options.tuning,
                grid=scenario.grid.config if scenario.grid else None,
                http=http,
            )
        emulated = options.field and peer.role == "host"
        disk = _disk(f"host-{host[peer.number]}") / peer_name(peer) if emulated else _disk(peer_name(peer))
        placed = msgspec.structs.replace(config, data_dir=disk, timetable=timetable)
        return "" if emulated else addresses[peer], placed

    hosts = fleet.hosts if with_hosts and not options.swarm else 0
    nodes = [*map(node, peers(hosts, options.coordinators, options.auditors, concentrators))]
    provisioned = provision(
        run.setup, fleet, nodes, brokers, _PAIR if has_cells else None, options.cell_hosts, options.sites
    )
    if options.swarm:  # only now are the cells known
        must_stay = scenario.generator | np.isin(np.arange(scenario.agents), scenario.liars)
        host = with_the_swarm(host, _cells_of_hosts(provisioned.directory.fleet), must_stay)
    processes = int(host.max()) + 1
    swarm = [*range(emulators, processes)]
    if with_hosts:
        feeds = [run.feed(number) for number in range(processes)]
        for feed in feeds:
            feed.parent.mkdir(exist_ok=True)
        write_feeds(feeds, host, settings.intervals, scenario.each_interval())
    if with_hosts and options.swarm:
        configs = [node(Peer("host", agent))[1] for agent in np.flatnonzero(host < emulators).tolist()]
        write_nodes(run.setup, provisioned.authority, provisioned.directory, configs)
        homes = {run.roster(number): np.flatnonzero(host == number).tolist() for number in swarm}
        write_rosters(homes, provisioned.authority, provisioned.published)
    generators = np.flatnonzero(scenario.generator).tolist()
    plan = Plan(
        faults=settings.faults,
        record_transcripts=options.record_transcripts,
        hosts=processes,
        coordinators=options.coordinators,
        auditors=options.auditors,
        concentrators=concentrators,
        homes=int(fleet.homes.sum()),
        intervals=settings.intervals,
        deadline_s=options.deadline_s,
        period_s=options.period_s,
        field=Field(host.tolist(), generators, swarm) if options.field else None,
        liars=scenario.liars.tolist(),
    )
    run.plan.write_bytes(msgspec.json.encode(plan))
    return Prepared(provisioned, links, host)


def release(run: RunFolder, first_gate_at: float | None) -> None:
    """Let the nodes begin. Only a run with a period has a time for its first gate."""
    if first_gate_at is not None:
        plan = run.read_plan()
        hosts = len(plan.field.emulator) if plan.field else plan.hosts
        for peer in peers(hosts, plan.coordinators, plan.auditors):
            path = run.config(peer_name(peer))
            if not path.exists():  # an emulator on another machine makes its own homes'
                continue
            config = tomllib.loads(path.read_text())
            config["timetable"]["first_gate_at"] = first_gate_at
            path.write_text(tomli_w.dumps(config))
    run.released.touch()


def _cells_of_hosts(fleet: Fleet) -> Index:
    return np.array([*map(fleet.cell_of, range(fleet.hosts))], np.int32)


def _disk(name: str) -> Path:
    """As seen from the folder of any node's config."""
    return RunFolder(Path("../..")).disk(name)


def _fleet(scenario: Scenario, host: Index) -> Fleet:
    """A scenario that has a `min_share` asks it of each kind of home too."""
    fleet = Fleet(
        version=1,
        seed=secrets.token_bytes(32),
        price_floor=scenario.settings.price_floor,
        price_cap=scenario.settings.price_cap,
        min_homes=scenario.settings.min_homes,
        hosts=int(host.max()) + 1,
        host=host,
        generator=scenario.generator,
        active=np.ones(scenario.agents, np.bool_),
        cohort=np.zeros(scenario.agents, np.int32),
        links=links_between(scenario, host),
        rating_kw=scenario.rating_kw,
        min_share=scenario.settings.min_share,
        terms=(HomeTerms(version=1).with_envelopes(*scenario.envelopes_kw),),
        programme=PROGRAMME if scenario.grid else None,
    )
    return with_kinds_counted(fleet) if fleet.min_share else fleet


def _consoles(options: Options) -> tuple[list[HttpConfig], list[str]]:
    if options.http is None:
        return [], []
    name, port = split_listen(options.http)
    name = f"[{name}]" if ":" in name else name
    secret, token = mint_token("run", "operator")
    consoles = [HttpConfig(f"{name}:{port + n}", tokens=(token,)) for n in range(options.coordinators)]
    return consoles, [console.link(secret) for console in consoles]

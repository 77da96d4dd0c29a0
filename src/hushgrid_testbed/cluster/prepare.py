"""Fills a run's folder with all that its nodes need, for any addresses. Starts nothing.

The folder is `prepare`d, its nodes are started (here or on other machines), and then it is `release`d.
"""

import secrets
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import tomli_w

from hushgrid.console.settings import HttpConfig, mint_token, split_listen
from hushgrid.fleet.broker_servers import Server
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import NodeConfig
from hushgrid_testbed.cluster.feed import write_feeds
from hushgrid_testbed.cluster.provision import Provisioned, provision
from hushgrid_testbed.cluster.run_folder import Plan, RunFolder
from hushgrid_testbed.scenario.scenario import Scenario

_MAX_REPLICAS = 16
_MAX_BROKERS = 64
_MAX_SECONDS = 86_400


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
    tuning: Tuning = field(default_factory=Tuning)
    auditors: int = 1
    brokers: int = 0

    def __post_init__(self) -> None:
        if not 1 <= self.coordinators <= _MAX_REPLICAS:
            raise BadInput(f"--coordinators must be from 1 to {_MAX_REPLICAS}")
        if not 1 <= self.auditors <= _MAX_REPLICAS:
            raise BadInput(f"--auditors must be from 1 to {_MAX_REPLICAS}: only an auditor can open a total")
        if not 0 <= self.brokers <= _MAX_BROKERS:
            raise BadInput(f"--brokers must be from 0 to {_MAX_BROKERS}")
        for flag, seconds in (("--deadline-s", self.deadline_s), ("--period-s", self.period_s)):
            if seconds is not None and not 0 < seconds <= _MAX_SECONDS:
                raise BadInput(f"{flag} is {seconds}, and must be above 0 and at most {_MAX_SECONDS}")


@dataclass(frozen=True)
class Prepared:
    provisioned: Provisioned
    console_links: list[str]
    """By coordinator. Each carries the run's token, which is kept nowhere else."""


class Stores(NamedTuple):
    """Any relative path is as seen from the folder of a node's config."""

    ledger: LedgerConfig
    audit_log: LedgerConfig


def peers(hosts: int, coordinators: int, auditors: int) -> list[Peer]:
    counts: dict[Role, int] = {"auditor": auditors, "coordinator": coordinators, "host": hosts}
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
) -> Prepared:
    """`host` is by agent. This reads every bid, and so raises `BadInput` for a bad one."""
    settings, fleet = scenario.settings, _fleet(scenario, host)
    timetable = Timetable(options.period_s, deadline_s=options.deadline_s, intervals=settings.intervals)
    consoles, links = _consoles(options)
    nodes: list[tuple[str, NodeConfig]] = []
    for peer in peers(fleet.hosts, options.coordinators, options.auditors):
        config: NodeConfig
        if peer.role == "host":
            config = HostConfig(number=peer.number, keep_intervals=None)
        elif peer.role == "auditor":
            config = AuditorConfig(number=peer.number, log=stores.audit_log)
        else:
            http = msgspec.to_builtins(consoles[peer.number]) if consoles else None
            config = CoordinatorConfig(
                number=peer.number, ledger=stores.ledger, tuning=options.tuning, http=http
            )
        placed = msgspec.structs.replace(config, data_dir=_disk(peer_name(peer)), timetable=timetable)
        nodes.append((addresses[peer], placed))
    provisioned = provision(run.setup, fleet, nodes, brokers)
    feeds = [run.feed(number) for number in range(fleet.hosts)]
    write_feeds(feeds, host, settings.intervals, scenario.each_interval())
    plan = Plan(
        faults=settings.faults,
        record_transcripts=options.record_transcripts,
        hosts=fleet.hosts,
        coordinators=options.coordinators,
        auditors=options.auditors,
        homes=int(fleet.homes.sum()),
        intervals=settings.intervals,
        deadline_s=options.deadline_s,
        period_s=options.period_s,
    )
    run.plan.write_bytes(msgspec.json.encode(plan))
    return Prepared(provisioned, links)


def release(run: RunFolder, first_gate_at: float | None) -> None:
    """Let the nodes begin. Only a run with a period has a time for its first gate."""
    if first_gate_at is not None:
        plan = run.read_plan()
        for peer in peers(plan.hosts, plan.coordinators, plan.auditors):
            path = run.config(peer_name(peer))
            config = tomllib.loads(path.read_text())
            config["timetable"]["first_gate_at"] = first_gate_at
            path.write_text(tomli_w.dumps(config))
    run.released.touch()


def _disk(name: str) -> Path:
    """As seen from the folder of any node's config."""
    return RunFolder(Path("../..")).disk(name)


def _fleet(scenario: Scenario, host: Index) -> Fleet:
    return Fleet(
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
        links=scenario.links,
        min_share=scenario.settings.min_share,
    )


def _consoles(options: Options) -> tuple[list[HttpConfig], list[str]]:
    if options.http is None:
        return [], []
    name, port = split_listen(options.http)
    name = f"[{name}]" if ":" in name else name
    secret, token = mint_token("run", "operator")
    consoles = [HttpConfig(f"{name}:{port + n}", tokens=(token,)) for n in range(options.coordinators)]
    return consoles, [console.link(secret) for console in consoles]

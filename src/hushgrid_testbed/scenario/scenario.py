"""A scenario: a folder that describes a stand-in fleet. See docs/scenarios.md for the format.

`load_scenario` checks everything but the rows of `bids.parquet`, which are checked whenever they are read.
So whoever plays a scenario reads every interval before starting anything.
"""

import math
import tomllib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from hushgrid.market.bids import Bids
from hushgrid.market.connection import Terms
from hushgrid.market.units import MAX_FLEET_KW, MAX_PRICE, Flags, Floats, Index
from hushgrid.system.config import read_toml
from hushgrid.system.errors import BadInput
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.bid_file import BidFile, write_bids
from hushgrid_testbed.scenario.columns import Chunk, ColumnFile, Kind, table_path
from hushgrid_testbed.scenario.grid import Grid, Shaping, read_grid, write_grid
from hushgrid_testbed.scenario.ratings import enrolled_ratings, largest_bids_kw

MAX_HOSTS = 100_000
MAX_INTERVALS = 10_000_000

_SHARES = (
    "agent_churn",
    "host_churn",
    "loss",
    "duplicate",
    "reorder",
    "control_loss",
    "control_duplicate",
    "late",
    "far_homes",
    "slow_disks",
    "thin_lines",
    "min_share",
)
_MAX_DELAY_MS = 3_600_000
_ENVELOPE: dict[str, Kind] = {"import_kw": "float64", "export_kw": "float64"}


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """`scenario.toml`."""

    name: str = "unnamed"
    intervals: int
    price_floor: float
    price_cap: float
    min_homes: int = 1
    min_share: float = 0.0
    grid: Terms | None = None
    shaping: Shaping | None = None
    faults: Faults = msgspec.field(default_factory=Faults)


@dataclass(frozen=True, eq=False)
class Scenario:
    folder: Path
    settings: Settings
    generator: Flags
    """By agent number."""
    host: Index | None
    """By agent number, if the scenario fixes the hosts."""
    links: Index | None
    """Distinct rows of (source host, destination host), without loops."""
    _bid_file: BidFile
    envelopes_kw: Floats
    """The import limits by agent number, and then the export limits. Infinite where there is none."""
    given_rating_kw: Floats
    """By agent number. Infinite where none is given."""
    grid: Grid | None = None

    @property
    def agents(self) -> int:
        return len(self.generator)

    @property
    def liars(self) -> Index:
        return self.settings.faults.liars_among(np.flatnonzero(~self.generator).astype(np.int32))

    @cached_property
    def rating_kw(self) -> Floats:
        """What a run enrols, by agent number. This reads every bid, and refuses one beyond a given rating."""
        largest_kw = largest_bids_kw(self.each_interval(), self.agents)
        return enrolled_ratings(self.given_rating_kw, largest_kw, table_path(self.folder, "agents"))

    @property
    def has_envelopes(self) -> bool:
        return bool(np.isfinite(self.envelopes_kw).any())

    def bids(self, interval: int) -> Bids:
        return next(self._bid_file.read(interval, interval + 1))

    def each_interval(self) -> Iterator[Bids]:
        """Every interval's bids, in order. Far quicker than asking for each, if the file is shuffled."""
        return self._bid_file.read(0, self.settings.intervals)


def load_scenario(folder: Path) -> Scenario:
    if not folder.is_dir():
        raise BadInput(f"{folder}: no such scenario folder")
    settings = _read_settings(folder / "scenario.toml")
    generator, host, envelopes_kw, rating_kw = _read_agents(table_path(folder, "agents"))
    if settings.faults.liars > (homes := int((~generator).sum())):
        raise BadInput(
            f"{folder / 'scenario.toml'}: liars is {settings.faults.liars}, but there are {homes} homes"
        )
    links_path = table_path(folder, "links")
    links = _read_links(links_path, host) if links_path.exists() else None
    bid_file = BidFile(table_path(folder, "bids"), settings.intervals, len(generator))
    grid = read_grid(folder, settings.grid, settings.intervals, settings.shaping)
    return Scenario(folder, settings, generator, host, links, bid_file, envelopes_kw, rating_kw, grid)


def write_scenario(
    folder: Path,
    settings: Settings,
    generator: Flags,
    bids: Iterable[Bids],
    host: Index | None = None,
    links: Index | None = None,
    envelopes_kw: Floats | None = None,
    grid: Grid | None = None,
    rating_kw: Floats | None = None,
) -> None:
    """`generator`, `host` and `rating_kw` are by agent number, and `bids` has one item for each interval."""
    folder.mkdir(parents=True, exist_ok=True)
    agents = {
        "agent": np.arange(len(generator), dtype=np.int32),
        "role": pa.array(["home", "generator"]).take(np.asarray(generator, np.int8)),
    }
    if host is not None:
        agents["host"] = np.asarray(host, np.int32)
    if envelopes_kw is not None:
        for name, limit_kw in zip(_ENVELOPE, envelopes_kw, strict=True):
            agents[name] = pa.array(limit_kw, mask=np.isinf(limit_kw))
    if rating_kw is not None:
        agents["rating_kw"] = pa.array(rating_kw, mask=np.isinf(rating_kw))
    pq.write_table(pa.table(agents), folder / "agents.parquet")
    if links is not None:
        source, destination = np.asarray(links, np.int32).reshape(-1, 2).T
        pq.write_table(pa.table({"src": source, "dst": destination}), folder / "links.parquet")
    write_bids(folder / "bids.parquet", bids)
    if grid is not None:
        write_grid(folder, grid)
        shaping = None if grid.shaping == Shaping() else grid.shaping
        settings = msgspec.structs.replace(settings, grid=grid.terms, shaping=shaping)
    # Last, so that an interrupted write is not taken for a scenario.
    market = msgspec.to_builtins(settings)
    tables = {name: market.pop(name) for name in ("grid", "shaping", "faults")}
    text = "".join(f"\n[{name}]\n{_toml_keys(table)}" for name, table in tables.items() if table)
    (folder / "scenario.toml").write_text(_toml_keys(market) + text, "utf-8")


def check_settings(settings: Settings, source: str) -> None:
    limits: dict[str, tuple[float, float]] = {
        "intervals": (1, MAX_INTERVALS),
        "price_floor": (-MAX_PRICE, MAX_PRICE),
        "price_cap": (-MAX_PRICE, MAX_PRICE),
        "min_homes": (0, 2**31 - 1),
        "seed": (0, math.inf),
        "slow_hosts": (0, MAX_HOSTS),
        "liars": (0, MAX_HOSTS),
        "lie_kw": (-MAX_FLEET_KW, MAX_FLEET_KW),
    }
    limits |= dict.fromkeys(_SHARES, (0, 1))
    limits |= dict.fromkeys(
        ("delay_ms", "jitter_ms", "slow_delay_ms", "late_ms", "far_ms"), (0, _MAX_DELAY_MS)
    )
    values = msgspec.structs.asdict(settings) | msgspec.structs.asdict(settings.faults)
    for key, (low, high) in limits.items():
        if not low <= values[key] <= high:
            raise BadInput(f"{source}: {key} is {values[key]}, and must be from {low:g} to {high:g}")
    if settings.price_floor >= settings.price_cap:
        raise BadInput(f"{source}: price_floor {settings.price_floor} must be below price_cap")


def _toml_keys(table: dict[str, object]) -> str:
    """JSON's strings and finite numbers are also TOML's."""
    return "".join(f"{key} = {msgspec.json.encode(value).decode()}\n" for key, value in table.items())


def _read_settings(path: Path) -> Settings:
    try:
        settings = msgspec.convert(read_toml(path), Settings)
    except OSError as error:
        raise BadInput(f"{path}: {error.strerror}") from error
    except (tomllib.TOMLDecodeError, UnicodeDecodeError, msgspec.ValidationError) as error:
        raise BadInput(f"{path}: {error}") from error
    check_settings(settings, str(path))
    return settings


def _read_agents(path: Path) -> tuple[Flags, Index | None, Floats, Floats]:
    optional: dict[str, Kind] = {"host": "int32", "rating_kw": "float64", **_ENVELOPE}
    file = ColumnFile(path, {"agent": "int32", "role": "string"}, optional)
    if (rows := file.whole()) is None:
        raise BadInput(f"{path}: there are no agents")
    order = _agent_order(rows)
    roles, role = rows.strings("role")
    roles = [name.lower() for name in roles]
    unknown = np.array([name not in ("home", "generator") for name in roles])[role]
    rows.refuse(unknown, lambda at: f"role is {roles[role[at]]!r}, and must be 'home' or 'generator'")
    generator = np.array([name == "generator" for name in roles])[role[order]]
    envelopes_kw = np.stack([rows.limits(name) for name in _ENVELOPE])[:, order]
    misplaced = np.zeros(len(order), np.bool_)
    misplaced[order] = generator & np.isfinite(envelopes_kw).any(axis=0)
    rows.refuse(misplaced, lambda _: "only a home has an envelope; leave a generator's null")
    rating_kw = rows.limits("rating_kw")[order]
    if "host" not in file.names:
        return generator, None, envelopes_kw, rating_kw
    host = rows.integers("host")
    unknown = (host < 0) | (host >= MAX_HOSTS)
    rows.refuse(unknown, lambda at: f"host is {host[at]}, and must be from 0 to {MAX_HOSTS - 1}")
    return generator, host[order], envelopes_kw, rating_kw


def _agent_order(rows: Chunk) -> Index:
    """Each agent's row."""
    agent = rows.integers("agent")
    order = np.argsort(agent, kind="stable").astype(np.int32)
    repeated = np.zeros(len(agent), np.bool_)
    repeated[order[1:]] = agent[order[1:]] == agent[order[:-1]]
    rows.refuse(repeated, lambda at: f"agent {agent[at]} is listed twice")
    rows.refuse(
        (agent < 0) | (agent >= len(agent)),
        lambda at: (
            f"agent is {agent[at]}, but {len(agent)} agents must be numbered 0 to {len(agent) - 1}: "
            f"{np.setdiff1d(np.arange(len(agent)), agent)[0]} is missing"
        ),
    )
    return order


def _read_links(path: Path, host: Index | None) -> Index:
    agents_file = table_path(path.parent, "agents").name
    if host is None:
        raise BadInput(f"{path}: links need a host column in {agents_file}")
    links = np.empty((0, 2), np.int32)
    if rows := ColumnFile(path, {"src": "int32", "dst": "int32"}).whole():
        ends, last = np.stack([rows.integers("src"), rows.integers("dst")], axis=1), int(host.max())
        rows.refuse(
            (ends.min(axis=1) < 0) | (ends.max(axis=1) > last),
            lambda at: f"unknown host in {ends[at, 0]} -> {ends[at, 1]}: {agents_file} has hosts 0 to {last}",
        )
        links = np.unique(ends[ends[:, 0] != ends[:, 1]], axis=0)
    _check_connected(path, links, np.bincount(host) > 0)
    return links


def _check_connected(path: Path, links: Index, occupied: Flags) -> None:
    """A host without agents relays nothing, so it neither counts nor helps."""
    source, destination = links[occupied[links].all(axis=1)].T
    graph = csr_array((np.ones(len(source)), (source, destination)), shape=(len(occupied), len(occupied)))
    _, component = connected_components(graph, connection="strong")
    first = int(occupied.argmax())
    apart = np.flatnonzero(occupied & (component != component[first]))
    if len(apart):
        raise BadInput(
            f"{path}: the hosts are not strongly connected: "
            f"add links so that hosts {first} and {apart[0]} can each reach the other"
        )

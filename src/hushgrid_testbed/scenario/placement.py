"""Which host carries each agent."""

import math
import os

import numpy as np

from hushgrid.market.units import Flags, Index
from hushgrid.system.errors import BadInput
from hushgrid_testbed.field.faults import HOMES_A_SLOW_HOST
from hushgrid_testbed.scenario.columns import table_path
from hushgrid_testbed.scenario.recipe import PRODUCTS_SHARE
from hushgrid_testbed.scenario.scenario import MAX_HOSTS, Scenario

_FEWEST_HOSTS = 12  # a home's neighbours can be on different hosts, with some to spare for a stalled one
_MOST_HOSTS = 32
_AGENTS_WORTH_A_CORE = 1500
_EMULATED_AGENTS_WORTH_A_CORE = 100


def place_agents(scenario: Scenario, hosts: int | None, *, field: bool = False, swarm: bool = False) -> Index:
    """Each agent's host, or in the `field` its emulator. Without a host column, never more than agents."""
    if scenario.host is None:
        emulated = scenario.generator.sum() + math.ceil(PRODUCTS_SHARE * scenario.agents)
        host = spread_evenly(scenario, hosts or _default_emulators(emulated) if swarm else hosts, field=field)
    else:
        host = scenario.host
        if hosts not in (None, host.max() + 1):
            raise BadInput(
                f"--hosts {hosts} disagrees with the host column of {table_path(scenario.folder, 'agents')}, "
                f"which has {host.max() + 1} hosts: leave --hosts out"
            )
    if field:
        _check_for_the_field(scenario)
        return host
    _check_for_hosts(scenario, int(host.max()) + 1)
    return _with_hosts_of_their_own(host, scenario.liars)


def spread_evenly(scenario: Scenario, hosts: int | None, *, field: bool = False) -> Index:
    """Over so many hosts, or the usual number. The liars have yet to be moved."""
    if hosts is not None and not 1 <= hosts <= MAX_HOSTS:
        raise BadInput(f"--hosts is {hosts}, and must be from 1 to {MAX_HOSTS}")
    default = _default_emulators(scenario.agents) if field else _default_hosts(scenario.agents)
    return spread(scenario.generator, min(hosts or default, scenario.agents))


def links_between(scenario: Scenario, host: Index) -> Index | None:
    """The scenario's links. A liar that was moved has those of its old host, and both ways with that."""
    if scenario.links is None or scenario.host is None:
        return None
    links, moved = scenario.links, np.flatnonzero(host != scenario.host)
    for old, new in zip(scenario.host[moved], host[moved], strict=True):
        inherited = links[(links == old).any(axis=1)]
        links = np.concatenate([links, np.where(inherited == old, new, inherited), [(old, new), (new, old)]])
    return np.unique(links, axis=0).astype(np.int32)


def _with_hosts_of_their_own(host: Index, agents: Index) -> Index:
    """Each of these agents that shares its host is moved to a new one, numbered after the rest."""
    host, sizes = host.copy(), np.bincount(host)
    new = len(sizes)
    for agent in agents:
        if sizes[host[agent]] > 1:
            sizes[host[agent]] -= 1
            host[agent] = new
            new += 1
    return host


def _check_for_hosts(scenario: Scenario, hosts: int) -> None:
    faults, source = scenario.settings.faults, scenario.folder / "scenario.toml"
    if faults.slow_hosts > hosts:
        raise BadInput(f"{source}: slow_hosts is {faults.slow_hosts}, but there are {hosts} hosts")
    for key in ("far_homes", "slow_disks", "thin_lines"):
        if getattr(faults, key):
            raise BadInput(f"{source}: {key} needs each home on a machine of its own: run it with --field")


def _check_for_the_field(scenario: Scenario) -> None:
    if scenario.links is not None:
        raise BadInput(
            f"{table_path(scenario.folder, 'links')}: with --field every agent is a host of its own, "
            "so links between hosts mean nothing: remove the file, or leave --field out"
        )
    slow, homes = scenario.settings.faults.slow_hosts, int((~scenario.generator).sum())
    if slow * HOMES_A_SLOW_HOST > homes:
        raise BadInput(
            f"{scenario.folder / 'scenario.toml'}: slow_hosts is {slow}, and with --field each is "
            f"{HOMES_A_SLOW_HOST} homes, but there are {homes}"
        )


def spread(generator: Flags, hosts: int, ratio: float = 1.0) -> Index:
    """Deal agents to hosts whose sizes rise geometrically by `ratio` from the first to the last.

    Generators are dealt first, one to a host in turn, so that losing a host costs few of them.
    """
    sizes = _sizes(len(generator), hosts, ratio)
    seats = np.repeat(np.arange(hosts, dtype=np.int32), sizes)
    turn = np.arange(len(seats)) - np.repeat(np.cumsum(sizes) - sizes, sizes)
    host = np.empty(len(generator), np.int32)
    host[np.argsort(~generator, kind="stable")] = seats[np.argsort(turn, kind="stable")]
    return host


def with_a_host_of_homes(generator: Flags, host: Index) -> Index:
    """The same, but with the last host's generators dealt to the others, if there are any."""
    last = int(host.max())
    moved = np.flatnonzero(generator & (host == last))
    host = host.copy()
    host[moved] = np.arange(len(moved)) % max(1, last)
    return host


def _sizes(agents: int, hosts: int, ratio: float) -> Index:
    """At least one agent each."""
    shares = np.geomspace(1, ratio, hosts)
    sizes: Index = np.maximum(1, np.floor(shares * agents / shares.sum())).astype(np.int32)
    while spare := agents - int(sizes.sum()):
        sizes[np.flatnonzero(sizes > (spare < 0))[-abs(spare) :]] += np.sign(spare)
    return sizes


def _default_emulators(agents: int) -> int:
    return min(len(os.sched_getaffinity(0)), math.ceil(agents / _EMULATED_AGENTS_WORTH_A_CORE))


def _default_hosts(agents: int) -> int:
    cores = len(os.sched_getaffinity(0))
    return max(_FEWEST_HOSTS, min(_MOST_HOSTS, cores, math.ceil(agents / _AGENTS_WORTH_A_CORE)))

"""Whether one exact set an interval is always enough: simulated clusters, in the cases that test it most.

A run is one case, at one size, on one seed. It fails if an interval is stale, a healthy home is left out, or
the judge finds anything. Where something dies or changes, it does so in each of four intervals in a row, each
with a price jump, and at another step of the clearing each time. The seeds take the steps in turn.

Each run is a line of `--save`. `--summarise FILE` only prints the table for such a file.
"""

import argparse
import dataclasses
import json
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import groupby, product
from operator import itemgetter
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS
from hushgrid_testbed.scenario.markets import GENERATORS, inelastic_on_steep_supply, range_of_prices
from hushgrid_testbed.scenario.ratings import largest_bids_kw, ratings_for
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import FixedMembership

STRIKES = ("leader", "generator", "tenth", "directory")
CASES = ("jumps", "flat", "inelastic", "churn", *STRIKES)
_FAULTS = replace(STANDARD_FAULTS, slow_hosts=0)  # a stalled host would be another tenth of the homes
_CHURN = {"flat": 0.0004, "inelastic": 0.0004, "churn": 0.3}
_HOSTS = 10
"""One more has a single generator."""
_STRIKES_A_RUN = 4
_PERIOD_S, _DOWN_S = 60.0, 30.0
_NOT_STEPS = ("Time", "Ping", "Pong", "Summon", "Hello", "Directory")


def market_of(case: str, homes: int, seed: int) -> tuple[Flags, list[Bids]]:
    """Which agents are generators, and each interval's bids. Two more homes, the last, never bid."""
    if case == "flat":
        steep, level = inelastic_on_steep_supply(homes).bids(0), range_of_prices(homes).bids(1)
        return np.arange(GENERATORS + homes + 2) < GENERATORS, [steep, steep, level]
    recipe = Recipe(homes, seed=seed, price_jumps=True, inelastic=case == "inelastic")
    agents = np.arange(homes + recipe.generators + 2)
    generator = (homes <= agents) & (agents < homes + recipe.generators)
    if case == "jumps":
        return generator, list(sample_bids(recipe))
    return generator, list(sample_bids(dataclasses.replace(recipe, intervals=2 + _STRIKES_A_RUN)))[1:]


def setup_of(case: str, homes: int, seed: int, consensus: str) -> Setup:
    generator, bids = market_of(case, homes, seed)
    agents = np.arange(len(generator))
    host = agents % _HOSTS
    host[np.random.default_rng(seed).choice(agents[generator])] = _HOSTS
    rules = {"active": agents != agents[-1], "min_share": 0.5 if case == "churn" else 0.75}
    rules["rating_kw"] = ratings_for(largest_bids_kw(bids, len(agents)))
    return Setup(
        make_fleet(generator, host, PRICE_FLOOR, PRICE_CAP, seed, **rules),
        bids.__getitem__,
        Timetable(_PERIOD_S, EPOCH + 12, _PERIOD_S - 5, len(bids)),
        replace(_FAULTS, seed=seed, agent_churn=_CHURN.get(case, _FAULTS.agent_churn)),
        Tuning(consensus),
        coordinators=2 if case == "leader" else 1,
    )


class Updated(FixedMembership):
    """A directory travels as its version, so only the protocol's own messages can spread it."""

    def __init__(self, published: list[Fleet], fleet: Fleet, number: int, **counts: int) -> None:
        super().__init__(fleet, number, fleet.version.to_bytes(), **counts)
        self._published = published

    def adopt(self, signed: bytes) -> None:
        if signed > self.signed:
            self.fleet, self.signed = self._published[int.from_bytes(signed) - 1], signed


class Striker:
    """A step is the first time that a host or leader does a thing since the leader last asked the auditor."""

    def __init__(self, cluster: Cluster, seed: int, strike: Callable[[int], None]) -> None:
        self.struck: list[str] = []
        self._cluster, self._seed, self._strike = cluster, seed, strike
        self._steps: defaultdict[int, list[str]] = defaultdict(list)
        self._seen: set[str] = set()

    def moment(self, peer: Peer, name: str) -> None:
        interval = self._cluster.setup.timetable.interval_at(EPOCH + self._cluster.network.now)
        if interval is None or interval < 0 or peer.role == "auditor" or name.endswith(_NOT_STEPS):
            return
        if name.startswith("sending Ask"):
            self._seen.clear()
        if name in self._seen:
            return
        self._seen.add(name)
        self._steps[interval].append(name)
        if interval and len(self._steps[interval]) - 1 == self._place(interval):
            self.struck.append(f"{self._place(interval)}: {name}")
            self._strike(interval)

    def _place(self, interval: int) -> int:
        """The first interval has no last price, so it has as many steps as one with a jump."""
        return (self._seed + 20 * (interval - 1)) % len(self._steps[0])


def strike(case: str, cluster: Cluster, seed: int, publish: Callable[[], None], interval: int) -> None:
    """Every other death is a power loss, which resets no link."""
    power_loss = bool((seed + interval) % 2)
    if case == "directory":
        return publish()
    if case == "leader":
        running = [cluster.network.processes[peer] for peer in cluster.coordinators]
        (leader,) = (each.peer for each in running if each.node.node.health().leading)
        return cluster.kill(leader, _DOWN_S, power_loss)
    host = _HOSTS if case == "generator" else (seed + interval) % _HOSTS
    agents = cluster.setup.fleet.agents_of(host).tolist()
    cluster.notes.append({"interval": interval, "kind": "killed", "agents": agents})
    cluster.kill(Peer("host", host), _DOWN_S, power_loss)


def run(case: str, homes: int, seed: int, consensus: str = "tree") -> dict:
    setup = setup_of(case, homes, seed, consensus)
    published, memberships = [setup.fleet], []

    def membership(*arguments, **named) -> Updated:
        memberships.append(Updated(published, *arguments, **named))
        return memberships[-1]

    def publish() -> None:
        """One home leaves and one joins. The auditor, the leader or a host hears of it first."""
        active = published[-1].active.copy()
        active[-2:] = ~active[-2:]
        published.append(dataclasses.replace(published[-1], version=len(published) + 1, active=active))
        memberships[(seed + len(published)) % 3].adopt(len(published).to_bytes())

    with patch("hushgrid_testbed.simulator.cluster.FixedMembership", membership):
        cluster = Cluster(setup, seed)
        striker = Striker(cluster, seed, partial(strike, case, cluster, seed, publish))
        if case in STRIKES:
            cluster.on_moment = striker.moment
        cpu_s = list(_play(cluster))
    records = cluster.ledger.records
    return {
        "case": case,
        "homes": homes,
        "seed": seed,
        "consensus": consensus,
        "struck": striker.struck,
        "outcomes": [record.reason or record.consensus for record in records],
        "stale": len(cpu_s) - sum(record.status == "fresh" for record in records),
        "healthy_left_out": _healthy_left_out(cluster),
        "findings": audit(cluster),
        "passes": [record.passes for record in records],
        "kb_a_home": round(_total(cluster, "bytes") / _total(cluster, "homes") / 1000, 1),
        "cpu_s": cpu_s,
    }


def _play(cluster: Cluster) -> Iterator[float]:
    """The CPU time of each interval, for all nodes together."""
    for interval in range(cluster.setup.timetable.intervals):
        began_s = time.process_time()
        cluster.network.run_until(lambda: False, cluster.setup.timetable.gate_at(interval + 1) - EPOCH - 1)
        yield round(time.process_time() - began_s, 2)


def _healthy_left_out(cluster: Cluster) -> int:
    hit = {(note["interval"], agent) for note in cluster.notes for agent in note["agents"]}
    records = cluster.ledger.records
    return sum((each.interval, agent) not in hit for each in records for agent in each.left_out.tolist())


def _total(cluster: Cluster, name: str) -> float:
    return sum(line[name] for line in cluster.traffic)


def has_failed(result: dict) -> bool:
    return bool(result["stale"] or result["healthy_left_out"] or result["findings"])


def summarise(results: list[dict]) -> Iterator[str]:
    yield "| case | homes | intervals | stale | healthy, left out | 1 / 2 / 3 / more passes | kB a home |"
    yield "|---" * 7 + "|"
    results = sorted(results, key=lambda each: (each["consensus"], CASES.index(each["case"]), each["homes"]))
    for (consensus, case, homes), group in groupby(results, itemgetter("consensus", "case", "homes")):
        runs = list(group)
        passes = np.concatenate([each["passes"] for each in runs]).clip(1, 4)
        counts = " / ".join(map(str, np.bincount(passes, minlength=5)[1:]))
        stale, left_out = (sum(each[key] for each in runs) for key in ("stale", "healthy_left_out"))
        kb = np.mean([each["kb_a_home"] for each in runs])
        name = case if consensus == "tree" else f"{case}, {consensus}"
        yield f"| {name} | {homes:,} | {len(passes)} | {stale} | {left_out} | {counts} | {kb:.0f} |"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("homes", type=int, nargs="*")
    add("--cases", nargs="+", choices=CASES, default=CASES)
    add("--consensus", choices=("tree", "gossip"), default="tree")
    add("--first-seed", type=int, default=0)
    add("--seeds", type=int, default=20)
    add("--jobs", type=int, default=4)
    add("--save", type=Path, default=Path("/dev/null"), help="add each run to this file")
    add("--summarise", type=Path, metavar="FILE")
    arguments = parser.parse_args()
    logging.disable()
    results = [*map(json.loads, arguments.summarise.read_text().splitlines())] if arguments.summarise else []
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    with ProcessPoolExecutor(arguments.jobs) as pool, arguments.save.open("a") as saved:
        runs = product(arguments.homes, seeds, arguments.cases)
        for future in [
            pool.submit(run, case, homes, seed, arguments.consensus) for homes, seed, case in runs
        ]:
            results.append(future.result())
            print(json.dumps(results[-1], separators=(",", ":")), file=saved, flush=True)
    print(*summarise(results), *filter(has_failed, results), sep="\n")
    return int(any(map(has_failed, results)))


if __name__ == "__main__":
    raise SystemExit(main())

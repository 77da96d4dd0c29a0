"""One fault at a time, in the middle of a clearing on real processes: what does it cost that interval?

    python -m benchmarks.clearing.drills FOLDER [HOMES [HOSTS [REPEATS]]]

By default 50,000 homes on 50 hosts with 2% churn and 1% loss, etcd and three coordinators, and each drill
three times. FOLDER must be new. Exits 1 if a promise is broken, or an interval that was hit is stale or more
than 10 s later than usual.
"""

import os
import statistics
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from hushgrid.fleet.graph import draw_edges
from hushgrid.protocol.record import Record
from hushgrid.services.host.journal import FileJournal
from hushgrid_testbed.chaos.campaign import Campaign
from hushgrid_testbed.chaos.storms import LEADER, Blow, of_role
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario

MOST_DELAY_S = 10.0
INTERVALS_A_DRILL = 12
_UNTIL_HEALED_S = 1e9


@dataclass(frozen=True)
class Outcome:
    record: Record
    hosts_left_out: set[str]


def drills(campaign: Campaign) -> Iterator[tuple[str, Blow]]:
    """Host 0 is never lost: its journal shows when a clearing has begun."""
    hosts, fleet = of_role(campaign.names, "host"), campaign.launcher.prepared.provisioned.directory.fleet
    edges, third = draw_edges(fleet), hosts[1::3]
    paths = Counter(zip(fleet.host[edges.src].tolist(), fleet.host[edges.dst].tolist(), strict=True))
    sender, receiver = next(path for path, _ in paths.most_common() if path[0] != path[1])
    rest = tuple(name for name in campaign.names if name not in third)
    yield "leader killed", Blow("kill", (LEADER,), lasts_s=_UNTIL_HEALED_S)
    yield "2% of hosts killed", Blow("kill", hosts[1::50], lasts_s=_UNTIL_HEALED_S)
    yield "a third of hosts cut off", Blow("cut", third, lasts_s=_UNTIL_HEALED_S, peers=rest)
    yield "one-way cut", Blow("cut", (hosts[sender],), 0, _UNTIL_HEALED_S, (hosts[receiver],), "out")


def drill(campaign: Campaign, blow: Blow) -> Outcome:
    """Land the blow once a clearing has begun, and keep it up until that interval has its record."""
    launcher, journal = campaign.launcher, FileJournal(campaign.launcher.run.journal(0), None)
    while True:
        interval = campaign.clients.newest + 2
        campaign.wait_until(lambda: journal.load("passes", interval) is not None)  # noqa: B023
        struck = campaign.strike(blow)
        record = launcher.wait_for(interval)
        campaign.heal()
        campaign.await_recovery()
        if record.committed_at > struck.at:  # otherwise it came too late to be a drill
            break
    left_out = np.bincount(launcher.host[record.left_out], minlength=launcher.hosts)
    absent = {f"host-{host}" for host in np.flatnonzero(left_out == np.bincount(launcher.host))}
    return Outcome(record, absent)


def main(folder: Path, homes: int = 50_000, hosts: int = 50, repeats: int = 3) -> int:
    scenario, faults = folder / "scenario", Faults(seed=1, agent_churn=0.02, loss=0.01)
    scenario.mkdir(parents=True)
    generate(scenario, Recipe(homes, intervals=4 * repeats * INTERVALS_A_DRILL, faults=faults))
    with Campaign(load_scenario(scenario), folder / "run", Options(hosts, 3, "etcd")) as campaign:
        campaign.start()
        outcomes = [(name, drill(campaign, blow)) for name, blow in drills(campaign) for _ in range(repeats)]
        load, report = os.getloadavg()[0], campaign.finish()
    clearing_s, kept = report.check.clearing_s, report.ok
    usual_s = statistics.median(clearing_s.values())
    print(
        f"usual clearing time {usual_s:.2f} s; load {load:.0f}; promises broken: {report.findings or 'none'}"
    )
    for name, outcome in outcomes:
        record = outcome.record
        kept &= record.status == "fresh" and clearing_s[record.interval] <= usual_s + MOST_DELAY_S
        print(
            f"{name:25} {record.reason or record.status:9} {clearing_s[record.interval]:6.2f} s, "
            f"{record.passes} passes, {len(outcome.hosts_left_out)} hosts left out"
        )
    return int(not kept)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), *map(int, sys.argv[2:])))

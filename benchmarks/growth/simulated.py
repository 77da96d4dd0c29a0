"""What nodes hold after thousands of intervals in the simulator, with a new directory in every tenth.

    python -m benchmarks.growth.simulated [INTERVALS]

It prints each role's size five times, and then what grew. It leaves out the links, the disks and the ledger.
"""

import sys
import time
from collections import Counter
from types import ModuleType

import numpy as np
from msgspec.structs import replace

from benchmarks.growth.census import census, risers
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS
from hushgrid_testbed.scenario.markets import HARD_MARKETS, one_after_another
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.directories import Authority
from hushgrid_testbed.simulator.machines import EPOCH

_HOMES, _CELLS, _PERIOD_S = 20, 2, 10.0
_NEW_DIRECTORY_EVERY, _DIRECTORIES_KEPT = 10, 3
_PARTS = 5
_LEAST_BYTES_SHOWN = 100


class Market:
    def __init__(self) -> None:
        market = one_after_another([HARD_MARKETS["negative_price"](_HOMES)])
        generator = np.array(market.roles) == "generator"
        host = np.arange(len(generator))
        cell = np.where(generator, 0, 1 + host % _CELLS).astype(np.int32)
        cells = {"host_cell": cell, "cell_versions": (1,) * (_CELLS + 1)}
        fleet = make_fleet(generator, host, market.price_floor, market.price_cap, **cells)
        self._authority = Authority(fleet)
        setup = Setup(
            fleet,
            lambda _: market.bids(0),
            Timetable(_PERIOD_S, EPOCH + 3, _PERIOD_S - 1),
            replace(STANDARD_FAULTS, slow_hosts=0, host_churn=0.05),
            coordinators=3,
            auditors=3,
            concentrators=_CELLS,
            membership=self._authority.membership,
        )
        self.cluster = Cluster(setup, seed=1)

    def play_until(self, interval: int) -> None:
        """Stops between two clearings."""
        cluster = self.cluster
        while (next_one := cluster.interval) < interval:
            if next_one % _NEW_DIRECTORY_EVERY == 1:
                self._authority.publish()
                self._authority.copy_to([*cluster.coordinators, *cluster.auditors])
                published = self._authority.published  # or it would keep alive what nodes know of old ones
                published[:-_DIRECTORIES_KEPT] = published[:1] * len(published[:-_DIRECTORIES_KEPT])
            cluster.network.run_until(lambda: False, (next_one + 1) * _PERIOD_S + 2.5)

    def held(self) -> dict[str, Counter[str]]:
        """By role: bytes by owner, in the nodes that never die."""
        cluster = self.cluster
        roles = {
            "coordinator": cluster.coordinators,
            "auditor": cluster.auditors,
            "concentrator": cluster.concentrators,
            "host": cluster.hosts[:1],
        }
        return {
            role: census([cluster.network.processes[peer].node for peer in peers], _is_the_simulators)
            for role, peers in roles.items()
        }


def _is_the_simulators(each: object) -> bool:
    is_code = isinstance(each, ModuleType | type) or (isinstance(each, dict) and "__builtins__" in each)
    is_the_note_on_disk = getattr(each, "__qualname__", "") == "dict.update"
    return (
        is_code or is_the_note_on_disk or str(type(each).__module__).startswith("hushgrid_testbed.simulator")
    )


def main(intervals: int) -> None:
    market, samples = Market(), []
    for part in range(1, _PARTS + 1):
        started_s = time.process_time()
        market.play_until(part * intervals // _PARTS)
        cpu_ms = 1000 * (time.process_time() - started_s) * _PARTS / intervals
        samples.append(market.held())
        sizes = ", ".join(f"{role}s {held.total() / 1000:.0f} kB" for role, held in samples[-1].items())
        print(f"interval {market.cluster.interval}: {sizes}; {cpu_ms:.0f} ms an interval", flush=True)
    print(Counter(record.status for record in market.cluster.ledger.records))
    for role in samples[0]:
        print(role, *risers([each[role] for each in samples[1:]], _LEAST_BYTES_SHOWN), sep="\n  ")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 2000)

"""What one host that sends everything late costs the others: `python -m benchmarks.clearing.dawdler`.

It runs in the simulator, so the seconds are virtual, and `silence_s` is 1. Every host has as many agents.
"""

import argparse
import itertools
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.record import Record
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.scenario.markets import HARD_MARKETS, one_after_another
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH

_HOSTS, _INTERVALS, _PERIOD_S = 24, 2, 60.0
_DAWDLER = Peer("host", _HOSTS - 1)
_DELAYS_S = 0.0, 0.095, 0.3, 0.9, 3.0, 7.0, 20.0


def play(consensus: m.Consensus, size: int, delay_s: float, seed: int) -> list[Record]:
    class Late(Relay):
        def send(self, peers, message):  # type: ignore[no-untyped-def]
            late_s = delay_s if isinstance(message, m.InPass) else 0.0
            cluster.network.after(late_s, partial(self.world.send, peers, m.decode(m.encode(message))))

    market = one_after_another([HARD_MARKETS["negative_price"](_HOSTS * size)] * _INTERVALS)
    generator = np.array(market.roles) == "generator"
    host = np.maximum(np.arange(len(generator)) - generator.sum(), 0) // size
    setup = Setup(
        make_fleet(generator, host, market.price_floor, market.price_cap, seed),
        market.bids,
        Timetable(_PERIOD_S, EPOCH + 11, _PERIOD_S - 1, _INTERVALS),
        tuning=Tuning(consensus),
        wrap=lambda peer, world, build: build(Late(world) if peer == _DAWDLER else world),
    )
    cluster = Cluster(setup, seed)
    cluster.network.run_until(lambda: cluster.interval == _INTERVALS, (_INTERVALS + 1) * _PERIOD_S)
    return cluster.ledger.records


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=3)
    seeds = range(parser.parse_args().seeds)
    with ProcessPoolExecutor(3) as pool:
        for consensus, size, delay_s in itertools.product(("tree", "gossip"), (1, 3), _DELAYS_S):
            records = [*itertools.chain(*pool.map(partial(play, consensus, size, delay_s), seeds))]
            worst_s = max(record.committed_at - record.gate_closed_at for record in records)
            print(
                f"{consensus}, {size} a host, {delay_s} s late: worst {worst_s:.2f} s, "
                f"at most {max(record.passes for record in records)} passes "
                f"and {max(len(record.left_out) for record in records)} left out, "
                f"answers by {dict(Counter(record.consensus for record in records))}"
            )


if __name__ == "__main__":
    main()

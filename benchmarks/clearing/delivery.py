"""How long a record takes to reach a cell's last home: `python -m benchmarks.clearing.delivery [CELLS]`.

The product's `Delivery` sends it to 2,500 homes in virtual time. The homes are a model: 2% are far, 1% have a
slow disk, and 1% of the messages each way are lost. A fleet of 400,000 homes has 160 such cells.
"""

import heapq
import json
import random
import sys
import time
from functools import cache
from typing import NamedTuple, cast

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.agent_lists import AgentLists, division_for
from hushgrid.protocol.cell.delivery import Delivery
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Context, Senses
from hushgrid.protocol.world import Membership
from hushgrid_testbed.simulator.cluster import make_fleet

HOMES, CELLS = 2500, 160
LOSS = 0.01
FAR, SLOW = range(1, HOMES, 50), range(2, HOMES, 100)
FAR_S, NEAR_S, SYNC_S = 0.3, 0.01, 1.5
"""The first two are each way."""
SENDING_S = 2e-5
"""Of each message, on its way through the concentrator and the broker."""
_PLAYED_S = 4.0


class Outcome(NamedTuple):
    last_act_s: float
    commits: int
    cpu_s: float
    """In `Delivery` alone."""


class _Clock:
    def __init__(self) -> None:
        self.at = 0.0
        self.now = self.wall = lambda: self.at
        self.entropy = random.randbytes


@cache
def _fleet_and_record() -> tuple[Fleet, bytes]:
    """The cell is the first beside the generators', whose one host has the last number."""
    hosts = np.arange(HOMES + 1, dtype=np.int32)
    cells = (hosts < HOMES).astype(np.int32)
    fleet = make_fleet(hosts == HOMES, hosts, 0.0, 100.0, host_cell=cells, cell_versions=(1, 1))
    lists = AgentLists.of(division_for(fleet), hosts >= 0, hosts % 50 == 7, None)
    record = Record(
        interval=0, status="stale", reason="timeout", gate_closed_at=0.0, committed_at=0.0, prev_hash=None
    )
    return fleet, record.with_lists(lists).body


def play(seed: int, dead: range = range(0), sending_s: float = SENDING_S) -> Outcome:
    """Plays one broadcast in one cell."""
    (fleet, body), clock, draw = _fleet_and_record(), _Clock(), random.Random(seed)
    context, settings = Context(cast(Senses, clock)), m.CellSettings(None, 60.0, 1.0, 2.0, 15.0, 120.0, 20)
    orders = m.Orders(1, 1, 1, [1], settings, 1, 1, None, 0.0, True, True, False, 1, {}, None, None, None)
    membership = cast(Membership, type("Membership", (), {"fleet": fleet}))
    delivery = Delivery(context, membership, fleet.cell(1), replace(orders, next_interval=0))
    said = m.Acted(1, 0.0, 0.0, 0.0, 1, 0, b"", 0, None, None)
    for host in range(HOMES):
        delivery.greet(host, m.Hello(0, said, None, [], "", (), 0, 0, 0.0), host)
    delivery.orders, deliver = orders, m.Deliver([body], True, HOMES, timeouts.DELIVERY_S)
    acts_at: dict[int, float] = {}
    ticks = range(1, int(_PLAYED_S / timeouts.LEADER_TICK_S))
    events = [(tick * timeouts.LEADER_TICK_S, -1, False) for tick in ticks]
    """Each has a time, the host that speaks, and whether it asks for the record."""
    commits, free_at, began = 0, 0.0, time.process_time()
    for _ in delivery.broadcast(deliver, dict.fromkeys(FAR, 2 * (FAR_S - NEAR_S)), frozenset()):
        pass
    cpu_s = time.process_time() - began
    while events:
        for host, said in ((peer.number, it) for peers, it in context.end_step().send for peer in peers):
            is_commit, way_s = isinstance(said, m.Commit), FAR_S if host in FAR else NEAR_S
            commits, free_at = commits + is_commit, max(free_at, clock.at) + sending_s
            if draw.random() < LOSS or host in dead:
                continue
            if is_commit:
                saved_at = acts_at.setdefault(host, free_at + way_s) + SYNC_S * (host in SLOW)
                replies = [(max(free_at + way_s + said.answer_after_s, saved_at) + way_s, host, False)]
            else:
                replies = [(free_at + 2 * way_s, host, True)] * m.ASKS_A_NOTICE * (host not in acts_at)
            for reply in replies:
                if draw.random() >= LOSS:
                    heapq.heappush(events, reply)
        clock.at, host, asks = heapq.heappop(events)
        answer, began = m.Acted(1, clock.at, 0.0, 0.0, 1, 1, b"", 0, None, None), time.perf_counter()
        if host < 0:
            delivery.catch_up(deliver)
        elif asks:
            delivery.newest.hear_ask(host, m.AskRecord(0))
        else:
            delivery.acted(host, answer)
        cpu_s += time.perf_counter() - began
    has_reached_all = len(acts_at) + len(dead) == HOMES
    return Outcome(max(acts_at.values()) if has_reached_all else float("inf"), commits, cpu_s)


def main() -> None:
    cells = int(sys.argv[1]) if sys.argv[1:] else 10 * CELLS
    last_act_s, commits, cpu_s = np.array([play(seed) for seed in range(cells)]).T
    fleets_s = [each.max() for each in np.array_split(last_act_s, max(1, cells // CELLS))]
    figures = {
        "last_act_of_each_fleet_s": np.round(sorted(fleets_s), 2).tolist(),
        "commits_a_home": round(commits.mean() / HOMES, 3),
        "cpu_us_a_home": round(1e6 * np.median(cpu_s) / HOMES, 1),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()

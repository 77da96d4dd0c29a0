"""A simulated market with a clock, in which a bid that is read at the wrong time gives a wrong answer."""

import logging
from dataclasses import replace

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import steady

PERIOD_S = 20.0
YEAR_S = 365 * 86_400.0
_AT_THE_GATE_S = 5.0


def gate_s(interval: float) -> float:
    """On the simulator's own clock."""
    return 3 + interval * PERIOD_S


class Clocks:
    def __init__(self, monkeypatch: pytest.MonkeyPatch, intervals: int, hosts: int = 4, **setup) -> None:
        timetable = Timetable(PERIOD_S, EPOCH + gate_s(0), 15.0, intervals)
        self.cluster = cluster_for(steady(12, intervals), hosts, timetable=timetable, **setup)
        self.network = self.cluster.network
        self.written_at: dict[int, float] = {}
        self.cluster.on_moment = self._watch_the_ledger
        read = VirtualEquipment.bids

        def as_they_are_now(equipment: VirtualEquipment, interval: int, agents: Index) -> Bids:
            bids = read(equipment, interval, agents)
            if abs(self.network.now - gate_s(interval)) <= _AT_THE_GATE_S:
                return bids
            return replace(bids, price_lo=bids.price_lo + 20, price_hi=bids.price_hi + 20)

        monkeypatch.setattr(VirtualEquipment, "bids", as_they_are_now)

    def play_to(self, time_s: float) -> None:
        self.network.after(time_s - self.network.now, lambda: None)
        self.network.run_until(lambda: False, time_s)

    def step(self, peers: list[Peer], ahead_s: float) -> None:
        for peer in peers:
            self.cluster.clock_offsets_s[peer] = ahead_s

    def restart(self, peers: list[Peer], ahead_s: float = 0.0, down_s: float = 0.1) -> None:
        for peer in peers:
            self.cluster.kill(peer, down_s)
        self.step(peers, ahead_s)

    def finish(self) -> list[str]:
        """Every promise that was broken. Who must take part is for each test to say."""
        cluster, intervals = self.cluster, self.cluster.setup.timetable.intervals
        cluster.run(gate_s(intervals + 1))
        everyone = np.arange(cluster.setup.fleet.agents).tolist()
        cluster.notes.append({"interval": 0, "until": intervals, "kind": "clock_jump", "agents": everyone})
        early = [
            f"interval {each} was written early" for each, at in self.written_at.items() if at < gate_s(each)
        ]
        return early + audit(cluster)

    def _watch_the_ledger(self, _: Peer, __: str) -> None:
        if self.cluster.interval:
            self.written_at.setdefault(self.cluster.interval - 1, self.network.now)


def warnings_of(caplog: pytest.LogCaptureFixture) -> str:
    return "\n".join(entry.getMessage() for entry in caplog.records if entry.levelno == logging.WARNING)

"""A simulated town with a meter of its own, which adds up what each device was last told."""

from dataclasses import dataclass, field
from statistics import fmean

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Row
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Posted, Reading
from hushgrid.market.events import Programme
from hushgrid.market.shaping import Nomination
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.scenario.grid import Grid, Shaping
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for

PERIOD_S = 10.0
HOSTS, HOMES_A_HOST = 8, 5
BEHIND = range((HOSTS - 1) * HOMES_A_HOST, HOSTS * HOMES_A_HOST)
"""These homes of the last host are behind substation 7."""
HOMES = 10 * len(BEHIND)
"""A substation may have a tenth at most, so that host has some more homes, which are empty."""
TERMS = Terms(target_kw=600.0, limit_kw=1000.0, export_limit_kw=1000.0, peak_price=400.0)
_EMPTY = "base", 0, 0, 0, 0


def usual_rows(home: int, _: int) -> list[tuple]:
    """The homes of one host are alike, and unlike the others'."""
    return [("base", kw := 1.0 + home // HOMES_A_HOST, kw, 0, 0), ("battery", 3, -3, 40, 160)]


@dataclass
class Town:
    prices: list[float]
    other_kw: list[float]
    ramp_kw: float = 20.0
    terms: Terms = TERMS
    nominations: tuple[Nomination, ...] = ()
    rows_of: object = usual_rows
    away: dict[int, tuple[list[int], int]] = field(default_factory=dict)
    """From each of these intervals on, those hosts are down for so many."""
    silent: tuple[int, ...] = ()
    swing_kw: float = 0.0
    """The first of each interval's two readings is so far above its mean, and the last as far below."""

    def __post_init__(self) -> None:
        count, homes = len(self.prices), np.arange(HOMES)
        rows = [
            [
                Row(home, *row)
                for home in range(HOMES)
                for row in (self.rows_of(home, at) if home < BEHIND.stop else [_EMPTY])
            ]
            for at in range(count)
        ]
        shaping = Shaping(self.ramp_kw, nominations=self.nominations)
        self.cluster = cluster_for(
            Market(("home",) * HOMES, rows),
            host=np.minimum(homes // HOMES_A_HOST, HOSTS - 1),
            grid=Grid(self.terms, np.array(self.prices, float), np.full(count, np.nan), shaping),
            timetable=Timetable(PERIOD_S, EPOCH + PERIOD_S, 0.7 * PERIOD_S, count),
            fleet={
                "programme": Programme(400.0, 9),
                "substation": 7 * np.isin(homes, BEHIND),
                "min_share": 0.7,
            },
        )
        self.records = self.cluster.ledger.records
        self.import_kw: list[float] = []
        self.load_kw: list[float] = []
        """The substation's."""
        self._told_kw, self._seen = np.zeros(HOMES), 0

    def play(self, until: int | None = None) -> "Town":
        for at in range(len(self.import_kw), until or len(self.prices)):
            self.cluster.network.run_until(lambda: False, PERIOD_S * (at + 1.9))
            for act in self.cluster.acts[self._seen :]:
                told = np.bincount(act.setpoints.agent, act.setpoints.setpoint_kw, HOMES)
                self._told_kw[act.setpoints.agent] = told[act.setpoints.agent]
            self._seen = len(self.cluster.acts)
            self.import_kw.append(float(self._told_kw.sum() + self.other_kw[at]))
            self.load_kw.append(float(self._told_kw[BEHIND].sum()))
            if at not in self.silent:
                self._post(at)
            hosts, count = self.away.get(at + 1, ((), 0))
            for host in hosts:
                self.cluster.kill(Peer("host", host), PERIOD_S * (count - 0.1))
        return self

    def moves_kw(self) -> list[float]:
        """Returns each interval's step of the import, less that of the load which nobody schedules."""
        return [0.0, *np.diff(np.subtract(self.import_kw, self.other_kw[: len(self.import_kw)])).tolist()]

    def mean_kw(self, first: int, end: int) -> float:
        return fmean(self.import_kw[first:end])

    def stale(self) -> list[int]:
        return [record.interval for record in self.records if record.status == "stale"]

    def _post(self, at: int) -> None:
        notices = self.cluster.ledger.notices
        posted = Posted.from_bytes(notices.get("grid", b""))
        for kw in self.import_kw[at] + self.swing_kw, self.import_kw[at] - self.swing_kw:
            posted = posted.with_reading(Reading(at, kw).after(posted.reading, self.terms))
        load = Reading(at, self.load_kw[at], substation=7)
        notices["grid"] = replace(posted, substation_reading=load).to_bytes()

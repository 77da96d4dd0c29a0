"""The coordinator's report, which is all that a console knows besides the ledger."""

import msgspec

from hushgrid.fleet.fleet import LoweredShare
from hushgrid.protocol.coordinator.health import Health
from hushgrid.services.coordinator.units import HeardUnits
from hushgrid.transport.beacon import BrokerState

SILENT_AFTER_S = 10.0
"""A coordinator reports a few times a second."""


class Report(msgspec.Struct, frozen=True):
    """The file that a coordinator keeps rewriting."""

    at: float
    health: Health
    dropped: dict[str, int]
    cut_off: dict[int, str] = {}
    directory_conflict: str | None = None
    brokers: dict[str, BrokerState] = {}
    pairs: list[list[str]] = []
    cell_pairs: list[int] = []
    """By cell, if there are several."""
    sites: list[str] = []
    cell_sites: list[int | None] = []
    """By cell, a place in `sites`. It is None for a cell that no concentrator runs."""
    gossip_unused: bool = False
    generators: list[int] = []
    units: dict[int, HeardUnits] = {}
    homes_needed: int | None = None
    min_homes: int = 0
    lowered_share: LoweredShare | None = None
    homes_needed_while_lowered: int | None = None
    meter_problem: str | None = None
    clock_error_s: float | None = None
    """How far the machine's clock is ahead of the market's, if the coordinator leads and can tell."""

    def site_of(self, cell: int) -> str | None:
        place = self.cell_sites[cell] if cell < len(self.cell_sites) else None
        return None if place is None else self.sites[place]

    def homes_needed_at(self, interval: int) -> int | None:
        is_lowered = self.lowered_share and self.lowered_share.covers(interval)
        needed = self.homes_needed_while_lowered if is_lowered else self.homes_needed
        low = self.health.low_share
        return min(needed, low.homes_needed) if needed and low and low.covers(interval) else needed


def if_live(report: Report | None, now: float) -> Report | None:
    return report if report and abs(now - report.at) <= SILENT_AFTER_S else None

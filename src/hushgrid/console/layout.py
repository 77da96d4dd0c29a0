"""What the console takes from the signed directory: where things are, and the market's prices."""

import math
from collections import Counter
from dataclasses import dataclass, field
from functools import lru_cache

from hushgrid.console.health_views import MissingHost
from hushgrid.console.problems.hosts import complaint_text
from hushgrid.console.records import Recent
from hushgrid.console.report import Report
from hushgrid.fleet.directory import Directory
from hushgrid.fleet.directory.roll import Roll
from hushgrid.fleet.fleet import homes_by_substation
from hushgrid.market.reliefs import barred
from hushgrid.market.units import among

_GONE = "is not connected"


@dataclass(frozen=True)
class Layout:
    """Nothing in it grows with the number of homes."""

    generator_hosts: dict[int, int] = field(default_factory=dict)
    price_range: float = math.inf
    """From the floor to the cap."""
    currency: str = ""
    substations: dict[int, int] = field(default_factory=dict)
    """How many homes each has."""
    barred: dict[int, str] = field(default_factory=dict)
    """Those that can't be relieved, each with the reason."""
    homes: int = 0
    zone: str = "UTC"


@lru_cache(maxsize=1)
def layout_of(directory: Directory) -> Layout:
    hosts: dict[int, int] = {}
    for roll in (cell.roll for cell in directory.cells.values() if cell.generators):
        agents, places = roll.agents[roll.generator], roll.host[roll.generator]
        hosts |= zip(agents.tolist(), roll.hosts[places].tolist(), strict=True)
    charter, behind, homes = directory.charter, Counter[int](), 0
    for roll in (cell.roll for cell in directory.cells.values()):
        behind.update(homes_by_substation(roll.substation, are_homes := roll.active & ~roll.generator))
        homes += int(are_homes.sum())
    price_range, reasons = charter.price_cap - charter.price_floor, barred(behind, charter.min_homes, homes)
    return Layout(
        hosts,
        price_range,
        charter.currency,
        dict(sorted(behind.items())),
        reasons,
        homes,
        charter.calendar.zone,
    )


def agents_behind(directory: Directory, substation: int) -> list[int]:
    rolls = (cell.roll for cell in directory.cells.values() if cell.roll.substation is not None)
    return [agent for roll in rolls for agent in roll.agents[roll.substation == substation].tolist()]


def missing_hosts(cell: int, roll: Roll, recent: Recent, report: Report | None) -> list[MissingHost]:
    """Returns those of one cell, with the ones first whose cause this coordinator knows."""
    fresh = next((record for record in reversed(recent.records) if record.status == "fresh"), None)
    places = roll.host[among(roll.agents, fresh.left_out)] if fresh else roll.host[:0]
    left_out, in_cell = Counter(roll.hosts[places].tolist()), {*roll.hosts.tolist()}
    why = {
        host.host: complaint_text(host.complaint) if host.complaint else _GONE
        for host in (report.health.hosts if report else ())
        if host.host in in_cell and (host.complaint or host.state == "gone")
    }
    if report and any(each.cell == cell and not each.up + each.slow for each in report.health.cells):
        why = dict.fromkeys(roll.hosts[roll.host[roll.active]].tolist(), _GONE) | why  # nobody names them
    return [
        MissingHost(host=host, agents_left_out=left_out[host], why=why.get(host))
        for host in sorted(left_out.keys() | why.keys(), key=lambda host: (host not in why, host))
    ]

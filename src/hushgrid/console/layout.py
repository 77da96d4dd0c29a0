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


@lru_cache(maxsize=1)
def layout_of(directory: Directory) -> Layout:
    hosts: dict[int, int] = {}
    for roll in (cell.roll for cell in directory.cells.values() if cell.generators):
        agents, places = roll.agents[roll.generator], roll.host[roll.generator]
        hosts |= zip(agents.tolist(), roll.hosts[places].tolist(), strict=True)
    charter, homes = directory.charter, Counter[int]()
    for roll in (cell.roll for cell in directory.cells.values()):
        if roll.substation is not None:
            homes.update(roll.substation[roll.active & (roll.substation > 0)].tolist())
    return Layout(
        hosts, charter.price_cap - charter.price_floor, charter.currency, dict(sorted(homes.items()))
    )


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

"""How the hosts, the cells and the servers look from one coordinator. No I/O."""

from collections import Counter
from typing import Literal

from hushgrid.console.health_views import (
    AuditorReplicas,
    Brokers,
    Cell,
    Concentrators,
    CoordinatorState,
    DeviceChecks,
    Hosts,
)
from hushgrid.console.releases import releases_in
from hushgrid.console.report import Report
from hushgrid.protocol.coordinator.health import Health
from hushgrid.protocol.messages import PriceChecks


def state_of(report: Report) -> CoordinatorState:
    health, cells = report.health, _cells(report)
    counts = _host_counts(report, cells)
    missing = ("slow", "gone") if health.leading else ("gone",)
    sizes = [host.agents for host in health.hosts if host.state in missing]
    hosts = Hosts(
        counts=counts,
        up=[host.host for host in health.hosts if host.state not in missing],
        slow=[host.host for host in health.hosts if host.state == "slow"] if health.leading else None,
        gone=[host.host for host in health.hosts if host.state == "gone"],
        agents_missing=sum(sizes) if len(sizes) == sum(counts.values()) - counts["up"] else None,
    )
    return CoordinatorState(
        number=health.coordinator,
        leading=health.leading,
        phase=health.phase,
        hosts=hosts,
        auditor=_replicas(health),
        brokers=_brokers(report),
        concentrators=_concentrators(health),
        cells=cells,
        dropped=report.dropped,
        cut_off=report.cut_off,
        device_checks=_device_checks(health.price_checks),
        releases=releases_in(health.cells),
    )


def _host_counts(report: Report, cells: list[Cell]) -> dict[Literal["up", "slow", "gone"], int]:
    if cells:
        return {state: sum(getattr(cell, state) for cell in cells) for state in ("up", "slow", "gone")}
    count = Counter(host.state for host in report.health.hosts)
    if report.health.leading:
        return {"up": count["up"], "slow": count["slow"], "gone": count["gone"]}
    return {"up": count["up"] + count["slow"], "gone": count["gone"]}


def _cells(report: Report) -> list[Cell]:
    return [
        Cell(
            cell=each.cell,
            concentrator=each.concentrator,
            site=report.site_of(each.cell),
            pair=pair,
            up=each.up,
            slow=each.slow,
            gone=max(0, each.hosts - each.up - each.slow),
            protocol=each.releases.protocol,
            releases=releases_in([each]),
        )
        for each, pair in zip(report.health.cells, report.cell_pairs, strict=False)
    ]


def _replicas(health: Health) -> AuditorReplicas:
    links = list(enumerate(health.auditor.replicas))
    return AuditorReplicas(
        up=[replica for replica, connected in links if connected],
        gone=[replica for replica, connected in links if not connected],
    )


def _brokers(report: Report) -> Brokers:
    found = report.brokers.items()
    return Brokers(
        up=[address for address, state in found if state == "up"],
        down=[address for address, state in found if state == "down"],
        cut_off=[address for address, state in found if state == "cut_off"],
        pairs=report.pairs,
    )


def _concentrators(health: Health) -> Concentrators:
    links = health.concentrators.items()
    return Concentrators(
        up=[number for number, connected in links if connected],
        gone=[number for number, connected in links if not connected],
    )


def _device_checks(checks: PriceChecks) -> DeviceChecks | None:
    if checks.interval is None:
        return None
    return DeviceChecks(interval=checks.interval, agreeing=checks.agreeing, unknown=checks.unknown)

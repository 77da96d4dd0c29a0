"""Holds a simulated run against the promises: the usual judge, and what only an outside witness can see."""

from collections import defaultdict
from collections.abc import Iterator

import msgspec
import numpy as np

from hushgrid.protocol.auditor.log import Countersigned, Entry, Opened, SetFixed
from hushgrid.protocol.auditor.rules import MAX_OPENINGS
from hushgrid.protocol.record import parse_record, unpack_flags
from hushgrid_testbed.check.evidence import Acts, Fault, Terms
from hushgrid_testbed.check.judge import judge
from hushgrid_testbed.simulator.cluster import Cluster

_FEWEST_TO_BENCH = 5000


def audit(cluster: Cluster) -> list[str]:
    fleet, timetable = cluster.setup.fleet, cluster.setup.timetable
    market = fleet.price_floor, fleet.price_cap, fleet.min_homes
    verdict = judge(
        Terms(
            fleet.generator,
            timetable.intervals or 0,
            *market,
            timetable.deadline_s,
            period_s=timetable.period_s,
            min_share=fleet.min_share,
        ),
        records=[record.to_json() for record in cluster.ledger.records],
        bids_of=cluster.bids_of,
        acts_of=lambda interval: Acts.from_journals(
            cluster.setpoints(interval), cluster.own_prices(interval)
        ),
        faults=[msgspec.convert(line, Fault) for line in cluster.notes],
    )
    wrong = [f"interval {interval}: a device's own price is wrong" for interval in verdict.wrong_own_price]
    witnessed = [
        *_ledger_history(cluster),
        *_device_history(cluster),
        *_false_alarms(cluster),
        *_audit_history(cluster),
    ]
    return [*map(str, verdict.findings), *wrong, *witnessed]


def _false_alarms(cluster: Cluster) -> Iterator[str]:
    for record in cluster.ledger.records:
        if differing := sum(int(prices.differs.sum()) for prices in cluster.own_prices(record.interval)):
            yield f"interval {record.interval}: {differing} devices raised the alarm"


def _audit_history(cluster: Cluster) -> Iterator[str]:
    """All that the auditor ever allowed, even if it has lost its log since."""
    fleet = cluster.setup.fleet
    by_interval: defaultdict[int, list[Entry]] = defaultdict(list)
    for entry in cluster.audit_log.confirmed:
        by_interval[entry.interval].append(entry)
    for interval, entries in by_interval.items():
        sets = [
            unpack_flags(each.participants, fleet.agents) for each in entries if isinstance(each, SetFixed)
        ]
        if fleet.agents < _FEWEST_TO_BENCH and len({(each & fleet.homes).tobytes() for each in sets}) > 1:
            yield f"interval {interval}: two sets of homes were opened"
        if sum(isinstance(each, Opened) for each in entries) > MAX_OPENINGS:
            yield f"interval {interval}: too many columns were opened"
        signed = [parse_record(each.record) for each in entries if isinstance(each, Countersigned)]
        fresh = [
            each for each in cluster.ledger.confirmed if (each.interval, each.status) == (interval, "fresh")
        ]
        if len({record.countersigned_part for record in signed + fresh}) > len(signed[:1]):
            yield f"interval {interval}: there is a fresh record besides the one countersigned"


def _ledger_history(cluster: Cluster) -> Iterator[str]:
    final = {record.hash for record in cluster.ledger.records}
    for record in cluster.ledger.confirmed:
        if record.hash not in final:
            yield f"interval {record.interval}: a confirmed record was lost or replaced"


def _device_history(cluster: Cluster) -> Iterator[str]:
    newest: dict[int, int] = {}
    seen: dict[tuple[int, int, int, str], float] = {}
    for act in cluster.acts:
        setpoints, where = act.setpoints, f"interval {act.setpoints.interval}, host {act.host}"
        if setpoints.hash is None:
            if not setpoints.stale_for.all():
                yield f"{where}: a device took a setpoint as fresh without a record"
            continue
        if not act.committed:
            yield f"{where}: acted on a record that was not committed"
        if setpoints.interval < newest.get(act.host, 0):
            yield f"{where}: acted on an older record after a newer one"
        newest[act.host] = setpoints.interval
        for row in np.flatnonzero(setpoints.stale_for == 0).tolist():
            device = (
                act.host,
                setpoints.interval,
                int(setpoints.agent[row]),
                setpoints.names[setpoints.device[row]],
            )
            if seen.setdefault(device, setpoints.setpoint_kw[row]) != setpoints.setpoint_kw[row]:
                yield f"{where}: a device arrived at another setpoint after a restart"

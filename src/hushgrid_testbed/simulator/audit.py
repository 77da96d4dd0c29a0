"""Holds a simulated run against the promises: the usual judge, and what only an outside witness can see."""

import dataclasses
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import combinations
from typing import Any

import msgspec
import numpy as np

from hushgrid.market.traits import KINDS
from hushgrid.market.units import Flags
from hushgrid.protocol.auditor.log import Begun, Countersigned, Entry, IntervalLog, SetFixed, Stale
from hushgrid.protocol.auditor.rules import MAX_BLURRED, MAX_EXACT, MAX_OPENINGS
from hushgrid.protocol.record import unpack_flags
from hushgrid_testbed.check.cover import lacks_cover
from hushgrid_testbed.check.envelopes import Envelopes
from hushgrid_testbed.check.evidence import Acts, Fault, Terms
from hushgrid_testbed.check.judge import judge
from hushgrid_testbed.simulator.cluster import Cluster


def audit(cluster: Cluster, **other_terms: Any) -> list[str]:
    """`other_terms` replace those of the judge's `Terms` that follow from the cluster's set-up."""
    fleet, timetable = cluster.setup.fleet, cluster.setup.timetable
    market = fleet.price_floor, fleet.price_cap, fleet.min_homes
    terms = Terms(
        fleet.generator,
        timetable.intervals or 0,
        *market,
        timetable.deadline_s,
        period_s=timetable.period_s,
        min_share=fleet.min_share,
        has_counted_each_kind=len(fleet.homes_with) == len(KINDS),
        grid=cluster.setup.grid,
        premium=fleet.programme.premium if fleet.programme else None,
        lacks_cover=partial(lacks_cover, fleet),
        enrolled=partial(_enrolled, cluster),
        envelopes=Envelopes(*fleet.terms[0].envelopes_of(fleet.agent_numbers)) if fleet.terms else None,
    )
    verdict = judge(
        dataclasses.replace(terms, **other_terms),
        records=[record.to_json() for record in cluster.ledger.records],
        bids_of=cluster.bids_of,
        acts_of=lambda interval: Acts.from_journals(
            cluster.setpoints(interval), cluster.own_prices(interval)
        ),
        faults=[msgspec.convert(line, Fault) for line in cluster.notes],
        calls=([act.setpoints for act in cluster.acts if act.host == host.number] for host in cluster.hosts),
    )
    wrong = [f"interval {interval}: a device's own price is wrong" for interval in verdict.wrong_own_price]
    witnessed = [
        *_ledger_history(cluster),
        *_uncommitted_acts(cluster),
        *audit_history(cluster),
        *_countersignatures(cluster),
    ]
    return [*map(str, verdict.findings), *wrong, *witnessed]


def _enrolled(cluster: Cluster, interval: int) -> Flags:
    """By the directory of the last set that the auditor had opened by then, since a test may change that."""
    fleet = cluster.setup.fleet
    for entry in reversed(cluster.audit_log.confirmed):
        if isinstance(entry, SetFixed) and entry.interval <= interval:
            return unpack_flags(entry.participants, fleet.agents) | unpack_flags(entry.left_out, fleet.agents)
    return fleet.active


def audit_history(cluster: Cluster) -> Iterator[str]:
    """All that the auditor ever allowed. One that has lost its log must open no home's bid a second time."""
    fleet = cluster.setup.fleet
    logs: list[list[Entry]] = []
    for entry in cluster.audit_log.confirmed:
        if isinstance(entry, Begun):
            logs.append([])
        next(log for log in reversed(logs) if not log or log[0].interval == entry.interval).append(entry)
    bound_to_a_token = fleet.homes.copy()
    for fault in (msgspec.convert(line, Fault) for line in cluster.notes):
        bound_to_a_token[fault.agents] &= not fault.kind.startswith("disk_")
    opened: defaultdict[int, Flags] = defaultdict(lambda: np.zeros_like(fleet.homes))
    for log in (IntervalLog(tuple(entries)) for entries in logs):
        exact = [each.pass_number for each in log.openings if each.exact]
        if len(set(exact)) > 1:
            yield f"interval {log.interval}: two passes were opened exactly"
        if len(exact) > MAX_EXACT or len(log.openings) > min(MAX_OPENINGS, len(exact) + MAX_BLURRED):
            yield f"interval {log.interval}: too many columns were opened"
        sets = {each.pass_number: unpack_flags(each.participants, fleet.agents) for each in log.sets}
        lacked = {each.pass_number: unpack_flags(each.left_out, fleet.agents) for each in log.sets}
        in_turn = combinations([each.pass_number for each in log.openings], 2)
        if any((lacked[before] & sets[after] & ~fleet.generator).any() for before, after in set(in_turn)):
            yield f"interval {log.interval}: a set has a home that an earlier one lacked"
        if exact and log.openings[-1].pass_number != exact[0]:
            yield f"interval {log.interval}: another pass was opened after the exact one"
        if sets:
            homes = np.any(list(sets.values()), axis=0)
            if (homes & opened[log.interval] & bound_to_a_token).any():
                yield f"interval {log.interval}: a home was opened again after the log was lost"
            opened[log.interval] |= homes


def _countersignatures(cluster: Cluster) -> Iterator[str]:
    logged = {each.record for each in cluster.audit_log.confirmed if isinstance(each, Countersigned | Stale)}
    for record in cluster.ledger.confirmed:
        if record.body not in logged:
            yield f"interval {record.interval}: the record is not one that the auditor logged"


def _ledger_history(cluster: Cluster) -> Iterator[str]:
    final = {record.hash for record in cluster.ledger.records}
    for record in cluster.ledger.confirmed:
        if record.hash not in final:
            yield f"interval {record.interval}: a confirmed record was lost or replaced"


def _uncommitted_acts(cluster: Cluster) -> Iterator[str]:
    for act in cluster.acts:
        if act.setpoints.hash is not None and not act.committed:
            where = f"interval {act.setpoints.interval}, host {act.host}"
            yield f"{where}: acted on a record that was not committed"

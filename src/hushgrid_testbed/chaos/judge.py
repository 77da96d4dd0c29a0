"""Holds a campaign's history, and its run's files, against every promise."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

import msgspec

from hushgrid.market.bids import Bids
from hushgrid.protocol.record import Record
from hushgrid_testbed.chaos import device_rules, ledger_rules, node_rules
from hushgrid_testbed.chaos.history import History
from hushgrid_testbed.chaos.storms import DISK_LOSSES, role_of
from hushgrid_testbed.chaos.witness import Act
from hushgrid_testbed.check.verdict import Verdict

RULES = {
    "check": "the run's files keep promises 1 to 5, and the auditor's rules",
    "only_committed": "the ledger, API, metrics and logs showed only records that are still committed",
    "never_backwards": "no client saw an older record after a newer one",
    "never_early": "no interval had a record before its gate closed",
    "committed_first": "devices acted only on records that were already committed",
    "in_order": "no host gave up on an interval whose record it had acted on",
    "never_late": "no device took a record as fresh once its deadline and period were over",
    "right_setpoints": "every setpoint was the committed one, held, or rightly expired",
    "stale_on_time": "devices with no record marked themselves stale on time",
    "fresh_once_calm": "once the faults stopped, intervals were fresh",
    "fresh_if_harmless": "no misbehaving home, new key, ambush or lost replica made an interval stale",
    "damage_reported": "every node that started from a damaged file said so",
    "no_false_alarm": "no device refused a record, or worked out a wrong price",
    "no_failures": "no node crashed or logged an exception",
}
_MOST_KEPT = 20


@dataclass(frozen=True)
class HostHistory:
    acts: Callable[[], Iterable[Act]]
    bids_of: Callable[[int], Bids]


class Report(msgspec.Struct, frozen=True):
    ok: bool
    broken: dict[str, int]
    findings: dict[str, list[str]]
    """By rule, the first few."""
    blows: dict[str, int]
    """By kind and role."""
    sightings: dict[str, int]
    acts: int
    self_marked_stale: int
    """How many of the acts were made with no record."""
    owed_fresh: int
    recovery_s: list[float]
    """For each calm, until its first fresh record was seen."""
    check: Verdict


def judge(
    history: History, records: Sequence[Record], hosts: Mapping[str, HostHistory], check: Verdict
) -> Report:
    intervals = len(records)
    found = {
        "check": [str(finding) for finding in check.findings],
        "only_committed": list(ledger_rules.only_committed(records, history.sightings)),
        "never_backwards": list(ledger_rules.never_backwards(history.sightings)),
        "never_early": list(ledger_rules.never_early(history)),
        "fresh_once_calm": list(ledger_rules.fresh_once_calm(history, intervals, check.feasible_but_stale)),
        "fresh_if_harmless": list(
            ledger_rules.fresh_if_harmless(history, intervals, check.feasible_but_stale)
        ),
        "damage_reported": list(node_rules.damage_reported(history)),
        "no_false_alarm": list(node_rules.no_false_alarm(history, check.wrong_own_price)),
        "no_failures": history.failures,
    }
    acts: Counter[bool] = Counter()
    for name, host in hosts.items():
        stamps = [(at, setpoints.interval, setpoints.hash) for at, setpoints in host.acts()]
        acts.update(record_hash is None for _, _, record_hash in stamps)
        lost_at = [struck.landed_at for struck in history.hits(name, *DISK_LOSSES)]
        for rule, findings in {
            "committed_first": device_rules.committed_first(stamps, records, history),
            "in_order": device_rules.in_order(stamps, lost_at),
            "never_late": device_rules.never_late(host.acts(), records, history),
            "stale_on_time": device_rules.stale_on_time(stamps, name, history, intervals),
            "right_setpoints": device_rules.right_setpoints(
                host.acts(), records, host.bids_of, name, history
            ),
        }.items():
            found.setdefault(rule, []).extend(f"{name} {finding}" for finding in findings)
    blows = (struck.blow for struck in history.struck if struck.blow.kind != "copy")
    return Report(
        ok=not any(found.values()),
        broken={rule: len(findings) for rule, findings in found.items() if findings},
        findings={rule: findings[:_MOST_KEPT] for rule, findings in found.items() if findings},
        blows=dict(sorted(Counter(f"{blow.kind} {role_of(blow.victims[0])}" for blow in blows).items())),
        sightings=dict(Counter(str(seen.via) for seen in history.sightings)),
        acts=acts.total(),
        self_marked_stale=acts[True],
        owed_fresh=len(ledger_rules.owed_fresh(history, intervals)),
        recovery_s=list(_recoveries_s(history, records)),
        check=check,
    )


def _recoveries_s(history: History, records: Sequence[Record]) -> Iterator[float]:
    spans = history.spans(len(records))
    fresh_at = [spans[record.interval][1] for record in records if record.status == "fresh"]
    for calm in history.calms:
        yield from [at - calm.at for at in fresh_at if at >= calm.at][:1]

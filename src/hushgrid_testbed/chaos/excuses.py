"""Which hosts a campaign's blows excuse from which intervals, as lines of `faults.jsonl`.

A host is excused while it is dead, paused, short of disk, misbehaving, or cut off from a coordinator, a
broker or several hosts, and for as long afterwards as a dead link takes to be noticed and dialled again. A
cut of a single path between two hosts, a wrong clock, and a blow to any other node excuse no host. A storm
may take all of a cell's brokers or concentrators, so its blows to those may put every host out of reach,
which excuses no false answer. An ambush takes one, and excuses no host.

Any blow may cost an interval, as far as `hushgrid check` goes, since a campaign's deadline may be very short:
`ledger_rules` is stricter. Only a blow to a server excuses other hosts for hearing late.

Only the loss of a lone auditor's disk excuses a gap in `openings.jsonl`. Replicas must never lose their log.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from hushgrid_testbed.chaos.history import History
from hushgrid_testbed.chaos.ledger_rules import RECOVERY_S
from hushgrid_testbed.chaos.storms import DISK_LOSSES, Blow, of_role, role_of
from hushgrid_testbed.cluster.outages import MOVING_S

REJOIN_S = 12.0
_KIND_NAMES = {
    "kill": "host_kill",
    "ambush": "host_kill",
    "wipe": "host_kill",
    "rollback": "host_kill",
    "damage": "host_kill",
    "misbehave": "misbehaving",
    "pause": "slow_host",
    "copy": "slow_host",
    "cut": "partition",
    "full": "disk_full",
    "clock": "clock_jump",
}


def excuses(history: History, intervals: int, agents: Mapping[str, list[int]]) -> Iterator[dict[str, Any]]:
    spans = history.spans(intervals)
    for struck in history.struck:
        blow = struck.blow
        hit = sorted(agent for host in excused_hosts(blow) for agent in agents[host])
        reach = {}
        if blow.kind != "ambush" and role_of(blow.victims[0]) in ("broker", "concentrator"):
            hit = sorted(agent for own in agents.values() for agent in own)
            reach = {"out_of_reach_s": MOVING_S}
        lines = [(_KIND_NAMES.get(blow.kind, blow.kind), struck.until + REJOIN_S)]
        lines += [(f"disk_{blow.kind}", struck.until)] if blow.kind in DISK_LOSSES else []
        for kind, until in lines if hit or blow.kind == "clock" else []:
            yield _line(spans, kind, hit, struck.at, until) | reach
        at_a_server = blow.kind != "clock" and of_role(blow.victims, "host") != blow.victims
        yield _line(
            spans, "server_fault" if at_a_server else "storm", [], struck.at, struck.until + RECOVERY_S
        )
        if blow.kind in DISK_LOSSES and history.auditors == 1 and of_role(blow.victims, "auditor"):
            yield _line(spans, "auditor_wipe", [], struck.at, struck.until)


def _line(
    spans: Sequence[tuple[float, float]], kind: str, agents: list[int], at: float, until: float
) -> dict[str, Any]:
    """From the newest record before `at`, which may still have been on its way."""
    first = max((n for n, (_, seen_at) in enumerate(spans) if seen_at < at), default=0)
    last = max((n for n, (gate_at, _) in enumerate(spans) if gate_at <= until), default=0)
    return {"interval": first, "until": max(first, last), "kind": kind, "agents": agents, "at": at}


def excused_hosts(blow: Blow) -> tuple[str, ...]:
    hosts, hosts_across = of_role(blow.victims, "host"), of_role(blow.peers, "host")
    if blow.kind != "cut":
        return () if blow.kind == "clock" else hosts
    if of_role(blow.victims, "coordinator"):
        return hosts_across
    if of_role(blow.peers, "coordinator") or of_role(blow.peers, "broker"):
        return hosts
    return () if len(hosts) * len(hosts_across) <= 1 else min(hosts, hosts_across, key=len)

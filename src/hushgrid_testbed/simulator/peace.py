"""What is asked of an interval that came before the nemesis's first blow, or after its last was over."""

from collections.abc import Iterable, Iterator

import msgspec
import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags
from hushgrid.protocol.cell.doubt import waits_for
from hushgrid.protocol.messages import CellTotal
from hushgrid.protocol.record import Record
from hushgrid_testbed.check.evidence import Acts, Fault, Terms
from hushgrid_testbed.check.participation import Excuses
from hushgrid_testbed.simulator.cluster import Cluster
from hushgrid_testbed.simulator.stories import Severity, Story

_FOR_WANT_OF_A_NODE = ("deadline", "no_auditor", "auditor_refused")
_LIMITS_S: dict[Severity, float] = {"mild": 0.8, "standard": 7.0, "harsh": 20.0}
"""Of the clearing time. They are in virtual seconds, so they hold the protocol's waits, and not its work."""
_OF_THE_LEDGER = ("no_quorum", "cut", "ledger_rollback")
_TAKEOVER_S = 5.0
_WITH_GOSSIP_S: dict[Severity, float] = {"mild": 2.0, "standard": 12.0, "harsh": 20.0}
_HOSTS_FOR_A_TREE = 8
_BY_TREE = 0.75
_WITH_THEIR_OWN_PRICE: dict[Severity, float] = {"mild": 1.0, "standard": 0.99, "harsh": 0.99}


def amiss_in_peace(
    story: Story, cluster: Cluster, in_force: Fleet, record: Record, is_before: bool
) -> Iterator[str]:
    """After a blow, gossip may rightly give way to the tree for a while."""
    if record.reason in _FOR_WANT_OF_A_NODE and not story.setup.faults.slow_hosts:
        yield f"{record.reason} after the faults had stopped"
    gossips = story.setup.tuning.consensus == "gossip"
    if is_before and story.severity == "mild" and gossips and record.consensus in ("tree", "sum"):
        yield "gossip gave way to the tree, though nothing was lost"
    if record.status != "fresh":
        return
    if record.homes_enrolled != in_force.home_count:
        yield "the newest directory is not in force"
    acts = _acts(cluster, record)
    awaited = _healthy(cluster, record.interval)[acts.agent] & ~acts.stale
    took_s = np.fmax.reduce(acts.acted_at[awaited], initial=record.committed_at) - record.gate_closed_at
    limit_s = (_WITH_GOSSIP_S if gossips else _LIMITS_S)[story.severity]
    if story.severity != "mild":  # hosts die, and are in doubt
        limit_s += waits_for(story.setup.tuning.silence_s, cluster.setup.timetable.deadline_s, 0.0).long_s
    if took_s > limit_s:
        yield f"it took {took_s:.1f} s until the last healthy device had acted, and {limit_s:g} s are allowed"


def outside_the_trees(story: Story, totals: Iterable[CellTotal]) -> Iterator[str]:
    """If nothing is lost, trees must carry three quarters of the hosts of any cell that has a few."""
    if story.severity == "mild" and story.setup.tuning.consensus == "tree":
        for total in totals:
            if total.hosts >= _HOSTS_FOR_A_TREE and total.by_tree < _BY_TREE * total.hosts:
                yield f"trees carried only {total.by_tree} of a cell's {total.hosts} hosts"


def without_their_own_price(story: Story, cluster: Cluster, record: Record) -> Iterator[str]:
    """This holds in every fresh interval, for the agents that acted and stayed healthy through the next."""
    faults = (msgspec.convert(note, Fault) for note in cluster.notes)
    if any(_may_lose_the_masses(fault, record, cluster.setup.timetable.deadline_s) for fault in faults):
        return
    acts, excuses = _acts(cluster, record), _excuses(cluster, record.interval + 1)
    healthy = _healthy(cluster, record.interval) & excuses.stayed_up_and_healthy(record.interval + 1)[1]
    due = healthy[acts.agent] & ~acts.stale & ~np.isnan(acts.acted_at)
    agents, without = (np.unique(acts.agent[rows]) for rows in (due, due & np.isnan(acts.own_price)))
    if len(without) > (1 - _WITH_THEIR_OWN_PRICE[story.severity]) * len(agents):
        yield f"{len(without)} of {len(agents)} participants did not work out the price, first {without[0]}"


def _may_lose_the_masses(fault: Fault, record: Record, deadline_s: float) -> bool:
    """They are lost with a leader that could not save them, or if no leader is back by the deadline."""
    if fault.agents or not fault.interval - 1 <= record.interval <= fault.last:
        return False
    return (
        fault.kind in _OF_THE_LEDGER
        or (fault.over_at or 0.0) + _TAKEOVER_S > record.gate_closed_at + deadline_s
    )


def _acts(cluster: Cluster, record: Record) -> Acts:
    prices = cluster.own_prices(record.interval) + cluster.unsaved_prices(record.interval)
    return Acts.from_journals(cluster.setpoints(record.interval), prices)


def _excuses(cluster: Cluster, interval: int) -> Excuses:
    fleet = cluster.setup.fleet
    terms = Terms(fleet.generator, interval + 1, *fleet.limits)
    return Excuses(terms, (msgspec.convert(note, Fault) for note in cluster.notes))


def _healthy(cluster: Cluster, interval: int) -> Flags:
    """It leaves out the agents whose journal of that interval was later lost."""
    excuses = _excuses(cluster, interval)
    return excuses.stayed_up_and_healthy(interval)[1] & ~excuses.disk_lost(interval)

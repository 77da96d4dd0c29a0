"""What is asked of an interval that came before the nemesis's first blow, or after its last was over."""

from collections.abc import Iterator

import msgspec
import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags
from hushgrid.protocol.record import Record
from hushgrid_testbed.check.evidence import Acts, Fault, Terms
from hushgrid_testbed.check.participation import Excuses
from hushgrid_testbed.simulator.cluster import Cluster
from hushgrid_testbed.simulator.stories import Severity, Story

_FOR_WANT_OF_A_NODE = ("deadline", "no_auditor", "auditor_refused")
_LIMITS_S: dict[Severity, float] = {"mild": 1.0, "standard": 15.0, "harsh": 20.0}
"""Of the clearing time. They are in virtual seconds, so they hold the protocol's waits, and not its work."""
_GOSSIP_S = 2.0


def amiss_in_peace(
    story: Story, cluster: Cluster, in_force: Fleet, record: Record, is_before: bool
) -> Iterator[str]:
    """After a blow, gossip may rightly give way to the tree for a while."""
    if record.reason in _FOR_WANT_OF_A_NODE and not story.setup.faults.slow_hosts:
        yield f"{record.reason} after the faults had stopped"
    gossips = story.setup.tuning.consensus == "gossip"
    if is_before and story.severity == "mild" and gossips and record.consensus == "tree":
        yield "gossip gave way to the tree, though nothing was lost"
    if record.status != "fresh":
        return
    if record.homes_enrolled != in_force.home_count:
        yield "the newest directory is not in force"
    acts = Acts.from_journals(cluster.setpoints(record.interval), cluster.own_prices(record.interval))
    awaited = _healthy(cluster, record.interval)[acts.agent] & ~acts.stale
    took_s = np.fmax.reduce(acts.acted_at[awaited], initial=record.committed_at) - record.gate_closed_at
    limit_s = _LIMITS_S[story.severity]
    if story.severity == "mild" and gossips:
        limit_s += _GOSSIP_S
    if took_s > limit_s:
        yield f"it took {took_s:.1f} s until the last healthy device had acted, and {limit_s:g} s are allowed"
    # A row that came back from the cell, after a later loss of the disk, has neither its time nor its price.
    without_a_price = awaited & ~np.isnan(acts.acted_at) & np.isnan(acts.own_price)
    if story.severity == "mild" and without_a_price.any():
        yield f"agent {acts.agent[without_a_price][0]} did not work out the price, though nothing was lost"


def _healthy(cluster: Cluster, interval: int) -> Flags:
    """It leaves out the agents whose journal of that interval was later lost."""
    fleet = cluster.setup.fleet
    terms = Terms(fleet.generator, interval + 1, *fleet.limits)
    excuses = Excuses(terms, (msgspec.convert(note, Fault) for note in cluster.notes))
    return excuses.stayed_up_and_healthy(interval)[1] & ~excuses.disk_lost(interval)

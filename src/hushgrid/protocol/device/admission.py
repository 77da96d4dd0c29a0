"""Which passes a device joins. Its journal keeps these refusals good across a restart."""

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol.messages import MAX_PASSES, Announce, RefusalReason


def objection(
    announce: Announce, earlier: list[Announce], fleet: Fleet, host: int, next_interval: int
) -> RefusalReason | None:
    """`earlier` are the passes of the same interval that the host has joined."""
    probes = np.array(announce.probes)
    off_roster = np.unique(announce.off_roster).astype(np.int64)
    if announce.interval < next_interval or (earlier and announce.number <= earlier[-1].number):
        return "replayed_announcement"
    if announce.interval > next_interval:
        return "not_caught_up"
    if (np.diff(probes) <= 0).any() or (off_roster >= fleet.hosts).any() or host in off_roster:
        return "impossible_announcement"
    if len(off_roster) < len(announce.off_roster):
        return "impossible_announcement"
    if announce.number > MAX_PASSES:
        return "too_many_passes"
    if fleet.host_homes.sum() - fleet.host_homes[off_roster].sum() < fleet.fewest_homes:
        return "too_few_homes"
    if earlier and announce.token != earlier[0].token:
        return "second_token"  # an auditor that had lost its log would open a second set
    return None

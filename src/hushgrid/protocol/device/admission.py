"""Which passes a device joins. Its journal keeps these refusals good across a restart."""

from hushgrid.fleet.fleet import PROTOCOL, Fleet
from hushgrid.market.price_grid import is_on_grid
from hushgrid.protocol.messages import MAX_PASSES, MAX_PASSES_JOINED, Announce, RefusalReason


def objection(
    announce: Announce, earlier: list[Announce], fleet: Fleet, host: int, next_interval: int
) -> RefusalReason | None:
    """`earlier` are the passes of the same interval that the host has joined."""
    probes, off_roster = announce.ladder, announce.off_roster
    if announce.interval < next_interval or (earlier and announce.number <= earlier[-1].number):
        return "replayed_announcement"
    if announce.interval > next_interval:
        return "not_caught_up"
    if fleet.protocols.at(announce.interval) != PROTOCOL:
        return "other_protocol"  # only the authority chooses it
    if (
        (probes[1:] <= probes[:-1]).any()
        or max(off_roster, default=-1) >= fleet.hosts
        or host in announce.absent
        or len(announce.absent) < len(off_roster)
        or not is_on_grid(probes, fleet.limits)
    ):
        return "impossible_announcement"
    if announce.number > MAX_PASSES or len(earlier) >= MAX_PASSES_JOINED:
        return "too_many_passes"
    if fleet.home_count - sum(map(fleet.host_homes.item, off_roster)) < fleet.fewest_homes_at(
        announce.interval
    ):
        return "too_few_homes"
    if earlier and announce.token != earlier[0].token:
        return "second_token"  # an auditor that had lost its log would open a second set
    return None

"""Which passes a device joins. Its journal keeps these refusals good across a restart."""

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.price_grid import is_a_ladder
from hushgrid.protocol.messages import MAX_PASSES, MAX_PASSES_JOINED, Announce, RefusalReason
from hushgrid.protocol.releases import SPOKEN


def objection(
    announce: Announce, earlier: list[Announce], fleet: Fleet, next_interval: int
) -> RefusalReason | None:
    """`earlier` are the passes of the same interval that the host has joined. It may join one again."""
    if announce.interval < next_interval:
        return "replayed_announcement"
    if announce.interval > next_interval:
        return "not_caught_up"
    if fleet.protocols.at(announce.interval) not in SPOKEN:
        return "other_protocol"  # only the authority chooses it
    if not is_a_ladder(announce.ladder, fleet.limits):
        return "impossible_announcement"
    others = [each for each in earlier if each != announce]
    if any(each.pass_id == announce.pass_id for each in others):
        return "replayed_announcement"  # a record names its pass by that alone
    if announce.number > MAX_PASSES or len(others) >= MAX_PASSES_JOINED:
        return "too_many_passes"
    if earlier and announce.token != earlier[0].token:
        return "second_token"  # an auditor that had lost its log would open a second set
    return None

"""Why a home has no fresh setpoint, and what its own check made of the record, in its owner's words."""

import math
from typing import Literal

import msgspec

from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.units import Index, among
from hushgrid.protocol.messages import Contradiction
from hushgrid.protocol.record import Record
from hushgrid.transport.broker_links import Reach

PAUSED = "You have paused it. Every device runs on its own, and the home bids what they draw."
RETIRED = "The cooperative has retired this home. Ask it to enrol you again."

_STARTING_S = 10.0
_WHY_STALE = {
    "deadline": "it did not finish in time",
    "no_certificate": "it could not show its answer to be right",
    "too_few_homes": "too few homes took part to hide each one",
    "too_little_cover": "some homes had too few neighbours to stay hidden",
    "no_auditor": "the board's auditor is down",
    "auditor_refused": "the board's auditor refused",
    "shortage": "there is not enough power at any price",
    "surplus": "there is too much power at any price",
}


class Check(msgspec.Struct, frozen=True):
    """Of the newest record, against the totals that this home worked out from its neighbours' messages."""

    verdict: Literal["agreed", "refused", "none"] = "none"
    own_price: float | None = None


def own_check(record: Record | None, fault: Contradiction | None, prices: OwnPrices | None) -> Check:
    if fault:
        return Check("refused")
    if record is None or prices is None or prices.interval != record.interval or not len(prices.agent):
        return Check()
    own_price = None if math.isnan(prices.price[0]) else float(prices.price[0])
    return Check() if own_price is None else Check("agreed", own_price)


def without_a_record(reach: Reach | None, running_s: float) -> str:
    """None has come in time. `reach` is None on direct links."""
    if reach and reach.failure and "authorization violation" in reach.failure.lower():
        return "The cooperative's broker refuses this home's token, as revoked or expired. Ask the board."
    if running_s < _STARTING_S:
        return "This home has only just started, and has had no record yet."
    if reach and reach.hears_the_market:
        return (
            "The market is running, but has sent this home no record. If that lasts, the board's auditor is "
            "down, or the home has been retired or its certificate revoked: ask the board."
        )
    if reach and reach.failure:
        return f"The cooperative's broker can't be reached ({reach.failure}). Is your internet working?"
    if reach:
        return "The cooperative's broker answers, but the market does not. The fault is at the operator's."
    return "No record has come from the market. It is down or can't be reached, or this home was retired."


def with_a_record(record: Record, fault: Contradiction | None, agents: Index, is_over: bool) -> str:
    """The newest gives no fresh setpoint, and the next is not yet overdue."""
    if fault:
        return f"This home refused the operator's record ({fault.replace('_', ' ')}). Tell the board."
    if record.status == "stale":
        why = _WHY_STALE.get(record.reason or "", str(record.reason))
        return f"The market found no price for anybody, because {why}."
    if among(agents, record.left_out).any():
        return (
            "The market cleared without this home, which was away or too slow. It tries again at each gate."
        )
    if is_over:
        return "The price of this interval has not come yet."
    return (
        "The record came too late to act on, or this home has since rebooted or lost its bid. "
        "Or it has restarted, and a device can no longer keep to its setpoint."
    )

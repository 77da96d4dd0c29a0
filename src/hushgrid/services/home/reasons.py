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
SITS_OUT = "You have opted out of this peak event."
SAT_OUT = "You had opted out of a peak event. This home takes part again from the next price."
RETIRED = "The cooperative has retired this home. Ask it to enrol you again."
REVOKED = (
    "The cooperative refuses this home's token: it has expired, or this box has been revoked or replaced by "
    "a new one. If that is a surprise, ask the board."
)
"""A box learns this from the directory or from its broker, whichever gets there first."""

_STARTING_S = 10.0
_WHY_STALE = {
    "deadline": "it did not finish in time",
    "no_certificate": "it could not show its answer to be right",
    "too_few_homes": "too few homes took part to hide each one",
    "too_little_cover": "some homes had too few neighbours to stay hidden",
    "no_auditor": "the board's auditor is down",
    "auditor_refused": "the board's auditor refused",
    "prices_lost": "the wholesale prices were lost",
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


def without_a_record(reach: Reach | None, running_s: float, is_ignored: bool) -> str:
    """None has come in time. `reach` is None on direct links.

    A home `is_ignored` once it has heard the market for longer than any recovery takes.
    """
    if reach and reach.failure and "authorization violation" in reach.failure.lower():
        return REVOKED
    if reach and reach.failure:
        return "The cooperative can't be reached. Either your internet is down, or its server is."
    if running_s < _STARTING_S:
        return "This home has only just started, and has had no price yet."
    if reach and reach.hears_the_market and not is_ignored:
        return "This home is in touch with the cooperative, and is waiting for the next price."
    if reach and reach.hears_the_market:
        return (
            "The market is running, but has sent this home no price. If that lasts, the board's auditor is "
            "down, or the home is no longer enrolled: ask the board."
        )
    if reach:
        return "Your internet works, but the cooperative's market is down. You need do nothing."
    return "No record has come from the market. It is down or can't be reached, or this home was retired."


def with_a_record(record: Record, fault: Contradiction | None, agents: Index, is_over: bool) -> str:
    """The newest gives no fresh setpoint, and the next is not yet overdue."""
    if fault:
        return f"This home refused the operator's record ({fault.replace('_', ' ')}). Tell the board."
    if record.controls and any(agent in record.controls.generators_out for agent in agents.tolist()):
        return "The operator has taken this generator out."
    if record.status == "stale":
        why = _WHY_STALE.get(record.reason or "", str(record.reason))
        return f"The market found no price for anybody, because {why}."
    if among(agents, record.left_out).any():
        return "The market cleared without this home, which was away or too slow. It keeps trying."
    if is_over:
        return "The next price has not come yet."
    return "The last price came too late to act on, or this home has restarted since. It waits for the next."

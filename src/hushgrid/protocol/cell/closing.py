"""The rule that paces a cell's asks, and says when a host's patience is over. It is made of pure functions.

A host that owes something is absent once it has been silent for its patience, or has answered without paying
for its time to work. Both are measured in *counted time*, which passes one tick for each round of echoes that
nearly all of the hosts that were drawn have returned. So it stands while a broker, a line or a server is
behind. Asks go by the same clock, so overload makes no retries.

An absent host may yet be healthy. A pass goes on asking it for as long as `doubt` says so.
journal/design/counted-rounds.md has the rules that lost.
"""

from enum import IntEnum
from typing import Literal, NamedTuple

from hushgrid.protocol.timeouts import CROWD_S, OUTAGE_S, TICK_S

FEW_HOSTS = 2
"""So many may be dead by chance, however small the cell."""
_CROWD_SHARE = 1 / 8
_PROMPT_ASKS = 3
"""They follow each other by a tick, so that a few lost messages leave time for an answer."""


class Turnout(IntEnum):
    """How many of the hosts have answered something."""

    FEW = 0
    HALF = 1
    NEARLY_ALL = 2


def turnout(missing: int, among: int) -> Turnout:
    if missing == among > 0:
        return Turnout.FEW
    if missing <= max(FEW_HOSTS, _CROWD_SHARE * among):
        return Turnout.NEARLY_ALL
    return Turnout.HALF if 2 * missing <= among else Turnout.FEW


class Clock(NamedTuple):
    counted_s: float = 0.0
    stood_s: float = 0.0
    """All the real time that has not been counted."""
    crowd_s: float = 0.0
    """For how long a crowd has been missing, less the time for which none has been."""
    outage_s: float = 0.0
    """For how long most hosts have been missing, since nearly all last answered."""


def after(clock: Clock, echoed: Turnout, passed_s: float, spare_s: float) -> Clock:
    """Returns the clock one step later.

    `echoed` is the best turnout that a round has newly reached. A crowd that is missing is waited for during
    `CROWD_S`, and most of a round during `OUTAGE_S`. After that they are taken to be down, and time counts
    without them. A round that happens to draw fewer of them does not end an outage.
    """
    crowd_s, outage_s = clock.crowd_s, clock.outage_s
    if echoed is Turnout.FEW:
        outage_s, counts = outage_s + passed_s, False
    elif echoed is Turnout.NEARLY_ALL:
        crowd_s, outage_s, counts = max(0.0, crowd_s - TICK_S), 0.0, True
    else:
        crowd_s, counts = min(crowd_s, CROWD_S) + TICK_S, crowd_s >= min(CROWD_S, spare_s)
    counted_s = TICK_S * (counts or outage_s > min(OUTAGE_S, spare_s))
    stood_s = max(0.0, passed_s - counted_s)
    return Clock(clock.counted_s + counted_s, clock.stood_s + stood_s, crowd_s, outage_s)


class Patience(NamedTuple):
    silence_s: float
    """For how long a host may leave an ask unanswered."""
    work_s: float
    """For how long it may answer without paying."""
    trip_s: float = 0.0
    """How much longer its round trip is than the usual one."""


class Debt(NamedTuple):
    """What is known of a host that owes something. The times are readings of the `Clock`."""

    since_s: float
    silent_since_s: float | None
    """When it was first asked without answering. None if it has answered the last ask."""
    asks: int
    """How many it has left unanswered."""
    ask_at_s: float
    stood_s: float
    """When its silence began."""


Verdict = Literal["silent", "overdue"]


def verdict(debt: Debt, patience: Patience, counted_s: float) -> Verdict | None:
    """Returns why a debtor is absent, if it is."""
    now_s = counted_s + TICK_S / 2  # readings are sums of ticks, and so are inexact
    if debt.silent_since_s is not None and now_s > debt.silent_since_s + patience.silence_s:
        return "silent"
    return "overdue" if now_s > debt.since_s + patience.work_s else None


def begun_by(debt: Debt, latest_s: float) -> Debt:
    """Returns the debt, once a queue has gone in which its ask may have been. It then counts the sooner."""
    if debt.silent_since_s is None or (sooner_s := debt.silent_since_s - latest_s) <= 0:
        return debt
    return Debt(min(debt.since_s, latest_s), latest_s, debt.asks, debt.ask_at_s - sooner_s, debt.stood_s)


def pause_s(asks: int, waited_s: float, patience: Patience) -> float:
    """Returns the time until a debtor's next ask, given how many it has left unanswered, and since when."""
    if 0 < asks < _PROMPT_ASKS:
        return TICK_S
    usual_s = max(TICK_S, min(waited_s, patience.work_s) / 4, (patience.trip_s - waited_s) * bool(asks))
    last_chance_s = patience.silence_s - patience.trip_s - _PROMPT_ASKS * TICK_S - waited_s
    return min(usual_s, last_chance_s) if asks and last_chance_s > TICK_S else usual_s

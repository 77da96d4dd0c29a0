"""Moving the lead to a coordinator that reaches clearly more agents.

Coordinators have no links to each other, so they share one *notice*, which the ledger's store keeps.

1. The leader posts how many agents it reaches, whenever that has clearly changed.
2. A follower that seems to reach clearly more pings its hosts. If it really does, it posts an *offer*.
3. The leader resigns. For a few seconds, only the follower that made the offer may take the lead.

Hosts that are down or stalled answer nobody, so they move nothing. A follower that can't use the ledger
can't make an offer. And a healthy cluster writes nothing and pings nobody.
"""

import math

import msgspec

from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.jobs import Campaign, PostNotice, Resign
from hushgrid.protocol.coordinator.reach import Reach
from hushgrid.protocol.coordinator.verdict import Gate
from hushgrid.protocol.step import Context

_CLEARLY_MORE = 1.05
_FAR_MORE = 2.0
_DOUBTFUL_SHARE = 0.6
"""A pass that lost the hosts of all but this share of the agents waits for offers."""


class StartOver(Exception):
    """This spell as leader must end, and the next begin from the ledger. The argument says why."""


class Notice(msgspec.Struct, frozen=True):
    coordinator: int
    agents: int
    offer: bool
    posted_at: float
    """Only tells one notice from another. Readers time a notice by their own clocks."""


class Handover:
    def __init__(self, context: Context, number: int, reach: Reach) -> None:
        self._context = context
        self._number = number
        self._reach = reach
        self._posted = b""
        self._notice: Notice | None = None
        self._noticed_at: float | None = None
        self._checking_since: float | None = None
        self._handed_over_at = self._led_at = -math.inf
        self.repeated_interval: int | None = None

    def campaign(self, leading: bool) -> Campaign:
        """Take or keep the lead, unless it is meant for another."""
        return self._context.do(Campaign(leading, free_if=None if self._rival() else self._posted))

    def read(self, posted: bytes) -> None:
        """Take in the store's notice. The first one seen may be of any age, so it counts as old."""
        if self._noticed_at is None:
            self._noticed_at = -math.inf
        elif posted != self._posted:
            self._noticed_at = self._context.now()
        self._posted = posted
        try:
            self._notice = msgspec.json.decode(posted, type=Notice)
        except (msgspec.DecodeError, UnicodeDecodeError):
            self._notice = None  # the leader will post another

    def lead(self) -> str | None:
        """The leader's turn, after each `read`. If it has resigned, returns why."""
        self._checking_since = None
        self._led_at = self._context.now()
        agents = self._reach.agents()
        if (rival := self._rival()) and _exceeds(rival.agents, agents):
            self._context.do(Resign())
            self._handed_over_at = self._context.now()
            return f"coordinator {rival.coordinator} reaches {rival.agents} agents, and this one {agents}"
        notice = self._notice
        if notice is None or _exceeds(notice.agents, agents) or _exceeds(agents, notice.agents):
            self._post(agents, offer=False)
        return None

    def surely_leads(self) -> bool:
        """Whether the ledger's store has just said so."""
        return self._context.now() - self._led_at <= timeouts.SURELY_LEADS_S

    def follow(self) -> None:
        """A follower's turn, after each `read`."""
        now = self._context.now()
        agents = self._reach.agents()
        margin = _FAR_MORE if now - self._handed_over_at < timeouts.HANDED_OVER_FOR_S else _CLEARLY_MORE
        if self._notice is None or not _exceeds(agents, self._notice.agents, margin):
            self._checking_since = None
        elif self._checking_since is None:
            self._reach.check()
            self._checking_since = self._context.now()
        elif self._checking_since <= now - timeouts.PING_ANSWER_S:
            self._post(agents, offer=True)

    def doubt(self, gate: Gate, staying: set[int]) -> "Doubt | None":
        """If a pass kept few of the hosts, followers get time to offer before anything comes of it."""
        served = self._reach.agents_on(staying)
        if served >= _DOUBTFUL_SHARE * self._reach.enrolled:
            return None
        return Doubt(self._context, self, self._reach, gate, served)

    def _rival(self) -> Notice | None:
        """Another coordinator's offer, while it stands."""
        notice = self._notice
        if notice and notice.offer and notice.coordinator != self._number:
            return None if self._notice_is_older_than(timeouts.OFFER_STANDS_S) else notice
        return None

    def nobody_offers_more_than(self, agents: int) -> bool:
        followers_know = self._notice is not None and not _exceeds(self._notice.agents, agents)
        return followers_know and self._notice_is_older_than(timeouts.OFFER_ARRIVES_S)

    def _notice_is_older_than(self, seconds: float) -> bool:
        return self._noticed_at is not None and self._context.now() - self._noticed_at > seconds

    def _post(self, agents: int, offer: bool) -> None:
        notice = Notice(self._number, agents, offer, self._context.wall())
        self._context.do(PostNotice(msgspec.json.encode(notice)))


class Doubt:
    """A wait for offers. An offer ends the spell as leader, and this wait with it."""

    def __init__(self, context: Context, handover: Handover, reach: Reach, gate: Gate, served: int) -> None:
        self._context = context
        self._handover = handover
        self._reach = reach
        self._interval = gate.interval
        self._served = served
        reach.check()
        self._counted_at = self._began_at = context.now()
        self._give_up_at = min(
            self._began_at + timeouts.LONGEST_DOUBT_S, gate.deadline_at - timeouts.LONGEST_DOUBT_S
        )

    def is_over(self) -> bool:
        now = self._context.now()
        if now >= self._give_up_at or self._handover.nobody_offers_more_than(self._served):
            return True
        if now < max(self._began_at + timeouts.PING_ANSWER_S, self._counted_at + timeouts.DOUBT_EVERY_S):
            return False
        self._counted_at = now
        if not _exceeds(self._reach.agents(), self._served):
            return False
        if self._interval == self._handover.repeated_interval:
            return True  # they answer pings, but don't keep up with a pass
        self._handover.repeated_interval = self._interval
        raise StartOver("starting the interval again, because the hosts that it lost are back")


def _exceeds(agents: int, others: int, margin: float = _CLEARLY_MORE) -> bool:
    return agents > margin * others
